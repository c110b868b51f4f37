#include "shard/trash/purge_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ridgeway {
namespace {

using testing::ElementsAre;

class PurgeSelectionTest : public testing::Test {
 protected:
  // Trees are numbered from 1, oldest first.
  void AddTree(TrashOwner owner, uint64_t memory_bytes, uint64_t location_bytes = 0) {
    contents_.AddPart({++tree_count_, 1}, owner, {1, memory_bytes, location_bytes});
  }

  std::vector<uint64_t> SelectTrees(uint64_t needed_bytes, PurgeUrgency urgency) {
    const PurgeSource source{&contents_, /*keeps_locations=*/true};
    std::vector<uint64_t> numbers;
    for (const TrashId id :
         SelectTreesToPurge({&source, 1}, needed_bytes, urgency, [](TrashId) { return true; })) {
      numbers.push_back(id.number);
    }
    return numbers;
  }

 private:
  TrashContents contents_;
  uint64_t tree_count_ = 0;
};

TEST_F(PurgeSelectionTest, OneLargeRemovalOutlastsOlderTreesOfOtherCredentials) {
  for (uint64_t credential = 1; credential <= 40; ++credential) AddTree({0, credential}, 2000);
  AddTree({0, 100}, 6000);
  AddTree({0, 100}, 10);
  EXPECT_THAT(SelectTrees(4000, PurgeUrgency::kMargin), ElementsAre(1, 2));
}

TEST_F(PurgeSelectionTest, OneLargeRemovalOutlastsOlderTreesOfOtherQuotas) {
  for (QuotaKey quota = 1; quota <= 40; ++quota) AddTree({quota, 1}, 2000);
  AddTree({100, 1}, 6000);
  EXPECT_THAT(SelectTrees(4000, PurgeUrgency::kMargin), ElementsAre(1, 2));
}

TEST_F(PurgeSelectionTest, RepeatedRemovalsArePurgedBeforeOlderTreesOfOthers) {
  for (uint64_t credential = 1; credential <= 40; ++credential) AddTree({0, credential}, 2000);
  for (int count = 0; count < 5; ++count) AddTree({0, 100}, 2000);
  EXPECT_THAT(SelectTrees(4000, PurgeUrgency::kMargin), ElementsAre(41, 42));
}

TEST_F(PurgeSelectionTest, TreesThatRestoreNoMarginStay) {
  for (int count = 0; count < 3; ++count) AddTree({1, 1}, 4000);
  for (int count = 0; count < 5; ++count) AddTree({2, 2}, 10'000, /*location_bytes=*/9990);
  EXPECT_THAT(SelectTrees(4000, PurgeUrgency::kMargin), ElementsAre());
  EXPECT_THAT(SelectTrees(4000, PurgeUrgency::kBlocked), ElementsAre(1));
}

}  // namespace
}  // namespace ridgeway
