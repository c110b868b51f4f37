#include "runtime/linux/net/dialer.h"

#include <sys/epoll.h>

#include <system_error>

#include "runtime/linux/net/socket.h"

namespace ridgeway {
namespace {

void SetTrafficClass(const Descriptor& socket, const Address& peer, int traffic_class) {
  SetSocketOption(socket, peer.IsIpv4() ? IPPROTO_IP : IPPROTO_IPV6,
                  peer.IsIpv4() ? IP_TOS : IPV6_TCLASS, traffic_class);
}

}  // namespace

ConnectionError ConnectionError::FromErrno(int error_number) {
  const bool is_reset =
      error_number == ECONNREFUSED || error_number == ECONNRESET || error_number == EPIPE;
  return {is_reset ? Kind::kReset : Kind::kOther, std::generic_category().message(error_number)};
}

Dialer::Dialer(LinuxEventLoop& loop, const Address& address, DialOptions options, Callback callback)
    : loop_(loop),
      address_(address),
      options_(options),
      callback_(std::move(callback)),
      attempt_timer_(loop),
      failure_timer_(loop) {
  failure_timer_.Start(options.timeout, [this] { Finish({}, ETIMEDOUT); });
  StartAttempt();
}

void Dialer::StartAttempt() {
  Result<Descriptor> socket = OpenSocket(GetFamily(address_), SOCK_STREAM);
  const int error_number =
      socket.ok() ? attempts_.emplace_back(*this, *std::move(socket)).Connect() : EMFILE;
  if (error_number != 0) {
    failure_timer_.Start(0s, [this, error_number] { Finish({}, error_number); });
  } else if (options_.attempt_interval > 0s) {
    attempt_timer_.Start(options_.attempt_interval, [this] { StartAttempt(); });
  }
}

void Dialer::Finish(Descriptor socket, int error_number) {
  attempts_.clear();
  attempt_timer_.Cancel();
  failure_timer_.Cancel();
  std::exchange(callback_, nullptr)(std::move(socket), ConnectionError::FromErrno(error_number));
}

int Dialer::Attempt::Connect() {
  const Address& address = dialer_.address_;
  const SocketAddress name = SocketAddress::FromAddress(address, GetFamily(address));
  // Lets a node listen on a port that an outgoing connection happens to have as its source.
  SetSocketOption(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
  if (const int traffic_class = dialer_.options_.syn_traffic_class; traffic_class != 0) {
    SetTrafficClass(socket_, address, traffic_class);
  }
  if (connect(socket_.get(), &name.generic, name.GetSize()) != 0 && errno != EINPROGRESS) {
    return errno;
  }
  return dialer_.loop_.Watch(socket_.get(), EPOLLOUT, this).ok() ? 0 : ENOMEM;
}

void Dialer::Attempt::OnReady(uint32_t /*events*/) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  // Without a listener on a local port, TCP can connect a socket to itself.
  if (error_number == 0 && GetLocalAddress(socket_) == dialer_.address_) {
    error_number = ECONNREFUSED;
  }
  if (dialer_.options_.syn_traffic_class != 0) SetTrafficClass(socket_, dialer_.address_, 0);
  dialer_.loop_.Unwatch(socket_.get());
  dialer_.Finish(error_number == 0 ? std::move(socket_) : Descriptor(), error_number);
}

}  // namespace ridgeway
