#include "runtime/linux/files/device_lease.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace ridgeway {

bool DeviceLease::TryAcquire(TimePoint now) {
  const int64_t period = now.time_since_epoch() / kPeriod;
  sockets_.erase(sockets_.begin(), sockets_.lower_bound(period));
  if (BindPeriod(period) && BindPeriod(period + 1)) return true;
  Release();
  return false;
}

bool DeviceLease::BindPeriod(int64_t period) {
  if (sockets_.contains(period)) return true;
  Descriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "ridgeway-device-{}@{}", device_, period);
  if (bind(descriptor.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) {
    return errno != EADDRINUSE;
  }
  sockets_.emplace(period, std::move(descriptor));
  return true;
}

}  // namespace ridgeway
