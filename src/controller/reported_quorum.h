#pragma once

#include "protocol/recovery.pb.h"
#include "raft/core/membership.h"

namespace ridgeway {

// Sets the field `replacement` of `message` if `membership` is joint.
template <typename Message>
void SetVoterReplacement(const raft::Membership& membership, Message& message) {
  if (!membership.IsJoint()) return;
  message.mutable_replacement()->set_outgoing(membership.replacement.outgoing);
  message.mutable_replacement()->set_incoming(membership.replacement.incoming);
}

// raft::HasQuorum for a membership from the cluster map, a status or a probe.
template <typename Predicate>
bool HasReportedQuorum(const google::protobuf::RepeatedField<uint32_t>& voters,
                       const pb::VoterReplacement& replacement, Predicate predicate) {
  raft::Membership membership{.replacement = {replacement.outgoing(), replacement.incoming()}};
  for (const NodeId voter : voters) membership.voters.push_back(voter);
  return raft::HasQuorum(membership, predicate);
}

}  // namespace ridgeway
