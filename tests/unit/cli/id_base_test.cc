#include "backup/id_base.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace ridgeway {
namespace {

pb::IdUsage MakeUsage(EntryId id_base, uint64_t counter) {
  pb::IdUsage usage;
  usage.set_id_base(id_base);
  usage.set_max_id(id_base + MakeEntryId(kSeparatedShardCount, counter));
  return usage;
}

// The low 16 bits of all ids that a cluster with `id_base` can ever issue.
std::bitset<kMaxShard + 1> GetLowBits(EntryId id_base) {
  std::bitset<kMaxShard + 1> low_bits;
  for (ShardId shard = kFirstShard; shard <= kSeparatedShardCount; ++shard) {
    low_bits.set((id_base + MakeEntryId(shard, 1)) & kMaxShard);
  }
  return low_bits;
}

TEST(IdBaseTest, SuccessiveRestoresAreDisjointAndExactInDoubles) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    pb::IdUsage source = MakeUsage(0, 1'000'000'000);
    for (int restore_index = 0; restore_index < 12; ++restore_index) {
      const uint64_t random_bits = trial == 0 ? 0 : trial == 1 ? UINT64_MAX : random();
      const EntryId id_base = ChooseIdBase(source, MakeUsage(0, 0), random_bits);
      ASSERT_GE(id_base, source.max_id() + kIdGap);
      ASSERT_TRUE((GetLowBits(id_base) & GetLowBits(source.id_base())).none());
      source = MakeUsage(id_base, 1'000'000'000);
    }
    EXPECT_LT(source.max_id(), uint64_t{1} << 53);
  }
}

TEST(IdBaseTest, ExceedsTheIdsOfATargetThatIsOlderThanTheSource) {
  const pb::IdUsage target = MakeUsage(0, uint64_t{1} << 40);
  EXPECT_GT(ChooseIdBase(MakeUsage(0, 5), target, 0), target.max_id());
}

TEST(IdBaseTest, ResumedRestoreKeepsItsBase) {
  const pb::IdUsage source = MakeUsage(0, 5);
  const EntryId id_base = ChooseIdBase(source, MakeUsage(0, 0), 0);
  EXPECT_EQ(ChooseIdBase(source, MakeUsage(id_base, 3), UINT64_MAX), id_base);
}

}  // namespace
}  // namespace ridgeway
