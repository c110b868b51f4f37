#include "shard/garbage/garbage_attribution.h"

#include <gtest/gtest.h>

#include "namespace/shared_files.h"
#include "protocol/garbage_messages.h"
#include "shard/garbage/release_tracker.h"

namespace ridgeway {
namespace {

TEST(GarbageAttributionTest, SweptCandidatesKeepTheirDirectories) {
  ShardState state(kFirstShard, 7);
  EntryStore& store = state.name_space.store();
  const auto count_locations = [&](EntryId directory) {
    return state.garbage_attribution.GetQueuedBytes(directory) / kTypicalGarbageLocationBytes;
  };
  for (const EntryId directory : {100, 300}) {
    Entry file;
    MarkShared(file);
    while (file.locations.size() < directory) file.locations.push_back({1, file.locations.size()});
    const ReleaseTracker releases(state);
    store.QueueLocations(file, {});
    releases.AttributeReleases({.directory = directory, .quota = 1});
    EXPECT_EQ(count_locations(directory), directory);
  }
  const ReleaseTracker releases(state);
  ASSERT_EQ(store.SweepCandidates(0, 400, [](uint64_t sequence) { return sequence % 2 == 0; }),
            200);
  releases.AttributeSweptCandidates();
  EXPECT_EQ(count_locations(100), 50);
  EXPECT_EQ(count_locations(300), 150);
  EXPECT_EQ(state.garbage_attribution.ListQuotaBytes().at(1), 200 * kTypicalGarbageLocationBytes);
  store.RemoveQueuedLocations(0, 200);
  state.garbage_attribution.RemoveCollected(store.garbage_queue().header());
  EXPECT_TRUE(state.garbage_attribution.empty());
}

}  // namespace
}  // namespace ridgeway
