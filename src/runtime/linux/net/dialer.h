#pragma once

#include <list>
#include <string>

#include "base/address.h"
#include "base/descriptor.h"
#include "runtime/cluster_label.h"
#include "runtime/linux/loop/linux_event_loop.h"

namespace ridgeway {

// Why a TCP connection ended or could not be made.
struct ConnectionError {
  enum class Kind : uint8_t {
    kGracefulClose,
    kReset,           // Refused, reset, or closed without notice: the process is probably gone.
    kAuthentication,  // One end rejected the other's credentials or feature version.
    kOtherCluster,    // The client's ClusterLabel does not accept the node's.
    kOther,           // A timeout, an unreachable network or a protocol violation.
  };

  static ConnectionError FromErrno(int error_number);

  Kind kind = Kind::kOther;
  std::string message;
  ErrorCode rejection_code = ErrorCode::kPermissionDenied;  // For kAuthentication.
  ClusterLabel node_label;                                  // For kOtherCluster.
};

struct DialOptions {
  Duration timeout = 5s;

  // If not zero, another attempt starts this often while the earlier ones go on, and the first to
  // connect wins. TCP itself waits a second before it repeats a SYN.
  Duration attempt_interval = 0s;

  int syn_traffic_class = 0;  // The established connection has the default class.
};

// Makes one TCP connection. Destroying it cancels the callback.
class Dialer {
 public:
  // `error` is valid if `socket` is not open. Runs once, never from the constructor, and may
  // destroy the dialer.
  using Callback = absl::AnyInvocable<void(Descriptor socket, const ConnectionError& error)>;

  Dialer(LinuxEventLoop& loop, const Address& address, DialOptions options, Callback callback);

 private:
  class Attempt final : public LinuxEventLoop::Watcher {
   public:
    Attempt(Dialer& dialer, Descriptor socket) : dialer_(dialer), socket_(std::move(socket)) {}
    ~Attempt() override { dialer_.loop_.Unwatch(socket_.get()); }

    // Returns 0 or an error number.
    int Connect();
    void OnReady(uint32_t events) override;

   private:
    Dialer& dialer_;
    Descriptor socket_;
  };

  void StartAttempt();
  void Finish(Descriptor socket, int error_number);

  LinuxEventLoop& loop_;
  const Address address_;
  const DialOptions options_;
  Callback callback_;
  std::list<Attempt> attempts_;
  Timer attempt_timer_;
  Timer failure_timer_;
};

}  // namespace ridgeway
