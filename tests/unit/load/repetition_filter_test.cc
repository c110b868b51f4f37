#include "shard/load/repetition_filter.h"

#include <gtest/gtest.h>

#include <string>

namespace ridgeway {
namespace {

TEST(RepetitionFilterTest, PassesEachRepetitionInWindowAndFewNewKeys) {
  constexpr int kKeyCount = 200'000;  // The position wraps around.
  RepetitionFilter filter;
  EXPECT_FALSE(filter.AddKey("/repeated"));
  int false_positive_count = 0;
  for (int index = 1; index <= kKeyCount; ++index) {
    if (index % RepetitionFilter::kWindowSize == 0) {
      ASSERT_TRUE(filter.AddKey("/repeated")) << index;
    } else {
      false_positive_count += filter.AddKey("/directory-" + std::to_string(index));
    }
  }
  EXPECT_LT(false_positive_count, kKeyCount * 7 / 100);
}

}  // namespace
}  // namespace ridgeway
