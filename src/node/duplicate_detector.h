#pragma once

#include "node/local_replicas.h"
#include "node/reporting/event_sender.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Stops a process that has started with the id of a running node, before it supersedes that node.
// A peer that refuses its messages relays its probe to the other process, and it exits only if
// that one answers before it is superseded.
class DuplicateDetector {
 public:
  DuplicateDetector(EventLoop& loop, const NodeOptions& options, PeerMessenger& messenger,
                    LocalReplicas& replicas, EventSender& events)
      : loop_(loop),
        options_(options),
        messenger_(messenger),
        replicas_(replicas),
        events_(events) {}

  // See PeerMessenger::Handler::OnAddressConflict.
  void HandleRefusedMessage(NodeId peer, const Address& refused_address,
                            const Address& pinned_address, std::string_view node_message);

  void HandleConflict(NodeId witness, const pb::AddressConflict& conflict);
  void HandleProbe(NodeId witness, const pb::DuplicateProbe& probe);
  void HandleProbeReply(NodeId sender, const pb::NodeMessage& message);

 private:
  EventLoop& loop_;
  const NodeOptions& options_;
  PeerMessenger& messenger_;
  LocalReplicas& replicas_;
  EventSender& events_;
  uint64_t probe_token_ = 0;
  std::string disk_evidence_;  // Of the last conflict. It has the boot of the other process.
  TimePoint probe_deadline_;
  TimePoint next_conflict_time_;
  TimePoint next_warning_time_;
  TimePoint next_event_time_;
};

}  // namespace ridgeway
