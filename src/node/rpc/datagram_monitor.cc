#include "node/rpc/datagram_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kPingInterval = 50ms;
constexpr Duration kRoundInterval = 20ms;
constexpr int kMaxFailedRoundCount = 3;
constexpr size_t kMinResponderCount = 2;
constexpr size_t kPeersPerRound = 4;

}  // namespace

DatagramMonitor::DatagramMonitor(EventLoop& loop, PeerMessenger& messenger,
                                 std::function<std::vector<NodeId>()> get_peers,
                                 std::function<void(State)> on_state_changed,
                                 std::function<void()> on_ping_missed)
    : messenger_(messenger),
      get_peers_(std::move(get_peers)),
      on_state_changed_(std::move(on_state_changed)),
      on_ping_missed_(std::move(on_ping_missed)),
      next_peer_index_(loop.GenerateRandom()),
      timer_(loop) {}

void DatagramMonitor::OnTimer() {
  const NodeId responder = std::exchange(datagram_responder_, kNoNode);
  const bool is_isolated = !was_ping_answered_ && stream_responders_.size() < kMinResponderCount;
  was_ping_answered_ = responder != kNoNode;
  if (was_ping_answered_) {
    SendMessage(responder, MessageType::kDatagramPing);
  } else {
    on_ping_missed_();
    FinishRound();
    StartRound();
  }
  // Only the rounds that lead to a verdict are frequent.
  const bool is_urgent = !is_isolated && !was_ping_answered_ && state_ == State::kPassing;
  timer_.Start(is_urgent ? kRoundInterval : kPingInterval, [this] { OnTimer(); });
}

// On a slow network a round spans several timers.
void DatagramMonitor::FinishRound() {
  if (stream_responders_.size() < kMinResponderCount) return;
  stream_responders_.clear();
  const bool has_passing_peer = std::exchange(has_passing_peer_, false);
  failed_round_count_ = std::min(failed_round_count_ + 1, kMaxFailedRoundCount);
  if (failed_round_count_ < kMaxFailedRoundCount) return;
  SetState(has_passing_peer ? State::kBlockedLocally : State::kBlockedEverywhere);
}

void DatagramMonitor::StartRound() {
  const std::vector<NodeId> peers = get_peers_();
  for (size_t count = 0; count < std::min(peers.size(), kPeersPerRound); ++count) {
    const NodeId peer = peers[next_peer_index_++ % peers.size()];
    SendMessage(peer, MessageType::kDatagramPing);
    SendMessage(peer, MessageType::kStreamPing);
  }
}

void DatagramMonitor::HandleMessage(NodeId sender, std::string_view body) {
  if (body.size() != 1) return;
  switch (static_cast<MessageType>(body.front())) {
    case MessageType::kDatagramPing:
      return SendMessage(sender, MessageType::kDatagramReply);
    case MessageType::kDatagramReply:
      if (datagram_responder_ == kNoNode) datagram_responder_ = sender;
      stream_responders_.clear();
      failed_round_count_ = 0;
      return SetState(State::kPassing);
    case MessageType::kStreamPing:
      return SendMessage(sender, was_ping_answered_ || datagram_responder_ != kNoNode
                                     ? MessageType::kStreamReplyFromPassingNode
                                     : MessageType::kStreamReply);
    case MessageType::kStreamReplyFromPassingNode:
      has_passing_peer_ = true;
      [[fallthrough]];
    case MessageType::kStreamReply:
      if (std::ranges::count(stream_responders_, sender) == 0) stream_responders_.push_back(sender);
  }
}

void DatagramMonitor::SendMessage(NodeId peer, MessageType type) {
  const auto body = static_cast<char>(type);
  messenger_.SendOnChannel(
      peer, type < MessageType::kStreamPing ? PeerPriority::kDatagramOnly : PeerPriority::kUrgent,
      PeerChannel::kDatagramMonitor, {}, {&body, 1});
}

void DatagramMonitor::SetState(State state) {
  const State previous_state = std::exchange(state_, state);
  if (state == previous_state) return;
  if (state == State::kPassing) {
    spdlog::info("event=datagrams_pass");
  } else if (previous_state == State::kPassing) {
    RIDGEWAY_COVER("node.datagrams_blocked");
    spdlog::warn(
        "event=datagrams_blocked message=[other nodes reply over TCP but not over UDP; open the "
        "UDP port of listen_address in both directions]");
  }
  on_state_changed_(state);
}

}  // namespace ridgeway
