#include "node/rpc/call_client.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/coding.h"
#include "base/coverage.h"
#include "node/rpc/call_messages.h"

namespace ridgeway {
namespace {

// Each delay grows to a fraction of the call's age, so a failover is noticed quickly and a long
// outage costs little.
constexpr Duration kUrgentUnresponsiveTimeout = 40ms;
constexpr Duration kBulkUnresponsiveTimeout = 300ms;
constexpr Duration kRefusalDelay = 5ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kRelayUnresponsiveTimeout = 400ms;
constexpr int kAgePerDelay = 8;

// Two replicas with stale views may name each other as the leader.
constexpr uint32_t kMaxImmediateRedirectCount = 3;

}  // namespace

void CallClient::Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
                      raft::CallCallback done) {
  SendToLeader(AddCall(group, std::move(request), priority, timeout, std::move(done)));
}

void CallClient::RelayedCaller::Call(GroupId group, std::string request, PeerPriority priority,
                                     Duration timeout, raft::CallCallback done) {
  PendingCall& call =
      client_.AddCall(group, std::move(request), priority, timeout, std::move(done));
  call.relay_deadline = call.start_time + kRelayUnresponsiveTimeout;
  client_.SendToLeader(call);
}

CallClient::PendingCall& CallClient::AddCall(GroupId group, std::string request,
                                             PeerPriority priority, Duration timeout,
                                             raft::CallCallback done) {
  const uint64_t id = next_call_id_++;
  PendingCall& call = calls_.try_emplace(calls_.end(), id, loop_)->second;
  call.id = id;
  call.group = group;
  call.priority = priority;
  call.request = std::move(request);
  call.start_time = loop_.Now();
  call.deadline = call.start_time + timeout;
  call.done = std::move(done);
  return call;
}

void CallClient::HandleReply(NodeId sender, std::string_view message) {
  ByteReader reader(message);
  const auto header = reader.ReadFixed<CallReplyHeader>();
  const auto found = calls_.find(header.call_id);
  if (!reader.ok() || found == calls_.end()) return;
  PendingCall& call = found->second;
  if (header.outcome == CallOutcome::kNotLeader) {
    RIDGEWAY_COVER("call.redirected");
    if (header.leader != kNoNode && header.leader != sender) SetLeader(call.group, header.leader);
    if (call.target == sender) AbandonTarget(call);
    return;
  }
  call.target = sender;
  call.target_has_answered = true;
  if (loop_.Now() < call.relay_deadline) {
    call.relay_deadline = loop_.Now() + kMaxRetryDelay + kRelayUnresponsiveTimeout;
  }
  SetLeader(call.group, sender);
  if (header.outcome == CallOutcome::kReplied) Complete(call, reader.remaining());
}

void CallClient::HandlePeerDisconnected(NodeId peer) {
  for (auto& [id, call] : calls_) {
    if (call.target == peer) AbandonTarget(call);
  }
}

void CallClient::SetLeader(GroupId group, NodeId leader) {
  if (leader == kNoNode || std::exchange(leaders_[group], leader) == leader) return;
  for (auto& [id, call] : calls_) {
    if (call.group == group && call.target != leader &&
        call.redirect_count++ < kMaxImmediateRedirectCount) {
      SendToLeader(call);
    }
  }
}

NodeId CallClient::GetPresumedLeader(GroupId group) {
  NodeId& leader = leaders_[group];
  if (leader == kNoNode) leader = GetNextReplica(group, kNoNode, 0);
  return leader;
}

// Cycles through the replicas other than `after`. Returns `after` if there is no other.
NodeId CallClient::GetNextReplica(GroupId group, NodeId after, uint32_t skip_count) const {
  const pb::GroupRecord* record = map_.FindGroup(group);
  if (record == nullptr) return after;
  std::vector<NodeId> nodes = GetReplicaNodes(*record);
  absl::c_rotate(nodes, absl::c_find(nodes, after));
  std::erase(nodes, after);
  return nodes.empty() ? after : nodes[skip_count % nodes.size()];
}

void CallClient::SendToLeader(PendingCall& call) {
  call.target = GetPresumedLeader(call.group);
  call.target_has_answered = false;
  Transmit(call, call.target);
  StartRetryTimer(call, call.priority == PeerPriority::kBulk ? kBulkUnresponsiveTimeout
                                                             : kUrgentUnresponsiveTimeout);
}

void CallClient::Transmit(const PendingCall& call, NodeId node) {
  const CallRequestHeader header{call.id, call.group, call.priority == PeerPriority::kBulk,
                                 loop_.Now() < call.relay_deadline};
  if (header.is_relayed != 0) {
    pb::RelayedMessage message;
    message.mutable_call_request()->append(GetHeaderBytes(header)).append(call.request);
    return router_.SendDown(node, std::move(message));
  }
  messenger_.SendOnChannel(node, call.priority, PeerChannel::kCallRequest, GetHeaderBytes(header),
                           call.request);
}

void CallClient::AbandonTarget(PendingCall& call) {
  NodeId& leader = leaders_[call.group];
  if (leader == call.target) leader = GetNextReplica(call.group, leader, 0);
  call.target = kNoNode;
  StartRetryTimer(call, kRefusalDelay);
}

void CallClient::StartRetryTimer(PendingCall& call, Duration min_delay) {
  const TimePoint now = loop_.Now();
  const Duration delay =
      std::clamp((now - call.start_time) / kAgePerDelay, min_delay, kMaxRetryDelay);
  call.timer.Start(std::clamp(call.deadline - now, Duration(0), delay),
                   [this, &call] { Retry(call); });
}

void CallClient::Retry(PendingCall& call) {
  if (loop_.Now() >= call.deadline) {
    return Complete(
        call, Status(ErrorCode::kUnavailable,
                     fmt::format("no leader of {} answered in {:.1f} s", GetGroupName(call.group),
                                 ToSeconds(call.deadline - call.start_time))));
  }
  // A paused leader says nothing, so another replica is asked whether it was replaced.
  if (call.target != kNoNode && !call.target_has_answered) {
    const NodeId other = GetNextReplica(call.group, call.target, call.probe_count++);
    if (other != call.target) Transmit(call, other);
  }
  call.redirect_count = 0;
  SendToLeader(call);
}

void CallClient::Complete(PendingCall& call, Result<std::string_view> result) {
  raft::CallCallback done = std::move(call.done);
  calls_.erase(uint64_t{call.id});
  done(std::move(result));
}

}  // namespace ridgeway
