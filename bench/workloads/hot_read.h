#pragma once

#include <memory>

#include "bench/generator/generator.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// All clients read one file, and then a small subtree that changes every few seconds.
std::unique_ptr<Workload> CreateHotReadWorkload(Generator& generator, const NamespaceModel& model);

}  // namespace ridgeway::bench
