#include "bench/run/heap.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/allocator.h"

// Replaces the options of runtime/allocator. The clients of one process compete for its TLB, which
// separate hosts would not. The last option lets small allocations reuse a large free extent.
const char* malloc_conf = "narenas:4,dirty_decay_ms:2000,thp:always,lg_extent_max_active_fit:30";

namespace ridgeway::bench {
namespace {

constexpr double kBytesPerClient = 32 << 10;   // Pending calls, and a small table of routes.
constexpr double kEntriesPerRouteByte = 5000;  // A client's routes and locations of shards.
constexpr double kBytesPerRequest = 4;         // The ledger of writes, and the histograms.
constexpr double kMaxBytes = 512 << 20;
constexpr size_t kBlockBytes = 1 << 20;

}  // namespace

void PrefaultHeap(uint64_t client_count, double request_count, uint64_t entry_count) {
  if (!SetAllocatorDecayTime(std::nullopt)) return;
  const double client_bytes =
      kBytesPerClient + static_cast<double>(entry_count) / kEntriesPerRouteByte;
  const double bytes =
      client_bytes * static_cast<double>(client_count) + kBytesPerRequest * request_count;
  const std::vector<std::string> blocks(
      static_cast<size_t>(std::min(bytes, kMaxBytes)) / kBlockBytes, std::string(kBlockBytes, 'x'));
}

}  // namespace ridgeway::bench
