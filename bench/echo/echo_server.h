#pragma once

#include "base/address.h"
#include "base/time.h"

// A bare UDP echo, which shows what the hosts and the network cost without Ridgeway.
namespace ridgeway::bench {

inline constexpr size_t kEchoDatagramBytes = 200;  // About a lookup with its ticket.
inline constexpr int kEchoSocketBufferBytes = 4 << 20;

// Returns each datagram of the blocking socket `descriptor` to its sender, cut to
// kEchoDatagramBytes. The socket needs a receive timeout. Returns the number of replies.
uint64_t EchoDatagrams(int descriptor, TimePoint end_time);

// Runs EchoDatagrams on `thread_count` sockets that share `address`.
Result<uint64_t> RunEchoServer(const Address& address, uint64_t thread_count, Duration duration);

}  // namespace ridgeway::bench
