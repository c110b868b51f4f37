#include "node/rpc/call_client.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/check.h"
#include "base/coding.h"
#include "base/coverage.h"

namespace ridgeway {
namespace {

// A call that commits takes two round trips and a sync. It is overdue after about twice that.
constexpr int kRoundTripsPerProbe = 4;
constexpr Duration kMinProbeDelay = 10ms;
constexpr Duration kMaxProbeDelay = 200ms;
constexpr size_t kMaxProbeBytes = 32 << 10;
constexpr Duration kRelayUnresponsiveTimeout = 400ms;
constexpr Duration kSelfProbeDelay = 1s;

// Two replicas with stale views may name each other as the leader.
constexpr uint32_t kMaxImmediateRedirectCount = 2;

}  // namespace

void CallClient::Call(GroupId group, std::string request, PeerPriority priority, Duration timeout,
                      raft::CallCallback done) {
  const TimePoint now = loop_.Now();
  AddCall(group, /*is_relayed=*/false,
          {priority, std::move(request), now, now + timeout, std::move(done)});
}

void CallClient::RelayedCaller::Call(GroupId group, std::string request, PeerPriority priority,
                                     Duration timeout, raft::CallCallback done) {
  const TimePoint now = client_.loop_.Now();
  client_.AddCall(group, /*is_relayed=*/true,
                  {priority, std::move(request), now, now + timeout, std::move(done)});
}

void CallClient::AddCall(GroupId group, bool is_relayed, PendingCall call) {
  Destination& destination =
      destinations_.try_emplace({group, is_relayed}, loop_, group, is_relayed).first->second;
  // The backoff continues across calls that follow each other, but not across an idle period.
  if (destination.calls.empty() && loop_.Now() > destination.last_probe_time + 2 * kMaxProbeDelay) {
    destination.path =
        is_relayed && destination.proxy == kNoNode ? CallPath::kRelayed : CallPath::kDirect;
    destination.unanswered_since.reset();
    destination.next_probe_time = TimePoint::max();
  }
  const uint64_t id = ++last_call_id_;
  ++pending_call_count_;
  destination.deadlines.emplace(call.deadline, id);
  PendingCall& stored =
      destination.calls.emplace_hint(destination.calls.end(), id, std::move(call))->second;
  const NodeId leader = GetPresumedLeader(group);
  leader == kNoNode ? StartLeaderSearch(destination) : SendCall(destination, id, stored, leader);
  if (destination.GetProxy(leader) != kNoNode &&
      loop_.Now() >= destination.next_direct_probe_time) {
    destination.next_direct_probe_time = loop_.Now() + kMaxProbeDelay;
    Transmit(destination, leader, kProbeCallId, PeerPriority::kUrgent, {});
  }
}

void CallClient::CompleteCall(Destination& destination, uint64_t id,
                              Result<std::string_view> result) {
  const auto call = destination.calls.extract(id);
  if (!call) return;
  RIDGEWAY_CHECK(destination.deadlines.erase({call.mapped().deadline, id}) == 1);
  --pending_call_count_;
  call.mapped().done(std::move(result));
}

void CallClient::SendCall(Destination& destination, uint64_t id, PendingCall& call, NodeId node) {
  call.target = node;
  call.send_time = loop_.Now();
  call.probe_time =
      call.send_time + GenerateProbeDelay(destination, call.send_time - call.start_time);
  ++call.transmission_count;
  // After one attempt as a datagram, the call and its probes use the connection.
  const PeerPriority priority = call.priority;
  if (priority == PeerPriority::kDatagram) call.priority = PeerPriority::kUrgent;
  Transmit(destination, node, id, priority, call.request, destination.GetProxy(node));
  ScheduleProbe(destination, call.probe_time);
}

void CallClient::Transmit(const Destination& destination, NodeId node, uint64_t id,
                          PeerPriority priority, std::string_view payload, NodeId proxy) {
  CallRequestHeader header{
      .call_id = id,
      .group = static_cast<uint16_t>(destination.group),
      .flags = static_cast<uint8_t>((priority == PeerPriority::kBulk ? kBulkCall : 0) |
                                    (priority == PeerPriority::kDatagram ? kDatagramCall : 0) |
                                    (destination.is_relayed ? kRelayedCall : 0)),
      .path = destination.path,
      .send_time_ns = (loop_.Now() - TimePoint()) / 1ns};
  if (proxy != kNoNode) {
    header.path = CallPath::kCallerToProxy;
    header.remote_node = std::exchange(node, proxy);
  }
  if (header.path == CallPath::kRelayed) {
    pb::RelayedMessage message;
    message.mutable_call_request()->append(GetHeaderBytes(header)).append(payload);
    return router_.SendDown(node, std::move(message));
  }
  messenger_.SendOnChannel(node, priority, PeerChannel::kCallRequest, GetHeaderBytes(header),
                           payload);
}

void CallClient::HandleReply(NodeId sender, std::string_view message) {
  ByteReader reader(message);
  auto header = reader.ReadFixed<CallReplyHeader>();
  const CallRequestHeader& request = header.request;
  if (!reader.ok()) return;
  if (request.path == CallPath::kProxyToCallee) {
    const NodeId caller = header.request.SwitchLink(sender);
    return messenger_.SendOnChannel(caller, request.GetPriority(), PeerChannel::kCallReply,
                                    GetHeaderBytes(header), reader.remaining());
  }
  const NodeId proxy = request.path == CallPath::kCallerToProxy
                           ? std::exchange(sender, request.remote_node)
                           : kNoNode;
  const bool is_relayed = (request.flags & kRelayedCall) != 0;
  const auto found = destinations_.find({request.group, is_relayed});
  if (found == destinations_.end()) return;
  Destination& destination = found->second;
  const TimePoint send_time = TimePoint() + request.send_time_ns * 1ns;
  if ((request.flags & ~kDatagramCall) == 0 && request.path == CallPath::kDirect &&
      sender != messenger_.local_node()) {
    RecordRoundTrip(send_time);
  }
  if (header.outcome == CallOutcome::kNotLeader) return HandleRefusal(destination, sender, header);

  const bool is_first_reply = std::exchange(destination.unanswered_since, {}).has_value();
  if (proxy == kNoNode) {
    destination.proxy = kNoNode;
  } else if (is_first_reply && request.call_id == kProbeCallId) {
    UseProxy(destination, proxy, sender);
  }
  if (const auto call = destination.calls.find(request.call_id); call != destination.calls.end()) {
    call->second.target = sender;
    destination.reply_latency = loop_.Now() - call->second.send_time;
  } else if (request.call_id != kProbeCallId) {
    return;
  }
  SetLeader(request.group, sender);
  if (request.call_id == kProbeCallId) {
    return ResendLostCalls(destination, sender, send_time, reader.remaining());
  }
  CompleteCall(destination, request.call_id, reader.remaining());
}

void CallClient::HandleRefusal(Destination& destination, NodeId sender,
                               const CallReplyHeader& header) {
  const NodeId hint = header.leader == sender ? kNoNode : header.leader;
  if (hint != kNoNode) destination.hinted_leader = hint;
  NodeId& leader = leaders_[destination.group];
  if (header.request.call_id == kProbeCallId) {
    if (leader == sender) leader = kNoNode;
    return;
  }
  const auto found = destination.calls.find(header.request.call_id);
  if (found == destination.calls.end() || found->second.target != sender) return;
  RIDGEWAY_COVER("call.redirected");
  found->second.target = kNoNode;
  leader = kNoNode;
  if (hint != kNoNode && found->second.transmission_count <= kMaxImmediateRedirectCount) {
    return SetLeader(destination.group, hint);
  }
  StartLeaderSearch(destination);
}

// A probe follows its calls on their connection, or their datagrams by kMinProbeDelay, and its
// reply follows theirs. So a pending call that the leader does not hold has lost its request or its
// reply.
void CallClient::ResendLostCalls(Destination& destination, NodeId leader, TimePoint probe_time,
                                 std::string_view call_ids) {
  for (ByteReader reader(call_ids); reader.remaining().size() >= sizeof(uint64_t);) {
    const auto found = destination.calls.find(reader.ReadFixed<uint64_t>());
    if (found == destination.calls.end() || found->second.send_time >= probe_time) continue;
    RIDGEWAY_COVER("call.resent_after_loss");
    SendCall(destination, found->first, found->second, leader);
  }
}

void CallClient::UseProxy(Destination& destination, NodeId proxy, NodeId leader) {
  if (destination.GetProxy(leader) == proxy) return;
  RIDGEWAY_COVER("call.uses_proxy");
  destination.proxy = proxy;
  destination.proxied_leader = leader;
  for (auto& [id, call] : destination.calls) {
    if (call.target == leader) SendCall(destination, id, call, leader);
  }
}

// Takes one bounded sample in each round trip, so that the late replies of a peer that was paused
// do not lengthen the timers for all others.
void CallClient::RecordRoundTrip(TimePoint send_time) {
  if (send_time < last_sample_time_) return;
  last_sample_time_ = loop_.Now();
  const Duration sample = std::clamp<Duration>(loop_.Now() - send_time, 0ns, kMaxProbeDelay);
  round_trip_ +=
      round_trip_ == 0ns ? sample : (std::min(sample, GetMinProbeDelay()) - round_trip_) / 8;
}

Duration CallClient::GetMinProbeDelay() const {
  return kMinProbeDelay + kRoundTripsPerProbe * round_trip_;
}

void CallClient::HandlePeerDisconnected(NodeId peer) {
  for (auto& [key, destination] : destinations_) {
    for (auto& [id, call] : destination.calls) {
      if (call.target != peer) continue;
      call.target = kNoNode;
      leaders_[destination.group] = kNoNode;
      StartLeaderSearch(destination);
    }
  }
}

void CallClient::SetLeader(GroupId group, NodeId leader) {
  if (leader == kNoNode || std::exchange(leaders_[group], leader) == leader) return;
  for (const bool is_relayed : {false, true}) {
    const auto found = destinations_.find({group, is_relayed});
    if (found == destinations_.end()) continue;
    for (auto& [id, call] : found->second.calls) {
      if (call.target != leader) SendCall(found->second, id, call, leader);
    }
  }
}

std::vector<NodeId> CallClient::GetReplicas(GroupId group) const {
  const pb::GroupRecord* record = map_.FindGroup(group);
  return record == nullptr ? std::vector<NodeId>() : GetReplicaNodes(*record);
}

NodeId CallClient::GetPresumedLeader(GroupId group) {
  if (const auto found = leaders_.find(group); found != leaders_.end()) return found->second;
  const std::vector<NodeId> replicas = GetReplicas(group);
  return leaders_[group] = replicas.empty() ? kNoNode : replicas.front();
}

void CallClient::StartLeaderSearch(Destination& destination) {
  ScheduleProbe(destination, std::max(loop_.Now(), destination.last_probe_time + kMinProbeDelay));
}

Duration CallClient::GenerateProbeDelay(const Destination& destination, Duration elapsed) {
  return GetBackoffDelay(elapsed, std::max(GetMinProbeDelay(), 2 * destination.reply_latency),
                         kMaxProbeDelay, loop_.GenerateRandom());
}

// While probes are unanswered, only their backoff schedules the next.
void CallClient::ScheduleProbe(Destination& destination, TimePoint time) {
  if (!destination.unanswered_since) {
    destination.next_probe_time = std::min(destination.next_probe_time, time);
  }
  StartTimer(destination);
}

void CallClient::SendProbes(Destination& destination) {
  const TimePoint now = loop_.Now();
  const NodeId leader = GetPresumedLeader(destination.group);
  const TimePoint unanswered_since = destination.unanswered_since.value_or(now);
  if (destination.path == CallPath::kRelayed &&
      now - unanswered_since >= kRelayUnresponsiveTimeout) {
    destination.path = CallPath::kDirect;
  }
  bool has_probed_leader = ProbeOverdueCalls(destination, PeerPriority::kUrgent);
  has_probed_leader |= ProbeOverdueCalls(destination, PeerPriority::kBulk);
  const bool is_searching = leader == kNoNode || destination.unanswered_since;
  if (is_searching) {
    RIDGEWAY_COVER("call.leader_search");
    std::vector<NodeId> nodes = GetReplicas(destination.group);
    // A recovery may have made this node lead the controller although the map names it as no
    // replica.
    // The map learns that only from this node's report.
    const bool probes_itself =
        destination.group == kControllerGroup && now - unanswered_since >= kSelfProbeDelay;
    for (const NodeId node :
         {leader, destination.hinted_leader, probes_itself ? messenger_.local_node() : kNoNode}) {
      if (node != kNoNode && !absl::c_linear_search(nodes, node)) nodes.push_back(node);
    }
    if (has_probed_leader) std::erase(nodes, leader);
    const NodeId callee = destination.hinted_leader != kNoNode ? destination.hinted_leader : leader;
    for (const NodeId node : nodes) {
      Transmit(destination, node, kProbeCallId, PeerPriority::kUrgent, {});
      if (destination.unanswered_since && destination.path == CallPath::kDirect &&
          callee != kNoNode && node != callee && node != messenger_.local_node()) {
        Transmit(destination, callee, kProbeCallId, PeerPriority::kUrgent, {}, /*proxy=*/node);
      }
    }
  }
  if (is_searching || has_probed_leader) {
    destination.unanswered_since = unanswered_since;
    destination.last_probe_time = now;
    destination.next_probe_time = now + GenerateProbeDelay(destination, now - unanswered_since);
    return;
  }
  destination.next_probe_time = TimePoint::max();
  for (const auto& [id, call] : destination.calls) {
    destination.next_probe_time = std::min(destination.next_probe_time, call.probe_time);
  }
}

// If a call with `priority` is overdue, asks about all of them and returns true.
bool CallClient::ProbeOverdueCalls(Destination& destination, PeerPriority priority) {
  const TimePoint now = loop_.Now();
  const NodeId leader = GetPresumedLeader(destination.group);
  const auto is_overdue = [&](const auto& entry) {
    return entry.second.priority == priority && now >= entry.second.probe_time;
  };
  if (leader == kNoNode || absl::c_none_of(destination.calls, is_overdue)) return false;
  std::string call_ids;
  for (auto& [id, call] : destination.calls) {
    RIDGEWAY_CHECK(call.target == leader);
    if (call.priority != priority) continue;
    call.probe_time = now + GenerateProbeDelay(destination, now - call.start_time);
    if (call_ids.size() < kMaxProbeBytes) AppendFixed(id, call_ids);
  }
  Transmit(destination, leader, kProbeCallId, priority, call_ids, destination.GetProxy(leader));
  return true;
}

// The timer is only ever advanced, so a call that completes in time does not touch it.
void CallClient::StartTimer(Destination& destination) {
  if (destination.calls.empty()) return;
  const TimePoint expiry =
      std::min(destination.next_probe_time, destination.deadlines.begin()->first);
  if (destination.timer.IsRunning() && destination.timer_expiry <= expiry) return;
  destination.timer_expiry = expiry;
  destination.timer.Start(std::max<Duration>(expiry - loop_.Now(), 0ns),
                          [this, &destination] { OnTimer(destination); });
}

void CallClient::OnTimer(Destination& destination) {
  const TimePoint now = loop_.Now();
  const uint64_t last_id = last_call_id_;  // A callback may add a call that has already expired.
  while (!destination.deadlines.empty()) {
    const auto [deadline, id] = *destination.deadlines.begin();
    if (deadline > now || id > last_id) break;
    const Duration timeout = deadline - destination.calls.at(id).start_time;
    CompleteCall(destination, id,
                 Status(ErrorCode::kUnavailable,
                        fmt::format("no leader of {} answered in {:.1f} s",
                                    GetGroupName(destination.group), ToSeconds(timeout))));
  }
  if (!destination.calls.empty() && now >= destination.next_probe_time) SendProbes(destination);
  StartTimer(destination);
}

}  // namespace ridgeway
