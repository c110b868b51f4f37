#pragma once

#include <array>
#include <string>
#include <vector>

#include "bench/generator/plan.h"

namespace ridgeway::bench {

std::vector<std::string> GetWorkloadNames();
std::vector<std::string> GetBlipVariants();

// The timeline of options.workload.
Plan MakePlan(const RunOptions& options);

// The time between two releases or checkpoints of `peak`.
Duration GetCycleLength(const RunOptions& options);

// The rate of the background traffic beside the `checkpoint` workload.
double GetCheckpointBackgroundRate(const RunOptions& options);

// The rate that `isolation` adds to an overloaded shard, or 0 for a pause.
double GetIsolationOverloadRate(const RunOptions& options);

// The number of requests per second that costs the generators as much as the workload does.
double EstimateRequestRate(const RunOptions& options);

// The most sockets that the workload has open at once, for each of RunOptions::client_count.
uint64_t GetSocketsPerClient(const RunOptions& options);

inline constexpr uint64_t kWorkersPerHost = 64;
inline constexpr double kBlipOverloadFactor = 20;

// Indexed by IsolationFault.
inline constexpr std::array kIsolationFaultNames = {"overload", "pause-leader", "pause-replicas"};

// The faults of `node-fault`, in the order of their phases.
enum class NodeFault : uint8_t {
  kPause,
  kCutAll,
  kCutPeers,
  kCutInbound,
  kCutOutbound,
  kCutUdp,
  kDiskStall,
  kKill
};
inline constexpr std::array<std::string_view, 8> kNodeFaultNames = {
    "pause",        "cut_all", "cut_peers",  "cut_inbound",
    "cut_outbound", "cut_udp", "disk_stall", "kill"};

// Indexes of Plan::phases.
inline constexpr size_t kIsolationQuietPhase = 1;
inline constexpr size_t kIsolationFaultPhase = 2;
inline constexpr size_t kJobStartPhase = 1;
inline constexpr size_t kBlipCutPhase = 1;
inline constexpr size_t kBlipReturnPhase = 2;
inline constexpr size_t kOscillateSteadyPhase = 3;

inline constexpr Duration kSwapIntervals[kOscillateSteadyPhase] = {2s, 10s, 30s};

}  // namespace ridgeway::bench
