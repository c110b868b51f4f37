#include "node/reporting/reporter.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/balancer/hot_directories.h"
#include "controller/report_table.h"
#include "controller/reported_quorum.h"
#include "node/reporting/route_changes.h"
#include "protocol/scan_activity.h"
#include "raft/history.h"
#include "raft/incarnation.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

// Every node sends a full report at this interval times the node count, so their total rate is
// fixed.
constexpr Duration kRefreshIntervalPerNode = 25ms;

// Each reply starts a pass of PartitionSizer over the partitions of the node's leaders. This
// keeps the passes to a small share of the event loop while routes change continuously.
constexpr Duration kUrgentIntervalPerPartition = 20us;

// The time that a scan gets to notice a replica's restart, and to begin spooling.
constexpr Duration kRecentStartPeriod = 20s;

Duration GetUrgentInterval(const LocalReplicas& replicas, Duration report_interval) {
  int64_t partition_count = 0;
  for (const auto& [id, member] : replicas.members()) {
    if (member->replica == nullptr || !member->group->IsLeader()) continue;
    partition_count += std::ssize(member->replica->state().name_space.partitions());
  }
  return std::clamp(kUrgentIntervalPerPartition * partition_count,
                    report_interval / kUrgentReportsPerInterval, report_interval);
}

// Leaves out the fields that change on an idle node.
std::string SerializeStableContent(pb::NodeReport report) {
  report.mutable_load()->clear_cpu_utilization();
  report.mutable_load()->clear_loop_utilization();
  report.mutable_load()->clear_core_wait_fraction();
  report.mutable_load()->clear_resident_bytes();
  report.mutable_load()->clear_clock_skew_ms();
  report.mutable_load()->clear_free_disk_bytes();
  report.clear_map_version();
  for (pb::GroupReport& group : *report.mutable_groups()) {
    group.mutable_observation()->clear_applied_index();
    group.clear_history();
  }
  return report.SerializeAsString();
}

void AddReplicaProblems(const raft::GroupStatus& status, pb::NodeReport& report) {
  if (status.is_recovering || status.is_behind_in_apply) {
    report.mutable_replica_problems()->add_unready_groups(status.group);
  }
  if (status.is_suspended || status.refused_state_bytes > 0) {
    report.mutable_replica_problems()->add_suspended_groups(status.group);
  }
  if (status.declines_leadership) {
    report.mutable_replica_problems()->add_groups_declining_leadership(status.group);
  }
  if (status.is_blocked_as_copy) {
    report.mutable_replica_problems()->add_groups_blocked_as_copy(status.group);
  }
  if (status.has_diverged) {
    report.mutable_replica_problems()->add_diverged_groups(status.group);
  } else {
    for (const NodeId peer : status.conflicting_peers)
      report.mutable_replica_problems()->add_conflicting_peers(peer);
  }
  if (status.has_resumed_from_old_disk) {
    report.mutable_replica_problems()->add_groups_resumed_from_old_disk(status.group);
  }
  for (pb::GroupReport& group : *report.mutable_groups()) {
    if (group.group() != status.group) continue;
    group.mutable_lagging_voters()->Assign(status.lagging_voters.begin(),
                                           status.lagging_voters.end());
  }
}

void AddTermStart(const ClusterMap& map, const raft::GroupStatus& status, pb::NodeReport& report) {
  const pb::GroupRecord* record = map.FindGroup(status.group);
  if (record == nullptr || !record->has_observed() || record->observed().term() >= status.term)
    return;
  for (pb::GroupReport& group : *report.mutable_groups()) {
    if (group.group() == status.group) group.set_term_start_index(status.term_start_index);
  }
}

pb::UnlistedReplica DescribeUnlistedReplica(const raft::GroupStatus& status,
                                            const ShardState& state) {
  pb::UnlistedReplica replica;
  replica.set_shard(status.group);
  replica.set_incarnation(raft::GetIncarnation(status.term));
  const std::vector<NodeId>& voters = status.latest_membership.voters;
  replica.mutable_voters()->Assign(voters.begin(), voters.end());
  replica.set_is_empty(status.has_state && status.applied_index == status.last_index &&
                       state.name_space.partitions().FindBelow("/").empty() &&
                       !state.name_space.HasTrash() && state.intents.intents().empty());
  return replica;
}

pb::RouteDelta CreateRouteDelta(const ClusterMap& map, const Replica& replica) {
  const Namespace& name_space = replica.state().name_space;
  if (auto delta = DiffChangedRoutes(map, name_space)) return std::move(*delta);
  return map.DiffRoutes(name_space.shard(), name_space.version_clock() + 1, replica.GetRoutes());
}

}  // namespace

void Reporter::ReportSoon() {
  if (std::exchange(is_urgent_, true)) return;
  ScheduleReport();
}

void Reporter::OnMapChanged() {
  if (first_controller_version_ && dependencies_.map.version() >= *first_controller_version_) {
    dependencies_.replicas.TrustMap();
  }
  // `admin balancer off` stops waiting for this node before a report in flight times out.
  if (first_controller_version_ &&
      (!is_controller_reachable_ || !dependencies_.map.settings().balancer_enabled())) {
    SetHintsFromMap();
  }
  // The controller ignores a route delta against an old map, so it is computed again.
  const auto has_unreported_routes = [this](const auto& item) {
    const auto& [id, member] = item;
    return member->replica != nullptr && member->group->IsLeader() &&
           HasUnreportedRoutes(id, member->replica->GetSummary());
  };
  if ((awaits_routes_ &&
       std::ranges::any_of(dependencies_.replicas.members(), has_unreported_routes)) ||
      !is_controller_reachable_) {
    ReportSoon();
  }
}

void Reporter::AnnounceStop() {
  is_stopping_ = true;
  ReportSoon();
}

pb::NodeReport Reporter::CreateReport() {
  pb::NodeReport report;
  report.set_node(local_node_);
  report.set_address(dependencies_.options.address.ToString());
  report.set_failure_domain(dependencies_.options.failure_domain);
  *report.mutable_process() = dependencies_.options.process;
  report.mutable_process()->set_newest_feature_version(
      dependencies_.options.feature_versions.newest);
  report.mutable_process()->set_legacy_newest_feature_version(kOldestFeatureVersion);
  const EventLoop& loop = dependencies_.loop;
  pb::RecentClients clients =
      client_versions_.CollectClients(loop.Now(), loop.GetWallTimeNs() * 1ns);
  if (!clients.clients().empty()) *report.mutable_recent_clients() = std::move(clients);
  *report.mutable_load() = dependencies_.monitor.load();
  *report.mutable_disk_damage() = dependencies_.scrubber->DescribeDamage();
  if (report.disk_damage().ByteSizeLong() == 0) report.clear_disk_damage();
  report.set_stopping(is_stopping_);
  report.set_splits_hot_directories(splits_hot_directories_);
  for (const auto& [id, member] : dependencies_.replicas.members()) {
    if (id != kControllerGroup) report.set_replica_count(report.replica_count() + 1);
    const raft::Group& group = *member->group;
    if (member->replica != nullptr) {
      pb::ShardLoad load = member->replica->CreateLoadReport();
      if (group.IsLeader() || load.has_total()) *report.add_loads() = std::move(load);
    }
    if (!group.IsLeader()) continue;
    pb::GroupReport& group_report = *report.add_groups();
    group_report.set_group(id);
    pb::GroupObservation& observation = *group_report.mutable_observation();
    observation.set_leader(local_node_);
    observation.set_term(group.GetTerm());
    observation.set_applied_index(group.GetAppliedIndex());
    const raft::Membership& membership = group.GetMembership();
    observation.mutable_voters()->Assign(membership.voters.begin(), membership.voters.end());
    observation.mutable_learners()->Assign(membership.learners.begin(), membership.learners.end());
    SetVoterReplacement(membership, observation);
    group_report.set_history(raft::EncodeHistory(group.GetHistory()));
    if (member->replica != nullptr) *group_report.mutable_summary() = member->replica->GetSummary();
  }
  for (const raft::GroupStatus& status : dependencies_.replicas.host().GetGroupStatuses()) {
    AddReplicaProblems(status, report);
    AddTermStart(dependencies_.map, status, report);
    if (dependencies_.map.settings().has_had_fork() && status.last_index > 0 &&
        status.group > dependencies_.map.GetShardCount()) {
      *report.add_unlisted_replicas() = DescribeUnlistedReplica(
          status, dependencies_.replicas.FindReplica(status.group)->state());
    }
  }
  AddOpenCuts(report);
  ForkDetector& fork_detector = dependencies_.map_relay.fork_detector();
  for (const NodeId peer : report.replica_problems().conflicting_peers())
    fork_detector.RecordLogConflict(peer);
  fork_detector.SetDiverged(!report.replica_problems().diverged_groups().empty());
  for (const NodeId peer : fork_detector.ListLogConflicts()) {
    if (std::ranges::count(report.replica_problems().conflicting_peers(), peer) == 0)
      report.mutable_replica_problems()->add_conflicting_peers(peer);
  }
  if (dependencies_.replicas.HasForkedReplica())
    report.mutable_replica_problems()->add_conflicting_peers(local_node_);
  report.set_map_version(dependencies_.map.version());
  for (const std::string& address : fork_detector.ListConflictingAddresses()) {
    report.add_conflicting_map_addresses(address);
  }
  const NodeId highest_node = std::max(fork_detector.FindHighestConflictingNode(),
                                       dependencies_.replicas.host().GetHighestWitnessedPeer());
  if (highest_node >= dependencies_.map.GetNextNodeId())
    report.set_highest_foreign_node(highest_node);
  return report;
}

// Requires the unready groups in `report`.
void Reporter::AddOpenCuts(pb::NodeReport& report) {
  const TimePoint now = dependencies_.loop.Now();
  const auto& members = dependencies_.replicas.members();
  std::erase_if(ready_times_, [&](const auto& item) { return !members.contains(item.first); });
  for (const auto& [id, member] : members) {
    if (member->replica == nullptr) continue;
    TimePoint& ready_time = ready_times_.try_emplace(id, now).first->second;
    if (absl::c_linear_search(report.replica_problems().unready_groups(), id)) ready_time = now;
    pb::OpenCuts cuts = member->replica->DescribeCuts();
    if (now - ready_time < kRecentStartPeriod) cuts.add_running_scan_ids(kRecentStartMarker);
    if (cuts.cut_count() == 0 && cuts.running_scan_ids().empty()) continue;
    cuts.set_shard(id);
    *report.add_cuts() = std::move(cuts);
  }
}

bool Reporter::HasUnreportedRoutes(ShardId shard, const pb::ShardSummary& summary) const {
  return summary.route_version() + 1 > dependencies_.map.GetRouteVersion(shard);
}

ControllerContact::Timestamp Reporter::GetTimestamp() const {
  return {dependencies_.loop.Now(), dependencies_.loop.GetWallTimeNs() * 1ns};
}

void Reporter::ScheduleReport() {
  // An urgent report overtakes a periodic one, which the relays delay.
  if (is_in_flight_ && (was_urgent_ || !is_urgent_)) return;
  const Duration interval = GetReportInterval(dependencies_.map.nodes().size());
  const TimePoint due_time =
      last_report_time_ +
      (is_urgent_ ? GetUrgentInterval(dependencies_.replicas, interval) : interval);
  timer_.Start(std::max(due_time - dependencies_.loop.Now(), Duration(0)),
               [this] { SendReport(/*is_direct=*/false); });
}

pb::ReportBatch Reporter::CreateBatch(bool may_omit_report) {
  pb::NodeReport report = CreateReport();
  for (const NodeId peer : report.replica_problems().conflicting_peers())
    dependencies_.map_relay.QueryLineage(peer);
  std::string content = SerializeStableContent(report);
  awaits_routes_ = false;
  for (pb::GroupReport& group : *report.mutable_groups()) {
    if (!group.has_summary() || !HasUnreportedRoutes(group.group(), group.summary())) continue;
    awaits_routes_ = true;
    *group.mutable_routes() =
        CreateRouteDelta(dependencies_.map, *dependencies_.replicas.FindReplica(group.group()));
  }
  const TimePoint now = dependencies_.loop.Now();
  pb::ReportBatch batch;
  if (may_omit_report && !awaits_routes_ && content == known_content_ && now < next_refresh_time_) {
    batch.add_unchanged_nodes(local_node_);
    return batch;
  }
  known_content_ = std::move(content);
  // The random part keeps the nodes from refreshing together after a common event.
  const Duration refresh_interval =
      kRefreshIntervalPerNode * std::max<int64_t>(std::ssize(dependencies_.map.nodes()), 1);
  next_refresh_time_ = now + refresh_interval / 2 +
                       Duration(dependencies_.loop.GenerateRandom() % refresh_interval.count());
  report.set_sequence(sequence_);
  *batch.add_reports() = std::move(report);
  return batch;
}

void Reporter::SendReport(bool is_direct) {
  timer_.Cancel();
  sequence_ = std::max<uint64_t>(sequence_ + 1, dependencies_.loop.GetWallTimeNs() / 1000);
  // The controller may not have a report that is still in flight.
  pb::ReportBatch batch = CreateBatch(/*may_omit_report=*/!is_in_flight_);
  was_urgent_ = std::exchange(is_urgent_, false) || is_direct || !is_controller_reachable_;
  batch.set_is_urgent(was_urgent_);
  is_in_flight_ = true;
  last_report_time_ = dependencies_.loop.Now();
  auto done = [this, sequence = sequence_,
               was_omitted = batch.reports().empty()](const Result<pb::ReportReply>& reply) {
    if (sequence != sequence_) return;
    is_in_flight_ = false;
    SetControllerReachable(reply.ok());
    if (reply.ok()) {
      HandleReply(*reply, was_omitted);
    } else {
      known_content_.clear();
      dependencies_.map_relay.FetchFromAnyNode();
      SetHintsFromMap();
    }
    ScheduleReport();
  };
  if (is_direct) return dependencies_.report_relay.SendToController(std::move(batch), done);
  dependencies_.report_relay.Submit(std::move(batch), done);
}

void Reporter::HandleReply(const pb::ReportReply& reply, bool was_omitted) {
  // The controller of a fork may have answered. A leader without a delta of its own looks the same.
  dependencies_.map_relay.DetectConflict(reply.map_holder(), reply.map_version(),
                                         reply.controller_term());
  dependencies_.map_relay.fork_detector().RecordControllerReply(reply.map_version(),
                                                                reply.controller_term());
  // A new leader may have a report that a relay delayed, and that the last one had overtaken.
  const bool is_new_term =
      std::exchange(controller_term_, reply.controller_term()) != reply.controller_term();
  if ((is_new_term && was_omitted) || absl::c_linear_search(reply.unknown_nodes(), local_node_)) {
    known_content_.clear();
    is_urgent_ |= was_omitted;
  }
  first_controller_version_ = first_controller_version_.value_or(reply.map_version());
  if (dependencies_.map.version() >= reply.map_version()) dependencies_.replicas.TrustMap();
  dependencies_.map_relay.ExpectVersion(reply.map_version(), reply.map_holder());
  // A map that changes continuously is always behind the latest reply.
  if (dependencies_.map.version() >= std::max(*first_controller_version_, hint_map_version_)) {
    contact_.RecordReply(GetTimestamp());
  }
  hint_map_version_ = reply.map_version();
  controller_hints_ = reply.hints();
  SetHints(reply.hints());
}

// A node that cannot reach the controller still gets the map, and so the balancer's setting, from
// its peers.
void Reporter::SetHintsFromMap() {
  const ClusterMap& map = dependencies_.map;
  const bool is_enabled = map.settings().balancer_enabled();
  if (first_controller_version_ &&
      (map.version() <= hint_map_version_ || is_enabled == splits_hot_directories_)) {
    return;
  }
  SetHints(is_enabled && controller_hints_.has_hot_directories()
               ? controller_hints_
               : CreateDefaultHints(map, dependencies_.options.balancer));
}

void Reporter::SetHints(const pb::BalancerHints& hints) {
  // The command that has turned the balancer off waits for the next report.
  const bool is_enabled = hints.has_hot_directories() || hints.max_partition_entry_count() != 0;
  is_urgent_ |= std::exchange(splits_hot_directories_, is_enabled) && !is_enabled;
  for (const auto& [id, member] : dependencies_.replicas.members()) {
    if (member->replica != nullptr) member->replica->SetBalancerHints(hints);
  }
}

void Reporter::SetControllerReachable(bool is_reachable) {
  if (std::exchange(is_controller_reachable_, is_reachable) == is_reachable) return;
  dependencies_.report_relay.SetControllerReachable(is_reachable);
  spdlog::log(is_reachable ? spdlog::level::info : spdlog::level::warn,
              "event=controller_contact reachable={}", is_reachable);
}

}  // namespace ridgeway
