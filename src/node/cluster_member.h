#pragma once

#include "node/client_history_check.h"
#include "node/clock_synchronizer.h"
#include "node/cluster_map/map_copy.h"
#include "node/cluster_map/map_relay.h"
#include "node/cluster_map/map_writer.h"
#include "node/cluster_map/route_announcer.h"
#include "node/control/cluster_snapshot.h"
#include "node/control/control_service.h"
#include "node/control/route_service.h"
#include "node/duplicate_detector.h"
#include "node/health/health_monitor.h"
#include "node/health/link_monitor.h"
#include "node/local_replicas.h"
#include "node/read_relay/hot_reads.h"
#include "node/reporting/load_monitor.h"
#include "node/reporting/node_metrics.h"
#include "node/reporting/report_collector.h"
#include "node/reporting/reporter.h"
#include "node/rpc/call_client.h"
#include "node/rpc/call_server.h"
#include "node/rpc/connection_warmer.h"
#include "node/rpc/datagram_monitor.h"
#include "node/rpc/peer_messenger.h"
#include "node/scrub/scrubber.h"
#include "node/write_forwarder.h"

namespace ridgeway {

// A node that has an identity: it owns the node's parts, and passes each event to the right one.
class ClusterMember final : private PeerMessenger::Handler {
 public:
  ClusterMember(const NodeRuntime& runtime, const NodeOptions& options, SeedList& seeds,
                pb::NodeIdentity identity);

  // Blocks, and fails as raft::Host::Open does. `stored_map` is empty if the disk has none.
  Status Start(const ClusterMap& stored_map);

  // Hands over the leaderships, and then runs `done` as Scrubber::WaitForRepairs does.
  void Stop(Scrubber::StopCallback done);

  void HandlePeerMessage(const Address& sender, std::string_view message) {
    messenger_.Receive(sender, message);
  }
  void HandlePeerDisconnected(const Address& peer);
  void HandleClientFrame(GroupId destination, const ClientOrigin& origin, std::string_view frame,
                         TimePoint arrival);

  void FetchMapFrom(const Address& peer) { relay_.FetchFrom(peer); }

  NodeId id() const { return identity_.node(); }
  const MapCopy& map_copy() const { return copy_; }
  LocalReplicas& replicas() { return replicas_; }
  ClientHistoryCheck& history_check() { return history_check_; }
  raft::GroupCaller& caller() { return caller_; }
  NodeMetrics GetMetrics() const;

  // The snapshot has the controller's events after `after_sequence`, or none if it does not answer.
  void CollectSnapshot(uint64_t after_sequence, SnapshotCallback done);

 private:
  void OnMessage(PeerChannel channel, NodeId sender, const Address& sender_address,
                 std::string_view body) override;
  void OnAddressConflict(NodeId peer, const Address& refused_address, const Address& pinned_address,
                         std::string_view node_message) override {
    duplicate_detector_.HandleRefusedMessage(peer, refused_address, pinned_address, node_message);
  }
  void OnJoinTokenMismatch(const Address& sender_address) override {
    fork_detector_.QueryPeer(sender_address);
  }
  void DescribeRevocation(NodeId peer, pb::NodeMessage& notice) override {
    *notice.mutable_revocation_source() = fork_detector_.DescribeRevocation(peer);
  }
  void HandleRevocationNotice(NodeId sender, const pb::RevocationSource& source);
  void HandleNodeMessage(NodeId sender, const pb::NodeMessage& message);
  void HandleRelayedMessage(const pb::RelayedMessage& message);
  void RequestLeaderTransfer(GroupId group, NodeId leader, NodeId target, bool is_direct);
  void RelayJoinRequest(const Address& joiner, const pb::JoinRequest& request);

  ControllerContext CreateControllerContext();
  LocalReplicas::Dependencies CreateReplicaDependencies();
  void PublishLabel() const;
  void AdoptJoinTokens(const pb::MapDelta& change);
  void AdoptRecords(const pb::MapDelta& change);
  void ExitAsRevoked();
  void OnMapChanged(const pb::MapDelta& change, bool is_snapshot);
  void OnGroupChanged(GroupId group);
  void ResetControllerLeader();
  std::vector<NodeId> GetReplicaPeers() const;
  void OnDatagramStateChanged(DatagramMonitor::State state);
  std::string GetHealthProblem() const;

  const NodeRuntime runtime_;
  const NodeOptions& options_;
  const SeedList& seeds_;
  const pb::NodeIdentity identity_;
  PeerMessenger messenger_;
  WriteForwarder write_forwarder_{runtime_.loop, runtime_.client_port, messenger_, replicas_};
  BatchReplyPort reply_port_{write_forwarder_, messenger_};
  ClockSynchronizer clock_;
  MapCopy copy_;
  MapWriter writer_;
  ForkDetector fork_detector_{
      runtime_.loop,
      runtime_.file_system,
      messenger_,
      copy_.map(),
      identity_.join_token(),
      {.is_controller_leader =
           [this] { return replicas_.FindLeaderHandler(kControllerGroup) != nullptr; },
       .has_leaderless_controller_replica =
           [this] { return replicas_.FindLeader(kControllerGroup) == kNoNode; },
       .record_event = [this](pb::Event event) { admin_events_.RecordEvent(std::move(event)); },
       .reset_controller_leader = [this] { ResetControllerLeader(); },
       .fetch_map = [this](const Address& peer) { FetchMapFrom(peer); }}};
  MapRelay relay_;
  RouteAnnouncer announcer_{runtime_.loop, messenger_, copy_};
  RelayRouter router_;
  CallClient caller_;
  // Two queues, so that the events of clients neither delay nor displace those of administrators.
  EventSender tree_events_{runtime_.loop, clock_, caller_, copy_.map(), id()};
  EventSender admin_events_{runtime_.loop, clock_, caller_, copy_.map(), id()};
  PartitionExecutor executor_;
  const ControllerContext controller_context_;
  LocalReplicas replicas_;
  ClientHistoryCheck history_check_{runtime_.client_port, copy_, fork_detector_, replicas_};
  DuplicateDetector duplicate_detector_{runtime_.loop, options_, messenger_, replicas_,
                                        admin_events_};
  std::unique_ptr<Scrubber> scrubber_;  // Set by Start.
  CallServer call_server_;
  LoadMonitor monitor_;
  ReportRelay report_relay_;
  Reporter reporter_;
  ReportCollector collector_;
  GroupReformer group_reformer_{id(),
                                {runtime_.loop, clock_, copy_.map(), relay_, writer_, replicas_,
                                 messenger_, seeds_, reporter_, options_.feature_versions.newest}};
  ControlService control_service_;
  RouteCollector route_collector_{runtime_.loop, copy_};
  HotReads hot_reads_{runtime_.loop,
                      reply_port_,
                      messenger_,
                      copy_,
                      replicas_,
                      history_check_,
                      identity_.cluster().hash_seed(),
                      options_.hot_read_rate};
  uint64_t misdirected_frame_count_ = 0;
  bool is_stopping_ = false;
  ConnectionWarmer warmer_{runtime_.loop, messenger_, copy_.map(),
                           options_.max_warm_connection_count};
  LinkMonitor link_monitor_{{runtime_.loop, messenger_, copy_.map(), replicas_,
                             std::bind_front(&ClusterMember::GetReplicaPeers, this)}};
  HealthMonitor health_monitor_{{runtime_.loop, messenger_, copy_.map(), replicas_, monitor_,
                                 link_monitor_,
                                 std::bind_front(&ClusterMember::GetReplicaPeers, this)}};
  DatagramMonitor datagram_monitor_{runtime_.loop, messenger_,
                                    std::bind_front(&ClusterMember::GetReplicaPeers, this),
                                    std::bind_front(&ClusterMember::OnDatagramStateChanged, this),
                                    [this] { health_monitor_.HandleMissedPing(); }};
  Timer stop_timer_;
};

}  // namespace ridgeway
