#include "bench/echo/echo_server.h"

#include <array>
#include <future>
#include <vector>

#include "base/check.h"
#include "runtime/linux/loop/thread_scheduling.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway::bench {

uint64_t EchoDatagrams(int descriptor, TimePoint end_time) {
  constexpr int kBatchSize = 64;
  std::array<std::array<char, kEchoDatagramBytes>, kBatchSize> datagrams;
  std::array<SocketAddress, kBatchSize> senders;
  std::array<iovec, kBatchSize> buffers;
  std::array<mmsghdr, kBatchSize> messages;
  uint64_t reply_count = 0;
  for (int count = kBatchSize; std::chrono::steady_clock::now() < end_time;) {
    for (int index = 0; index < count; ++index) {
      buffers[index] = {datagrams[index].data(), kEchoDatagramBytes};
      messages[index].msg_hdr = {&senders[index], sizeof(SocketAddress), &buffers[index], 1};
    }
    count = recvmmsg(descriptor, messages.data(), kBatchSize, MSG_WAITFORONE, nullptr);
    for (int index = 0; index < count; ++index) buffers[index].iov_len = messages[index].msg_len;
    if (count > 0) reply_count += std::max(sendmmsg(descriptor, messages.data(), count, 0), 0);
  }
  return reply_count;
}

Result<uint64_t> RunEchoServer(const Address& address, uint64_t thread_count, Duration duration) {
  constexpr timeval kReceiveTimeout{.tv_sec = 0, .tv_usec = 100'000};
  std::vector<Descriptor> sockets;
  while (sockets.size() < thread_count) {
    const Descriptor& server =
        sockets.emplace_back(socket(GetFamily(address), SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (!server.IsOpen() || !SetSocketOption(server, SOL_SOCKET, SO_REUSEPORT, 1) ||
        setsockopt(server.get(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout,
                   sizeof(kReceiveTimeout)) != 0) {
      return MakeSystemError("create a socket");
    }
    SetSocketBufferSizes(server, kEchoSocketBufferBytes);
    RIDGEWAY_RETURN_IF_ERROR(BindSocket(server, address));
  }
  PreferLowLatency();
  const TimePoint end_time = std::chrono::steady_clock::now() + duration;
  std::vector<std::future<uint64_t>> threads;
  threads.reserve(sockets.size());
  for (const Descriptor& server : sockets) {
    threads.push_back(std::async(std::launch::async, EchoDatagrams, server.get(), end_time));
  }
  uint64_t reply_count = 0;
  for (std::future<uint64_t>& thread : threads) reply_count += thread.get();
  return reply_count;
}

}  // namespace ridgeway::bench
