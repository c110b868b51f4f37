#include "bench/workloads/plans.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/measure/measurements.h"

namespace ridgeway::bench {
namespace {

constexpr double kCheckpointFileCount = 6'000'000;
constexpr Duration kMaxSidePhaseLength = 10s;

void AddCheckpointPhases(const RunOptions& options, Plan& plan) {
  const Duration burst_length =
      FromSeconds(std::min(options.duration_s, kCheckpointFileCount / options.rate));
  const Duration side_length = std::min(burst_length / 2, kMaxSidePhaseLength);
  plan.AddPhase("quiet", side_length);
  plan.rated_period = plan.AddPhase("burst", burst_length);
  plan.AddPhase("list_rename_remove", side_length);
}

void AddBlipPhases(Duration duration, Plan& plan) {
  const Duration cut_length = std::min(duration / 3, kMaxSidePhaseLength);
  const Duration before_length = (duration - cut_length) / 3;
  plan.AddPhase("before", before_length);
  plan.AddPhase("cut", cut_length);
  plan.AddPhase("return", std::min(before_length, kMaxSidePhaseLength));
  plan.AddPhase("after", duration - plan.duration());
}

// Each phase consists of whole windows, for which the latencies of each shard are recorded.
void AddNodeFaultPhases(const RunOptions& options, Plan& plan) {
  plan.AddPhase("warm_up", kWindowLength);
  plan.AddPhase("quiet", kWindowLength);
  for (const std::string_view name : kNodeFaultNames) {
    if (!options.node_faults.empty() && std::ranges::count(options.node_faults, name) == 0)
      continue;
    plan.AddPhase(std::string(name), kWindowLength);
    if (name == "kill") plan.AddPhase("rebuild", 2 * kWindowLength);
  }
  plan.rated_period = {0s, plan.duration()};
}

}  // namespace

std::vector<std::string> GetWorkloadNames() {
  return {"peak",      "checkpoint",   "release",    "oscillate", "blip",
          "isolation", "hot-read",     "node-fault", "publish",   "job-start",
          "lookup",    "lookup-batch", "create",     "rename",    "list"};
}

std::vector<std::string> GetBlipVariants() { return {"cut", "restart", "overload"}; }

Plan MakePlan(const RunOptions& options) {
  const Duration duration = FromSeconds(options.duration_s);
  Plan plan;
  plan.rated_period = {0s, duration};
  if (options.workload == "checkpoint") {
    AddCheckpointPhases(options, plan);
  } else if (options.workload == "release") {
    plan.AddPhase("quiet", std::min(duration / 2, kMaxSidePhaseLength));
    plan.rated_period = plan.AddPhase("release", duration);
  } else if (options.workload == "oscillate") {
    for (const Duration interval : kSwapIntervals) {
      plan.AddPhase(fmt::format("swap_{}s", interval / 1s), duration / 4);
    }
    plan.AddPhase("steady", duration - plan.duration());
  } else if (options.workload == "hot-read") {
    plan.AddPhase("file_start", std::min<Duration>(duration / 6, 2s));
    plan.AddPhase("file", duration / 3 - plan.duration());
    plan.AddPhase("subtree", duration - plan.duration());
  } else if (options.workload == "job-start") {
    plan.AddPhase("quiet", std::min(duration / 3, kMaxSidePhaseLength));
    plan.AddPhase("start", std::min<Duration>(duration / 3, 2s));
    plan.AddPhase("batches", duration - plan.duration());
  } else if (options.workload == "node-fault") {
    AddNodeFaultPhases(options, plan);
  } else if (options.workload == "blip") {
    AddBlipPhases(duration, plan);
  } else if (options.workload == "isolation") {
    plan.AddPhase("warm_up", duration / 6);
    plan.AddPhase("quiet", duration / 3);
    plan.AddPhase("fault", duration / 3);
    plan.AddPhase("after", duration - plan.duration());
  } else {
    plan.AddPhase("all", duration);
  }
  return plan;
}

Duration GetCycleLength(const RunOptions& options) {
  return std::min<Duration>(60s, FromSeconds(options.duration_s) / 2);
}

double GetCheckpointBackgroundRate(const RunOptions& options) {
  return options.background_rate > 0 ? options.background_rate : options.rate;
}

double GetIsolationOverloadRate(const RunOptions& options) {
  constexpr double kDefaultFactor = 10;
  if (options.fault != "overload") return 0;
  return options.overload_rate > 0 ? options.overload_rate : kDefaultFactor * options.rate;
}

uint64_t GetSocketsPerClient(const RunOptions& options) {
  return options.workload == "job-start" ? kWorkersPerHost + 1 : 1;
}

double EstimateRequestRate(const RunOptions& options) {
  // Half of the clients are hosts, and the start of a worker costs about 20 requests.
  if (options.workload == "job-start") {
    return options.rate + static_cast<double>(options.client_count * kWorkersPerHost) * 10;
  }
  // A path in a batch costs about a tenth of a request, and a listing several requests.
  if (options.workload == "lookup-batch") {
    return options.rate * (0.1 + 1 / static_cast<double>(options.batch_size));
  }
  if (options.workload == "list") return options.rate * 4;
  if (options.workload == "checkpoint") return options.rate + GetCheckpointBackgroundRate(options);
  if (options.workload == "isolation") return options.rate + GetIsolationOverloadRate(options);
  if (options.variant == "overload") return options.rate * kBlipOverloadFactor;
  // After a cut, its whole backlog is sent at once, or each client makes a TLS handshake of 2 ms.
  if (options.variant == "restart") {
    return options.rate + static_cast<double>(options.client_count) * 100;
  }
  return options.workload == "blip" ? options.rate * 10 : options.rate;
}

}  // namespace ridgeway::bench
