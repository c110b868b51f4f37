#include "node/duplicate_detector.h"

#include <spdlog/spdlog.h>

namespace ridgeway {
namespace {

constexpr Duration kConflictInterval = 20ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kWarningInterval = 60s;

}  // namespace

void DuplicateDetector::HandleRefusedMessage(NodeId peer, const Address& refused_address,
                                             const Address& pinned_address,
                                             std::string_view node_message) {
  pb::NodeMessage message;
  if (message.ParseFromArray(node_message.data(), node_message.size()) &&
      message.has_duplicate_probe()) {
    return messenger_.SendNodeMessage(pinned_address, message);
  }
  if (loop_.Now() < next_conflict_time_) return;
  next_conflict_time_ = loop_.Now() + kConflictInterval;
  pb::AddressConflict& conflict = *message.mutable_address_conflict();
  conflict.set_node(peer);
  conflict.set_pinned_address(pinned_address.ToString());
  conflict.set_disk_evidence(replicas_.host().EncodeDiskEvidence(peer));
  messenger_.SendNodeMessage(refused_address, message);
}

void DuplicateDetector::HandleConflict(NodeId witness, const pb::AddressConflict& conflict) {
  if (conflict.node() != messenger_.local_node()) return;
  replicas_.host().CheckDiskEvidence(witness, conflict.disk_evidence());
  disk_evidence_ = conflict.disk_evidence();
  if (loop_.Now() >= next_warning_time_) {
    next_warning_time_ = loop_.Now() + kWarningInterval;
    spdlog::warn("event=address_conflict node={} witness={} other_address={}", conflict.node(),
                 witness, conflict.pinned_address());
  }
  if (probe_token_ == 0) probe_token_ = loop_.GenerateRandom() | 1;
  probe_deadline_ = loop_.Now() + kProbeTimeout;
  pb::NodeMessage message;
  pb::DuplicateProbe& probe = *message.mutable_duplicate_probe();
  probe.set_node(conflict.node());
  probe.set_token(probe_token_);
  probe.set_refused_address(messenger_.local_address().ToString());
  messenger_.SendNodeMessage(witness, message);
}

void DuplicateDetector::HandleProbe(NodeId witness, const pb::DuplicateProbe& probe) {
  const std::string local_address = messenger_.local_address().ToString();
  if (probe.node() != messenger_.local_node() || probe.refused_address() == local_address) return;
  // If both processes probe, only one must exit.
  if (loop_.Now() < probe_deadline_ && probe.refused_address() < local_address) return;
  pb::NodeMessage reply;
  *reply.mutable_duplicate_probe_reply() = probe;
  reply.mutable_duplicate_probe_reply()->set_pinned_address(local_address);
  messenger_.SendNodeMessage(witness, reply);
  if (loop_.Now() < next_event_time_) return;
  next_event_time_ = loop_.Now() + kWarningInterval;
  pb::Event event;
  event.set_kind("duplicate_node");
  event.set_description(fmt::format("node {} at {}", probe.node(), probe.refused_address()));
  event.set_reason("the node already runs at " + local_address);
  events_.RecordEvent(std::move(event));
}

void DuplicateDetector::HandleProbeReply(NodeId sender, const pb::NodeMessage& message) {
  const pb::DuplicateProbe& reply = message.duplicate_probe_reply();
  if (reply.node() == sender) {
    const Result<Address> address = Address::Parse(reply.refused_address());
    if (address.ok()) messenger_.SendNodeMessage(*address, message);
  } else if (probe_token_ != 0 && reply.token() == probe_token_) {
    // The echo is late, and the other process is the one that exits.
    if (replicas_.host().HasSupersededBoots(disk_evidence_)) return;
    options_.on_fatal_error(
        Status(ErrorCode::kInvalidArgument,
               fmt::format("node {} already runs at {} with a copy of this data directory; to run "
                           "both, move this directory aside",
                           reply.node(), reply.pinned_address())));
  }
}

}  // namespace ridgeway
