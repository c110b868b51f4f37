#pragma once

#include <map>
#include <memory>
#include <string>

#include "node/local_replicas.h"
#include "node/rpc/peer_messenger.h"
#include "runtime/client_port.h"

namespace ridgeway {

// Carries the writes of a client that cannot reach a shard's leader from a follower to that leader,
// and the replies back. Either may be lost, as between a client and a node.
//
// It is the ClientPort of the node's replicas, so a leader serves such a frame like any other.
class WriteForwarder final : public ClientPort {
 public:
  WriteForwarder(EventLoop& loop, ClientPort& port, PeerMessenger& messenger,
                 const LocalReplicas& replicas)
      : loop_(loop), port_(port), messenger_(messenger), replicas_(replicas) {}

  // Returns false unless `frame` has writes, the local replica of `shard` knows another node as the
  // leader, and Request::allows_relay or Replica::ForwardsWrites holds.
  bool TryForwardFrame(ShardId shard, const ClientOrigin& origin, std::string_view frame);

  // For PeerChannel::kForwardedWrites: the shard, an origin id, the principal and the frame.
  // A zero byte and the client's feature version precede them if that is above 5.
  void HandleWrites(NodeId follower, const Address& follower_address, std::string_view message);

  // For PeerChannel::kForwardedReplies: the origin id and the frame.
  void HandleReplies(std::string_view message);

  void Send(const ClientOrigin& origin, std::string_view frame) override;
  bool IsCongested(const ClientOrigin& origin) const override;
  void SetHandler(Handler* handler) override { port_.SetHandler(handler); }
  void OpenQueue(GroupId destination) override { port_.OpenQueue(destination); }
  void CloseQueue(GroupId destination) override { port_.CloseQueue(destination); }

 private:
  struct ForwardedFrame {
    ClientOrigin origin;
    TimePoint forwarded_at;
  };

  bool TryChargeBudget(size_t message_bytes);

  // Returns null if `encoded` is malformed.
  std::shared_ptr<const Principal> InternPrincipal(std::string_view encoded);

  EventLoop& loop_;
  ClientPort& port_;
  PeerMessenger& messenger_;
  const LocalReplicas& replicas_;

  // As a follower: the origins of the latest frames, by id.
  std::map<uint64_t, ForwardedFrame> origins_;
  TimePoint budget_expiry_;
  size_t charged_bytes_ = 0;

  // As a leader: the principals of the writes in progress, by their encoding.
  std::map<std::string, std::weak_ptr<const Principal>> principals_;
};

}  // namespace ridgeway
