#include "controller/controller_leader.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/check.h"
#include "base/coverage.h"
#include "base/space_level.h"
#include "controller/reported_quorum.h"
#include "controller/security_state.h"
#include "controller/upgrade.h"
#include "raft/incarnation.h"

namespace ridgeway {
namespace {

constexpr Duration kReconciliationDelayPerNode = 500us;

// A page of events takes the loop for about 0.2 ms.
constexpr ptrdiff_t kEventsPerReply = 256;
constexpr Duration kQueryInterval = 20ms;
// Far below the lead over its own issue time that a shard allows a write.
// Less than the time by which the watermarks of the shards trail the issue time.
constexpr Duration kMaxStoredIssueTimeAge = 2min;
constexpr int kMaxRevokedSerialCount = 100'000;
constexpr size_t kMaxDeferredRevocationCount = 64;
constexpr char kAdminReason[] = "requested by an administrator";
constexpr char kRestoreReason[] = "a backup was restored";

Status MakeUnknownRequestError(const google::protobuf::MessageLite& request) {
  if (request.ByteSizeLong() == 0)
    return Status(ErrorCode::kInvalidArgument, "the request is empty");
  return Status(ErrorCode::kVersionMismatch,
                "the controller's release does not know this kind of request");
}

pb::NodeReport CopyWithoutShardLoads(const pb::NodeReport& report) {
  pb::NodeReport copy;
  copy.set_node(report.node());
  *copy.mutable_process() = report.process();
  *copy.mutable_load() = report.load();
  *copy.mutable_groups() = report.groups();
  if (report.has_replica_problems()) *copy.mutable_replica_problems() = report.replica_problems();
  if (report.has_recent_clients()) *copy.mutable_recent_clients() = report.recent_clients();
  if (report.has_disk_damage()) *copy.mutable_disk_damage() = report.disk_damage();
  *copy.mutable_conflicting_map_addresses() = report.conflicting_map_addresses();
  *copy.mutable_cuts() = report.cuts();
  copy.set_map_version(report.map_version());
  copy.set_replica_count(report.replica_count());
  return copy;
}

// Appends those of `additions` that `serials` lacks, and returns their number.
size_t AddSerials(std::span<const uint64_t> additions,
                  google::protobuf::RepeatedField<uint64_t>& serials) {
  absl::flat_hash_set<uint64_t> known(serials.begin(), serials.end());
  const size_t old_count = known.size();
  for (const uint64_t serial : additions) {
    if (known.insert(serial).second) serials.Add(serial);
  }
  return known.size() - old_count;
}

std::vector<NodeId> FindCertificateHolders(const ClusterMap& map,
                                           std::span<const uint64_t> serials) {
  const absl::flat_hash_set<uint64_t> serial_set(serials.begin(), serials.end());
  std::vector<NodeId> holders;
  for (const auto& [id, node] : map.nodes()) {
    const uint64_t serial = node.process().certificate_serial();
    if (serial != 0 && serial_set.contains(serial)) holders.push_back(id);
  }
  return holders;
}

bool RevokesNodeCredentials(const ClusterMap& map, const pb::ControlRequest& request) {
  const auto& restored_serials = request.restore_security_state().revoked_serials();
  std::vector<uint64_t> serials(restored_serials.begin(), restored_serials.end());
  if (request.has_revoke_credential()) serials.push_back(request.revoke_credential().serial());
  return !serials.empty() && !FindCertificateHolders(map, serials).empty();
}

// Fails if a group that has a majority would lose it when `stopped_nodes` stop.
Status CheckMajoritiesWithout(const ClusterMap& map, const std::vector<NodeId>& stopped_nodes) {
  if (stopped_nodes.empty()) return {};
  // A node that was revoked a moment ago is still recorded as up.
  const auto& revoked_serials = map.settings().revoked_node_serials();
  const std::vector<NodeId> revoked_nodes = FindCertificateHolders(
      map, {revoked_serials.data(), static_cast<size_t>(revoked_serials.size())});
  const auto is_running = [&](NodeId id) {
    const pb::NodeRecord* node = map.FindNode(id);
    return node != nullptr && node->up() && !absl::c_binary_search(revoked_nodes, id);
  };
  const auto keeps_running = [&](NodeId id) {
    return is_running(id) && !absl::c_binary_search(stopped_nodes, id);
  };
  for (const auto& [id, group] : map.groups()) {
    const auto& voters = group.has_observed() ? group.observed().voters() : group.target_voters();
    const pb::VoterReplacement& replacement = group.observed().replacement();
    if (HasReportedQuorum(voters, replacement, keeps_running) ||
        !HasReportedQuorum(voters, replacement, is_running)) {
      continue;
    }
    RIDGEWAY_COVER("controller.revocation_refused");
    return Status(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "nothing was revoked: the revocation would stop {} nodes and leave {} with {} of {} "
            "replicas; first restart them with other credentials, or start the nodes that are down",
            absl::c_count_if(stopped_nodes, is_running), GetGroupName(id),
            absl::c_count_if(voters, keeps_running), voters.size()));
  }
  return {};
}

Status CheckRevocationLimit(const pb::ClusterSettings& settings) {
  if (settings.revoked_serials_size() + settings.prepared_revocations_size() <=
      kMaxRevokedSerialCount) {
    return {};
  }
  return Status(ErrorCode::kNoSpace,
                fmt::format("the revocation list is full, at {} serials", kMaxRevokedSerialCount));
}

// False if a commit of the controller would take space that is kept for elections.
bool HasLogSpace(const ClusterMap& map) {
  const pb::GroupObservation& observed = map.FindGroup(kControllerGroup)->observed();
  const auto has_space = [&](NodeId id) {
    const pb::NodeRecord* node = map.FindNode(id);
    return node == nullptr || static_cast<SpaceLevel>(node->space_level()) != SpaceLevel::kNoWrites;
  };
  return observed.voters().empty() ||
         HasReportedQuorum(observed.voters(), observed.replacement(), has_space);
}

// A recovery of the controller before feature version 5 skipped no ids, and replays that way.
void SkipIdsOfLegacyRecovery(uint64_t term, MapEditor& editor) {
  pb::ControllerRecovery recovery;
  recovery.set_incarnation(raft::GetIncarnation(term));
  if (recovery.incarnation() == 0 || !editor.map().settings().skipped_ids().empty()) return;
  pb::ClusterSettings settings = editor.map().settings();
  *settings.add_skipped_ids() = ChooseSkippedIds(editor.map(), recovery);
  editor.PutSettings(std::move(settings));
}

}  // namespace

ControllerLeader::ControllerLeader(const ControllerContext& context, raft::Group& group,
                                   const ControllerState& state)
    : context_(context),
      group_(group),
      state_(state),
      editor_(context.loop, group, state.map()),
      tracker_(context.loop, editor_, context.replacement_delay),
      placement_(context, editor_, tracker_),
      balancer_(context, editor_, tracker_, state.events()),
      key_rotator_(context, editor_),
      queries_(context.loop, kQueryInterval),
      periodic_timer_(context.loop),
      reconciliation_timer_(context.loop) {
  if (state.map().version() == 0) InitializeMap();
  SkipIdsOfLegacyRecovery(group.GetTerm(), editor_);
  HoldUpgradeAfterRecovery(state.events(), editor_);
  for (const pb::Event& event : state.events()) AddEventId(event.id());
  RunPeriodicWork();
}

bool ControllerLeader::AddEventId(uint64_t id) {
  if (id == 0) return true;
  if (!event_ids_.insert(id).second) return false;
  event_id_order_.push_back(id);
  if (event_id_order_.size() > kMaxEventCount) {
    event_ids_.erase(event_id_order_.front());
    event_id_order_.pop_front();
  }
  return true;
}

void ControllerLeader::InitializeMap() {
  // The group cannot gain a second voter before the first delta has committed.
  RIDGEWAY_CHECK(!context_.initial_map.changes().empty());
  for (const pb::MapChange& change : context_.initial_map.changes()) {
    if (change.has_node()) editor_.PutNode(change.node());
    if (change.has_group()) editor_.PutGroup(change.group());
    if (change.has_settings()) editor_.PutSettings(change.settings());
  }
}

void ControllerLeader::RunPeriodicWork() {
  for (const NodeId node : tracker_.DetectUnresponsiveNodes()) context_.probe_node(node);
  tracker_.CompletePendingRemovals();
  if (HasLogSpace(editor_.map())) health_tracker_.Update();
  AnswerDeferredRevocations();
  RaiseFeatureVersion(editor_);
  StoreIssueTime();
  key_rotator_.Advance(state_.map().settings(), HasLogSpace(editor_.map()));
  ScheduleReconciliation();
  periodic_timer_.Start(GetReportInterval(editor_.map().nodes().size()),
                        [this] { RunPeriodicWork(); });
}

// Clients keep the issue time, so it must not fall when all nodes restart with their clocks set
// back.
void ControllerLeader::StoreIssueTime() {
  const int64_t time_us = context_.time.GetIssueTimeUs(context_.loop.Now());
  if (time_us - editor_.map().settings().min_issue_time_us() < kMaxStoredIssueTimeAge / 1us ||
      !HasLogSpace(editor_.map())) {
    return;
  }
  pb::ClusterSettings settings = editor_.map().settings();
  settings.set_min_issue_time_us(time_us);
  editor_.PutSettings(std::move(settings));
}

void ControllerLeader::ScheduleReconciliation() {
  if (reconciliation_timer_.IsRunning()) return;
  reconciliation_timer_.Start(kReconciliationDelayPerNode * editor_.map().nodes().size(), [this] {
    // The first shards of a new cluster then start at its version.
    RaiseFeatureVersion(editor_);
    placement_.Reconcile();
  });
}

// A node that has just crashed is still recorded as up, and must not count toward a majority.
void ControllerLeader::AnswerDeferredRevocations() {
  while (!deferred_revocations_.empty() &&
         tracker_.HaveRunningNodesReportedSince(deferred_revocations_.front().first)) {
    deferred_revocations_.front().second();
    deferred_revocations_.pop_front();
  }
}

void ControllerLeader::HandleRequest(const pb::ControllerRequest& request, ReplyCallback respond) {
  if (RevokesNodeCredentials(editor_.map(), request.control())) {
    if (deferred_revocations_.size() == kMaxDeferredRevocationCount) return;  // The caller retries.
    deferred_revocations_.emplace_back(context_.loop.Now(),
                                       [this, request, respond = std::move(respond)]() mutable {
                                         AnswerRequest(request, std::move(respond));
                                       });
    return;
  }
  if (!request.has_list_reports() && !request.control().has_events()) {
    return AnswerRequest(request, std::move(respond));
  }
  if (queries_.IsFull()) {
    pb::ControllerReply reply;
    reply.set_error(static_cast<uint32_t>(ErrorCode::kUnavailable));
    reply.set_message("the controller has too many queries waiting");
    return respond(reply);
  }
  queries_.Submit([this, request, respond = std::move(respond)]() mutable {
    AnswerRequest(request, std::move(respond));
  });
}

void ControllerLeader::AnswerRequest(const pb::ControllerRequest& request, ReplyCallback respond) {
  pb::ControllerReply reply;
  Status status;
  switch (request.kind_case()) {
    case pb::ControllerRequest::kReport:
      HandleReports(request.report(), *reply.mutable_report());
      return respond(reply);
    case pb::ControllerRequest::kListReports:
      for (const auto& [id, entry] : tracker_.reports().nodes()) {
        *reply.mutable_reports()->add_reports() = request.list_reports().includes_shard_loads()
                                                      ? entry->report
                                                      : CopyWithoutShardLoads(entry->report);
      }
      return respond(reply);
    case pb::ControllerRequest::kJoin:
      reply.mutable_join()->set_token(request.join().token());
      reply.mutable_join()->set_node(tracker_.AdmitNode(request.join()));
      *reply.mutable_join()->mutable_cluster() = context_.cluster;
      reply.mutable_join()->set_feature_version(editor_.map().settings().feature_version());
      break;
    case pb::ControllerRequest::kControl:
      editor_.SetCredential(request.control().credential());
      status = sequencer_.HandleRequest(request.control(), reply, [&] {
        return HandleControl(request.control(), *reply.mutable_control());
      });
      editor_.SetCredential({});
      if (reply.has_step_stamp()) balancer_.BeginCommand(request.control());
      if (request.control().has_set_balancer() && !reply.control().has_stamp()) {
        respond = [this, respond = std::move(respond)](const pb::ControllerReply& result) mutable {
          balancer_.WaitForNodes(
              [result, respond = std::move(respond)]() mutable { respond(result); });
        };
      }
      ScheduleReconciliation();
      if (editor_.map().settings().are_ticket_keys_exposed()) {
        respond = DelayUntilKeysAreReplaced(std::move(respond));
      }
      break;
    case pb::ControllerRequest::kCompleteCommand:
      sequencer_.CompleteCommand(request.complete_command());
      balancer_.EndCommand(request.complete_command().id());
      break;
    case pb::ControllerRequest::kRecordEvents:
      for (pb::Event event : request.record_events().events()) {
        if (!AddEventId(event.id())) continue;
        balancer_.ObserveEvent(event);
        editor_.RecordEvent(std::move(event));
      }
      break;
    case pb::ControllerRequest::KIND_NOT_SET:
      status = MakeUnknownRequestError(request);
      break;
  }
  reply.set_error(static_cast<uint32_t>(status.code()));
  reply.set_message(status.message());
  editor_.WaitForCommit(
      [reply = std::move(reply), respond = std::move(respond)]() mutable { respond(reply); });
}

ControllerLeader::ReplyCallback ControllerLeader::DelayUntilKeysAreReplaced(ReplyCallback respond) {
  return [this, respond = std::move(respond)](const pb::ControllerReply& reply) mutable {
    key_rotator_.Advance(state_.map().settings(), HasLogSpace(editor_.map()));
    editor_.WaitForCommit([reply, respond = std::move(respond)]() mutable { respond(reply); });
  };
}

void ControllerLeader::HandleReports(const pb::ReportBatch& batch, pb::ReportReply& reply) {
  for (const pb::NodeReport& report : batch.reports()) {
    slowdowns_.ObserveReport(report, context_.loop.Now());
    ownership_.ObserveReport(report);
    if (tracker_.AcceptReport(report)) ScheduleReconciliation();
    const ReportTable::NodeEntry* entry = tracker_.reports().FindNode(report.node());
    if (entry == nullptr || entry->report.sequence() != report.sequence()) {
      reply.add_unknown_nodes(report.node());
    }
  }
  for (const NodeId node : batch.unchanged_nodes()) {
    if (!tracker_.AcceptHeartbeat(node)) reply.add_unknown_nodes(node);
  }
  balancer_.AddHints(reply);
  // This is most of a reply. An idle node keeps the last one until its next full report.
  if (batch.reports().empty() && reply.has_hints()) reply.mutable_hints()->clear_hot_directories();
  reply.set_map_version(state_.map().version());
  reply.set_map_holder(group_.GetLeader());
  reply.set_controller_term(group_.GetTerm());
}

Status ControllerLeader::HandleControl(const pb::ControlRequest& request, pb::ControlReply& reply) {
  switch (request.kind_case()) {
    case pb::ControlRequest::kDrainNode:
      return tracker_.SetDraining(request.drain_node().node(), !request.drain_node().cancel());
    case pb::ControlRequest::kGetNodeMembership:
      *reply.mutable_node_membership() = tracker_.GetMembership(request.get_node_membership());
      return {};
    case pb::ControlRequest::kRemoveNode:
      return tracker_.RemoveNode(request.remove_node().node());
    case pb::ControlRequest::kRevokeNodes:
      return tracker_.RevokeNodes(request.revoke_nodes());
    case pb::ControlRequest::kRevokeCredential:
      return RevokeCredential(request.revoke_credential());
    case pb::ControlRequest::kGetSecurityState:
      *reply.mutable_security_state() = GetSecurityState(editor_.map().settings());
      return {};
    case pb::ControlRequest::kRestoreSecurityState:
      return RestoreSecurityState(request.restore_security_state());
    case pb::ControlRequest::kCompleteRestore: {
      pb::ClusterSettings settings = editor_.map().settings();
      settings.set_restored_cluster_id(request.complete_restore());
      if (request.complete_restore() != context_.cluster.id())
        editor_.PutSettings(std::move(settings));
      return {};
    }
    case pb::ControlRequest::kSetBalancer:
      SetBalancerEnabled(request.set_balancer().enabled());
      return {};
    case pb::ControlRequest::kSetUpgradeHold:
      SetUpgradeHold(request.set_upgrade_hold().is_held(), editor_);
      return {};
    case pb::ControlRequest::kRotateTicketKeys:
      if (!request.rotate_ticket_keys().retire_previous()) {
        RIDGEWAY_RETURN_IF_ERROR(key_rotator_.CheckKeyLimit());
      }
      key_rotator_.AddKey(request.rotate_ticket_keys().retire_previous(), kAdminReason);
      return {};
    case pb::ControlRequest::kEvents:
      AddEvents(request.events(), *reply.mutable_events());
      return {};
    default:
      return MakeUnknownRequestError(request);
  }
}

void ControllerLeader::AddEvents(const pb::EventsRequest& request, pb::EventsReply& reply) const {
  const auto& events = state_.events();
  const auto first =
      std::ranges::upper_bound(events, request.after_sequence(), {}, &pb::Event::sequence);
  const auto last = request.before_sequence() == 0
                        ? events.end()
                        : std::ranges::lower_bound(first, events.end(), request.before_sequence(),
                                                   {}, &pb::Event::sequence);
  reply.set_has_older_events(last - first > kEventsPerReply);
  reply.mutable_events()->Add(last - std::min(last - first, kEventsPerReply), last);
}

void ControllerLeader::SetBalancerEnabled(bool enabled) {
  pb::ClusterSettings settings = editor_.map().settings();
  if (settings.balancer_enabled() == enabled) return;
  settings.set_balancer_enabled(enabled);
  editor_.PutSettings(std::move(settings));
  editor_.RecordEvent("balancer", enabled ? "turned on" : "turned off", kAdminReason);
}

Status ControllerLeader::RevokeCredential(const pb::RevokeCredentialRequest& request) {
  const std::vector<uint64_t> serials = {request.serial()};
  if (request.is_preparation()) {
    pb::ClusterSettings settings = editor_.map().settings();
    AddSerials(serials, *settings.mutable_prepared_revocations());
    RIDGEWAY_RETURN_IF_ERROR(CheckRevocationLimit(settings));
    editor_.PutSettings(std::move(settings));
    return {};
  }
  return RevokeSerials(serials, request.has_node_role() ? serials : std::vector<uint64_t>(),
                       kAdminReason);
}

Status ControllerLeader::RevokeSerials(std::span<const uint64_t> serials,
                                       std::vector<uint64_t> node_serials,
                                       const std::string& reason) {
  const std::vector<NodeId> holders = FindCertificateHolders(editor_.map(), serials);
  RIDGEWAY_RETURN_IF_ERROR(CheckMajoritiesWithout(editor_.map(), holders));
  for (const NodeId holder : holders) {
    node_serials.push_back(editor_.map().FindNode(holder)->process().certificate_serial());
  }
  const absl::flat_hash_set<uint64_t> serial_set(serials.begin(), serials.end());
  for (const auto& [id, node] : editor_.map().nodes()) {
    absl::c_copy_if(node.former_certificate_serials(), std::back_inserter(node_serials),
                    [&](uint64_t serial) { return serial_set.contains(serial); });
  }
  pb::ClusterSettings settings = editor_.map().settings();
  const size_t new_count = AddSerials(serials, *settings.mutable_revoked_serials());
  if (AddSerials(node_serials, *settings.mutable_revoked_node_serials()) > 0) {
    settings.set_are_ticket_keys_exposed(true);
  } else if (new_count == 0) {
    return {};
  }
  auto& prepared = *settings.mutable_prepared_revocations();
  prepared.erase(std::remove_if(prepared.begin(), prepared.end(),
                                [&](uint64_t serial) { return serial_set.contains(serial); }),
                 prepared.end());
  RIDGEWAY_RETURN_IF_ERROR(CheckRevocationLimit(settings));
  editor_.PutSettings(std::move(settings));
  editor_.RecordEvent("credential_revoked",
                      serials.size() == 1 ? fmt::format("serial {}", serials[0])
                                          : fmt::format("{} serials", new_count),
                      reason);
  return {};
}

Status ControllerLeader::RestoreSecurityState(const pb::SecurityState& state) {
  RIDGEWAY_RETURN_IF_ERROR(RevokeSerials(
      {state.revoked_serials().data(), static_cast<size_t>(state.revoked_serials_size())},
      {state.revoked_node_serials().begin(), state.revoked_node_serials().end()}, kRestoreReason));
  if (!state.accepts_initial_ticket_key() &&
      GetSecurityState(editor_.map().settings()).accepts_initial_ticket_key()) {
    key_rotator_.AddKey(/*retire_previous=*/true, kRestoreReason);
  }
  return {};
}

}  // namespace ridgeway
