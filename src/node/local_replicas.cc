#include "node/local_replicas.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"
#include "controller/forked_group.h"
#include "controller/map_lineage.h"
#include "node/replica_memory_limits.h"
#include "raft/core/membership.h"
#include "raft/history.h"
#include "shard/state/command_entry.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

constexpr Duration kMembershipPollInterval = 20ms;
constexpr Duration kStrayReplicaPollInterval = 1s;
// Lets the deletes of a few thousand clients relieve a full node.
constexpr uint64_t kMinRetryBytes = 1 << 20;

void AddMetrics(const ReplicaMetrics& metrics, ReplicaMetrics& total) {
  total.lookup_count += metrics.lookup_count;
  total.page_count += metrics.page_count;
  total.write_count += metrics.write_count;
  total.applied_write_count += metrics.applied_write_count;
  total.redirect_count += metrics.redirect_count;
  total.leaderless_read_count += metrics.leaderless_read_count;
  total.shed_count += metrics.shed_count;
  total.malformed_count += metrics.malformed_count;
  total.lookup_latency += metrics.lookup_latency;
  total.write_latency += metrics.write_latency;
}

std::string EncodeFirstCommand(const pb::SkippedIds& recovery) {
  if (recovery.incarnation() == 0) return {};
  pb::ShardCommand command;
  command.mutable_begin_recovery()->set_incarnation(recovery.incarnation());
  command.mutable_begin_recovery()->set_controller_recovery_time_s(recovery.time_s());
  command.mutable_begin_recovery()->set_is_new_shard(true);
  return EncodeCommandEntry(command);
}

bool MayBeForkOf(const ClusterMap& map, GroupId id, const raft::Group& leader) {
  pb::GroupReport report;
  report.set_group(id);
  report.set_history(raft::EncodeHistory(leader.GetHistory()));
  report.mutable_observation()->set_term(leader.GetTerm());
  const std::vector<NodeId>& voters = leader.GetMembership().voters;
  report.mutable_observation()->mutable_voters()->Assign(voters.begin(), voters.end());
  return MayLeadFork(map, report, /*other_report=*/nullptr);
}

raft::LogPosition GetRecordedPosition(const ClusterMap& map, GroupId id) {
  const pb::GroupRecord* record = map.FindGroup(id);
  if (record == nullptr) return {};
  return {record->observed().term(), record->observed().applied_index()};
}

}  // namespace

LocalReplicas::LocalReplicas(const NodeRuntime& runtime, NodeId local_node,
                             Dependencies dependencies)
    : runtime_(runtime),
      local_node_(local_node),
      dependencies_(std::move(dependencies)),
      reconciliation_timer_(runtime.loop) {}

LocalReplicas::~LocalReplicas() {
  // Moved out first, so that a destructor that calls back finds no half-destroyed member.
  const auto members = std::exchange(members_, {});
}

Status LocalReplicas::Open(raft::Transport& transport, std::string log_owner) {
  const NodeOptions& options = dependencies_.options;
  SharedLogOptions log_options = options.log;
  log_options.owner = std::move(log_owner);
  raft::Options raft_options = options.raft;
  raft_options.cluster_id = dependencies_.controller_context.cluster.id();
  auto host = raft::Host::Open(runtime_.loop, runtime_.file_system, transport, *this,
                               {.node = local_node_, .raft = raft_options, .log = log_options});
  if (!host.ok()) return host.status();
  RIDGEWAY_RETURN_IF_ERROR(CheckSnapshotsFitMemory(options, (*host)->MeasureStoredSnapshots()));
  host_ = *std::move(host);
  host_->Start();
  return {};
}

const LocalReplicas::Member* LocalReplicas::FindMember(GroupId group) const {
  const auto found = members_.find(group);
  return found == members_.end() ? nullptr : found->second.get();
}

Replica* LocalReplicas::FindReplica(ShardId shard) const {
  const Member* member = FindMember(shard);
  return member == nullptr ? nullptr : member->replica.get();
}

std::optional<NodeId> LocalReplicas::FindLeader(GroupId group) const {
  const Member* member = FindMember(group);
  if (member == nullptr) return std::nullopt;
  return member->group->GetLeader();
}

raft::CallHandler* LocalReplicas::FindLeaderHandler(GroupId group) const {
  const Member* member = FindMember(group);
  if (member == nullptr || !member->group->IsLeader()) return nullptr;
  if (group == kControllerGroup) return member->controller.get();
  return member->replica.get();
}

bool LocalReplicas::HasForkedReplica() const {
  return absl::c_any_of(members_, [this](const auto& item) {
    const raft::Group& group = *item.second->group;
    const raft::LogPosition recorded = GetRecordedPosition(dependencies_.map, item.first);
    if (recorded.term == 0 || group.GetTerm() <= recorded.term) return false;
    const std::vector<raft::LogPosition> history = group.GetHistory();
    return history.back().term > recorded.term && raft::LacksEntry(history, recorded);
  });
}

bool LocalReplicas::HasLogConflict() const {
  const auto has_conflict = [](const raft::GroupStatus& status) {
    return status.has_diverged || !status.conflicting_peers.empty();
  };
  return absl::c_any_of(host_->GetGroupStatuses(), has_conflict) || HasForkedReplica();
}

// A fork can also have an earlier term. So has a replaced leader, but only until it times out.
bool LocalReplicas::IsOutsideMapHistory() const {
  const auto has_earlier_leader = [this](const auto& item) {
    const raft::Group& group = *item.second->group;
    return group.GetLeader() != kNoNode &&
           group.GetTerm() < GetRecordedPosition(dependencies_.map, item.first).term;
  };
  return absl::c_any_of(members_, has_earlier_leader) || HasForkedReplica();
}

// The operator stops all nodes of a fork at once, so no group of another history may depend on
// them. The controller gives up the move, as it does for any destination that does not catch up.
bool LocalReplicas::AcceptsReplicaFrom(NodeId peer, GroupId id) {
  // After an adoption, the peer may have a shard of its former map, whose id this one will issue.
  const ClusterMap& map = dependencies_.map;
  const bool lacks_group = GetMapTerm(map, map.version()) != 0 && map.FindGroup(id) == nullptr;
  // A group depends on its voters already, whichever map its leader has.
  const pb::GroupRecord* record = map.FindGroup(id);
  const bool is_recorded_voter = record != nullptr && dependencies_.has_conflicting_map(peer) &&
                                 record->observed().leader() == peer &&
                                 absl::c_linear_search(record->observed().voters(), local_node_);
  return (is_recorded_voter || dependencies_.contains_map_of(peer)) && !lacks_group &&
         !IsOutsideMapHistory();
}

// The replica cannot tell its last entries from those that a later leader has overwritten, but the
// map can. After a recovery, the map must have recorded the new incarnation.
bool LocalReplicas::AcceptsRemovalFrom(NodeId peer, GroupId id,
                                       const std::vector<raft::LogPosition>& history) {
  if (IsBugInjected("fork_removes_new_replica")) return true;
  const raft::LogPosition recorded = GetRecordedPosition(dependencies_.map, id);
  return !dependencies_.has_conflicting_map(peer) && !raft::LacksEntry(history, recorded) &&
         raft::GetIncarnation(history.back().term) <= raft::GetIncarnation(recorded.term);
}

ReplicaMetrics LocalReplicas::GetTotalMetrics() const {
  ReplicaMetrics total = removed_metrics_;
  for (const auto& [id, member] : members_) {
    if (member->replica != nullptr) AddMetrics(member->replica->metrics(), total);
  }
  return total;
}

void LocalReplicas::OnMapChanged(const pb::MapDelta& change) {
  for (const pb::MapChange& record : change.changes()) {
    if (trusts_map_ && record.has_group()) {
      BootstrapIfNew(*dependencies_.map.FindGroup(record.group().id()));
    }
  }
  ScheduleReconciliation();
}

void LocalReplicas::TrustMap() {
  if (std::exchange(trusts_map_, true)) return;
  for (const auto& [id, record] : dependencies_.map.groups()) BootstrapIfNew(record);
  ScheduleReconciliation();
}

void LocalReplicas::TransferLeadership(GroupId group, NodeId target) {
  if (FindLeaderHandler(group) != nullptr && target != local_node_) {
    FindMember(group)->group->TransferLeadership(target);
  }
}

void LocalReplicas::BootstrapIfNew(const pb::GroupRecord& record) {
  if (record.id() == kControllerGroup || record.has_observed() ||
      !absl::c_linear_search(record.target_voters(), local_node_) || HasForkedReplica()) {
    return;
  }
  std::vector<NodeId> voters(record.target_voters().begin(), record.target_voters().end());
  absl::c_rotate(voters, absl::c_find(voters, record.preferred_leader()));
  pb::SkippedIds recovery = dependencies_.map.GetLastRecoveryBefore(record.id());
  recovery.set_incarnation(std::max(recovery.incarnation(), record.first_incarnation()));
  host_->BootstrapGroup(record.id(), voters,
                        {recovery.incarnation(), EncodeFirstCommand(recovery)});
}

raft::StateMachine& LocalReplicas::CreateStateMachine(GroupId id, raft::Group& group) {
  spdlog::info("event=replica_started node={} group={}", local_node_, id);
  auto member = std::make_unique<Member>(Member{.group = &group});
  if (id == kControllerGroup) {
    member->controller = std::make_unique<Controller>(dependencies_.controller_context, group);
    return *(members_[id] = std::move(member))->controller;
  }
  ReplicaContext& context = member->context.emplace(dependencies_.replica_context);
  context.request_queue_bytes = GetRequestQueueBytes(memory_limit_bytes());
  context.change_buffer_bytes = GetChangeBufferBytes(memory_limit_bytes());
  context.memory_limit_bytes = memory_limit_bytes();
  if (memory_limit_bytes() != 0)
    SetMinimumMemoryLimits(context, memory_limit_bytes(), CountMemoryShares(*this) + 1);
  member->replica = std::make_unique<Replica>(id, context, group);
  for (const auto& [other_id, other] : members_) {
    if (other->replica != nullptr) member->replica->CopyWatermarkSamples(*other->replica);
  }
  runtime_.client_port.OpenQueue(id);
  return *(members_[id] = std::move(member))->replica;
}

void LocalReplicas::OnReplicaRemoved(GroupId id) {
  spdlog::info("event=replica_removed node={} group={}", local_node_, id);
  const std::unique_ptr<Member> member = std::move(members_.extract(id).mapped());
  if (member->replica != nullptr) {
    AddMetrics(member->replica->metrics(), removed_metrics_);
    runtime_.client_port.CloseQueue(id);
  }
}

void LocalReplicas::OnGroupChanged(GroupId id) {
  Member& member = *members_.at(id);
  if (const NodeId leader = member.group->GetLeader();
      std::exchange(member.leader, leader) != leader) {
    spdlog::info("event=leader_changed node={} group={} leader={} term={}", local_node_, id, leader,
                 member.group->GetTerm());
  }
  dependencies_.on_group_changed(id);
  ScheduleReconciliation();
}

void LocalReplicas::ScheduleReconciliation() {
  reconciliation_timer_.Start({}, [this] { Reconcile(); });
}

// One replica without space stops growth, since it would run out of memory. Only a majority without
// space stops other writes, since the others commit them.
SpaceLevel LocalReplicas::GetSpaceLevel(const raft::Group& group) const {
  const raft::Membership& membership = group.GetMembership();
  std::map<NodeId, SpaceLevel> levels{{local_node_, local_space_level_}};
  SpaceLevel max_level = local_space_level_;
  for (const NodeId voter : membership.voters) {
    const pb::NodeRecord* node = dependencies_.map.FindNode(voter);
    if (voter == local_node_ || node == nullptr || !node->up()) continue;
    levels[voter] = static_cast<SpaceLevel>(node->space_level());
    max_level = std::max(max_level, levels[voter]);
  }
  SpaceLevel quorum_level = max_level;
  for (const auto& item : levels) {
    const auto has_space = [&](NodeId voter) {
      return levels.contains(voter) && levels.at(voter) <= item.second;
    };
    if (item.second < quorum_level && raft::HasQuorum(membership, has_space)) {
      quorum_level = item.second;
    }
  }
  return std::max(quorum_level, std::min(max_level, SpaceLevel::kNoGrowth));
}

void LocalReplicas::UpdateMemoryBudgets(const MemoryBudget& local_budget) {
  host_->PublishMemoryBudget(local_budget);
  for (const auto& [id, member] : members_) {
    std::optional<ReplicaContext>& context = member->context;
    if (context) context->memory_budget.Renew(host_->GetMemoryBudget(id));
  }
}

// A retry table may take what the others leave unused, and always half of an equal share. But it
// grows only as far as the shard's fullest replica has memory for writes.
void LocalReplicas::UpdateSpaceLimits(SpaceLevel local_level) {
  local_space_level_ = local_level;
  const uint64_t max_total_bytes = dependencies_.options.max_retry_bytes;
  uint64_t total_bytes = 0;
  for (const auto& [id, member] : members_) {
    if (member->replica != nullptr) total_bytes += member->replica->state().retries.GetBytes();
  }
  for (const auto& [id, member] : members_) {
    std::optional<ReplicaContext>& context = member->context;
    if (!context) continue;
    context->space_level = GetSpaceLevel(*member->group);
    context->delays_growth = context->space_level == SpaceLevel::kAllWrites &&
                             context->memory_budget.growth_bytes == 0 &&
                             context->memory_budget.eventual_growth_bytes > 0;
    if (context->memory_budget.growth_bytes == 0) {
      context->space_level = std::max(context->space_level, SpaceLevel::kNoGrowth);
    }
    const uint64_t other_bytes = total_bytes - member->replica->state().retries.GetBytes();
    context->max_retry_bytes = std::max(max_total_bytes - std::min(other_bytes, max_total_bytes),
                                        max_total_bytes / members_.size() / 2);
    const uint64_t budgeted_bytes = total_bytes - other_bytes + context->memory_budget.write_bytes;
    context->max_retry_bytes =
        std::clamp(budgeted_bytes, std::min(kMinRetryBytes, context->max_retry_bytes),
                   context->max_retry_bytes);
    // A limit below the table's size would stop its known clients too. This margin admits no new
    // one.
    const uint64_t table_bytes = total_bytes - other_bytes;
    context->max_retry_bytes = std::max(context->max_retry_bytes,
                                        std::min(table_bytes + table_bytes / 16, max_total_bytes));
  }
}

void LocalReplicas::Reconcile() {
  UpdateSpaceLimits(local_space_level_);
  const ClusterMap& map = dependencies_.map;
  Duration poll_interval = Duration::max();
  for (const auto& [id, member] : members_) {
    const pb::GroupRecord* record = map.FindGroup(id);
    if (trusts_map_ && record != nullptr) {
      poll_interval = std::min(poll_interval, ReconcileMembership(*member->group, *record));
    }
  }
  if (poll_interval != Duration::max()) {
    reconciliation_timer_.Start(poll_interval, [this] { Reconcile(); });
  }
}

Duration LocalReplicas::ReconcileMembership(raft::Group& group, const pb::GroupRecord& record) {
  if (group.GetLeader() == local_node_) {
    const std::vector<NodeId> target(record.target_voters().begin(), record.target_voters().end());
    if (group.GetMembership() == raft::Membership{.voters = target}) return Duration::max();
    raft::FailureDomains domains;
    for (const NodeId member : raft::ListMembers(group.GetMembership())) {
      const pb::NodeRecord* node = dependencies_.map.FindNode(member);
      if (node != nullptr) domains[member] = node->failure_domain();
    }
    // A fork that followed the intact history's targets would spread to the intact nodes.
    if (group.IsLeader() && !MayBeForkOf(dependencies_.map, record.id(), group)) {
      group.StepTowardVoters(target, domains);
    }
    return kMembershipPollInterval;
  }
  if (absl::c_linear_search(GetReplicaNodes(record), local_node_)) return Duration::max();
  // The map is only a hint: the group itself confirms the removal.
  RIDGEWAY_COVER("node.stray_replica");
  host_->QueryMembership(record.id(), record.observed().leader());
  return kStrayReplicaPollInterval;
}

}  // namespace ridgeway
