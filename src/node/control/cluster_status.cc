#include "node/control/cluster_status.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/path.h"
#include "controller/balancer/options.h"
#include "controller/forked_group.h"
#include "controller/placement_input.h"
#include "node/control/health_status.h"
#include "node/control/version_status.h"
#include "protocol/disk_damage.h"
#include "protocol/garbage_messages.h"
#include "protocol/node_health.h"
#include "protocol/scan_activity.h"
#include "raft/copy_advice.h"
#include "raft/history.h"
#include "runtime/cluster_time.h"
#include "runtime/security/credentials.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxListedIdCount = 10;

void AddCounters(const pb::ShardCounters& counters, pb::ShardCounters& total) {
  total.set_splits(total.splits() + counters.splits());
  total.set_merges(total.merges() + counters.merges());
  total.set_migrations(total.migrations() + counters.migrations());
  total.set_aborted_migrations(total.aborted_migrations() + counters.aborted_migrations());
  total.set_max_write_pause_us(std::max(total.max_write_pause_us(), counters.max_write_pause_us()));
  total.set_total_write_pause_us(total.total_write_pause_us() + counters.total_write_pause_us());
  total.set_committed_transactions(total.committed_transactions() +
                                   counters.committed_transactions());
  total.set_aborted_transactions(total.aborted_transactions() + counters.aborted_transactions());
}

template <typename Id, typename Report>
const Report* FindReport(const std::map<Id, const Report*>& reports, Id id) {
  const auto found = reports.find(id);
  return found == reports.end() ? nullptr : found->second;
}

bool HasReadingScan(const pb::NodeReport& report) {
  return absl::c_any_of(report.cuts(), [](const pb::OpenCuts& cuts) {
    return absl::c_any_of(cuts.running_scan_ids(), [](uint64_t scan) {
      return scan != kRecentStartMarker && DecodeScanActivity(scan) == ScanActivity::kReading;
    });
  });
}

std::string DescribeDispute(const pb::OwnershipDispute& dispute) {
  const auto& shards = dispute.shards();
  std::string cause = "some of its entries have no owner";
  std::string argument = fmt::to_string(fmt::join(shards, " "));
  if (dispute.kind() == pb::OwnershipDispute::SEVERAL_OWNERS) {
    cause = fmt::format("shards {} each have a copy of it", fmt::join(shards, " and "));
    argument = "SHARD";
  } else if (dispute.kind() == pb::OwnershipDispute::NO_ENTRY) {
    cause = "its parent does not lead to its owner";
  }
  return fmt::format(
      "calls to {} are refused, because after a rollback {}; `ridgeway admin recover-shard {}` "
      "ends "
      "that (see \"A disputed directory\" in operations.md)",
      QuoteText(dispute.path()), cause, argument);
}

class StatusBuilder {
 public:
  StatusBuilder(const MapCopy& copy, const std::vector<pb::NodeReport>& reports, NodeId local_node)
      : copy_(copy),
        map_(copy.map()),
        local_node_(local_node),
        has_reading_scan_(absl::c_any_of(reports, HasReadingScan)) {
    for (const pb::NodeReport& report : reports) node_reports_[report.node()] = &report;
    for (const pb::NodeReport& report : reports) {
      if (IsFromOtherHistory(report)) continue;
      for (const pb::GroupReport& group : report.groups()) {
        // Without the index, the reporter may merely have a later map.
        if (group.term_start_index() != 0 &&
            MayLeadFork(map_, group, FindRecordedLeaderReport(group.group()))) {
          conflicting_nodes_.insert(report.node());
          shards_of_other_history_.insert(group.group());
          continue;
        }
        if (RefusesClients(report, group)) {
          shards_of_other_history_.insert(group.group());
          continue;
        }
        const pb::GroupReport*& known = group_reports_[group.group()];
        if (known == nullptr || known->observation().term() < group.observation().term()) {
          known = &group;
        }
      }
    }
    AddIntactLeadersWithOtherMap(reports);
  }

  pb::StatusReply Build() && {
    for (const auto& [id, group] : map_.groups()) AddGroup(group);
    for (const auto& [id, node] : map_.nodes()) {
      if (IsClusterMember(node)) AddNode(node);
    }
    *status_.mutable_disputes() = map_.settings().disputes();
    if (status_.disputes().empty()) FindOverlappingRoutes();
    status_.set_balancer_enabled(map_.settings().balancer_enabled());
    status_.set_controller_available(status_.controller().leader() != kNoNode);
    status_.set_partial_counters(!leaderless_shards_.empty());
    status_.set_serving(map_.GetRouteVersion(kFirstShard) > 0 && leaderless_shards_.empty() &&
                        offline_shards_.empty());
    status_.set_settled(
        status_.serving() && status_.controller_available() && !is_moving_ &&
        !has_lagging_replica_ && !HasDamagedFile() && HasControllerMap() && down_nodes_.empty() &&
        overlapping_routes_.empty() && status_.disputes().empty() && sole_scan_nodes_.empty() &&
        map_.GetShardCount() >= active_node_count_ &&
        min_voter_count_ >= std::min<size_t>(map_.settings().replica_count(), active_node_count_));
    AddWarnings();
    return std::move(status_);
  }

 private:
  struct NodeRoles {
    uint32_t replica_count = 0;
    uint32_t leader_count = 0;
    bool has_any_replica = false;  // The controller's counts too.
  };

  // The controller's leader lists itself if its own copy of the map is from another history.
  bool IsFromOtherHistory(const pb::NodeReport& report) const {
    if (report.conflicting_map_addresses().empty()) return false;
    const pb::GroupReport* controller = FindRecordedLeaderReport(kControllerGroup);
    if (controller == nullptr) return false;
    const pb::NodeReport* leader = FindReport(node_reports_, controller->observation().leader());
    return leader != nullptr &&
           std::ranges::count(leader->conflicting_map_addresses(), report.address()) > 0 &&
           std::ranges::count(leader->conflicting_map_addresses(), leader->address()) == 0;
  }

  // A node's map is only a copy. Its shard serves this node's clients if it has the recorded entry.
  void AddIntactLeadersWithOtherMap(const std::vector<pb::NodeReport>& reports) {
    for (const pb::NodeReport& report : reports) {
      if (!IsFromOtherHistory(report)) continue;
      for (const pb::GroupReport& group : report.groups()) {
        const RequiredEntry entry = copy_.GetRequiredEntry(group.group());
        if (group.group() != kControllerGroup && entry.term != 0 &&
            !raft::LacksEntry(raft::DecodeHistory(group.history()), {entry.term, entry.index})) {
          group_reports_.try_emplace(group.group(), &group);
        }
      }
    }
  }

  // True if the leader lacks the entry that this node makes its clients require. With an earlier
  // map, `report` may merely precede the recorded election.
  bool RefusesClients(const pb::NodeReport& report, const pb::GroupReport& group) const {
    if (group.group() == kControllerGroup) return false;
    const RequiredEntry entry = copy_.GetRequiredEntry(group.group());
    return (group.observation().term() > entry.term || report.map_version() >= map_.version()) &&
           entry.term != 0 &&
           raft::LacksEntry(raft::DecodeHistory(group.history()), {entry.term, entry.index});
  }

  const pb::GroupReport* FindRecordedLeaderReport(GroupId id) const {
    const pb::GroupRecord* record = map_.FindGroup(id);
    const pb::NodeReport* report =
        record == nullptr ? nullptr : FindReport(node_reports_, record->observed().leader());
    if (report == nullptr) return nullptr;
    const auto found = std::ranges::find(report->groups(), id, &pb::GroupReport::group);
    return found == report->groups().end() ? nullptr : &*found;
  }

  void AddGroup(const pb::GroupRecord& record) {
    const bool is_shard = record.id() != kControllerGroup;
    pb::GroupStatus& group = is_shard ? *status_.add_shards() : *status_.mutable_controller();
    const auto report = group_reports_.find(record.id());
    const bool has_leader = report != group_reports_.end();
    const pb::GroupObservation& observed =
        has_leader ? report->second->observation() : record.observed();
    group.set_id(record.id());
    group.set_leader(has_leader ? observed.leader() : kNoNode);
    *group.mutable_replicas() =
        observed.voters().empty() ? record.target_voters() : observed.voters();
    *group.mutable_learners() = observed.learners();
    if (observed.has_replacement()) *group.mutable_replacement() = observed.replacement();
    for (const NodeId node : GetReplicaNodes(record)) roles_[node].has_any_replica = true;
    min_voter_count_ = std::min<size_t>(min_voter_count_, group.replicas_size());
    is_moving_ |= !HasTargetMembership(record, observed);

    // The controller's extra voters may share a domain, if its loss leaves a majority.
    const bool has_extra_voters =
        !is_shard && std::cmp_greater(group.replicas_size(), map_.settings().replica_count());
    const int max_count_per_domain = has_extra_voters ? (group.replicas_size() - 1) / 2 : 1;
    std::map<std::string_view, int> counts_by_domain;
    for (const NodeId id : group.replicas()) {
      const pb::NodeRecord* node = map_.FindNode(id);
      if (node == nullptr) continue;
      if (is_shard) ++roles_[id].replica_count;
      has_shared_domain_ |=
          ++counts_by_domain[node->failure_domain()] > std::max(max_count_per_domain, 1);
      is_moving_ |= node->lifecycle() != pb::NodeRecord::ACTIVE;
    }
    FindColocatedContainers(group);
    if (has_leader) FindLaggingReplicas(*report->second, group);
    if (!is_shard) return;
    FindSoleScanReplicas(group);
    is_moving_ |= group.leader() != GetDesiredLeader(record) && !DeclinesLeadership(record);
    if (!has_leader) return leaderless_shards_.push_back(record.id());
    ++roles_[group.leader()].leader_count;
    *group.mutable_summary() = report->second->summary();
    if (group.summary().is_offline()) offline_shards_.push_back(record.id());
    AddCounters(group.summary().counters(), *status_.mutable_counters());
  }

  // The leadership then stays where it is, so nothing is moving.
  bool DeclinesLeadership(const pb::GroupRecord& group) {
    const pb::NodeRecord* node = map_.FindNode(GetDesiredLeader(group));
    if (node == nullptr) return false;
    if (IsUnhealthy(node->health())) return true;
    const pb::NodeReport* report = FindReport(node_reports_, node->id());
    if (report == nullptr ||
        !absl::c_linear_search(report->replica_problems().groups_declining_leadership(),
                               group.id())) {
      return false;
    }
    declining_nodes_.insert(node->id());
    return true;
  }

  void FindLaggingReplicas(const pb::GroupReport& leader_report, pb::GroupStatus& group) {
    for (const NodeId id : group.replicas()) {
      const pb::NodeReport* report = FindReport(node_reports_, id);
      if (report != nullptr &&
          absl::c_linear_search(report->replica_problems().diverged_groups(), group.id())) {
        group.add_diverged_replicas(id);
      }
      if (report != nullptr &&
          (absl::c_linear_search(leader_report.lagging_voters(), id) ||
           absl::c_linear_search(report->replica_problems().unready_groups(), group.id()))) {
        group.add_lagging_replicas(id);
        has_lagging_replica_ = true;
      }
    }
  }

  void FindSoleScanReplicas(pb::GroupStatus& group) {
    if (group.replicas_size() < 2) return;
    std::map<uint64_t, std::map<NodeId, ScanActivity>> activities_by_scan;
    for (const NodeId id : group.replicas()) {
      const pb::NodeReport* report = FindReport(node_reports_, id);
      if (report == nullptr) continue;
      const auto cuts = std::ranges::find(report->cuts(), group.id(), &pb::OpenCuts::shard);
      if (cuts == report->cuts().end()) continue;
      for (const uint64_t scan : cuts->running_scan_ids())
        activities_by_scan[DecodeScanCutId(scan)][id] = DecodeScanActivity(scan);
    }
    const bool has_recent_start = activities_by_scan.erase(kRecentStartMarker) > 0;
    for (const auto& [cut_id, activities] : activities_by_scan) {
      const auto [node, activity] = *activities.begin();
      if (activities.size() > 1 || !IsScanAwaited(activity, has_recent_start) ||
          absl::c_linear_search(group.sole_scan_replicas(), node)) {
        continue;
      }
      group.add_sole_scan_replicas(node);
      sole_scan_nodes_.insert(node);
    }
  }

  // After a restart, a command needs time to begin spooling. Later the wait requires progress,
  // which may be on another shard, where the scan has another cut id.
  bool IsScanAwaited(ScanActivity activity, bool has_recent_start) const {
    if (activity == ScanActivity::kTransient) return false;
    return has_recent_start || (activity != ScanActivity::kYoung && has_reading_scan_);
  }

  // The routes of a migration overlap only until its source has reported. If they stay, a rollback
  // has erased the migration from one shard.
  void FindOverlappingRoutes() {
    if (!copy_.IsRouteTableCurrent()) return;
    std::vector<bool> has_final_routes(map_.GetShardCount() + 1);
    for (const pb::GroupStatus& shard : status_.shards()) {
      const pb::ShardSummary& summary = shard.summary();
      const ClusterMap::ShardRoutes& routes = map_.GetShardRoutes(shard.id());
      has_final_routes[shard.id()] = shard.leader() != kNoNode && !summary.is_offline() &&
                                     summary.route_version() + 1 == routes.version &&
                                     routes.part_count == 0 && summary.intent_count() == 0 &&
                                     summary.transaction_count() == 0;
    }
    overlapping_routes_ = copy_.route_table().FindOverlaps(
        [&](ShardId shard) { return shard < has_final_routes.size() && has_final_routes[shard]; },
        kMaxListedIdCount);
  }

  bool HasDamagedFile() const {
    return absl::c_any_of(node_reports_, [](const auto& item) {
      return item.second->disk_damage().damaged_file_count() > 0;
    });
  }

  bool HasControllerMap() const {
    const pb::NodeReport* report = FindReport(node_reports_, status_.controller().leader());
    return report != nullptr && map_.version() >= report->map_version();
  }

  // Nodes with one host name and different failure domains were configured so on purpose, as in a
  // local cluster. Containers have different host names, which hides that they share a machine.
  void FindColocatedContainers(const pb::GroupStatus& group) {
    std::map<std::string_view, const pb::NodeReport*> reports_by_boot_id;
    for (const NodeId id : group.replicas()) {
      const pb::NodeReport* report = FindReport(node_reports_, id);
      if (report == nullptr || report->process().boot_id().empty()) continue;
      const pb::NodeReport* first =
          reports_by_boot_id.emplace(report->process().boot_id(), report).first->second;
      if (first->process().host_name() != report->process().host_name()) {
        colocated_nodes_.insert({first->node(), id});
      }
    }
  }

  void AddNode(const pb::NodeRecord& record) {
    pb::NodeStatus& node = *status_.add_nodes();
    const NodeRoles& roles = roles_[record.id()];
    const bool is_draining = record.lifecycle() == pb::NodeRecord::DRAINING;
    if (!is_draining) ++active_node_count_;
    node.set_id(record.id());
    node.set_address(record.address());
    node.set_failure_domain(record.failure_domain());
    node.set_replica_count(roles.replica_count);
    node.set_leader_count(roles.leader_count);
    const auto report = node_reports_.find(record.id());
    if (report == node_reports_.end()) {
      *node.mutable_process() = record.process();
      down_nodes_.push_back(record.id());
      return;
    }
    node.set_state(!is_draining            ? pb::NODE_STATE_UP
                   : roles.has_any_replica ? pb::NODE_STATE_DRAINING
                                           : pb::NODE_STATE_DRAINED);
    *node.mutable_process() = report->second->process();
    *node.mutable_load() = report->second->load();
    if (!report->second->address().empty()) node.set_address(report->second->address());
    if (node.load().space_level() != 0) full_nodes_.push_back(record.id());
    if (!report->second->replica_problems().suspended_groups().empty()) {
      outgrown_nodes_.push_back(record.id());
    }
    node.set_is_blocked_as_copy(
        !report->second->replica_problems().groups_blocked_as_copy().empty());
    if (node.is_blocked_as_copy()) copied_nodes_.push_back(record.id());
    if (node.load().awaits_garbage_delay()) garbage_delay_nodes_.push_back(record.id());
    if (node.load().is_clock_tied()) {
      tied_nodes_.push_back(record.id());
    } else if (abs(node.load().clock_skew_ms() * 1ms) > kMaxClockSkew) {
      skewed_nodes_.push_back(record.id());
    }
    if (node.load().datagrams_blocked()) blocked_nodes_.push_back(record.id());
    if (node.load().certificate_expired()) expired_nodes_.push_back(record.id());
    if (node.load().certificate_expires_soon()) expiring_nodes_.push_back(record.id());
  }

  void AddWarnings() {
    const uint32_t replica_count = map_.settings().replica_count();
    if (!status_.controller_available()) {
      status_.add_warnings("the controller has no leader: repair and balancing are suspended");
    }
    if (status_.shards().empty()) {
      status_.add_warnings(fmt::format("no shard exists yet: {} of {} initial nodes have joined",
                                       active_node_count_, map_.settings().initial_node_count()));
    } else if (min_voter_count_ < replica_count) {
      status_.add_warnings(
          fmt::format("some groups have only {} of {} replicas", min_voter_count_, replica_count));
    }
    if (has_shared_domain_) {
      status_.add_warnings("some groups have more than one replica in a failure domain");
    }
    AddListWarning(
        "nodes in containers that share a machine with another replica of their group "
        "(set failure_domain to the machine's name)",
        {colocated_nodes_.begin(), colocated_nodes_.end()});
    AddListWarning("nodes with the last copy of a running scan, which their restart would fail",
                   {sole_scan_nodes_.begin(), sole_scan_nodes_.end()});
    AddRollbackWarnings();
    AddForkWarnings();
    AddDamageWarnings();
    AddListWarning("shards without a leader", leaderless_shards_);
    AddListWarning("shards that are offline until `ridgeway admin recover-shard` completes",
                   offline_shards_);
    if (status_.partial_counters()) {
      status_.add_warnings(
          fmt::format("the totals are partial: they omit {} of {} shards, which have no leader",
                      leaderless_shards_.size(), status_.shards_size()));
    }
    AddListWarning("nodes that are down", down_nodes_);
    AddListWarning(
        "nodes that keep declining to lead their shards, as for a lack of CPU time or a slow disk",
        {declining_nodes_.begin(), declining_nodes_.end()});
    AddListWarning("nodes whose UDP port is blocked", blocked_nodes_);
    AddListWarning("nodes that are out of memory or disk space", full_nodes_);
    AddListWarning("nodes with a replica that cannot catch up for lack of memory", outgrown_nodes_);
    AddListWarning("nodes that are out of memory until the garbage delay has passed or is lowered",
                   garbage_delay_nodes_);
    AddListWarning(
        fmt::format("nodes whose clocks are wrong by more than {} s", kMaxClockSkew / 1s),
        skewed_nodes_);
    AddListWarning(
        fmt::format("nodes whose clocks differ by more than {} s, with no third to break the tie",
                    kMaxClockSkew / 1s),
        tied_nodes_);
    AddListWarning("nodes whose certificates have expired", expired_nodes_);
    AddListWarning(
        fmt::format("nodes whose certificates expire within {} days", kExpiryWarningPeriod.count()),
        expiring_nodes_);
    AddAwaitedDomainWarnings();
    AddOverloadWarnings();
    AddGarbageWarnings();
  }

  void AddRollbackWarnings() {
    AddListWarning(fmt::format("nodes whose data directory is an unverified copy ({})",
                               raft::kUnverifiedCopyAdvice),
                   copied_nodes_);
    std::vector<NodeId> resumed_nodes;
    for (const auto& [id, report] : node_reports_) {
      const pb::ReplicaProblems& problems = report->replica_problems();
      if (!problems.groups_resumed_from_old_disk().empty()) resumed_nodes.push_back(id);
      AddListWarning(fmt::format("node {} has diverged replicas, which may have the only copy of "
                                 "acknowledged writes; save its data directory. They serve "
                                 "nothing, and belong to these shards (0 is the controller)",
                                 id),
                     {problems.diverged_groups().begin(), problems.diverged_groups().end()});
    }
    AddListWarning("nodes that served from a rolled-back disk, so acknowledged writes may be lost",
                   resumed_nodes);
  }

  void AddDamageWarnings() {
    size_t warning_count = 0;
    std::vector<NodeId> unlisted_nodes;
    std::vector<NodeId> repaired_nodes;
    for (const auto& [id, report] : node_reports_) {
      if (report->disk_damage().has_recent_repair()) repaired_nodes.push_back(id);
      const std::vector<std::string> messages = DescribeDiskDamage(id, report->disk_damage());
      if (!messages.empty() && ++warning_count > kMaxListedIdCount) {
        unlisted_nodes.push_back(id);
      } else {
        status_.mutable_warnings()->Add(messages.begin(), messages.end());
      }
    }
    AddListWarning("further nodes with damaged files or states", unlisted_nodes);
    AddListWarning("nodes that have repaired damaged files in the last 24 hours; check their disks",
                   repaired_nodes);
  }

  bool ConflictsWithLocalNode(const pb::NodeReport& report) const {
    const pb::NodeReport* local = FindReport(node_reports_, local_node_);
    return local != nullptr && local != &report &&
           (absl::c_linear_search(local->conflicting_map_addresses(), report.address()) ||
            absl::c_linear_search(report.conflicting_map_addresses(), local->address()));
  }

  void AddForkWarnings() {
    constexpr uint32_t kWithheldGarbageFeatureVersion = 7;
    std::set<std::string> addresses;
    std::vector<NodeId> withholding_nodes;
    for (const auto& [id, report] : node_reports_) {
      const auto& peers = report->replica_problems().conflicting_peers();
      if (report->process().newest_feature_version() >= kWithheldGarbageFeatureVersion &&
          (!peers.empty() || !report->conflicting_map_addresses().empty() ||
           !report->replica_problems().diverged_groups().empty())) {
        withholding_nodes.push_back(id);
      }
      conflicting_nodes_.insert(peers.begin(), peers.end());
      if (ConflictsWithLocalNode(*report)) {
        addresses.insert(report->address());  // It lists the nodes of this side.
      } else {
        addresses.insert(report->conflicting_map_addresses().begin(),
                         report->conflicting_map_addresses().end());
      }
    }
    AddListWarning(
        "nodes whose logs conflict with those of serving replicas after a rollback; they may have "
        "the only copy of acknowledged writes, so keep their data directories",
        {conflicting_nodes_.begin(), conflicting_nodes_.end()});
    AddListWarning<std::string>(
        "two histories may be serving after a rollback. Stop the side that was restored, which "
        "lacks the files written between its snapshot and the rollback, and keep its data "
        "directories (see \"A fork\" in operations.md). Nodes whose cluster maps conflict with "
        "this side's",
        {addresses.begin(), addresses.end()});
    AddListWarning("nodes that deliver no garbage while they know of a conflict between histories",
                   withholding_nodes);
    std::vector<ShardId> refusing_shards;
    absl::c_set_intersection(leaderless_shards_, shards_of_other_history_,
                             std::back_inserter(refusing_shards));
    AddListWarning(
        "shards whose only leader lacks the entry that the cluster map records, and so serves no "
        "client (see \"A fork\" in operations.md)",
        refusing_shards);
    for (const pb::OwnershipDispute& dispute : status_.disputes())
      status_.add_warnings(DescribeDispute(dispute));
    for (auto [hidden, serving] : overlapping_routes_) {
      if (hidden.version() > serving.version()) hidden.Swap(&serving);
      status_.add_warnings(fmt::format(
          "shards {0} and {1} both own {2} after a rollback, so its entries on shard {0} are "
          "hidden (see \"A diverged replica\" in operations.md)",
          hidden.shard(), serving.shard(), QuoteText(hidden.prefix())));
    }
  }

  void AddGarbageWarnings() {
    std::vector<ShardId> suspended_shards;
    constexpr uint64_t kMaxSweepCandidateCount = 1'000'000;
    std::vector<ShardId> backlogged_shards;
    std::vector<ShardId> unswept_shards;
    for (const pb::GroupStatus& shard : status_.shards()) {
      const pb::ShardSummary& summary = shard.summary();
      if (summary.is_garbage_suspended()) suspended_shards.push_back(shard.id());
      if (summary.sweep_candidate_count() > (full_nodes_.empty() ? kMaxSweepCandidateCount : 0))
        unswept_shards.push_back(shard.id());
      if (!full_nodes_.empty() && summary.garbage_location_count() * kTypicalGarbageLocationBytes >
                                      summary.memory_bytes() / 10) {
        backlogged_shards.push_back(shard.id());
      }
    }
    AddListWarning("shards whose garbage delivery is suspended", suspended_shards);
    AddListWarning("shards whose garbage queue takes over a tenth of their memory",
                   backlogged_shards);
    AddListWarning("shards whose released shared locations need 'ridgeway garbage sweep'",
                   unswept_shards);
  }

  void AddOverloadWarnings() {
    size_t count = 0;
    std::vector<ShardId> crowded_shards;
    for (const pb::GroupStatus& shard : status_.shards()) {
      if (shard.summary().partition_count() >= kMaxPlannedPartitionCount * 9 / 10) {
        crowded_shards.push_back(shard.id());
      }
      const std::string& cause = shard.summary().unrelieved_overload();
      if (cause.empty() || ++count > kMaxListedIdCount) continue;
      status_.add_warnings(
          fmt::format("the balancer cannot relieve shard {}: {}", shard.id(), cause));
    }
    AddListWarning(fmt::format("shards near or above the balancer's limit of {} partitions",
                               kMaxPlannedPartitionCount),
                   crowded_shards);
  }

  void AddAwaitedDomainWarnings() {
    const auto find_node_report = [&](NodeId node) { return FindReport(node_reports_, node); };
    const auto find_group_report = [&](GroupId group) { return FindReport(group_reports_, group); };
    const auto get_condition = [&](const pb::NodeRecord& node) {
      return GetNodeCondition(node, find_node_report(node.id()), /*is_suspect=*/false);
    };
    const auto groups_by_domain = FindAwaitedDomains(
        BuildPlacementInput(map_, {get_condition, find_node_report, find_group_report}));
    size_t domain_count = 0;
    for (const auto& [domain, groups] : groups_by_domain) {
      if (++domain_count > kMaxListedIdCount) break;
      AddListWarning(
          fmt::format("failure domain {} is down, draining or full, and no other is free "
                      "for its replicas of these shards (0 is the controller)",
                      QuoteText(domain)),
          {groups.begin(), groups.end()});
    }
    if (groups_by_domain.empty()) return;
    status_.add_warnings(
        "to replace a failure domain, add nodes in a new one; to run without it, stop all its "
        "nodes "
        "and pass them to `ridgeway admin remove`");
  }

  template <typename Id = uint32_t>
  void AddListWarning(std::string_view subject, const std::vector<Id>& ids) {
    if (ids.empty()) return;
    const size_t listed_count = std::min(ids.size(), kMaxListedIdCount);
    status_.add_warnings(fmt::format(
        "{}: {}{}", subject, fmt::join(ids.begin(), ids.begin() + listed_count, ", "),
        ids.size() > listed_count ? fmt::format(" and {} more", ids.size() - listed_count) : ""));
  }

  const MapCopy& copy_;
  const ClusterMap& map_;
  const NodeId local_node_;
  const bool has_reading_scan_;
  std::map<NodeId, const pb::NodeReport*> node_reports_;
  std::map<GroupId, const pb::GroupReport*> group_reports_;  // Of the highest term.
  std::map<NodeId, NodeRoles> roles_;
  std::vector<ShardId> leaderless_shards_;
  std::vector<ShardId> offline_shards_;
  std::vector<NodeId> down_nodes_;
  std::vector<NodeId> copied_nodes_;
  std::vector<NodeId> full_nodes_;
  std::vector<NodeId> outgrown_nodes_;
  std::vector<NodeId> garbage_delay_nodes_;
  std::vector<NodeId> blocked_nodes_;
  std::vector<NodeId> skewed_nodes_;
  std::vector<NodeId> tied_nodes_;
  std::vector<NodeId> expired_nodes_;
  std::vector<NodeId> expiring_nodes_;
  std::set<NodeId> colocated_nodes_;
  std::set<NodeId> declining_nodes_;
  std::set<NodeId> sole_scan_nodes_;
  std::set<NodeId> conflicting_nodes_;
  std::set<ShardId> shards_of_other_history_;  // With a leader that lacks the recorded entry.
  std::vector<std::pair<pb::Route, pb::Route>> overlapping_routes_;
  size_t active_node_count_ = 0;
  size_t min_voter_count_ = SIZE_MAX;
  bool is_moving_ = false;
  bool has_lagging_replica_ = false;
  bool has_shared_domain_ = false;
  pb::StatusReply status_;
};

}  // namespace

pb::StatusReply BuildClusterStatus(const MapCopy& copy, const std::vector<pb::NodeReport>& reports,
                                   NodeId local_node) {
  pb::StatusReply status = StatusBuilder(copy, reports, local_node).Build();
  AddHealthStatus(copy.map(), status);
  AddVersionStatus(copy.map(), reports, status);
  return status;
}

}  // namespace ridgeway
