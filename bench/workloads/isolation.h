#pragma once

#include <memory>

#include "bench/generator/generator.h"
#include "bench/model/namespace_model.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// Overloads or pauses one group, and measures the other shards by their distance from it. Needs the
// admin role, and for a pause a cluster on this host.
std::unique_ptr<Workload> CreateIsolationWorkload(Generator& generator,
                                                  const NamespaceModel& model);

}  // namespace ridgeway::bench
