#include "node/control/group_reformer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/errors.h"
#include "controller/reported_quorum.h"
#include "controller/upgrade.h"
#include "protocol/shard.pb.h"
#include "raft/core/membership.h"
#include "raft/incarnation.h"
#include "shard/recovery/uncertain_writes.h"
#include "shard/state/command_entry.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

pb::ReplicaProbe::Replica DescribeReplica(const raft::GroupStatus& status, bool is_leader) {
  pb::ReplicaProbe::Replica replica;
  replica.set_has_state(status.has_state && status.last_index > 0);
  // The writes of a replay that is still running would count as uncertain.
  replica.set_is_loading(status.is_loading ||
                         (status.leader == kNoNode && status.has_state && !status.is_suspended &&
                          status.applied_index < status.commit_index));
  replica.set_is_leader(is_leader);
  replica.set_term(status.term);
  replica.set_last_term(status.last_term);
  replica.set_last_index(status.last_index);
  for (const NodeId voter : status.latest_membership.voters) replica.add_voters(voter);
  for (const NodeId node : raft::ListMembers(status.latest_membership)) replica.add_members(node);
  SetVoterReplacement(status.latest_membership, replica);
  return replica;
}

void AddGarbageSettings(const ShardState& state, pb::ReplicaProbe& probe) {
  const pb::GarbageSettings& settings =
      state.name_space.store().garbage_queue().header().settings();
  if (settings.version() == 0) return;
  if (!probe.has_garbage_settings() || settings.delay_s() < probe.garbage_delay_s()) {
    probe.set_garbage_delay_s(settings.delay_s());
  }
  probe.set_has_garbage_settings(true);
}

// The issue time of a restarted node that reaches no other host omits the time for which it was
// down.
int64_t GetRecoveryTimeUs(const ClusterTime& time, TimePoint now) {
  return std::max<int64_t>(time.GetIssueTimeUs(now), time.GetWallTime(now) / 1us);
}

bool IsLeavingAnyShard(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.groups(), [&](const auto& item) {
    const pb::GroupRecord& group = item.second;
    return group.id() != kControllerGroup &&
           std::ranges::count(group.observed().voters(), node) > 0 &&
           std::ranges::count(group.target_voters(), node) == 0;
  });
}

// Returns 0 if no replica remembers a write.
int64_t FindNewestWriteTimeUs(const LocalReplicas& replicas) {
  int64_t time_us = 0;
  for (const raft::GroupStatus& status : replicas.host().GetGroupStatuses()) {
    if (const Replica* replica = replicas.FindReplica(status.group))
      time_us = std::max(time_us, replica->state().retries.FindNewestIssueTimeUs());
  }
  return time_us;
}

}  // namespace

Result<pb::ControlReply> GroupReformer::ProbeReplica(const pb::ProbeReplicaRequest& request) {
  const GroupId group = request.group();
  pb::ControlReply reply;
  pb::ReplicaProbe& probe = *reply.mutable_replica_probe();
  probe.set_node(local_node_);
  probe.set_cluster_id(dependencies_.messenger.cluster_id());
  probe.set_address(dependencies_.messenger.local_address().ToString());
  if (request.lists_addresses()) {
    std::set<std::string> addresses = dependencies_.messenger.ListPeerAddresses();
    for (const Address& seed : dependencies_.seeds.GetAddresses())
      addresses.insert(seed.ToString());
    probe.mutable_known_addresses()->Add(addresses.begin(), addresses.end());
  }
  const LocalReplicas& replicas = dependencies_.replicas;
  for (const raft::GroupStatus& status : replicas.host().GetGroupStatuses()) {
    const Replica* replica = replicas.FindReplica(status.group);
    if (replica != nullptr) AddGarbageSettings(replica->state(), probe);
    if (status.group != group) continue;
    *probe.mutable_replica() =
        DescribeReplica(status, replicas.FindLeaderHandler(group) != nullptr);
  }
  const ClusterMap& map = dependencies_.map;
  if (map.version() < request.min_map_version()) {
    RIDGEWAY_ASSIGN_OR_RETURN(holder, Address::Parse(request.map_holder_address()));
    dependencies_.map_relay.FetchFrom(holder);
  }
  const pb::NodeRecord* own_record = map.FindNode(local_node_);
  probe.set_is_active(own_record != nullptr && own_record->lifecycle() == pb::NodeRecord::ACTIVE);
  if (group == kNodeService) {
    dependencies_.map_writer.ExpediteWrite();
    probe.set_map_version(dependencies_.map_writer.GetStoredVersion());
    return reply;
  }
  probe.set_map_version(map.version());
  if (const std::optional<Duration> silence = dependencies_.reporter.GetControllerSilence()) {
    probe.set_controller_silence_ms(*silence / 1ms);
    probe.set_had_controller_contact(*silence < dependencies_.reporter.GetReplacementDelay());
  }
  probe.set_replacement_delay_ms(dependencies_.reporter.GetReplacementDelay() / 1ms);
  probe.set_is_leaving_in_map(IsLeavingAnyShard(map, local_node_));
  probe.set_is_down_in_map(own_record != nullptr && !own_record->up());
  if (const int64_t write_time_us = probe.is_down_in_map() ? FindNewestWriteTimeUs(replicas) : 0) {
    const int64_t now_us = GetRecoveryTimeUs(dependencies_.time, dependencies_.loop.Now());
    if (now_us >= write_time_us) probe.set_write_silence_ms((now_us - write_time_us) / 1000);
  }
  probe.set_route_version(map.GetRouteVersion(group));
  if (const pb::GroupRecord* record = map.FindGroup(group)) {
    probe.set_observed_term(record->observed().term());
    probe.set_observed_index(record->observed().applied_index());
    *probe.mutable_observed_voters() = record->observed().voters();
    *probe.mutable_observed_replacement() = record->observed().replacement();
    probe.set_is_observation_unconfirmed(record->observed().is_unconfirmed());
    *probe.mutable_term_starts() = record->term_starts();
    for (const NodeId node : GetReplicaNodes(*record)) probe.add_replica_nodes(node);
  }
  std::set<NodeId> nodes(probe.replica().members().begin(), probe.replica().members().end());
  for (const auto& [id, node] : map.nodes()) nodes.insert(id);
  for (const NodeId node : nodes) {
    if (!map.IsNodeRevoked(node)) probe.add_unrevoked_nodes(node);
  }
  return reply;
}

Result<pb::ControlReply> GroupReformer::ReformGroup(const pb::ReformGroupRequest& request) {
  if (request.node() != local_node_) {
    return MakeArgumentError("the request is for node {}, and this is node {}", request.node(),
                             local_node_);
  }
  if (request.incarnation() == 0 || request.incarnation() > raft::kMaxIncarnation) {
    return MakeArgumentError("incarnation {} is not between 1 and {}", request.incarnation(),
                             raft::kMaxIncarnation);
  }
  const ClusterMap& map = dependencies_.map;
  if (map.version() < request.min_map_version()) {
    dependencies_.map_relay.ExpectVersion(request.min_map_version(), request.map_holder());
    return Status(ErrorCode::kUnavailable,
                  fmt::format("node {} does not have version {} of the cluster map yet",
                              local_node_, request.min_map_version()));
  }
  if (map.FindGroup(request.group()) == nullptr) {
    return Status(ErrorCode::kNotFound,
                  fmt::format("the cluster has no shard {}", request.group()));
  }
  const std::string command = request.group() == kControllerGroup ? EncodeControllerCommand(request)
                                                                  : EncodeShardCommand(request);
  if (command.size() > raft::kMaxCommandBytes) {
    return MakeArgumentError("the log entry has {} bytes; the limit is {}", command.size(),
                             raft::kMaxCommandBytes);
  }
  RIDGEWAY_RETURN_IF_ERROR(dependencies_.replicas.host().ReformGroup(
      request.group(), request.incarnation(), command, request.first_overwritten_index()));
  spdlog::warn("event=group_reformed node={} group={} incarnation={}", local_node_, request.group(),
               request.incarnation());
  return pb::ControlReply();
}

std::string GroupReformer::EncodeControllerCommand(const pb::ReformGroupRequest& request) const {
  pb::ControllerCommand command;
  command.set_format_version(kControllerFormatVersion);
  pb::ControllerRecovery& recovery = *command.mutable_recovery();
  *recovery.mutable_newest_map() = dependencies_.map.CreateSnapshotWithoutRoutes();
  *recovery.mutable_lost_nodes() = request.lost_nodes();
  recovery.set_incarnation(request.incarnation());
  recovery.set_is_map_unconfirmed(request.is_map_unconfirmed());
  const int64_t now_s = GetRecoveryTimeUs(dependencies_.time, dependencies_.loop.Now()) / 1'000'000;
  recovery.set_time_s(
      std::max<uint64_t>(now_s, dependencies_.map.GetControllerRecoveryTimeSeconds() + 1));
  for (const NodeId node : request.lost_nodes()) {
    pb::Event& event = *command.add_events();
    event.set_wall_time_us(dependencies_.loop.GetWallTimeNs() / 1000);
    event.set_kind("node_revoked");
    event.set_description(fmt::format("node {}", node));
    event.set_reason("the controller is recovered without it");
  }
  if (dependencies_.map.GetFeatureVersion() < dependencies_.newest_feature_version)
    *command.add_events() = MakeRecoveryHoldEvent(dependencies_.loop.GetWallTimeNs() / 1000);
  return command.SerializeAsString();
}

std::string GroupReformer::EncodeShardCommand(const pb::ReformGroupRequest& request) const {
  pb::ShardCommand command;
  pb::BeginRecovery& begin = *command.mutable_begin_recovery();
  const TimePoint now = dependencies_.loop.Now();
  begin.set_incarnation(request.incarnation());
  begin.set_issue_time_us(GetRecoveryTimeUs(dependencies_.time, now));
  begin.set_wall_time_us(dependencies_.time.GetWallTime(now) / 1us);
  // A deposed leader may have logged writes that are later than acknowledged ones that it lacks.
  const Replica* replica = dependencies_.replicas.FindReplica(request.group());
  begin.set_committed_issue_time_us(
      replica == nullptr ? 0 : replica->state().retries.FindNewestIssueTimeUs());
  begin.set_lists_uncertain_writes(dependencies_.map.GetFeatureVersion() >=
                                   kUncertainWritesFeatureVersion);
  if (replica != nullptr && begin.lists_uncertain_writes()) {
    // This includes overwritten entries, since a replica that suspects a fork keeps them.
    const raft::Group& group = *dependencies_.replicas.members().at(request.group())->group;
    if (auto writes =
            DescribeUncertainWrites(replica->state(), group.ListUncommittedCommands(UINT64_MAX))) {
      *begin.mutable_uncertain_writes() = *std::move(writes);
    }
  }
  begin.set_is_former_voter(request.is_former_voter());
  // A shard without an observation may be one that an abandoned history has created.
  const ClusterMap& map = dependencies_.map;
  begin.set_is_disputed(
      !map.settings().disputes().empty() ||
      (map.settings().has_had_fork() && map.FindGroup(request.group())->observed().term() == 0));
  begin.set_records_surviving_counters(true);
  begin.set_restarts_trash_retention(true);
  const bool has_state = std::ranges::any_of(
      dependencies_.replicas.host().GetGroupStatuses(), [&](const raft::GroupStatus& status) {
        return status.group == request.group() &&
               DescribeReplica(status, /*is_leader=*/false).has_state();
      });
  begin.set_lacks_freed_locations(!has_state || request.is_former_voter());
  begin.set_controller_recovery_time_s(dependencies_.map.GetControllerRecoveryTimeSeconds());
  return EncodeCommandEntry(command);
}

}  // namespace ridgeway
