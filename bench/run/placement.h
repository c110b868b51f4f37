#pragma once

#include <cstdint>
#include <optional>

namespace ridgeway::bench {

// This machine's part in a run.
struct Placement {
  uint64_t generator_index = 0;
  uint64_t process_count = 0;          // 0: chosen from the cores, the rate and the file limit.
  bool pins_processes = false;         // Binds each process to one core, from the last core down.
  std::optional<double> start_time_s;  // Unix time. Default: as soon as the clients are connected.
};

// Returns enough processes for the clients' sockets, and for `request_rate` on at most half of the
// cores, but never more than `client_count`.
uint64_t ChooseProcessCount(uint64_t client_count, double request_rate, uint64_t core_count,
                            uint64_t file_limit);

}  // namespace ridgeway::bench
