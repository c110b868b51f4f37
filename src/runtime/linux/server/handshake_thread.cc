#include "runtime/linux/server/handshake_thread.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "runtime/linux/loop/background_thread.h"
#include "runtime/linux/net/referral.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxAcceptsPerIteration = 16;
constexpr Duration kAcceptPause = 10ms;

// A client that got its ticket from another node has closed the connection after its first message,
// and a NodeSelector before it.
bool IsHalfClosed(const Descriptor& socket) {
  pollfd request{.fd = socket.get(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

HandshakeThread::HandshakeThread(LinuxEventLoop& node_loop,
                                 std::unique_ptr<LinuxEventLoop> thread_loop, TlsContext context,
                                 Descriptor listener, size_t max_handshake_count)
    : node_loop_(node_loop),
      loop_(std::move(thread_loop)),
      context_(std::move(context)),
      listener_(std::move(listener)),
      max_handshake_count_(max_handshake_count),
      resume_timer_(*loop_) {
  // A connection is then accepted with its first message or its end, which tells a probe apart.
  SetSocketOption(listener_, IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
}

HandshakeThread::~HandshakeThread() {
  loop_->Stop();
  if (thread_.joinable()) thread_.join();
}

void HandshakeThread::Start(Callback on_accepted) {
  on_accepted_ = std::move(on_accepted);
  thread_ = StartThread("ridgeway-tls", [this] {
    // A batch thread has the full CPU weight, but does not preempt the node's loop when it wakes.
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
    ResumeAccepting();
    loop_->Run();
  });
}

void HandshakeThread::DialPeer(const Address& peer, DialOptions options, Callback callback) {
  loop_->Post([this, peer, options, callback = std::move(callback)]() mutable {
    AddHandshake(context_.CreateClientSession(StreamProtocol::kPeer), std::move(callback))
        .Connect(peer, options);
  });
}

Duration HandshakeThread::GetCpuTime() {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

void HandshakeThread::SetMemberAddresses(std::vector<Address> addresses) {
  loop_->Post([this, addresses = std::move(addresses)]() mutable {
    member_addresses_ = std::move(addresses);
  });
}

void HandshakeThread::SendReferral(const Descriptor& socket) {
  static_assert(std::has_unique_object_representations_v<Referral>);
  Referral referral;
  const size_t member_count = member_addresses_.size();
  if (member_count < referral.size()) return;
  for (size_t index = 0; index < referral.size(); ++index) {
    std::swap(member_addresses_[index],
              member_addresses_[index + loop_->GenerateRandom() % (member_count - index)]);
    referral[index] = member_addresses_[index];
  }
  send(socket.get(), &referral, sizeof(referral), MSG_NOSIGNAL | MSG_MORE);
}

void HandshakeThread::SetClusterLabel(const ClusterLabel& label) {
  loop_->Post([this, label] { label_ = label; });
}

bool HandshakeThread::TryAnswerLabelQuery(const Descriptor& socket) {
  static_assert(std::has_unique_object_representations_v<LabelReply>);
  LabelReply reply{.query = {}, .label = label_};
  recv(socket.get(), reply.query.data(), reply.query.size(), MSG_PEEK);
  if (reply.query != kLabelQuery) return false;
  // Closing a socket with unread data would reset the connection.
  recv(socket.get(), reply.query.data(), reply.query.size(), 0);
  send(socket.get(), &reply, sizeof(reply), MSG_NOSIGNAL | MSG_MORE);
  return true;
}

void HandshakeThread::OnReady(uint32_t /*events*/) {
  for (size_t count = 0; count < kMaxAcceptsPerIteration; ++count) {
    if (accepted_count_ >= max_handshake_count_) return PauseAccepting();
    Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.IsOpen()) {
      if (errno != EAGAIN && errno != ECONNABORTED) PauseAccepting();  // Such as EMFILE.
      return;
    }
    if (TryAnswerLabelQuery(socket)) continue;
    if (IsHalfClosed(socket)) {
      SendReferral(socket);
      continue;
    }
    ++accepted_count_;
    AddHandshake(context_.CreateServerSession(), nullptr).Accept(std::move(socket));
  }
}

void HandshakeThread::OnEstablished(TlsConnection& connection) {
  ++success_count_;
  Handshake handshake = std::move(handshakes_.extract(&connection).mapped());
  if (!handshake.callback) {
    --accepted_count_;
    handshake.callback = on_accepted_;
  }
  connection.Detach();
  node_loop_.Post(guard_.Wrap([handshake = std::move(handshake)]() mutable {
    handshake.callback(std::move(handshake.connection), {});
  }));
}

void HandshakeThread::OnClosed(TlsConnection& connection, const ConnectionError& error) {
  const bool is_probe = !connection.HasHandshakeStarted();  // See NodeSelector.
  Callback callback = std::move(handshakes_.extract(&connection).mapped().callback);
  if ((!callback && !is_probe) || error.kind == ConnectionError::Kind::kAuthentication)
    ++failure_count_;
  if (!callback) {
    --accepted_count_;
    return;
  }
  node_loop_.Post(
      guard_.Wrap([callback = std::move(callback), error] { callback(nullptr, error); }));
}

TlsConnection& HandshakeThread::AddHandshake(OpenSslPointer<SSL> session, Callback callback) {
  TlsConnection::Handler& handler = *this;
  auto connection = std::make_unique<TlsConnection>(*loop_, std::move(session), handler);
  TlsConnection* const key = connection.get();
  handshakes_[key] = {std::move(connection), std::move(callback)};
  return *key;
}

void HandshakeThread::PauseAccepting() {
  loop_->Unwatch(listener_.get());
  resume_timer_.Start(kAcceptPause, [this] { ResumeAccepting(); });
}

void HandshakeThread::ResumeAccepting() {
  if (!loop_->Watch(listener_.get(), EPOLLIN, this).ok()) PauseAccepting();
}

}  // namespace ridgeway
