#pragma once

#include <cstdint>
#include <string_view>

#include "base/address.h"

namespace ridgeway {

inline constexpr size_t kMaxPeerMessageBytes = 64 << 20;
inline constexpr size_t kMaxPeerDatagramBytes = 8 << 10;
inline constexpr size_t kMaxUnfragmentedPeerBytes = 1180;  // Fits the minimum MTU of IPv6.

enum class PeerPriority : uint8_t {
  // These two have a connection each, so bulk data never delays a heartbeat.
  kUrgent,
  kBulk,
  // Datagrams, which are cheaper, but are neither retransmitted nor ordered. The message takes
  // kUrgent if it exceeds kMaxPeerDatagramBytes, or if datagrams do not reach the peer.
  kDatagram,
  // For probes: one datagram of its own, even if datagrams have not reached the peer. The message
  // is dropped if it exceeds kMaxUnfragmentedPeerBytes, or if there is no connection.
  kDatagramOnly,
};

// Authenticated messages between nodes. Connections open on demand and close when idle. A message
// may be lost, and across a reconnection reordered; the simulator also duplicates messages.
class PeerNetwork {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // `sender` is the advertised address of the peer. `message` is valid during the call.
    virtual void OnPeerMessage(const Address& sender, std::string_view message) = 0;

    // The connection to `peer` was reset or refused: its process is probably gone. An idle close is
    // not reported.
    virtual void OnPeerDisconnected(const Address& peer) = 0;
  };

  virtual ~PeerNetwork() = default;

  virtual void SetHandler(Handler* handler) = 0;

  // Queues the concatenation of `header` and `body` as one message, for the flush that ends this
  // loop iteration. Drops it if the bounded queue of that peer and priority is full. Never calls
  // the handler. `peer` may be the local address.
  virtual void Send(const Address& peer, PeerPriority priority, std::string_view header,
                    std::string_view body) = 0;
};

}  // namespace ridgeway
