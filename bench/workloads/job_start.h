#pragma once

#include <memory>

#include "bench/generator/generator.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// The first half of the clients sends background traffic. Each of the others is a host that starts
// kWorkersPerHost workers, which share only the host's cache. With an even number of generator
// processes, none has both kinds, so the start of the workers does not delay the background.
std::unique_ptr<Workload> CreateJobStartWorkload(Generator& generator, const NamespaceModel& model);

}  // namespace ridgeway::bench
