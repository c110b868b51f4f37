#pragma once

#include <array>

#include "bench/generator/client_pool.h"
#include "bench/model/random.h"

namespace ridgeway::bench {

// Draws uniform client indexes a few calls ahead. Each call follows one more pointer to the state
// of the coming clients, so that none waits for memory.
class ClientSampler {
 public:
  // The first indexes are below `client_count`.
  ClientSampler(const ClientPool& pool, Random& random, size_t client_count);

  // `client_count` must not decrease.
  size_t GenerateIndex(size_t client_count);

 private:
  const ClientPool& pool_;
  Random& random_;
  std::array<size_t, 3> next_indexes_{};
};

}  // namespace ridgeway::bench
