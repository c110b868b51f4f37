#include "raft/hosting/memory_reports.h"

namespace ridgeway::raft {
namespace {

// A node that is down limits no shard, unless it was full: it could not apply the creates when it
// returns. By default it has been replaced before that report expires.
constexpr Duration kReportLifetime = 1s;
constexpr Duration kFullReportLifetime = 30s;

}  // namespace

void MemoryReports::PublishMemoryBudget(const MemoryBudget& budget) {
  local_budget_ = budget;
  std::vector<NodeId> leaders;
  for (const auto& [id, replica] : directory_.GetReplicas())
    InsertNode(leaders, replica.GetLeader());
  for (const NodeId leader : leaders) {
    if (leader == kNoNode || leader == host_.node) continue;
    host_.outbox.Add(leader, {.type = MessageType::kMemoryReport,
                              .position = {.index = budget.write_bytes},
                              .index = budget.growth_bytes,
                              .commit_index = budget.eventual_growth_bytes - budget.growth_bytes,
                              .sequence = budget.rename_bytes,
                              .nonce = budget.awaits_garbage_delay});
  }
  absl::erase_if(reports_, [now = host_.loop.Now()](const auto& entry) {
    return entry.second.expiry_time <= now;
  });
}

MemoryBudget MemoryReports::GetMemoryBudget(GroupId id) const {
  MemoryBudget budget = local_budget_;
  const HostedReplica* replica = directory_.FindReplica(id);
  if (replica == nullptr) return budget;
  for (const NodeId voter : replica->GetState().GetVoters()) {
    const auto report = reports_.find(voter);
    if (report != reports_.end()) budget.LimitTo(report->second.budget);
  }
  return budget;
}

void MemoryReports::HandleReport(NodeId sender, const Message& report) {
  const bool is_full = report.index + report.commit_index == 0;
  reports_[sender] = {{.growth_bytes = report.index,
                       .rename_bytes = report.sequence,
                       .eventual_growth_bytes = report.index + report.commit_index,
                       .write_bytes = report.position.index,
                       .awaits_garbage_delay = report.nonce != 0},
                      host_.loop.Now() + (is_full ? kFullReportLifetime : kReportLifetime)};
}

}  // namespace ridgeway::raft
