#include <gtest/gtest.h>

#include "namespace/namespace.h"

namespace ridgeway {
namespace {

TEST(TrashTimestampTest, SavedTimestampsDateADayOfRemovalsAtMostThreeMinutesLate) {
  constexpr int64_t kDaySeconds = 86'400;
  constexpr int64_t kSecondUs = 1'000'000;
  Namespace original(kFirstShard, /*hash_seed=*/1);
  for (int64_t time_s = 1; time_s <= 2 * kDaySeconds; ++time_s) {
    original.AddTrashTimestamp(/*end_number=*/time_s, time_s * kSecondUs);
  }
  const Namespace loaded(kFirstShard, /*hash_seed=*/1, original.SaveState(), original.tree());
  for (int64_t time_s = kDaySeconds; time_s <= 2 * kDaySeconds; time_s += 97) {
    const uint64_t end = FindExpiredEnd(loaded.trash_timestamps(), 0, time_s * kSecondUs);
    EXPECT_LE(end, time_s);
    EXPECT_GE(end, time_s - 180);
  }
}

}  // namespace
}  // namespace ridgeway
