#include "storage/tree/arena_mapper.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

namespace ridgeway::tree {
namespace {

// Returns how many bytes of a new arena are resident after a write to its last byte.
size_t MeasureResidentBytes(ArenaMapper& mapper, bool is_latency_sensitive) {
  char* arena = mapper.MapArena(is_latency_sensitive);
  arena[kArenaBytes - 1] = 1;
  std::vector<unsigned char> page_states(kArenaBytes / getpagesize());
  EXPECT_EQ(mincore(arena, kArenaBytes, page_states.data()), 0);
  ArenaMapper::UnmapArena(arena);
  return std::ranges::count_if(page_states, [](int state) { return (state & 1) != 0; }) *
         getpagesize();
}

TEST(ArenaMapperTest, AvoidsHugePagesOnlyIfFaultsAreSlowAndLatencyMatters) {
  ArenaMapper slow_mapper(/*max_fault_time=*/-1ns);
  if (MeasureResidentBytes(slow_mapper, /*is_latency_sensitive=*/false) < kArenaBytes) {
    GTEST_SKIP() << "the system has no transparent huge pages";
  }
  EXPECT_LT(MeasureResidentBytes(slow_mapper, /*is_latency_sensitive=*/true), kArenaBytes / 4);
  EXPECT_EQ(MeasureResidentBytes(slow_mapper, /*is_latency_sensitive=*/false), kArenaBytes);

  ArenaMapper fast_mapper(/*max_fault_time=*/1h);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(MeasureResidentBytes(fast_mapper, /*is_latency_sensitive=*/true), kArenaBytes);
  }
}

}  // namespace
}  // namespace ridgeway::tree
