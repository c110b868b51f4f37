#include "bench/run/placement.h"

#include <algorithm>
#include <cmath>

namespace ridgeway::bench {

uint64_t ChooseProcessCount(uint64_t client_count, double request_rate, uint64_t core_count,
                            uint64_t file_limit) {
  // About half of a core, so that queueing in the generator adds little latency.
  constexpr double kRequestRatePerProcess = 25'000;
  constexpr uint64_t kReservedFileCount = 64;
  constexpr uint64_t kFilesPerClient = 2;  // The datagram socket, and at times a connection.
  const uint64_t clients_per_process =
      (std::max(file_limit, 2 * kReservedFileCount) - kReservedFileCount) / kFilesPerClient;
  const uint64_t count_for_files = (client_count - 1) / clients_per_process + 1;
  const uint64_t count_for_rate = std::min(
      static_cast<uint64_t>(std::ceil(request_rate / kRequestRatePerProcess)), core_count / 2);
  return std::min(std::max(count_for_files, count_for_rate), client_count);
}

}  // namespace ridgeway::bench
