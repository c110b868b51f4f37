#pragma once

#include <functional>
#include <map>
#include <set>

#include "recovery/reconciliation.h"
#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// Runs the steps of `admin recover-shard` on a simulated cluster.
class SimulatedRecovery final : public recovery::ClusterAccess {
 public:
  SimulatedRecovery(Simulator& simulator, SimulatedCluster& cluster)
      : simulator_(simulator), cluster_(cluster) {}

  // Runs before each call. If it returns an error, the call is not sent and has that result.
  void SetCallHook(std::function<Status(const pb::ControlRequest&)> hook) {
    call_hook_ = std::move(hook);
  }

  std::set<GroupId> ListLeaderlessGroups();

  // Re-forms and reconciles all of those.
  Status RecoverAll(bool allows_empty = false, bool accepts_freed_data = false);

  const recovery::ReconciliationReport& report() const { return report_; }

  std::vector<Result<pb::ControlReply>> SendCalls(const std::vector<recovery::ControlCall>& calls,
                                                  Duration timeout) override;
  std::vector<std::string> GetSeeds() const override { return {}; }
  TimePoint Now() const override { return simulator_.Now(); }
  void Sleep(Duration duration) override { simulator_.RunFor(duration); }
  void ReportProgress(std::string_view /*message*/) override {}

 private:
  Result<pb::ControlReply> SendToNode(const recovery::ControlCall& call, Duration timeout);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  std::function<Status(const pb::ControlRequest&)> call_hook_;
  recovery::ReconciliationReport report_;
};

using IdsByPath = std::multimap<std::string, EntryId>;

// Adds the entries that the partitions of `state` reach.
void CollectEntries(const ShardState& state, IdsByPath& entries);

}  // namespace ridgeway::simulation
