#include "storage/tree/page_heap.h"

#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>
#include <vector>

namespace ridgeway::tree {
namespace {

TEST(PageHeapTest, PagesDoNotOverlapAndEmptyArenasAreReleased) {
  PageHeap heap;
  std::mt19937_64 random(1);
  std::vector<std::span<uint8_t>> pages(10000);
  const auto free_page = [&](size_t index) {
    const std::span<uint8_t> page = pages[index];
    ASSERT_EQ(std::ranges::count(page, static_cast<uint8_t>(index)), page.size());
    if (!page.empty()) index % 2 == 0 ? heap.Free(page.data()) : heap.Recycle(page.data());
  };
  for (int step = 0; step < 50000; ++step) {
    const size_t index = random() % pages.size();
    free_page(index);
    const size_t page_bytes = 24 + random() % 4200;
    pages[index] = {static_cast<uint8_t*>(heap.Allocate(page_bytes)), page_bytes};
    std::ranges::fill(pages[index], static_cast<uint8_t>(index));
  }
#ifndef ABSL_HAVE_ADDRESS_SANITIZER
  // The pages add up to 21 MiB, of which malloc provides 2.
  EXPECT_GE(heap.GetArenaCount(), 9);
  EXPECT_LE(heap.GetArenaCount(), 11);
#endif
  for (size_t index = 0; index < pages.size(); ++index) free_page(index);
  EXPECT_EQ(heap.GetAllocatedBytes(), 0);
  heap.Free(heap.Allocate(1));
  EXPECT_EQ(heap.GetArenaCount(), 0);
}

#ifndef ABSL_HAVE_ADDRESS_SANITIZER
TEST(PageHeapTest, NextAllocationOfItsSizeGetsRecycledBlock) {
  PageHeap heap;
  std::vector<void*> pages;
  while (heap.GetArenaCount() < 2) pages.push_back(heap.Allocate(1000));
  // Free would merge these two blocks.
  void* const recycled_page = pages[pages.size() - 3];
  heap.Recycle(pages[pages.size() - 4]);
  heap.Recycle(recycled_page);
  pages[pages.size() - 4] = heap.Allocate(1100);
  EXPECT_EQ(heap.Allocate(990), recycled_page);
  for (void* page : pages) heap.Free(page);
}
#endif

TEST(PageHeapTest, SmallHeapMapsNoArena) {
  PageHeap heap;
  void* page = heap.Allocate(1000);
  EXPECT_EQ(heap.GetArenaCount(), 0);
  heap.Free(page);
}

}  // namespace
}  // namespace ridgeway::tree
