#include "base/feature_version.h"

#include <gmock/gmock.h>

namespace ridgeway {
namespace {

TEST(CheckFeatureVersionTest, NamesTheFeatureAndBothVersions) {
  EXPECT_TRUE(CheckFeatureVersion(6, 6, "a link").ok());
  const Status status = CheckFeatureVersion(5, 6, "a link");
  EXPECT_EQ(status.code(), ErrorCode::kVersionMismatch);
  EXPECT_THAT(status.message(),
              testing::StartsWith("a link needs feature version 6, and the cluster has version 5"));
}

}  // namespace
}  // namespace ridgeway
