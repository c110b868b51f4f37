#include "simulation/faults/invariant_checker.h"

#include <fmt/format.h>

#include <set>

#include "raft/incarnation.h"
#include "shard/cut/audit.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kCheckInterval = 150ms;

std::string DescribeWork(const ShardState& state) {
  const auto& forwardings = state.name_space.forwardings();
  if (!state.transactions.empty()) return state.transactions.begin()->second.ShortDebugString();
  if (!state.intents.intents().empty()) {
    return state.intents.intents().begin()->second.ShortDebugString();
  }
  if (state.name_space.store().HasGarbage()) return "garbage";
  if (std::ranges::any_of(state.name_space.partitions().FindBelow("/"),
                          &Partition::created_by_rename)) {
    return "a boundary that a rename made";
  }
  return forwardings.size() > forwardings.count(kRootId) ? "a forwarding record" : "";
}

}  // namespace

void VisitReplicas(
    SimulatedCluster& cluster,
    absl::FunctionRef<void(size_t node_index, raft::Group&, const Replica&)> visitor) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    ClusterMember* node = cluster.FindMember(index);
    if (node == nullptr) continue;
    for (const auto& [id, member] : node->replicas().members()) {
      if (member->replica) visitor(index, *member->group, *member->replica);
    }
  }
}

InvariantChecker::InvariantChecker(Simulator& simulator, SimulatedCluster& cluster)
    : simulator_(simulator), cluster_(cluster) {
  ScheduleCheck();
}

void InvariantChecker::ScheduleCheck() {
  simulator_.Schedule(kCheckInterval, guard_.Wrap([this] {
    CheckReplicas();
    ScheduleCheck();
  }));
}

void InvariantChecker::CheckReplicas() {
  VisitReplicas(cluster_, [&](size_t node_index, raft::Group& group, const Replica& replica) {
    const ShardId shard = replica.state().shard();
    if (group.IsLeader() &&
        leaders_.try_emplace({shard, group.GetTerm()}, node_index).first->second != node_index) {
      violations_.push_back(
          fmt::format("shard {} has two leaders in term {}", shard, group.GetTerm()));
    }
    const LogIndex index = group.GetAppliedIndex();
    if (std::exchange(audited_indexes_[{shard, node_index}], index) == index) return;
    // The replica may have dropped its state to load a snapshot.
    if (index == 0 && replica.state().name_space.partitions().size() == 0) return;
    const pb::ShardAudit audit = AuditShard(ShardImage(replica.state()));
    violations_.insert(violations_.end(), audit.problems().begin(), audit.problems().end());
    const uint64_t incarnation = raft::GetIncarnation(group.GetTerm());
    if (digests_.try_emplace({shard, incarnation, index}, audit.digest()).first->second !=
        audit.digest()) {
      violations_.push_back(
          fmt::format("the replicas of shard {} differ at index {}", shard, index));
    }
  });
}

std::string InvariantChecker::DescribeRemainingWork() {
  std::string work;
  std::set<ShardId> shards;
  std::set<ShardId> led_shards;
  VisitReplicas(cluster_, [&](size_t, raft::Group& group, const Replica& replica) {
    shards.insert(replica.state().shard());
    if (!group.IsLeader()) return;
    if (!led_shards.insert(replica.state().shard()).second) {
      work =
          fmt::format("a deposed leader of shard {} has not stepped down", replica.state().shard());
    }
    if (const std::string remaining = DescribeWork(replica.state()); !remaining.empty()) {
      work = fmt::format("shard {} still has {}", replica.state().shard(), remaining);
    }
  });
  return shards == led_shards ? work : "a shard has no leader";
}

void InvariantChecker::CheckPartitions() {
  std::vector<pb::ShardAudit> audits;
  VisitReplicas(cluster_, [&](size_t, raft::Group& group, const Replica& replica) {
    if (group.IsLeader()) audits.push_back(AuditShard(ShardImage(replica.state())));
  });
  for (std::string& problem : AuditPartitions(audits)) violations_.push_back(std::move(problem));
}

}  // namespace ridgeway::simulation
