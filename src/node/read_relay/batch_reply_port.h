#pragma once

#include <cstring>

#include "node/read_relay/messages.h"
#include "runtime/client_port.h"

namespace ridgeway {

// The ClientPort of a node's replicas. A replica serves a relay's batch as it does a client's
// frame, and this port returns the replies to the relay.
class BatchReplyPort final : public ClientPort {
 public:
  struct BatchSource {
    NodeId relay;
    ShardId shard;
    uint64_t batch_id;
    BatchKind kind;
    std::array<uint8_t, 6> padding{};  // Origins are compared by their bytes.
  };

  BatchReplyPort(ClientPort& port, PeerMessenger& messenger) : port_(port), messenger_(messenger) {}

  // The origin may read every path: the relay has checked its clients' grants.
  ClientOrigin CreateOrigin(const BatchSource& source, const Address& relay_address) const {
    ClientOrigin origin{.address = relay_address,
                        .principal = &relay_principal_,
                        .feature_version = source.kind.client_version};
    std::memcpy(origin.session.data(), &source, sizeof(source));
    return origin;
  }

  void Send(const ClientOrigin& origin, std::string_view frame) override {
    if (origin.principal != &relay_principal_) return port_.Send(origin, frame);
    BatchSource source{};
    std::memcpy(static_cast<void*>(&source), origin.session.data(), sizeof(source));
    // Pages must not delay heartbeats.
    SendHotReadMessage(messenger_, source.relay,
                       source.kind.is_scan ? PeerPriority::kBulk : PeerPriority::kDatagram,
                       HotReadMessage::kBatchReply,
                       {source.shard, source.batch_id, source.kind.Encode()}, frame);
  }

  void SetHandler(Handler* handler) override { port_.SetHandler(handler); }
  void OpenQueue(GroupId destination) override { port_.OpenQueue(destination); }
  void CloseQueue(GroupId destination) override { port_.CloseQueue(destination); }
  bool IsCongested(const ClientOrigin& origin) const override { return port_.IsCongested(origin); }

 private:
  ClientPort& port_;
  PeerMessenger& messenger_;
  const Principal relay_principal_{"relay", Role::kNode};
};

}  // namespace ridgeway
