#pragma once

#include <functional>
#include <vector>

#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Detects that this node's datagrams do not pass while its TCP connections do. Clients cannot reach
// such a node, yet its heartbeats prevent an election.
//
// Normally it pings one peer over UDP. Without a reply it pings several, over both UDP and TCP. A
// round fails only when two peers have replied over TCP, so neither a slow network nor one faulty
// peer makes it fail.
class DatagramMonitor {
 public:
  enum class State : uint8_t {
    kPassing,
    kBlockedLocally,     // The datagrams of a peer do pass, so that peer is a better leader.
    kBlockedEverywhere,  // No peer is known to be better.
  };

  // `get_peers` returns nodes to which this one has connections anyway.
  DatagramMonitor(EventLoop& loop, PeerMessenger& messenger,
                  std::function<std::vector<NodeId>()> get_peers,
                  std::function<void(State)> on_state_changed,
                  std::function<void()> on_ping_missed);

  void Start() { OnTimer(); }
  void HandleMessage(NodeId sender, std::string_view body);

 private:
  enum class MessageType : char {
    kDatagramPing,
    kDatagramReply,
    kStreamPing,
    kStreamReply,
    kStreamReplyFromPassingNode,
  };

  void OnTimer();
  void FinishRound();
  void StartRound();
  void SendMessage(NodeId peer, MessageType type);
  void SetState(State state);

  PeerMessenger& messenger_;
  const std::function<std::vector<NodeId>()> get_peers_;
  const std::function<void(State)> on_state_changed_;
  const std::function<void()> on_ping_missed_;
  State state_ = State::kPassing;
  NodeId datagram_responder_ = kNoNode;  // The first since the last timer.
  bool was_ping_answered_ = false;       // Between the last two timers.
  // Of the current round.
  std::vector<NodeId> stream_responders_;
  bool has_passing_peer_ = false;
  int failed_round_count_ = 0;
  size_t next_peer_index_;  // Starts at random, so that not all nodes ping the lowest id.
  Timer timer_;
};

}  // namespace ridgeway
