#include "node/read_relay/read_batch.h"

#include <utility>

namespace ridgeway {
namespace {

constexpr size_t kMaxWaiterCount = 1024;
constexpr size_t kMaxScanCount = 8;  // The reply to each is a page.
constexpr size_t kTargetFrameBytes = 32 << 10;

}  // namespace

void ReadBatch::Clear() {
  frame_.clear();
  request_ends_.clear();
  waiters_.clear();
  scan_count_ = 0;
  slots_ = {};
}

void ReadBatch::AddRequest(const ClientOrigin& origin, Request& request, Duration timeout) {
  Waiter& waiter = waiters_.emplace_back();
  waiter.origin = origin;
  waiter.request_id = request.request_id;
  waiter.feed_position = std::exchange(request.feed_position, 0);
  waiter.hot_shard_digest = std::exchange(request.hot_shard_digest, {});
  request.timeout_ms = timeout / 1ms;
  waiter.request_index = FindOrAppendRequest(request);
}

// Two requests are duplicates if they have the same encoding under the same request id.
uint16_t ReadBatch::FindOrAppendRequest(Request& request) {
  const size_t offset = frame_.size();
  for (size_t hash = std::hash<std::string_view>()(request.path);; ++hash) {
    uint16_t& slot = slots_[hash % slots_.size()];
    request.request_id = slot == 0 ? GetRequestCount() : slot - 1;
    AppendRequest(request, frame_);
    if (slot == 0) {
      request_ends_.push_back(frame_.size());
      if (request.operation != Operation::kLookup) ++scan_count_;
      slot = GetRequestCount();
      return slot - 1;
    }
    const bool is_duplicate =
        std::string_view(frame_).substr(offset) == GetEncodedRequest(slot - 1);
    frame_.resize(offset);
    if (is_duplicate) return slot - 1;
  }
}

bool ReadBatch::IsFull() const {
  return GetRequestCount() == kMaxRequestCount || waiters_.size() == kMaxWaiterCount ||
         scan_count_ == kMaxScanCount || frame_.size() >= kTargetFrameBytes;
}

std::string_view ReadBatch::GetEncodedRequest(size_t request_index) const {
  const size_t begin = request_index == 0 ? 0 : request_ends_[request_index - 1];
  return std::string_view(frame_).substr(begin, request_ends_[request_index] - begin);
}

}  // namespace ridgeway
