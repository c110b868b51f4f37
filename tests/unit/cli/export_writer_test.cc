#include "scan/export_writer.h"

#include <gmock/gmock.h>

namespace ridgeway {
namespace {

TEST(ExportWriterTest, MarksAnExportWhoseRootVanishesBeforeTheFirstEntry) {
  testing::internal::CaptureStdout();
  ExportWriter writer;
  EXPECT_TRUE(writer.WriteLines({}).ok());
  EXPECT_FALSE(writer.Finish("/a", Status(ErrorCode::kNotFound)).ok());
  EXPECT_THAT(testing::internal::GetCapturedStdout(), testing::HasSubstr("incomplete"));
}

}  // namespace
}  // namespace ridgeway
