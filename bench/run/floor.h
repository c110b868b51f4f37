#pragma once

#include <cstdint>

#include "base/time.h"
#include "bench/measure/histogram.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

// What the kernel alone costs for a UDP request and reply on loopback.
struct UdpFloor {
  Histogram round_trip;  // With one request in flight, and both sides asleep while they wait.
  double requests_per_second = 0;
  double server_cpu_us = 0;  // For one receive and one send of a saturated, batching echo server.
  double client_cpu_us = 0;  // For one send and one receive on one of many sockets.
};

// Takes about `duration`, and needs no cluster. `socket_count` must fit the limit on open files.
Result<UdpFloor> MeasureUdpFloor(uint64_t socket_count, Duration duration);

}  // namespace ridgeway::bench
