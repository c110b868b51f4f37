#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace ridgeway {

// Returns the counter of the mark `name`, which lives as long as the process.
std::atomic<uint64_t>& RegisterCoverageMark(const char* name);

// Returns the hit count of every mark that is linked into the program, unreached ones included.
std::map<std::string, uint64_t> GetCoverageCounts();

template <size_t kSize>
struct CoverageName {
  constexpr CoverageName(const char (&name)[kSize]) { std::copy_n(name, kSize, text); }
  char text[kSize]{};
};

template <CoverageName kName>
inline std::atomic<uint64_t>& coverage_counter = RegisterCoverageMark(kName.text);

}  // namespace ridgeway

// Marks a rare branch, so that the simulator can prove that it was reached. `name` is a literal of
// the form "component.event".
#define RIDGEWAY_COVER(name) \
  ::ridgeway::coverage_counter<name>.fetch_add(1, std::memory_order_relaxed)
