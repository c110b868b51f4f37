#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <string>
#include <utility>

#include "controller/partition_executor.h"
#include "node/cluster_map/map_copy.h"
#include "node/cluster_map/map_relay.h"
#include "node/control/change_feed_service.h"
#include "node/control/group_reformer.h"
#include "node/local_replicas.h"
#include "node/reporting/event_sender.h"
#include "node/reporting/report_collector.h"
#include "node/scrub/scrubber.h"
#include "protocol/control.pb.h"
#include "runtime/client_port.h"
#include "runtime/paced_queue.h"

namespace ridgeway {

// Serves the frames to kNodeService: checks the role, and passes each pb::ControlRequest to the
// part of the node or of the cluster that answers it.
class ControlService {
 public:
  struct Dependencies {
    ClientPort& port;
    const MapCopy& copy;
    MapRelay& map_relay;
    raft::GroupCaller& caller;
    EventSender& events;
    PartitionExecutor& executor;
    ReportCollector& collector;
    const LocalReplicas& replicas;
    GroupReformer& reformer;
    const std::unique_ptr<Scrubber>& scrubber;
    uint64_t cluster_id = 0;
    NodeId local_node = kNoNode;
  };

  ControlService(EventLoop& loop, const Dependencies& dependencies);

  // Accepts any bytes.
  void HandleFrame(const ClientOrigin& origin, std::string_view frame);

  uint64_t route_query_count() const { return route_query_count_; }

 private:
  using DoneCallback = absl::AnyInvocable<void(const Result<pb::ControlReply>&)>;

  void StartAdminRequest(const ClientOrigin& origin, const Request& frame_request,
                         const pb::ControlRequest& request);
  void RunAdminRequest(const pb::ControlRequest& request, Duration timeout, DoneCallback done);
  // For ChangeKind::kShardSteps.
  void OrderShardSteps(const pb::ControlRequest& request, Duration timeout, DoneCallback done);
  // If a node reports a newer map, fetches it and collects the reports once more.
  void CollectReports(ReportCollector::Detail detail, Duration timeout,
                      ReportCollector::DoneCallback done);
  void GetStatus(Duration timeout, DoneCallback done);
  // Runs `done` when the local map has `version`, or at `deadline`.
  void WaitForMapVersion(uint64_t version, TimePoint deadline, Task done);
  bool KnowsOfHistoryConflict() const;
  // Returns `done` with a filter that empties a batch of garbage during a conflict.
  DoneCallback WithholdGarbageDuringConflict(DoneCallback done);
  void GetTop(Duration timeout, DoneCallback done);
  void FetchSecurityState(Duration timeout, DoneCallback done);
  void RelayToShard(pb::RelayRequest request, const pb::ChangeStamp& stamp, Duration timeout,
                    DoneCallback done);
  void ReadCut(const pb::CutRequest& request, DoneCallback done);
  void ChangePartitions(const pb::ControlRequest& request, Duration timeout, DoneCallback done);
  pb::ControllerRequest CreateControllerCall(const pb::ControlRequest& request) const;
  void ForwardToController(const pb::ControlRequest& request, Duration timeout, DoneCallback done);
  void Respond(const ClientOrigin& origin, uint64_t request_id,
               const Result<pb::ControlReply>& result);

  EventLoop& loop_;
  const Dependencies dependencies_;
  PacedQueue queries_;
  ChangeFeedService change_feed_;
  struct ActiveRequest {
    ShardId shard = 0;  // The one that it waits for, or 0.
    // Expires if the request's callback is destroyed without a call, as with a removed replica.
    std::weak_ptr<const void> lifetime;
  };
  // By connection and request id.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, ActiveRequest> active_requests_;
  uint64_t route_query_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace ridgeway
