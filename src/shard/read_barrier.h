#pragma once

#include <deque>
#include <utility>

#include "raft/group.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Runs callbacks once the applied state serves linearizable reads for them.
class ReadBarrier {
 public:
  using Callback = absl::AnyInvocable<void(bool confirmed)>;

  explicit ReadBarrier(raft::Group& group) : group_(group) {}

  void Wait(Callback callback) { waiters_.emplace_back(group_.RequestRead(), std::move(callback)); }

  void Complete(raft::ReadTicket ticket, bool confirmed) {
    while (!waiters_.empty() && waiters_.front().first <= ticket) {
      Callback callback = std::move(waiters_.front().second);
      waiters_.pop_front();
      callback(confirmed);
    }
  }

 private:
  raft::Group& group_;
  std::deque<std::pair<raft::ReadTicket, Callback>> waiters_;
};

}  // namespace ridgeway
