#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"

namespace ridgeway::simulation {

// Asserts that one client limits its attempts for each shard, and not for each call. A write may
// try the replicas, and follow their hints. If they keep refusing it, each further attempt is a
// poll, and the polls of all writes to a shard share one bound in each second.
class AttemptChecker {
 public:
  void OnRequests(GroupId destination, std::string_view frame, TimePoint now);
  void OnReplies(std::string_view frame, TimePoint now);

  // The kernel of the destination has refused the request frame `frame`.
  void OnUnreachable(std::string_view frame, TimePoint now);

 private:
  struct RetriedWrite {
    uint32_t refusal_count = 0;  // Consecutive. A timeout resets it.
    bool is_last_attempt_refused = false;
    TimePoint updated_at;
  };

  struct PollWindow {
    TimePoint expiry;
    uint32_t poll_count = 0;
  };

  void RecordRefusal(uint64_t request_id, TimePoint now);

  absl::flat_hash_map<uint64_t, RetriedWrite> writes_;  // By request id, without the attempt.
  absl::flat_hash_map<GroupId, PollWindow> windows_;
  TimePoint next_cleanup_at_;
};

}  // namespace ridgeway::simulation
