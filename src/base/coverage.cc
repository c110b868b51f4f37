#include "base/coverage.h"

namespace ridgeway {
namespace {

// Modified only during static initialization.
std::map<std::string, std::atomic<uint64_t>>& GetCounters() {
  static auto* counters = new std::map<std::string, std::atomic<uint64_t>>();
  return *counters;
}

}  // namespace

std::atomic<uint64_t>& RegisterCoverageMark(const char* name) { return GetCounters()[name]; }

std::map<std::string, uint64_t> GetCoverageCounts() {
  return {GetCounters().begin(), GetCounters().end()};
}

}  // namespace ridgeway
