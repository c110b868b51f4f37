#include "bench/run/heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <sstream>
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
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, which glibc defines only from 2.37 on.

// A write to memory from before the fork has split its huge page, and the clients are among the
// first allocations. Linux before 6.1 refuses the advice.
void RestoreHugePages() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    uint64_t offset = 0;
    std::string device;
    uint64_t inode = 0;
    fields >> std::hex >> begin >> separator >> end >> permissions >> offset >> device >> inode;
    if (permissions == "rw-p" && inode == 0) {
      madvise(reinterpret_cast<void*>(begin), end - begin, kCollapseAdvice);
    }
  }
}

}  // namespace

void PrefaultHeap(uint64_t client_count, double request_count, uint64_t entry_count) {
  if (!SetAllocatorDecayTime(std::nullopt)) return;
  const double client_bytes =
      kBytesPerClient + static_cast<double>(entry_count) / kEntriesPerRouteByte;
  const double bytes =
      client_bytes * static_cast<double>(client_count) + kBytesPerRequest * request_count;
  const std::vector<std::string> blocks(
      static_cast<size_t>(std::min(bytes, kMaxBytes)) / kBlockBytes, std::string(kBlockBytes, 'x'));
  RestoreHugePages();
}

}  // namespace ridgeway::bench
