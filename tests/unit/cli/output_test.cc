#include "admin/output.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(OutputTest, QuotesOnlyNamesThatAreNotPrintable) {
  EXPECT_EQ(QuoteIfNeeded("caf\xc3\xa9 1.txt"), "caf\xc3\xa9 1.txt");
  EXPECT_EQ(QuoteIfNeeded("a\x1b[2J\n"), R"("a\x1b[2J\n")");
  EXPECT_EQ(QuoteIfNeeded("\xff"), R"("\xff")");
}

TEST(OutputTest, FormatsByteCounts) {
  EXPECT_EQ(FormatByteCount(1023), "1023 B");
  EXPECT_EQ(FormatByteCount(1536), "1.5 KiB");
  EXPECT_EQ(FormatByteCount(UINT64_MAX), "16.0 EiB");
  EXPECT_EQ(FormatByteCount(ByteTotal{1} << 100), "1048576.0 YiB");
}

TEST(OutputTest, AlignsTableColumns) {
  EXPECT_EQ(FormatTable({{"ID", "STATE"}, {"1000", "up"}}), "ID    STATE\n1000  up\n");
}

}  // namespace
}  // namespace ridgeway
