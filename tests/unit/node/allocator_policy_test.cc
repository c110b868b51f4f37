#include "node/daemon/allocator_policy.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstdlib>
#include <thread>

#include "storage/tree/arena_pool.h"

namespace ridgeway {
namespace {

// Runs in a child process, because MaintainArenas never returns.
[[noreturn]] void ExitWhenReleasedArenaIsUnmapped() {
  std::thread(tree::MaintainArenas, [] { return false; }).detach();
  AllocatorPolicy().Update(/*resident_bytes=*/100 << 20, /*limit_bytes=*/128 << 20);
  for (int attempt_count = 0; attempt_count < 3000; ++attempt_count) {
    void* arena = tree::AcquireArena();
    tree::ReleaseArena(arena);
    std::this_thread::sleep_for(10ms);
    if (msync(arena, tree::kArenaBytes, MS_ASYNC) != 0) std::_Exit(EXIT_SUCCESS);
  }
  std::_Exit(EXIT_FAILURE);
}

TEST(AllocatorPolicyDeathTest, KeepsNoSpareArenaNearTheLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitWhenReleasedArenaIsUnmapped(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace ridgeway
