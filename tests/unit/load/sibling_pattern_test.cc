#include "shard/load/sibling_pattern.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(SiblingPatternTest, ReplacesWordsWithDigitsInTheBaseNameOnly) {
  EXPECT_EQ(GetSiblingPattern("/run7/step-100.tmp"), "/run7/step-#.tmp");
  EXPECT_EQ(GetSiblingPattern("/a/9fe3_2024-ckpt"), "/a/#_#-ckpt");
  EXPECT_EQ(GetSiblingPattern("/a/logs\xff"), "/a/logs\xff");
  EXPECT_EQ(GetSiblingPattern("/"), "/");
}

}  // namespace
}  // namespace ridgeway
