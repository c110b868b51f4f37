#pragma once

#include <memory>

#include "bench/generator/generator.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// Creates one process's part of generator.options().workload. Both arguments must outlive it.
std::unique_ptr<Workload> CreateWorkload(Generator& generator, const NamespaceModel& model);

}  // namespace ridgeway::bench
