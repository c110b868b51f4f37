#include "bench/generator/client_sampler.h"

#include "base/prefetch.h"
#include "client/client_core.h"

namespace ridgeway::bench {

ClientSampler::ClientSampler(const ClientPool& pool, Random& random, size_t client_count)
    : pool_(pool), random_(random) {
  for (size_t& index : next_indexes_) index = random_.GenerateBelow(client_count);
}

size_t ClientSampler::GenerateIndex(size_t client_count) {
  const size_t index = next_indexes_[0];
  next_indexes_ = {next_indexes_[1], next_indexes_[2], random_.GenerateBelow(client_count)};
  const auto& clients = pool_.clients();
  clients[next_indexes_[0]]->core().PrefetchState();
  PrefetchLine(clients[next_indexes_[1]].get());
  PrefetchLine(&clients[next_indexes_[2]]);
  return index;
}

}  // namespace ridgeway::bench
