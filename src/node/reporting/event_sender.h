#pragma once

#include <deque>

#include "controller/cluster_map.h"
#include "protocol/control.pb.h"
#include "raft/group_caller.h"
#include "runtime/cluster_time.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Writes this node's events to its log, and sends them to the controller's event log. No request
// waits for that. While the controller is down or behind, a bounded queue keeps the events, and one
// event counts those that did not fit.
class EventSender {
 public:
  EventSender(EventLoop& loop, const ClusterTime& time, raft::GroupCaller& caller,
              const ClusterMap& map, NodeId node)
      : loop_(loop), time_(time), caller_(caller), map_(map), node_(node), pause_timer_(loop) {}

  void RecordEvent(pb::Event event);

 private:
  void QueueEvent(pb::Event event);
  void SendBatch();
  void FinishBatch(size_t event_count, bool is_recorded);

  EventLoop& loop_;
  const ClusterTime& time_;
  raft::GroupCaller& caller_;
  const ClusterMap& map_;
  const NodeId node_;
  std::deque<pb::Event> queue_;
  size_t queued_bytes_ = 0;
  uint64_t dropped_count_ = 0;
  bool is_sending_ = false;
  Timer pause_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
