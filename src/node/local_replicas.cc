#include "node/local_replicas.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kMembershipPollInterval = 20ms;
constexpr Duration kStrayReplicaPollInterval = 1s;

void AddMetrics(const ReplicaMetrics& metrics, ReplicaMetrics& total) {
  total.lookup_count += metrics.lookup_count;
  total.page_count += metrics.page_count;
  total.write_count += metrics.write_count;
  total.applied_write_count += metrics.applied_write_count;
  total.redirect_count += metrics.redirect_count;
  total.shed_count += metrics.shed_count;
  total.malformed_count += metrics.malformed_count;
  total.lookup_latency += metrics.lookup_latency;
  total.write_latency += metrics.write_latency;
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

Status LocalReplicas::Open(raft::Transport& transport) {
  const NodeOptions& options = dependencies_.options;
  auto host = raft::Host::Open(runtime_.loop, runtime_.file_system, transport, *this,
                               {.node = local_node_, .raft = options.raft, .log = options.log});
  if (!host.ok()) return host.status();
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
      !absl::c_linear_search(record.target_voters(), local_node_)) {
    return;
  }
  std::vector<NodeId> voters(record.target_voters().begin(), record.target_voters().end());
  absl::c_rotate(voters, absl::c_find(voters, record.preferred_leader()));
  host_->BootstrapGroup(record.id(), voters);
}

raft::StateMachine& LocalReplicas::CreateStateMachine(GroupId id, raft::Group& group) {
  spdlog::info("event=replica_started node={} group={}", local_node_, id);
  auto member = std::make_unique<Member>(Member{.group = &group});
  if (id == kControllerGroup) {
    member->controller = std::make_unique<Controller>(dependencies_.controller_context, group);
    return *(members_[id] = std::move(member))->controller;
  }
  ReplicaContext& context = member->context.emplace(dependencies_.replica_context);
  context.is_space_exhausted = [this, &has_full_peer = member->has_full_peer] {
    return has_full_peer || dependencies_.replica_context.is_space_exhausted();
  };
  member->replica = std::make_unique<Replica>(id, context, group);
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

void LocalReplicas::Reconcile() {
  const ClusterMap& map = dependencies_.map;
  Duration poll_interval = Duration::max();
  for (const auto& [id, member] : members_) {
    member->has_full_peer =
        absl::c_any_of(member->group->GetMembership().voters, [&](NodeId voter) {
          const pb::NodeRecord* node = map.FindNode(voter);
          return voter != local_node_ && node != nullptr && node->up() && node->space_exhausted();
        });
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
    if (group.IsLeader()) group.StepTowardVoters(target);
    return kMembershipPollInterval;
  }
  if (absl::c_linear_search(GetReplicaNodes(record), local_node_)) return Duration::max();
  // The map is only a hint: the group itself confirms the removal.
  RIDGEWAY_COVER("node.stray_replica");
  host_->QueryMembership(record.id(), record.observed().leader());
  return kStrayReplicaPollInterval;
}

}  // namespace ridgeway
