#include "controller/node_tracker.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <tuple>

#include "base/coverage.h"
#include "base/feature_version.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "controller/forked_group.h"
#include "controller/placement_input.h"

namespace ridgeway {
namespace {

// In report intervals. A node whose relay fails is silent for up to two.
constexpr double kProbeTimeout = 2.5;
constexpr double kDownTimeout = 4.5;
constexpr double kMaxCheckGap = 2;

// A revocation of the node's present serial must still replace the ticket keys.
void RememberCertificateSerial(pb::NodeRecord& node) {
  constexpr int kMaxSerialCount = 8;
  if (node.process().certificate_serial() == 0) return;
  auto& serials = *node.mutable_former_certificate_serials();
  if (serials.size() == kMaxSerialCount) serials.erase(serials.begin());
  serials.Add(node.process().certificate_serial());
}

// A recovery from a voter that is down needs the first term that this voter has missed.
void AddTermStart(const ClusterMap& map, const pb::GroupReport& report, pb::GroupRecord& group) {
  constexpr int kRecentTermCount = 4;
  constexpr int kMaxTermCount = 16;
  if (report.term_start_index() == 0) return;
  const bool are_all_voters_up = absl::c_all_of(group.observed().voters(), [&](NodeId voter) {
    const pb::NodeRecord* node = map.FindNode(voter);
    return node != nullptr && node->up();
  });
  auto& starts = *group.mutable_term_starts();
  if (are_all_voters_up && starts.size() >= kRecentTermCount) {
    starts.DeleteSubrange(0, starts.size() - kRecentTermCount + 1);
  }
  if (starts.size() == kMaxTermCount) starts.RemoveLast();
  pb::TermStart& start = *group.add_term_starts();
  start.set_term(report.observation().term());
  start.set_index(report.term_start_index());
}

bool HasSameMembers(const pb::GroupObservation& left, const pb::GroupObservation& right) {
  return absl::c_equal(left.voters(), right.voters()) &&
         absl::c_equal(left.learners(), right.learners()) &&
         left.replacement().outgoing() == right.replacement().outgoing() &&
         left.replacement().incoming() == right.replacement().incoming();
}

}  // namespace

NodeTracker::NodeTracker(EventLoop& loop, MapEditor& editor, Duration replacement_delay)
    : loop_(loop),
      editor_(editor),
      replacement_delay_(replacement_delay),
      listening_since_(loop.Now()),
      last_check_(loop.Now()),
      last_change_(loop.Now()) {}

NodeId NodeTracker::AdmitNode(const pb::JoinRequest& request) {
  const FeatureVersionRange versions{request.oldest_feature_version(),
                                     request.newest_feature_version()};
  if (!versions.CheckClusterVersion(editor_.map().settings().feature_version()).ok())
    return kNoNode;
  const auto& nodes = editor_.map().nodes();
  for (const auto& [id, node] : nodes) {
    if (node.join_token() == request.token()) return id;
  }
  // Boots, votes and memberships name a node by its id alone, so the new one would take the place
  // of the node that another history has given that id.
  const NodeId id = std::max(editor_.map().GetNextNodeId(), highest_foreign_node_ + 1);
  pb::NodeRecord node;
  node.set_id(id);
  node.set_address(request.address());
  node.set_join_token(request.token());
  editor_.PutNode(std::move(node));
  // A process that fails after its admission may be restarted every second. The previous record
  // stays, because a delayed request must not change the id of a process that is still joining.
  const auto is_earlier_join = [&](const auto& item) {
    return item.first != id && item.second.lifecycle() == pb::NodeRecord::JOINING &&
           item.second.address() == request.address() && !HasAnyReplica(editor_.map(), item.first);
  };
  if (absl::c_count_if(nodes, is_earlier_join) > 1) {
    editor_.EraseNode(absl::c_find_if(nodes, is_earlier_join)->first);
  }
  return id;
}

// A node whose clock was set back has lower sequences from then on, and is accepted after a
// timeout.
bool NodeTracker::IsOvertaken(const pb::NodeReport& report) const {
  const auto last = last_sequences_.find(report.node());
  return last != last_sequences_.end() && report.sequence() < last->second &&
         GetUnresponsiveDuration(report.node()) <
             kProbeTimeout * GetReportInterval(editor_.map().nodes().size());
}

bool NodeTracker::AcceptHeartbeat(NodeId node) {
  if (reports_.FindNode(node) == nullptr) return false;
  last_heard_[node] = loop_.Now();
  return true;
}

bool NodeTracker::IsOwnLeadership(const pb::GroupReport& report) const {
  return report.group() == kControllerGroup && report.observation().term() == editor_.GetTerm();
}

// The members of a fork may have joined another history of the controller.
bool NodeTracker::IsFromOtherHistory(const pb::GroupReport& report) const {
  if (IsOwnLeadership(report)) return false;
  // After a later term of its own history, this leader could commit no record of it.
  if (report.group() == kControllerGroup && report.observation().term() > editor_.GetTerm() &&
      !IsBugInjected("fork_replaces_stopped_voters")) {
    return true;
  }
  const ClusterMap& map = editor_.map();
  const auto is_unknown = [&](NodeId node) {
    return map.FindNode(node) == nullptr || IsForeignNodeRemoved(map, node);
  };
  return absl::c_any_of(report.observation().voters(), is_unknown) ||
         absl::c_any_of(report.observation().learners(), is_unknown) ||
         MayLeadFork(map, report, reports_.FindGroup(report.group()));
}

bool NodeTracker::AcceptReport(pb::NodeReport report) {
  auto& groups = *report.mutable_groups();
  // If the two histories share no member, no replica reports their conflict.
  if (absl::c_any_of(groups, [this](const pb::GroupReport& group) {
        return group.term_start_index() != 0 && IsFromOtherHistory(group);
      })) {
    report.mutable_replica_problems()->add_conflicting_peers(report.node());
  }
  groups.erase(std::remove_if(groups.begin(), groups.end(),
                              std::bind_front(&NodeTracker::IsFromOtherHistory, this)),
               groups.end());
  highest_foreign_node_ = std::max(highest_foreign_node_, report.highest_foreign_node());
  RestoreErasedRecord(report);
  const pb::NodeRecord* node = editor_.map().FindNode(report.node());
  if (node == nullptr || node->is_revoked() || IsOvertaken(report)) return false;
  last_sequences_[report.node()] = report.sequence();
  bool changed = false;
  if (node->lifecycle() == pb::NodeRecord::REMOVED && !report.stopping() &&
      HasAnyReplica(editor_.map(), node->id())) {
    PostponeRemoval(*node);
  }
  if (node->lifecycle() != pb::NodeRecord::REMOVED) {
    last_heard_[report.node()] = loop_.Now();
    changed = UpdateNode(*node, report);
    if (node->up() && !report.stopping()) reports_.Put(report, loop_.Now());
  }
  // A removed node may lead a group in whose record it does not appear yet.
  for (const pb::GroupReport& group : report.groups()) changed |= UpdateGroup(group);
  return changed;
}

// The join request that erased the record may have been the delayed one of an earlier process.
// Without the record of that request, the id is one that AdmitNode has skipped for another history.
void NodeTracker::RestoreErasedRecord(const pb::NodeReport& report) {
  const ClusterMap& map = editor_.map();
  const NodeId id = report.node();
  const auto is_later_join = [&](const auto& item) {
    return item.first > id && item.second.lifecycle() == pb::NodeRecord::JOINING &&
           item.second.address() == report.address();
  };
  if (map.FindNode(id) != nullptr || id == kNoNode || map.IsNodeRevoked(id) ||
      !report.conflicting_map_addresses().empty() || absl::c_none_of(map.nodes(), is_later_join)) {
    return;
  }
  pb::NodeRecord node;
  node.set_id(id);
  editor_.PutNode(std::move(node));
}

// The group may have no majority, or no other copy, without the node's replica.
void NodeTracker::PostponeRemoval(pb::NodeRecord node) {
  RIDGEWAY_COVER("controller.removed_node_drains");
  node.set_lifecycle(pb::NodeRecord::DRAINING);
  node.set_is_removal_pending(true);
  editor_.RecordEvent("node_draining", fmt::format("node {}", node.id()),
                      "it was removed, and has returned before its replicas were replaced");
  editor_.PutNode(std::move(node));
}

void NodeTracker::CompletePendingRemovals() {
  for (const auto& [id, node] : editor_.map().nodes()) {
    if (!node.is_removal_pending()) continue;
    if (!HasAnyReplica(editor_.map(), id)) {
      RetireNode(node, "its replicas are replaced");
    } else if (!node.up() && GetUnresponsiveDuration(id) >= replacement_delay_) {
      RetireNode(node, "it was removed before, and is down again");
    }
  }
}

bool NodeTracker::UpdateNode(const pb::NodeRecord& known, const pb::NodeReport& report) {
  const bool has_known_process =
      known.process().SerializeAsString() == report.process().SerializeAsString();
  if (report.stopping()) {
    // A relay may have delayed the report until the node runs again.
    if (!known.up() || !has_known_process) return false;
    MarkDown(known, "it is stopping");
    return true;
  }
  const bool is_same_process = known.up() && known.address() == report.address() &&
                               known.failure_domain() == report.failure_domain() &&
                               has_known_process;
  if (is_same_process) return UpdateSpace(known, report.load());
  const bool is_new = known.lifecycle() == pb::NodeRecord::JOINING;
  if (is_new && HasRunningPredecessor(report)) return false;
  pb::NodeRecord node = known;
  if (is_new) node.set_lifecycle(pb::NodeRecord::ACTIVE);
  node.set_up(true);
  node.set_address(report.address());
  node.set_failure_domain(report.failure_domain());
  if (node.process().certificate_serial() != report.process().certificate_serial()) {
    RememberCertificateSerial(node);
  }
  *node.mutable_process() = report.process();
  editor_.PutNode(node);
  editor_.RecordEvent(is_new ? "node_joined" : "node_up",
                      fmt::format("node {} at {}, failure domain {}", node.id(), node.address(),
                                  QuoteText(node.failure_domain())),
                      "it reported");
  last_change_ = loop_.Now();
  if (is_new) RetirePredecessors(node);
  return true;
}

bool NodeTracker::UpdateSpace(const pb::NodeRecord& known, const pb::NodeLoad& load) {
  const bool is_spare_memory_current =
      known.has_spare_memory_bytes() == load.has_spare_memory_bytes() &&
      known.spare_memory_bytes() <= load.spare_memory_bytes() &&
      known.spare_memory_bytes() >= load.spare_memory_bytes() / 4;
  if (known.space_level() == load.space_level() && is_spare_memory_current) return false;
  pb::NodeRecord node = known;
  node.set_space_level(load.space_level());
  node.clear_spare_memory_bytes();
  if (load.has_spare_memory_bytes()) node.set_spare_memory_bytes(load.spare_memory_bytes() / 2);
  if (known.space_level() != load.space_level()) {
    editor_.RecordEvent(
        load.space_level() != 0 ? "space_exhausted" : "space_available",
        fmt::format("node {}", node.id()),
        fmt::format("{} of {} MiB of memory used, {} MiB of disk free", load.resident_bytes() >> 20,
                    load.memory_limit_bytes() >> 20, load.free_disk_bytes() >> 20));
  }
  editor_.PutNode(std::move(node));
  return true;
}

// The address may be a mistake in the new node's configuration.
bool NodeTracker::HasRunningPredecessor(const pb::NodeReport& report) const {
  return absl::c_any_of(editor_.map().nodes(), [&](const auto& item) {
    const auto& [id, node] = item;
    return id < report.node() && node.up() && node.address() == report.address();
  });
}

// This waits for the successor's first report, which proves that it has stored its identity. A join
// request alone may be the delayed message of a process that is gone.
void NodeTracker::RetirePredecessors(const pb::NodeRecord& successor) {
  for (const auto& [id, node] : editor_.map().nodes()) {
    if (id == successor.id() || node.address() != successor.address() || !IsClusterMember(node)) {
      continue;
    }
    RIDGEWAY_COVER("controller.address_reused");
    const NodeId newer_id = std::max(id, successor.id());
    RetireNode(id == newer_id ? successor : node,
               fmt::format("node {} joined at its address with an empty disk", newer_id));
  }
}

bool NodeTracker::UpdateGroup(const pb::GroupReport& report) {
  const pb::GroupRecord* known = editor_.map().FindGroup(report.group());
  if (known == nullptr) return false;
  // A later leader has the routes of an earlier one, unless that leads a fork.
  if (report.observation().term() < known->observed().term()) {
    if (!IsOwnLeadership(report) && !OutlivesRecordedHistory(editor_.map(), report)) return false;
    RIDGEWAY_COVER("fork.record_replaced_by_earlier_term");
    pb::GroupRecord group = *known;
    *group.mutable_observed() = report.observation();
    group.clear_term_starts();
    editor_.PutGroup(std::move(group));
    return true;
  }
  if (editor_.map().CanApplyRoutes(report.routes())) {
    if (report.routes().part_count() > 0) RIDGEWAY_COVER("controller.partial_route_delta");
    editor_.PutRoutes(report.routes());
  }

  const pb::GroupObservation& previous = known->observed();
  const pb::GroupObservation& current = report.observation();
  if (std::tuple(current.term(), current.applied_index()) <
          std::tuple(previous.term(), previous.applied_index()) ||
      (current.term() == previous.term() && HasSameMembers(current, previous) &&
       !previous.is_unconfirmed())) {
    return false;
  }
  pb::GroupRecord group = *known;
  *group.mutable_observed() = current;
  if (current.term() > previous.term()) AddTermStart(editor_.map(), report, group);
  editor_.PutGroup(std::move(group));
  return true;
}

std::vector<NodeId> NodeTracker::DetectUnresponsiveNodes() {
  const Duration interval = GetReportInterval(editor_.map().nodes().size());
  // If this process was paused, the missing reports say nothing about the nodes.
  if (loop_.Now() - last_check_ > kMaxCheckGap * interval) listening_since_ = loop_.Now();
  last_check_ = loop_.Now();
  std::vector<NodeId> unresponsive_nodes;
  for (const auto& [id, node] : editor_.map().nodes()) {
    if (!node.up()) continue;
    const Duration unresponsive_duration = GetUnresponsiveDuration(id);
    if (unresponsive_duration > kDownTimeout * interval) {
      MarkDown(node, fmt::format("no report for {:.1f} s", ToSeconds(unresponsive_duration)));
    } else if (unresponsive_duration > kProbeTimeout * interval) {
      unresponsive_nodes.push_back(id);
    }
  }
  return unresponsive_nodes;
}

pb::NodeMembership NodeTracker::GetMembership(NodeId node) const {
  pb::NodeMembership membership;
  const Result<pb::NodeRecord> record = GetMember(node);
  membership.set_is_member(record.ok());
  membership.set_is_draining(record.ok() && record->lifecycle() == pb::NodeRecord::DRAINING);
  const pb::NodeRecord* const known = editor_.map().FindNode(node);
  membership.set_is_removed(known != nullptr && known->lifecycle() == pb::NodeRecord::REMOVED &&
                            !known->is_revoked());
  membership.set_replica_count(absl::c_count_if(editor_.map().groups(), [node](const auto& group) {
    return absl::c_linear_search(GetReplicaNodes(group.second), node);
  }));
  return membership;
}

Status NodeTracker::SetDraining(NodeId node, bool draining) {
  Result<pb::NodeRecord> record = GetMember(node);
  if (!record.ok()) return record.status();
  const auto lifecycle = draining ? pb::NodeRecord::DRAINING : pb::NodeRecord::ACTIVE;
  if (record->lifecycle() == lifecycle) return {};
  record->set_lifecycle(lifecycle);
  record->clear_is_removal_pending();
  editor_.PutNode(*std::move(record));
  editor_.RecordEvent(draining ? "node_draining" : "drain_cancelled", fmt::format("node {}", node),
                      "requested by an administrator");
  last_change_ = loop_.Now();
  return {};
}

Status NodeTracker::RemoveNode(NodeId node) {
  const pb::NodeRecord* known = editor_.map().FindNode(node);
  if (known != nullptr && known->lifecycle() == pb::NodeRecord::REMOVED) return {};
  if (known == nullptr && MayBeForeignNode(node)) {
    // The nodes with the other map need this record to stop waiting for the node.
    pb::NodeRecord foreign_node;
    foreign_node.set_id(node);
    foreign_node.set_is_revoked(editor_.map().IsNodeRevoked(node));
    RetireNode(std::move(foreign_node), "requested by an administrator; it joined another history");
    return {};
  }
  Result<pb::NodeRecord> record = GetMember(node);
  if (!record.ok()) return record.status();
  for (const auto& [id, group] : editor_.map().groups()) {
    if (record->up() && absl::c_linear_search(GetReplicaNodes(group), node)) {
      return Status(ErrorCode::kInvalidArgument,
                    fmt::format("node {} is up and has a replica of {}; drain it first", node,
                                GetGroupName(id)));
    }
  }
  RetireNode(*std::move(record), "requested by an administrator");
  return {};
}

bool NodeTracker::MayBeForeignNode(NodeId node) const {
  return node != kNoNode &&
         (node < editor_.map().GetNextNodeId() || node <= highest_foreign_node_) &&
         absl::c_any_of(reports_.nodes(), [](const auto& item) {
           return !item.second->report.conflicting_map_addresses().empty();
         });
}

Status NodeTracker::RevokeNodes(const pb::RevokeNodesRequest& request) {
  for (const NodeId id : request.nodes()) {
    if (editor_.map().IsNodeRevoked(id)) continue;
    const pb::NodeRecord* node = editor_.map().FindNode(id);
    // A voter of a shard may have joined only an abandoned history.
    if (node == nullptr && editor_.map().settings().has_had_fork() && id != kNoNode &&
        id < editor_.map().GetNextNodeId()) {
      continue;
    }
    if (node == nullptr) return GetMember(id).status();
    if (node->up()) {
      return Status(ErrorCode::kUnavailable,
                    fmt::format("node {} still reports to the controller", id));
    }
  }
  for (const NodeId id : request.nodes()) {
    if (editor_.map().IsNodeRevoked(id)) continue;
    const pb::NodeRecord* known = editor_.map().FindNode(id);
    pb::NodeRecord node = known == nullptr ? pb::NodeRecord() : *known;
    node.set_id(id);
    node.set_is_revoked(true);
    RetireNode(std::move(node), GetGroupName(request.group()) + " is recovered without it");
  }
  return {};
}

bool NodeTracker::HaveRunningNodesReportedSince(TimePoint time) const {
  return absl::c_all_of(editor_.map().nodes(), [&](const auto& item) {
    const auto heard = last_heard_.find(item.first);
    return !item.second.up() || (heard != last_heard_.end() && heard->second > time);
  });
}

NodeCondition NodeTracker::GetCondition(const pb::NodeRecord& node) const {
  const ReportTable::NodeEntry* entry = reports_.FindNode(node.id());
  return GetNodeCondition(node, entry == nullptr ? nullptr : &entry->report,
                          node.up() || GetUnresponsiveDuration(node.id()) < replacement_delay_);
}

void NodeTracker::RetireNode(pb::NodeRecord node, std::string reason) {
  RememberCertificateSerial(node);
  MarkRemoved(node);
  // Its machine stays in the cluster. After a reboot, the old boot id would suggest a lost host.
  if (std::ranges::any_of(editor_.map().nodes(), [&](const auto& item) {
        return item.first != node.id() && item.second.up() &&
               item.second.process().boot_id() == node.process().boot_id();
      })) {
    node.clear_process();
  }
  reports_.Erase(node.id());
  last_change_ = loop_.Now();
  editor_.RecordEvent(node.is_revoked() ? "node_revoked" : "node_removed",
                      fmt::format("node {}", node.id()), std::move(reason));
  editor_.PutNode(std::move(node));
}

void NodeTracker::MarkDown(pb::NodeRecord node, std::string reason) {
  node.set_up(false);
  reports_.Erase(node.id());
  last_change_ = loop_.Now();
  editor_.RecordEvent("node_down", fmt::format("node {}", node.id()), std::move(reason));
  editor_.PutNode(std::move(node));
}

Duration NodeTracker::GetUnresponsiveDuration(NodeId node) const {
  const auto heard = last_heard_.find(node);
  return loop_.Now() - (heard == last_heard_.end() ? listening_since_
                                                   : std::max(heard->second, listening_since_));
}

Result<pb::NodeRecord> NodeTracker::GetMember(NodeId node) const {
  const pb::NodeRecord* record = editor_.map().FindNode(node);
  if (record == nullptr || !IsClusterMember(*record)) {
    return Status(ErrorCode::kNotFound, fmt::format("the cluster has no node {}", node));
  }
  return *record;
}

}  // namespace ridgeway
