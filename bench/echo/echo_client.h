#pragma once

#include <vector>

#include "base/address.h"
#include "bench/generator/run_result.h"

namespace ridgeway::bench {

struct EchoLoad {
  std::vector<Address> servers;  // Not empty.
  double rate = 0;               // Of this machine.
  uint64_t thread_count = 1;
};

// Sends Poisson arrivals to random servers during `result.plan`, and adds their round trips to the
// windows and phases of `result`. A round trip counts from the actual send time. A lost datagram is
// counted as failed, and is not in the histogram.
Status MeasureEcho(const EchoLoad& load, TimePoint start_time, RunResult& result);

}  // namespace ridgeway::bench
