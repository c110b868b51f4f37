// With this library in LD_PRELOAD, a process gets SIGSTOP after each send on a socket, while the
// file that the variable RIDGEWAY_TEST_STOP_FILE names exists.

#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>

namespace {

template <typename Function, typename... Arguments>
auto CallAndStop(const char* name, Arguments... arguments) {
  const auto result = reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name))(arguments...);
  const int error_number = errno;
  const char* const path = getenv("RIDGEWAY_TEST_STOP_FILE");
  if (path != nullptr && access(path, F_OK) == 0) raise(SIGSTOP);
  errno = error_number;
  return result;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

ssize_t send(int socket, const void* data, size_t size, int flags) {
  return CallAndStop<decltype(send)>("send", socket, data, size, flags);
}

ssize_t sendto(int socket, const void* data, size_t size, int flags, const sockaddr* address,
               socklen_t address_size) {
  return CallAndStop<decltype(sendto)>("sendto", socket, data, size, flags, address, address_size);
}

int sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  return CallAndStop<decltype(sendmmsg)>("sendmmsg", socket, messages, count, flags);
}

}  // extern "C"
#pragma GCC visibility pop
