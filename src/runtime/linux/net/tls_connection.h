#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/net/dialer.h"
#include "runtime/linux/net/message_buffer.h"
#include "runtime/linux/net/socket_bio.h"
#include "runtime/security/aead.h"
#include "runtime/security/tls_context.h"

namespace ridgeway {

// Messages over mutual TLS over TCP. The messages of one iteration share TLS records, and each
// record takes one system call. Destroying the connection looks like a crash to the other end,
// unless NotifyClose was called.
class TlsConnection final : private LinuxEventLoop::Watcher, private LinuxEventLoop::Flusher {
 public:
  // Each callback may destroy or detach the connection. None runs inside a call of a method, except
  // ContinueDeferredRead.
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void OnEstablished(TlsConnection& /*connection*/) {}

    // `message` is valid during the call, even if the connection is destroyed.
    virtual void OnMessage(TlsConnection& /*connection*/, std::string_view /*message*/) {}

    // Input may be available. Returns false to have it read at once. A handler that returns true
    // calls ContinueDeferredRead later. This callback must not destroy or detach the connection.
    virtual bool DeferRead() { return false; }

    // GetBufferBytes may have changed. This callback must not destroy or detach the connection.
    virtual void OnBuffersChanged() {}

    // The last callback.
    virtual void OnClosed(TlsConnection& connection, const ConnectionError& error) = 0;
  };

  // If `session` is null, the connection fails instead of starting its handshake.
  TlsConnection(LinuxEventLoop& loop, OpenSslPointer<SSL> session, Handler& handler);
  ~TlsConnection() override;

  // Call one of these, once. Each starts the handshake.
  void Connect(const Address& address, DialOptions options);
  void Accept(Descriptor socket);

  // Move an established connection to another loop, which may run on another thread.
  void Detach();
  void Attach(LinuxEventLoop& loop, Handler& handler);

  bool is_established() const { return is_established_; }

  // Valid once the connection is established.
  const RemoteParty& GetRemoteParty() const { return remote_party_; }
  Address GetRemoteAddress() const;

  // Returns a secret that only the two ends of this established connection can derive from `label`
  // (RFC 8446, section 7.5).
  SecretKey ExportSecret(std::string_view label) const;

  // False until the first byte has arrived.
  bool HasHandshakeStarted() const { return socket_.has_received; }

  // Fails the connection if sent data stays unacknowledged for `timeout`.
  void SetUnacknowledgedTimeout(Duration timeout);

  // These queue without a limit: the caller bounds GetQueuedBytes. Allowed before the handshake.
  void SendMessage(std::string_view header, std::string_view body);
  void SendMessages(const OutputMessageBuffer& messages);
  size_t GetQueuedBytes() const { return output_.GetBytes().size(); }

  // True if the last flush could not pass all messages to the kernel.
  bool HasOutputBacklog() const;

  // Reads no messages while more than `max_queued_bytes` wait to be sent.
  void SetBackpressureLimit(size_t max_queued_bytes) { backpressure_bytes_ = max_queued_bytes; }

  // Fails the connection as soon as the size of a larger message has arrived.
  void SetMessageSizeLimit(size_t max_bytes) { max_message_bytes_ = max_bytes; }

  // Reads about one full TLS record, and dispatches messages until the time slice ends. Returns
  // true if the caller must call it again. After false, the connection may have been destroyed.
  bool ContinueDeferredRead();

  // The memory that the input and output buffers have allocated.
  size_t GetBufferBytes() const { return read_state_->input.GetCapacity() + output_.GetCapacity(); }

  // Not allowed inside OnMessage.
  void FreeEmptyBuffers();

  // Returns whether data was sent or received since the previous call.
  bool TakeActivityFlag() { return std::exchange(was_active_, false); }

  // Tells the other end that the coming destruction is no failure.
  void NotifyClose();

 private:
  // Shared with a running callback, which may destroy the connection.
  struct ReadState {
    InputMessageBuffer input;
    bool is_attached = true;
  };

  // After kDetached, the connection may have been destroyed.
  enum class ReadResult : uint8_t { kDrained, kHasMore, kDetached };

  void OnReady(uint32_t events) override;
  void Flush() override;
  void ContinueHandshake();
  void OnReadable();
  ReadResult ReadMessages(size_t max_bytes);
  ReadResult DispatchMessages(ReadState& state);
  void WriteOutput();
  void ScheduleFlush();
  void UpdateWatchedEvents();
  void WatchSocket(uint32_t events);
  ConnectionError DescribeFailure(int ssl_error) const;
  void Fail(const ConnectionError& error);

  LinuxEventLoop* loop_;  // Null while detached.
  Handler* handler_;
  StreamSocket socket_;
  OpenSslPointer<SSL> session_;
  std::optional<Dialer> dialer_;
  std::optional<Timer> timer_;  // Present while attached.
  RemoteParty remote_party_;
  std::shared_ptr<ReadState> read_state_ = std::make_shared<ReadState>();
  OutputMessageBuffer output_;
  size_t backpressure_bytes_ = SIZE_MAX;
  size_t max_message_bytes_ = SIZE_MAX;
  size_t blocked_record_bytes_ = 0;  // The length with which SSL_write must be repeated, or 0.
  std::optional<ConnectionError> write_error_;  // After it, OpenSSL allows no I/O.
  uint64_t record_count_ = 0;
  uint32_t watched_events_ = 0;
  bool is_established_ = false;
  bool is_flush_requested_ = false;
  bool is_read_deferred_ = false;
  bool is_dispatch_interrupted_ = false;
  bool was_active_ = true;
};

}  // namespace ridgeway
