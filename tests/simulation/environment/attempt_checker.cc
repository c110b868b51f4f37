#include "simulation/environment/attempt_checker.h"

#include <utility>

#include "base/check.h"
#include "protocol/frame.h"
#include "protocol/request_id.h"
#include "protocol/required_entry.h"

namespace ridgeway::simulation {
namespace {

// Each of six replicas, as during a move, may refuse a write and name another one.
constexpr uint32_t kMaxFreeRefusalCount = 12;
// One write with the shortest backoff reaches about half of this, with a hint after each attempt.
constexpr uint32_t kMaxPollsPerSecond = 128;
constexpr Duration kRecordLifetime = 10s;

uint64_t GetCallId(uint64_t request_id) { return request_id & ~kRequestIdAttemptMask; }

template <typename Visit>
void VisitRetriedWrites(std::string_view frame, const Visit& visit) {
  RemoveFramePrefix(frame);
  Request request;
  for (ByteReader reader(frame); !reader.empty() && DecodeRequest(reader, request);) {
    if (!IsWrite(request.operation)) return;
    if (IsRetryId(request.request_id)) visit(request.request_id);
  }
}

}  // namespace

void AttemptChecker::OnRequests(GroupId destination, std::string_view frame, TimePoint now) {
  VisitRetriedWrites(frame, [&](uint64_t request_id) {
    RetriedWrite& write = writes_[GetCallId(request_id)];
    write.updated_at = now;
    if (!std::exchange(write.is_last_attempt_refused, false)) write.refusal_count = 0;
    if (write.refusal_count <= kMaxFreeRefusalCount) return;
    PollWindow& window = windows_[destination];
    if (now >= window.expiry) window = {.expiry = now + 1s};
    ++window.poll_count;
    RIDGEWAY_CHECK(window.poll_count <= kMaxPollsPerSecond);
  });
  if (now < next_cleanup_at_) return;
  next_cleanup_at_ = now + kRecordLifetime;
  absl::erase_if(writes_,
                 [&](const auto& item) { return item.second.updated_at + kRecordLifetime < now; });
}

void AttemptChecker::OnReplies(std::string_view frame, TimePoint now) {
  if (writes_.empty()) return;
  Reply reply;
  for (ByteReader reader(frame); !reader.empty() && DecodeReply(reader, reply);) {
    if (reply.disposition == Disposition::kNotLeader) {
      RecordRefusal(reply.request_id, now);
    } else {
      writes_.erase(GetCallId(reply.request_id));
    }
  }
}

void AttemptChecker::OnUnreachable(std::string_view frame, TimePoint now) {
  VisitRetriedWrites(frame, [&](uint64_t request_id) { RecordRefusal(request_id, now); });
}

void AttemptChecker::RecordRefusal(uint64_t request_id, TimePoint now) {
  const auto entry = writes_.find(GetCallId(request_id));
  if (entry == writes_.end()) return;
  RetriedWrite& write = entry->second;
  write.updated_at = now;
  if (!std::exchange(write.is_last_attempt_refused, true)) ++write.refusal_count;
}

}  // namespace ridgeway::simulation
