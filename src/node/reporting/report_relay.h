#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <vector>

#include "node/cluster_map/map_copy.h"
#include "node/rpc/peer_messenger.h"
#include "raft/group_caller.h"

namespace ridgeway {

// Carries reports up the relay tree: it merges the node's own with those of its children, and sends
// them as one batch to its parent or, from the top level, to the controller.
//
// A relay acknowledges nothing itself. It passes the controller's reply down, so a reply proves
// that the controller has seen the report. Without one, the sender turns to another relay.
class ReportRelay {
 public:
  using ReplyCallback = absl::AnyInvocable<void(const Result<pb::ReportReply>&)>;

  ReportRelay(EventLoop& loop, PeerMessenger& messenger, raft::GroupCaller& caller, MapCopy& copy);

  // Each runs `done` once, never inside the call. The second bypasses the tree.
  void Submit(pb::ReportBatch batch, ReplyCallback done);
  void SendToController(pb::ReportBatch batch, ReplyCallback done);

  void HandleBatch(NodeId sender, const pb::ReportBatch& batch);
  void HandleReply(const pb::ReportBatchReply& reply);
  void HandlePeerDisconnected(NodeId peer);

  // For the result of this node's own reports.
  void SetControllerReachable(bool is_reachable) { copy_.SetControllerReachable(is_reachable); }

 private:
  struct SentBatch {
    explicit SentBatch(EventLoop& loop) : timer(loop) {}

    NodeId target = kNoNode;
    ReplyCallback done;
    Timer timer;
  };

  Duration GetInterval() const;
  NodeId GetTarget() const;
  void Flush();
  void SendToRelay(NodeId target, pb::ReportBatch batch, ReplyCallback done);
  void StartTimeout(uint64_t batch_id, Duration timeout);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  raft::GroupCaller& caller_;
  MapCopy& copy_;
  pb::ReportBatch queued_batch_;
  size_t queued_bytes_ = 0;
  std::vector<ReplyCallback> queued_callbacks_;
  TimePoint last_flush_;
  Timer flush_timer_;
  uint64_t next_batch_id_;  // Starts at random, so a reply to an earlier process matches no batch.
  std::map<uint64_t, SentBatch> sent_batches_;
  size_t failure_count_ = 0;  // Selects the target; see RelayTree::GetReportTarget.
  Timer failure_expiry_timer_;
};

}  // namespace ridgeway
