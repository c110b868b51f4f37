#include "shard/recovery/id_set.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace ridgeway {
namespace {

std::set<EntryId> GenerateIds(std::mt19937_64& random) {
  std::set<EntryId> ids;
  for (size_t count = random() % 200; count > 0; --count) {
    const EntryId id = MakeEntryId(random() % 3, random() % 100);
    ids.insert(random() % 2 == 0 ? id : ~id);  // Includes the lowest and the highest id.
  }
  return ids;
}

std::multiset<EntryId> DecodeAll(std::string_view set) {
  const std::vector<EntryId> ids = DecodeIdSet(set, SIZE_MAX);
  return {ids.begin(), ids.end()};
}

TEST(IdSetTest, UnionAndIntersectionMatchAModel) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1000; ++round) {
    const std::set<EntryId> left = GenerateIds(random);
    const std::set<EntryId> right = GenerateIds(random);
    std::multiset<EntryId> all_ids;
    std::multiset<EntryId> shared_ids;
    std::ranges::set_union(left, right, std::inserter(all_ids, all_ids.end()));
    std::ranges::set_intersection(left, right, std::inserter(shared_ids, shared_ids.end()));
    const std::string left_set = EncodeIdSet({left.begin(), left.end()});
    const std::string right_set = EncodeIdSet({right.begin(), right.end()});
    ASSERT_EQ(DecodeAll(UniteIdSets(left_set, right_set)), all_ids);
    ASSERT_EQ(DecodeAll(IntersectIdSets(left_set, right_set)), shared_ids);
  }
}

TEST(IdSetTest, DifferenceMatchesAModel) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1000; ++round) {
    const std::set<EntryId> left = GenerateIds(random);
    const std::set<EntryId> right = GenerateIds(random);
    std::multiset<EntryId> expected_ids;
    std::ranges::set_difference(left, right, std::inserter(expected_ids, expected_ids.end()));
    ASSERT_EQ(DecodeAll(SubtractIdSets(EncodeIdSet({left.begin(), left.end()}),
                                       EncodeIdSet({right.begin(), right.end()}))),
              expected_ids);
  }
}

TEST(IdSetTest, ConsecutiveIdsOfAShardAreOneRun) {
  std::vector<EntryId> ids;
  for (uint64_t counter = 1; counter <= 100'000; ++counter) ids.push_back(MakeEntryId(7, counter));
  EXPECT_LE(EncodeIdSet(ids).size(), 12);
  EXPECT_THAT(DecodeIdSet(EncodeIdSet(ids), 2), testing::ElementsAre(ids[0], ids[1]));
}

}  // namespace
}  // namespace ridgeway
