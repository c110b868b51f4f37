#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "runtime/linux/net/tls_connection.h"

namespace ridgeway {

// One client's TCP connections, at most one for each node. They open on demand, are limited in
// number, and close when idle. Those that were opened with former credentials only receive.
class ClientStreams {
 public:
  // Each callback may destroy the streams.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void OnStreamFrame(const Address& node, std::string_view frame) = 0;
    virtual void OnConnectionError(const Address& node, const ConnectionError& error) = 0;

    // A node has stated `label`, which is accepted. Must not destroy the streams.
    virtual void OnNodeLabel(const ClusterLabel& label) = 0;
  };

  // `expected` outlives the streams, and may change. A connection to a node that it does not accept
  // fails.
  ClientStreams(LinuxEventLoop& loop, const TlsContext& context, const ClusterLabel& expected,
                Handler& handler)
      : loop_(loop), context_(context), expected_(expected), handler_(handler), idle_timer_(loop) {}

  // Returns the connection to `node`, which may still be connecting.
  TlsConnection& Connect(const Address& node);

  void SendFrame(const Address& node, GroupId destination, std::string_view frame);

  // Like SendFrame, for a frame that a datagram could carry too. Returns false if the frame waits
  // for a handshake.
  bool SendFallbackFrame(const Address& node, GroupId destination, std::string_view frame);

  // Abandons each handshake for which only such frames wait, unless `is_needed` for its node. The
  // frames are lost.
  void CancelFallbackHandshakes(absl::FunctionRef<bool(const Address&)> is_needed);

  void CloseConnections() { streams_.clear(); }

  // See ClientTransport.
  std::vector<Address> DropUnsentFrames(absl::FunctionRef<bool(std::string_view)> is_dropped);

 private:
  struct Stream final : TlsConnection::Handler {
    Stream(ClientStreams& streams, const Address& address);
    bool HasFormerCredentials() const;
    void SendFrame(GroupId destination, std::string_view frame);
    void WriteFrame(GroupId destination, std::string_view frame);
    void OnEstablished(TlsConnection& connection) override;
    void OnMessage(TlsConnection& connection, std::string_view message) override;
    void OnClosed(TlsConnection& connection, const ConnectionError& error) override;

    ClientStreams& owner;
    const Address node;
    const uint32_t credential_generation;
    TlsConnection tls;
    std::vector<std::pair<GroupId, std::string>> held_frames;  // Until the handshake ends.
    std::optional<ClusterLabel> sent_label;
    ClusterLabel node_label;  // It is the first message.
    uint32_t checked_revoked_count = 0;
    bool is_required = false;   // Not only SendFallbackFrame has used it.
    bool awaits_reply = false;  // No frame has arrived since the last was sent.
  };

  Stream& OpenStream(const Address& node);
  void ScheduleIdleCheck();

  LinuxEventLoop& loop_;
  const TlsContext& context_;
  const ClusterLabel& expected_;
  Handler& handler_;
  std::list<Stream> streams_;  // The most recently used first.
  Timer idle_timer_;
};

}  // namespace ridgeway
