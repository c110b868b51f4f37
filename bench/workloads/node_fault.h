#pragma once

#include "bench/generator/run_result.h"
#include "bench/verify/cluster/target_cluster.h"

// The faults of the `node-fault` workload. Its traffic is that of `peak`.
namespace ridgeway::bench {

// Moves this process into network and mount namespaces of its own, and starts a local cluster there
// whose third node stores its data on a loop device. `options.directory` must be new, or from an
// earlier call. Needs root. Call it before any thread or socket exists.
Result<std::unique_ptr<verify::TargetCluster>> OpenNodeFaultCluster(
    const LocalClusterOptions& options, bool uses_real_time);

// Injects the fault that each phase of `result.plan` names, and records it in `result.faults`. No
// node stays paused or stalled if this process is killed.
Status InjectNodeFaults(verify::TargetCluster& cluster, TimePoint start_time, RunResult& result);

}  // namespace ridgeway::bench
