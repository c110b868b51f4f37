#include "node/cluster_member.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/injected_bug.h"
#include "node/control/cluster_status.h"
#include "node/control/event_history.h"
#include "node/control/frame_replies.h"
#include "node/dispute_filter.h"
#include "node/node_files.h"
#include "node/rpc/controller_call.h"
#include "protocol/node_health.h"
#include "raft/copy_advice.h"

namespace ridgeway {
namespace {

constexpr Duration kJoinTimeout = 1s;
constexpr size_t kMaxPendingCallsForJoin = 4096;
constexpr Duration kEventsTimeout = 500ms;
constexpr Duration kReportsTimeout = 3s;
constexpr Duration kHandoverTimeout = 500ms;

// After the handover, the node keeps redirecting for this long, so that clients learn the new
// leaders without a timeout.
constexpr Duration kStopDelay = 50ms;

pb::MapDelta CreateInitialMap(const pb::NodeIdentity& identity, const NodeOptions& options) {
  pb::MapDelta map;
  if (!identity.has_initial_settings()) return map;
  *map.add_changes()->mutable_settings() = identity.initial_settings();
  pb::NodeRecord& node = *map.add_changes()->mutable_node();
  node.set_id(identity.node());
  node.set_address(options.address.ToString());
  pb::GroupRecord& controller = *map.add_changes()->mutable_group();
  controller.set_id(kControllerGroup);
  controller.add_target_voters(identity.node());
  return map;
}

}  // namespace

ClusterMember::ClusterMember(const NodeRuntime& runtime, const NodeOptions& options,
                             SeedList& seeds, pb::NodeIdentity identity)
    : runtime_(runtime),
      options_(options),
      seeds_(seeds),
      identity_(std::move(identity)),
      messenger_(runtime.loop, runtime.peer_network, *this, identity_.cluster().id(), id(),
                 options.address),
      clock_(runtime.loop, runtime.file_system, identity_.cluster().id(), messenger_, copy_,
             replicas_, options.process.boot_id(), options.on_time_estimated),
      copy_(
          runtime.loop, clock_, identity_.cluster().hash_seed(), options.relay_fan_out,
          [this](GroupId group) { return replicas_.FindLeader(group); },
          [this](const pb::NodeRecord& node) {
            std::string address = reporter_.IsControllerReachable()
                                      ? node.address()
                                      : messenger_.GetCurrentAddress(node);
            if (node.up()) return address;  // It reports to the controller of this history.
            const Result<Address> parsed = Address::Parse(address);
            if (parsed.ok() && fork_detector_.IsConflictingPeer(*parsed)) address.clear();
            return address;
          }),
      writer_(runtime, copy_.map(), identity_),
      relay_(runtime.loop, messenger_, copy_, seeds, fork_detector_,
             std::bind_front(&ClusterMember::OnMapChanged, this)),
      router_(messenger_, copy_.relay_tree()),
      caller_(runtime.loop, messenger_, router_, copy_.map()),
      executor_(runtime.loop, caller_.relayed_caller(), copy_, copy_.map(),
                identity_.cluster().hash_seed()),
      controller_context_(CreateControllerContext()),
      replicas_(runtime, id(), CreateReplicaDependencies()),
      call_server_(runtime.loop, messenger_, router_, replicas_, fork_detector_),
      monitor_(runtime, options, replicas_, clock_,
               [this] {
                 copy_.SetLocalSpaceLevel(monitor_.load().space_level());
                 reporter_.ReportSoon();
               }),
      report_relay_(runtime.loop, messenger_, caller_, copy_),
      reporter_(id(), {runtime.loop, options, copy_.map(), report_relay_, replicas_, monitor_,
                       relay_, scrubber_}),
      collector_(runtime.loop, messenger_, router_, caller_, copy_.map()),
      control_service_(runtime.loop, {runtime.client_port, copy_, relay_, caller_, admin_events_,
                                      executor_, collector_, replicas_, group_reformer_, scrubber_,
                                      identity_.cluster().id(), id()}),
      stop_timer_(runtime.loop) {}

ControllerContext ClusterMember::CreateControllerContext() {
  return {.loop = runtime_.loop,
          .time = clock_,
          .executor = executor_,
          .caller = caller_,
          .view = copy_,
          .cluster = identity_.cluster(),
          .replacement_delay = options_.replacement_delay,
          .initial_map = CreateInitialMap(identity_, options_),
          .generate_ticket_secret = options_.generate_ticket_secret,
          .transfer_leadership = std::bind_front(&ClusterMember::RequestLeaderTransfer, this),
          .probe_node =
              [this](NodeId node) {
                pb::NodeMessage message;
                message.mutable_report_probe();
                messenger_.SendNodeMessage(node, message);
              },
          .on_map_committed = std::bind_front(&MapRelay::Publish, &relay_),
          .on_fatal_error = options_.on_fatal_error,
          .balancer = options_.balancer};
}

LocalReplicas::Dependencies ClusterMember::CreateReplicaDependencies() {
  return {
      .options = options_,
      .map = copy_.map(),
      .controller_context = controller_context_,
      .replica_context = {
          .loop = runtime_.loop,
          .client_port = reply_port_,
          .caller = caller_,
          .cluster = copy_,
          .time = clock_,
          .id = identity_.node(),
          .hash_seed = identity_.cluster().hash_seed(),
          .newest_feature_version = options_.feature_versions.newest,
          .on_routes_changed =
              [this](ShardId shard) {
                if (replicas_.FindLeader(shard) == id()) reporter_.ReportSoon();
              },
          .on_fatal_error = options_.on_fatal_error,
          .request_report = [this] { reporter_.ReportSoon(); },
          .record_event = std::bind_front(&EventSender::RecordEvent, &tree_events_),
          .announce_routes = std::bind_front(&RouteAnnouncer::Publish, &announcer_)},
      .on_group_changed = std::bind_front(&ClusterMember::OnGroupChanged, this),
      .contains_map_of = std::bind_front(&MapRelay::ContainsMapOf, &relay_),
      .has_conflicting_map = std::bind_front(&ForkDetector::IsConflictingNode, &fork_detector_)};
}

Status ClusterMember::Start(const ClusterMap& stored_map) {
  if (identity_.join_token() != 0) messenger_.SetJoinToken(id(), identity_.join_token());
  if (stored_map.version() > 0) {
    copy_.InstallSnapshot(stored_map);
    writer_.OnMapLoaded();
    AdoptRecords(stored_map.CreateSnapshotWithoutRoutes());
  }
  if (Status status = replicas_.Open(messenger_, EncodeLogOwner(identity_)); !status.ok()) {
    return status;
  }
  fork_detector_.RestoreConflicts();
  scrubber_ = std::make_unique<Scrubber>(runtime_, options_.scrub_interval, messenger_,
                                         replicas_.host(), writer_);
  if (identity_.has_initial_settings() && stored_map.version() == 0) {
    replicas_.host().BootstrapGroup(kControllerGroup, {id()}, {});
  }
  runtime_.client_port.OpenQueue(kNodeService);
  PublishLabel();
  clock_.Start();
  monitor_.Start();
  health_monitor_.Start();
  datagram_monitor_.Start();
  reporter_.ReportSoon();
  spdlog::info("event=started node={} cluster={:016x} address={}", id(), identity_.cluster().id(),
               options_.address.ToString());
  return {};
}

void ClusterMember::Stop(Scrubber::StopCallback done) {
  is_stopping_ = true;
  reporter_.AnnounceStop();
  replicas_.host().HandOverLeadership(kHandoverTimeout, [this, done = std::move(done)]() mutable {
    stop_timer_.Start(kStopDelay, [this, done = std::move(done)]() mutable {
      scrubber_->WaitForRepairs(std::move(done));
    });
  });
}

void ClusterMember::HandlePeerDisconnected(const Address& peer) {
  for (const NodeId node : messenger_.FindNodesAt(peer)) {
    messenger_.UnpinAddress(node);
    replicas_.host().HandlePeerDisconnected(node);
    caller_.HandlePeerDisconnected(node);
    report_relay_.HandlePeerDisconnected(node);
    collector_.HandlePeerDisconnected(node);
  }
}

void ClusterMember::HandleClientFrame(GroupId destination, const ClientOrigin& origin,
                                      std::string_view frame, TimePoint arrival) {
  // The map holds the revocations and the current ticket keys, so `origin` is unverified without
  // it.
  if (copy_.map().version() == 0) {
    return RefuseFrame(runtime_.client_port, destination, origin, frame,
                       "this node has no cluster map yet");
  }
  reporter_.client_versions().ObserveFrame(origin);
  link_monitor_.CountClientFrame();
  std::string undisputed_requests;
  if (!copy_.map().settings().disputes().empty() && destination != kNodeService) [[unlikely]] {
    frame = undisputed_requests =
        RefuseDisputedRequests(copy_.map().settings(), runtime_.client_port, origin, frame);
    if (frame.empty()) return;
  }
  if (Replica* replica = replicas_.FindReplica(destination)) {
    if (write_forwarder_.TryForwardFrame(destination, origin, frame)) return;
    hot_reads_.ObserveFrame(destination, frame, arrival);
    return replica->HandleFrame(origin, frame, arrival);
  }
  if (destination == kNodeService) return control_service_.HandleFrame(origin, frame);
  if (hot_reads_.RelayFrame(destination, origin, frame, arrival)) return;
  ++misdirected_frame_count_;
  pb::RouteUpdate update;
  copy_.AddLocations(destination, update);
  const std::string routes = update.SerializeAsString();
  ReplyToEachRequest(runtime_.client_port, origin, frame,
                     {.disposition = Disposition::kNotLeader, .routes = routes});
}

void ClusterMember::OnMessage(PeerChannel channel, NodeId sender, const Address& sender_address,
                              std::string_view body) {
  switch (channel) {
    case PeerChannel::kRaft:
      return replicas_.host().HandleMessage(sender, body);
    case PeerChannel::kHotReads:
      return hot_reads_.HandleMessage(sender, sender_address, body);
    case PeerChannel::kForwardedWrites:
      return write_forwarder_.HandleWrites(sender, sender_address, body);
    case PeerChannel::kForwardedReplies:
      return write_forwarder_.HandleReplies(body);
    case PeerChannel::kDatagramMonitor:
      return datagram_monitor_.HandleMessage(sender, body);
    case PeerChannel::kLinkMonitor:
      return link_monitor_.HandleMessage(sender, body);
    case PeerChannel::kLineage:
      return fork_detector_.HandleMessage(body);
    case PeerChannel::kCallRequest:
      return call_server_.HandleRequest(sender, body);
    case PeerChannel::kCallReply:
      return caller_.HandleReply(sender, body);
    case PeerChannel::kNode: {
      pb::NodeMessage message;
      if (!message.ParseFromArray(body.data(), body.size())) return;
      if (sender != kNoNode) return HandleNodeMessage(sender, message);
      if (message.has_join_request()) RelayJoinRequest(sender_address, message.join_request());
    }
  }
}

void ClusterMember::HandleNodeMessage(NodeId sender, const pb::NodeMessage& message) {
  if (message.has_map_update()) {
    relay_.HandleUpdate(sender, message.map_update());
  } else if (message.has_map_fetch()) {
    relay_.HandleFetch(sender, message.map_fetch());
    messenger_.SendMovedNodes(sender);
  } else if (message.has_moved_nodes()) {
    if (!fork_detector_.IsConflictingNode(sender))
      messenger_.HandleMovedNodes(message.moved_nodes());
  } else if (message.has_map_snapshot_part()) {
    relay_.HandleSnapshotPart(sender, message.map_snapshot_part());
  } else if (message.has_route_announcement()) {
    if (fork_detector_.IsConflictingNode(sender)) return;
    announcer_.HandleAnnouncement(message.route_announcement());
  } else if (message.has_report_query()) {
    pb::NodeMessage answer;
    answer.mutable_report_answer()->set_query_id(message.report_query().query_id());
    *answer.mutable_report_answer()->mutable_report() = reporter_.CreateReport();
    messenger_.SendNodeMessage(sender, answer);
  } else if (message.has_report_answer()) {
    collector_.HandleAnswer(sender, message.report_answer());
  } else if (message.has_report_batch()) {
    report_relay_.HandleBatch(sender, message.report_batch());
  } else if (message.has_report_batch_reply()) {
    report_relay_.HandleReply(message.report_batch_reply());
  } else if (message.has_report_probe()) {
    caller_.SetLeader(kControllerGroup, sender);
    reporter_.HandleProbe();
  } else if (message.has_clock_query()) {
    clock_.HandleQuery(sender, message.clock_query());
  } else if (message.has_clock_answer()) {
    clock_.HandleAnswer(sender, message.clock_answer());
  } else if (message.has_revocation_notice()) {
    HandleRevocationNotice(sender, message.revocation_source());
  } else if (message.has_address_conflict()) {
    duplicate_detector_.HandleConflict(sender, message.address_conflict());
  } else if (message.has_duplicate_probe()) {
    duplicate_detector_.HandleProbe(sender, message.duplicate_probe());
  } else if (message.has_duplicate_probe_reply()) {
    duplicate_detector_.HandleProbeReply(sender, message);
  } else if (message.has_health_probe()) {
    health_monitor_.HandleProbe(sender, message.health_probe());
  } else if (message.has_digest_query()) {
    scrubber_->comparer().HandleQuery(sender, message.digest_query());
  } else if (message.has_digest_answer()) {
    scrubber_->comparer().HandleAnswer(sender, message.digest_answer());
  } else if (message.has_relayed()) {
    HandleRelayedMessage(message.relayed());
  }
}

void ClusterMember::HandleRelayedMessage(const pb::RelayedMessage& message) {
  if (!message.remaining_nodes().empty()) {
    router_.Forward(message);
  } else if (message.has_call_request()) {
    call_server_.HandleRequest(message.origin(), message.call_request());
  } else if (message.has_call_reply()) {
    caller_.HandleReply(message.origin(), message.call_reply());
  } else if (message.has_report_query()) {
    pb::RelayedMessage answer;
    answer.mutable_report_answer()->set_query_id(message.report_query().query_id());
    *answer.mutable_report_answer()->mutable_report() = reporter_.CreateReport();
    router_.Send({message.report_query().proxy()}, message.origin(), std::move(answer));
  } else if (message.has_report_answer()) {
    collector_.HandleAnswer(message.origin(), message.report_answer());
  } else if (message.has_leader_transfer() && !fork_detector_.IsConflictingNode(message.origin())) {
    replicas_.TransferLeadership(message.leader_transfer().group(),
                                 message.leader_transfer().target());
  }
}

void ClusterMember::RequestLeaderTransfer(GroupId group, NodeId leader, NodeId target,
                                          bool is_direct) {
  pb::RelayedMessage message;
  message.mutable_leader_transfer()->set_group(group);
  message.mutable_leader_transfer()->set_target(target);
  if (is_direct) return router_.Send({}, leader, std::move(message));
  router_.SendDown(leader, std::move(message));
}

void ClusterMember::RelayJoinRequest(const Address& joiner, const pb::JoinRequest& request) {
  if (request.token() == 0 || caller_.GetPendingCallCount() >= kMaxPendingCallsForJoin) return;
  pb::ControllerRequest call;
  *call.mutable_join() = request;
  CallController(caller_, call, kJoinTimeout,
                 [this, joiner](const Result<pb::ControllerReply>& reply) {
                   if (!reply.ok()) return;
                   pb::NodeMessage message;
                   *message.mutable_join_reply() = reply->join();
                   messenger_.SendNodeMessage(joiner, message);
                 });
}

void ClusterMember::PublishLabel() const {
  if (!options_.on_label_changed) return;
  ClusterLabel label{.cluster_id = identity_.cluster().id(),
                     .restored_cluster_id = copy_.map().settings().restored_cluster_id()};
  label.incarnation = copy_.map().GetClusterIncarnation();
  options_.on_label_changed(label);
}

void ClusterMember::AdoptJoinTokens(const pb::MapDelta& change) {
  if (copy_.map().GetFeatureVersion() < kJoinTokenFeatureVersion) return;
  for (const pb::MapChange& record : change.changes()) {
    if (record.has_node()) messenger_.SetJoinToken(record.node().id(), record.node().join_token());
    if (!record.has_settings()) continue;  // Those may have raised the version.
    for (const auto& [node_id, node] : copy_.map().nodes())
      messenger_.SetJoinToken(node_id, node.join_token());
  }
}

void ClusterMember::AdoptRecords(const pb::MapDelta& change) {
  AdoptJoinTokens(change);
  const auto affects_label = [](const pb::MapChange& record) {
    return record.has_settings() || record.node().is_revoked();
  };
  if (std::ranges::any_of(change.changes(), affects_label)) PublishLabel();
  for (const pb::MapChange& record : change.changes()) {
    const Status status =
        options_.feature_versions.CheckClusterVersion(record.settings().feature_version());
    if (!status.ok()) return options_.on_fatal_error(status);
    for (const pb::SkippedIds& skipped : record.settings().skipped_ids()) {
      messenger_.RevokePeerRange(skipped.first_node(), skipped.last_node());
    }
    if (record.has_node()) {
      messenger_.SetMappedAddress(record.node().id(), record.node().address());
      if (record.node().is_revoked() && !IsBugInjected("accept_revoked_node")) {
        if (record.node().id() == id()) return ExitAsRevoked();
        messenger_.RevokePeer(record.node().id());
      }
      if (record.node().id() == id() && record.node().lifecycle() == pb::NodeRecord::REMOVED) {
        spdlog::error("event=removed message=[{}]", GetHealthProblem());
      }
    } else if (record.has_group()) {
      // A local replica knows its leader better than the map does.
      const pb::GroupRecord& group = record.group();
      if (replicas_.FindLeader(group.id()).value_or(kNoNode) == kNoNode) {
        caller_.SetLeader(
            group.id(), group.has_observed() ? group.observed().leader() : group.target_voters(0));
      }
    } else if (record.has_settings() && options_.on_settings_changed) {
      options_.on_settings_changed(record.settings());
    }
  }
}

void ClusterMember::HandleRevocationNotice(NodeId sender, const pb::RevocationSource& source) {
  switch (fork_detector_.CheckRevocation(sender, source)) {
    case ForkDetector::Revocation::kValid:
      return ExitAsRevoked();
    case ForkDetector::Revocation::kByOtherHistory:
      return options_.on_fatal_error(Status(
          ErrorCode::kUnavailable,
          fmt::format("'admin recover-shard' has revoked node {} in another history, that of the "
                      "node at {}; this node keeps its files; move them aside if that history is "
                      "the right one, and otherwise stop its nodes (see \"A fork\" in "
                      "operations.md)",
                      id(), source.sender().address())));
    case ForkDetector::Revocation::kIgnored:
      return;
  }
}

// The write blocks the event loop on purpose: this node must answer nothing more.
void ClusterMember::ExitAsRevoked() {
  pb::NodeIdentity identity = identity_;
  identity.set_is_revoked(true);
  const Status status = SaveIdentity(runtime_.file_system, identity);
  if (!status.ok()) return options_.on_fatal_error(status);
  options_.on_fatal_error(
      Status(ErrorCode::kUnavailable,
             fmt::format("'admin recover-shard' has revoked node {}; at its next start, it renames "
                         "its files and joins under a new id",
                         id())));
}

void ClusterMember::OnMapChanged(const pb::MapDelta& change, bool is_snapshot) {
  AdoptRecords(change);
  writer_.OnMapChanged(change, is_snapshot);
  replicas_.OnMapChanged(change);
  for (const auto& [group, member] : replicas_.members()) {
    if (member->replica != nullptr) member->replica->AdoptClusterFeatureVersion();
  }
  reporter_.OnMapChanged();
}

void ClusterMember::OnGroupChanged(GroupId group) {
  const NodeId leader = replicas_.FindLeader(group).value_or(kNoNode);
  caller_.SetLeader(group, leader);
  if (leader != id()) return;
  reporter_.ReportSoon();
  if (group != kControllerGroup) hot_reads_.OnLeadershipAcquired(group);
}

void ClusterMember::ResetControllerLeader() {
  caller_.SetLeader(kControllerGroup,
                    replicas_.FindLeader(kControllerGroup)
                        .value_or(copy_.GetObservation(kControllerGroup).leader()));
}

std::vector<NodeId> ClusterMember::GetReplicaPeers() const {
  std::set<NodeId> peers;
  for (const auto& [group, member] : replicas_.members()) {
    const auto& membership = member->group->GetMembership();
    peers.insert(membership.voters.begin(), membership.voters.end());
  }
  peers.erase(id());
  return {peers.begin(), peers.end()};
}

void ClusterMember::OnDatagramStateChanged(DatagramMonitor::State state) {
  monitor_.SetDatagramsBlocked(state != DatagramMonitor::State::kPassing,
                               state == DatagramMonitor::State::kBlockedLocally);
}

std::string ClusterMember::GetHealthProblem() const {
  const pb::NodeRecord* record = copy_.map().FindNode(id());
  if (is_stopping_) return "the node is stopping";
  if (record == nullptr) return "the node has no cluster map yet";
  if (record->lifecycle() == pb::NodeRecord::REMOVED) {
    return HasAnyReplica(copy_.map(), id())
               ? "the node was removed, but its replicas are not replaced yet; keep it running"
               : "the node was removed from the cluster; move its data directory aside to join "
                 "again";
  }
  if (monitor_.load().certificate_expired())
    return "the node's certificate has expired, so it accepts no connection; renew its credentials";
  for (const raft::GroupStatus& status : replicas_.host().GetGroupStatuses()) {
    if (status.is_blocked_as_copy) {
      return fmt::format("the replica of {} is an unverified copy; {}", GetGroupName(status.group),
                         raft::kUnverifiedCopyAdvice);
    }
    if (status.has_diverged)
      return "the replica of " + GetGroupName(status.group) + " has diverged";
  }
  for (const auto& [group, member] : replicas_.members()) {
    if (group != kControllerGroup && member->group->GetLeader() == kNoNode) {
      return GetGroupName(group) + " has no leader";
    }
    if (member->replica != nullptr && member->replica->GetSummary().is_offline())
      return GetGroupName(group) + " is offline until `ridgeway admin recover-shard` completes";
  }
  return {};
}

NodeMetrics ClusterMember::GetMetrics() const {
  const SharedLog& log = replicas_.host().GetLog();
  NodeMetrics metrics{.node = id(),
                      .health_problem = GetHealthProblem(),
                      .is_controller_reachable = reporter_.IsControllerReachable(),
                      .load = monitor_.load(),
                      .certificate_expires_at_s = options_.process.certificate_expires_at_s(),
                      .map_version = copy_.map().version(),
                      .shard_count = copy_.map().GetShardCount(),
                      .route_count = copy_.route_table().GetRouteCount(),
                      .route_query_count = control_service_.route_query_count(),
                      .misdirected_frame_count = misdirected_frame_count_,
                      .dropped_peer_message_count = messenger_.dropped_message_count(),
                      .retained_log_bytes = log.GetRetainedBytes(),
                      .unsynced_log_age = log.GetUnsyncedAge(),
                      .log_commit_latency = log.GetCommitLatency(),
                      .disk_damage = scrubber_->DescribeDamage(),
                      .repaired_file_count = scrubber_->GetRepairCount(),
                      .scrub_age = scrubber_->GetPassAge(),
                      .requests = replicas_.GetTotalMetrics(),
                      .hot_reads = hot_reads_.GetMetrics()};
  for (const raft::GroupStatus& status : replicas_.host().GetGroupStatuses()) {
    NodeMetrics::Group& group = metrics.groups.emplace_back(NodeMetrics::Group{status});
    if (const Replica* replica = replicas_.FindReplica(status.group)) {
      group.requests = replica->metrics();
      group.summary = replica->GetSummary();
    }
  }
  const bool reports_others = replicas_.members().contains(kControllerGroup);
  for (const auto& [node_id, node] : copy_.map().nodes()) {
    const bool is_unhealthy = IsClusterMember(node) && IsUnhealthy(node.health());
    if (node_id != id() && !(reports_others && is_unhealthy)) continue;
    metrics.unhealthy_nodes.push_back(
        {node.address(), is_unhealthy ? node.health().fault() : pb::NODE_FAULT_NONE});
  }
  return metrics;
}

void ClusterMember::CollectSnapshot(uint64_t after_sequence, SnapshotCallback done) {
  pb::ControllerRequest call;
  call.mutable_control()->mutable_events()->set_after_sequence(after_sequence);
  *call.mutable_required_lineage() = fork_detector_.GetLocalLineage();
  auto collect_reports = [this, done = std::move(done)](
                             const Result<pb::ControllerReply>& reply) mutable {
    pb::EventsReply events = reply.ok() ? reply->control().events() : pb::EventsReply();
    collector_.Collect(
        ReportCollector::Detail::kShardLoads, kReportsTimeout,
        [this, events = std::move(events), done = std::move(done)](const auto& reports) mutable {
          ClusterSnapshot snapshot{.node = id(),
                                   .wall_time_us = runtime_.loop.GetWallTimeNs() / 1000,
                                   .status = BuildClusterStatus(copy_, reports, id()),
                                   .reports = reports,
                                   .events = {events.events().begin(), events.events().end()}};
          snapshot.status.set_cluster_id(identity_.cluster().id());
          snapshot.route_count = copy_.route_table().GetRouteCount();
          route_collector_.Collect(GetMaxPartitionListBytes(options_.memory_limit_bytes),
                                   [snapshot = std::move(snapshot),
                                    done = std::move(done)](std::vector<pb::Route> routes) mutable {
                                     snapshot.routes = std::move(routes);
                                     done(std::move(snapshot));
                                   });
        });
  };
  FetchEvents(caller_, call, kEventsTimeout, std::move(collect_reports));
}

}  // namespace ridgeway
