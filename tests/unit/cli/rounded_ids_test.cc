#include "transfer/rounded_ids.h"

#include <gtest/gtest.h>

#include <vector>

namespace ridgeway {
namespace {

bool IsAccepted(const std::vector<Location>& new_locations,
                const std::vector<Location>& present_locations) {
  return !MayHaveRoundedId(new_locations) ||
         CheckNoRoundedId(new_locations, present_locations).ok();
}

TEST(RoundedIdsTest, RefusesEachRoundedForm) {
  for (const auto& [exact_id, rounded_id] : std::vector<std::pair<uint64_t, uint64_t>>{
           {7399589116837456607, 7399589116837457000},  // The shortest decimal form.
           {7399589116837456607, 7399589116837456900},  // 17 digits.
           {7399589116837456607, 7399589116837456896},  // The value of the double.
           {7399589116837456607, 7399589116837450000},  // 15 digits, truncated.
           {7399589116837456607, 7399589116837460000},  // 15 digits, rounded.
           {1234567890123456, 1234567890123450},
           {9007199254740993, 9007199254740992},
           {INT64_MAX - 3, INT64_MAX},
           {UINT64_MAX - 3, UINT64_MAX}}) {
    EXPECT_FALSE(IsAccepted({{901, rounded_id}}, {{17, exact_id}})) << rounded_id;
    EXPECT_TRUE(IsAccepted({{901, exact_id}}, {{17, exact_id}})) << exact_id;
  }
}

TEST(RoundedIdsTest, AcceptsConsecutiveIdsAndTheRepairOfARoundedId) {
  EXPECT_TRUE(IsAccepted({{1, 7399589116837456608}}, {{1, 7399589116837456607}}));
  EXPECT_TRUE(IsAccepted({{1, 7399589116837456607}}, {{1, 7399589116837457000}}));
  EXPECT_TRUE(IsAccepted({{1, 1000}}, {{1, 999}}));
}

TEST(RoundedIdsTest, DetectsRoundingToAnotherIdOfTheFile) {
  constexpr uint64_t kId = uint64_t{1} << 60;
  const std::vector<Location> present = {{1, kId}, {2, kId + 1}};
  EXPECT_FALSE(IsAccepted({{1, kId}, {2, kId}}, present));
  EXPECT_TRUE(IsAccepted({{3, kId}, {2, kId + 1}}, present));
  EXPECT_TRUE(IsAccepted({{1, kId}, {2, kId + 1}, {3, kId}}, present));
  EXPECT_TRUE(IsAccepted({{1, kId}}, present));
}

}  // namespace
}  // namespace ridgeway
