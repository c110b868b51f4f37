#pragma once

#include <memory>

#include "bench/generator/generator.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// Writers fill directories of heavy-tailed sizes, and rename each into one shared directory on
// another shard. Needs the admin role.
std::unique_ptr<Workload> CreatePublishWorkload(Generator& generator, const NamespaceModel& model);

}  // namespace ridgeway::bench
