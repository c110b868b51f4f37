#pragma once

#include <functional>
#include <memory>

#include "bench/generator/generator.h"
#include "bench/generator/run_result.h"
#include "bench/run/placement.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// Called once in each generator process.
using WorkloadFactory = std::function<std::unique_ptr<Workload>(Generator&)>;

// Runs beside the generators, in a process of its own, from shortly before `start_time`. What it
// adds to `result` is merged into the run's result.
using SideTask = std::function<Status(TimePoint start_time, RunResult& result)>;

// Converts Placement::start_time_s to the monotonic clock. Fails if that time has passed.
Result<TimePoint> ChooseStartTime(std::optional<double> start_time_s);

// Runs this machine's part of a run: forks the generator processes, starts them at one instant,
// samples the cluster meanwhile, and merges their measurements.
Result<RunResult> RunGenerators(const ClientConfig& config, const RunOptions& options,
                                const Plan& plan, const Placement& placement,
                                const WorkloadFactory& create_workload,
                                const std::vector<SideTask>& side_tasks = {});

}  // namespace ridgeway::bench
