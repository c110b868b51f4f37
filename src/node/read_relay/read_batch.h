#pragma once

#include <array>
#include <string>
#include <vector>

#include "protocol/frame.h"
#include "runtime/client_port.h"

namespace ridgeway {

// The reads that a relay sends in one message: each distinct request once, and who waits for it.
class ReadBatch {
 public:
  // One client's request.
  struct Waiter {
    ClientOrigin origin;
    uint64_t request_id = 0;
    uint64_t feed_position = 0;
    HotShardDigest hot_shard_digest{};
    uint16_t request_index = 0;  // Also the request id of the distinct request.
    bool is_answered = false;
  };

  // Keeps the allocated memory.
  void Clear();

  // Requires !IsFull(). Overwrites the fields of `request` that do not affect its answer.
  void AddRequest(const ClientOrigin& origin, Request& request, Duration timeout);

  bool IsFull() const;
  size_t GetRequestCount() const { return request_ends_.size(); }
  size_t GetBytes() const { return frame_.size() + waiters_.size() * sizeof(Waiter); }
  std::string_view GetEncodedRequest(size_t request_index) const;

  const std::string& frame() const { return frame_; }
  std::vector<Waiter>& waiters() { return waiters_; }

 private:
  static constexpr size_t kMaxRequestCount = 256;

  uint16_t FindOrAppendRequest(Request& request);

  std::string frame_;
  std::vector<uint32_t> request_ends_;  // Offsets in `frame_`.
  std::vector<Waiter> waiters_;
  size_t scan_count_ = 0;
  // A hash table with linear probing. A slot holds a request index plus 1, or 0.
  std::array<uint16_t, 2 * kMaxRequestCount> slots_{};
};

}  // namespace ridgeway
