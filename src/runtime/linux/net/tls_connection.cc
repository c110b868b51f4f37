#include "runtime/linux/net/tls_connection.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/epoll.h>

#include "base/check.h"
#include "base/feature_version.h"
#include "protocol/frame.h"
#include "runtime/linux/net/socket.h"
#include "runtime/peer_network.h"

namespace ridgeway {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMaxMessageBytes = std::max(kMaxPeerMessageBytes, kMaxStreamFrameBytes) + 64;

// Bounds the time that one connection takes from an iteration, in each direction.
constexpr size_t kMaxRecordsPerIteration = 16;

// RFC 8446, section 5.5, allows 2^24.5 records for an AES-GCM key. OpenSSL does not count them.
constexpr uint64_t kRecordsPerKey = 1 << 23;

bool IsRetryable(int ssl_error) {
  return ssl_error == SSL_ERROR_WANT_READ || ssl_error == SSL_ERROR_WANT_WRITE;
}

// SSL_get_error requires an empty error queue. Testing it is much cheaper than clearing it.
void ClearErrorQueue() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

TlsConnection::TlsConnection(LinuxEventLoop& loop, OpenSslPointer<SSL> session, Handler& handler)
    : loop_(&loop), handler_(&handler), session_(std::move(session)), timer_(loop) {}

TlsConnection::~TlsConnection() {
  // A forked child may hold the socket too, so close alone might not end the connection.
  if (loop_ != nullptr && socket_.descriptor.IsOpen() && !loop_->IsInherited()) {
    shutdown(socket_.descriptor.get(), SHUT_RDWR);
  }
  Detach();
  const ForkGuard fork_guard;
  session_.reset();
}

void TlsConnection::Connect(const Address& address, DialOptions options) {
  dialer_.emplace(*loop_, address, options,
                  [this](Descriptor socket, const ConnectionError& error) {
                    dialer_.reset();
                    if (!socket.IsOpen()) return Fail(error);
                    Accept(std::move(socket));
                    if (session_) WatchSocket(EPOLLOUT);  // The client speaks first.
                  });
}

void TlsConnection::Accept(Descriptor socket) {
  if (session_ == nullptr) {
    return timer_->Start(0s, [this] {
      Fail({ConnectionError::Kind::kAuthentication,
            "OpenSSL cannot create a session: its configuration allows no cipher, or it was shut "
            "down",
            ErrorCode::kIoError});
    });
  }
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  socket_.descriptor = std::move(socket);
  AttachSocketBio(*session_, socket_);
  timer_->Start(kHandshakeTimeout, [this] { Fail({.message = "the TLS handshake timed out"}); });
  WatchSocket(EPOLLIN);
}

void TlsConnection::Detach() {
  if (loop_ == nullptr) return;
  read_state_->is_attached = false;
  dialer_.reset();
  timer_.reset();
  if (std::exchange(is_flush_requested_, false)) loop_->CancelFlush(this);
  if (std::exchange(watched_events_, 0) != 0) loop_->Unwatch(socket_.descriptor.get());
  loop_ = nullptr;
}

void TlsConnection::Attach(LinuxEventLoop& loop, Handler& handler) {
  loop_ = &loop;
  handler_ = &handler;
  read_state_->is_attached = true;
  // The handshake may have read ahead, and epoll does not report those bytes.
  timer_.emplace(loop).Start(0s, [this] { OnReadable(); });
  WatchSocket(EPOLLIN);
}

Address TlsConnection::GetRemoteAddress() const {
  return QueryAddress(socket_.descriptor, getpeername);
}

SecretKey TlsConnection::ExportSecret(std::string_view label) const {
  const ForkGuard fork_guard;
  SecretKey secret;
  RIDGEWAY_CHECK(SSL_export_keying_material(session_.get(), secret.data(), secret.size(),
                                            label.data(), label.size(), nullptr, 0, 0) == 1);
  return secret;
}

void TlsConnection::SetUnacknowledgedTimeout(Duration timeout) {
  SetSocketOption(socket_.descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout / 1ms);
}

void TlsConnection::SendMessage(std::string_view header, std::string_view body) {
  output_.AppendMessage(header, body);
  ScheduleFlush();
}

void TlsConnection::SendMessages(const OutputMessageBuffer& messages) {
  output_.AppendBuffer(messages);
  ScheduleFlush();
}

bool TlsConnection::HasOutputBacklog() const {
  return is_established_ && (watched_events_ & EPOLLOUT) != 0;
}

void TlsConnection::FreeEmptyBuffers() {
  read_state_->input.FreeIfEmpty();
  output_.FreeIfEmpty();
}

void TlsConnection::NotifyClose() {
  if (!is_established_ || write_error_ || loop_ == nullptr || loop_->IsInherited()) return;
  SSL_shutdown(session_.get());
  ClearErrorQueue();
}

void TlsConnection::OnReady(uint32_t events) {
  if (!is_established_) return ContinueHandshake();
  if ((events & EPOLLOUT) != 0) ScheduleFlush();
  // Only a repeated event removes EPOLLIN, so a read before the next poll costs no epoll_ctl.
  if (is_read_deferred_) return UpdateWatchedEvents();
  if (events != EPOLLOUT) OnReadable();
}

void TlsConnection::ContinueHandshake() {
  std::optional<ForkGuard> fork_guard(std::in_place);
  ClearErrorQueue();
  if (const int result = SSL_do_handshake(session_.get()); result != 1) {
    fork_guard.reset();
    const int ssl_error = SSL_get_error(session_.get(), result);
    if (!IsRetryable(ssl_error)) return Fail(DescribeFailure(ssl_error));
    return WatchSocket(ssl_error == SSL_ERROR_WANT_READ ? EPOLLIN : EPOLLOUT);
  }
  Result<RemoteParty> remote_party = AuthorizeRemoteParty(*session_);
  fork_guard.reset();
  if (!remote_party.ok()) {
    return Fail({ConnectionError::Kind::kAuthentication, remote_party.status().message()});
  }
  remote_party_ = *std::move(remote_party);
  is_established_ = true;
  Attach(*loop_, *handler_);
  ScheduleFlush();
  handler_->OnEstablished(*this);
}

void TlsConnection::OnReadable() {
  was_active_ = true;
  is_read_deferred_ = is_read_deferred_ || handler_->DeferRead();
  if (!is_read_deferred_ && ReadMessages(SIZE_MAX) == ReadResult::kHasMore) {
    timer_->Start(0s, [this] { OnReadable(); });
  }
}

bool TlsConnection::ContinueDeferredRead() {
  RIDGEWAY_CHECK(is_read_deferred_);
  const ReadResult result = ReadMessages(kMaxRecordBytes);
  if (result == ReadResult::kDrained) {
    is_read_deferred_ = false;
    if ((watched_events_ & EPOLLIN) == 0) UpdateWatchedEvents();
  }
  return result == ReadResult::kHasMore;
}

// Stops after the record that reaches `max_bytes`.
TlsConnection::ReadResult TlsConnection::ReadMessages(size_t max_bytes) {
  const std::shared_ptr<ReadState> state = read_state_;
  was_active_ = true;
  if (std::exchange(is_dispatch_interrupted_, false)) {
    return DispatchMessages(*state) == ReadResult::kDetached ? ReadResult::kDetached
                                                             : ReadResult::kHasMore;
  }
  if (write_error_) {
    Fail(ConnectionError(*write_error_));  // The handler may destroy the member.
    return ReadResult::kDetached;
  }
  size_t read_bytes = 0;
  for (size_t count = 0; count < kMaxRecordsPerIteration && read_bytes < max_bytes; ++count) {
    ClearErrorQueue();
    char* const buffer = state->input.Reserve(kMaxRecordBytes);
    handler_->OnBuffersChanged();
    const int size = SSL_read(session_.get(), buffer, kMaxRecordBytes);
    if (size <= 0) {
      const int ssl_error = SSL_get_error(session_.get(), size);
      if (IsRetryable(ssl_error)) return ReadResult::kDrained;
      Fail(DescribeFailure(ssl_error));
      return ReadResult::kDetached;
    }
    read_bytes += size;
    // A failed send has ended the connection. The reads continue only to reach an alert.
    if (socket_.first_error_number != 0) continue;
    state->input.Commit(size);
    if (const ReadResult result = DispatchMessages(*state); result != ReadResult::kDrained) {
      return result;
    }
    // Epoll is level-triggered, so no recv is needed to learn that the socket is drained.
    if (static_cast<size_t>(size) < kMaxRecordBytes && SSL_has_pending(session_.get()) == 0) {
      return ReadResult::kDrained;
    }
  }
  return ReadResult::kHasMore;
}

TlsConnection::ReadResult TlsConnection::DispatchMessages(ReadState& state) {
  while (const std::optional<std::string_view> message = state.input.TakeMessage()) {
    handler_->OnMessage(*this, *message);
    if (!state.is_attached) return ReadResult::kDetached;
    if (is_read_deferred_ && state.input.HasMessage() && !loop_->HasSliceTimeLeft()) {
      is_dispatch_interrupted_ = true;
      return ReadResult::kHasMore;
    }
  }
  if (state.input.GetNextMessageSize() <= std::min(kMaxMessageBytes, max_message_bytes_)) {
    return ReadResult::kDrained;
  }
  Fail({.message = "a message exceeds the size limit"});
  return ReadResult::kDetached;
}

void TlsConnection::ScheduleFlush() {
  was_active_ = true;
  if (is_established_ && loop_ != nullptr && !std::exchange(is_flush_requested_, true)) {
    loop_->RequestFlush(this);
  }
}

void TlsConnection::Flush() {
  is_flush_requested_ = false;
  WriteOutput();
}

void TlsConnection::WriteOutput() {
  if (write_error_) output_ = {};
  for (size_t count = 0; count < kMaxRecordsPerIteration && GetQueuedBytes() > 0; ++count) {
    const size_t blocked_bytes = std::exchange(blocked_record_bytes_, 0);
    const std::string_view record =
        output_.GetBytes().substr(0, blocked_bytes != 0 ? blocked_bytes : kMaxRecordBytes);
    ClearErrorQueue();
    const int size = SSL_write(session_.get(), record.data(), record.size());
    if (size <= 0) {
      const int ssl_error = SSL_get_error(session_.get(), size);
      if (IsRetryable(ssl_error)) {
        blocked_record_bytes_ = record.size();
        break;
      }
      // No callback may run here. The shutdown wakes the read path, which reports the failure.
      write_error_ = DescribeFailure(ssl_error);
      shutdown(socket_.descriptor.get(), SHUT_RDWR);
      output_ = {};
      break;
    }
    output_.Consume(size);
    if (++record_count_ % kRecordsPerKey == 0) {
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
  }
  handler_->OnBuffersChanged();
  UpdateWatchedEvents();
}

void TlsConnection::UpdateWatchedEvents() {
  if (GetQueuedBytes() > backpressure_bytes_) return WatchSocket(EPOLLOUT);
  // Sockets with deferred reads would fill every poll. EPOLLHUP and EPOLLERR cannot be masked, but
  // EPOLLET reports them only once.
  if (is_read_deferred_) return WatchSocket(GetQueuedBytes() > 0 ? EPOLLOUT : EPOLLET);
  WatchSocket(GetQueuedBytes() > 0 ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void TlsConnection::WatchSocket(uint32_t events) {
  if (std::exchange(watched_events_, events) == events) return;
  if (const Status status = loop_->Watch(socket_.descriptor.get(), events, this); !status.ok()) {
    timer_->Start(0s, [this, status] { Fail({.message = status.message()}); });
  }
}

ConnectionError TlsConnection::DescribeFailure(int ssl_error) const {
  if (ssl_error == SSL_ERROR_ZERO_RETURN) {
    return {ConnectionError::Kind::kGracefulClose, "closed by the other end"};
  }
  if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL) {
    ERR_clear_error();
    return {ConnectionError::Kind::kAuthentication,
            fmt::format("version mismatch: its release does not support our feature version {}",
                        kFeatureVersion),
            ErrorCode::kVersionMismatch};
  }
  if (std::optional<std::string> message = DescribeAuthenticationFailure(*session_)) {
    ERR_clear_error();
    return {ConnectionError::Kind::kAuthentication, *std::move(message)};
  }
  if (ssl_error != SSL_ERROR_SYSCALL) return {.message = TakeOpenSslError()};
  return ConnectionError::FromErrno(socket_.first_error_number != 0 ? socket_.first_error_number
                                                                    : ECONNRESET);
}

void TlsConnection::Fail(const ConnectionError& error) {
  if (socket_.descriptor.IsOpen()) shutdown(socket_.descriptor.get(), SHUT_RDWR);
  Detach();
  handler_->OnClosed(*this, error);
}

}  // namespace ridgeway
