#pragma once

#include <vector>

#include "runtime/event_loop.h"

namespace ridgeway::raft {

// Collects the groups that have messages of one kind to send, and lets them send together, so that
// their messages to a peer share a packet. A quiet loop does that at once. A loaded loop does it at
// most once in `interval_count` of its batching intervals. A slow network lengthens that period.
class GroupPacer {
 public:
  // Must empty its argument before it causes any call of AddGroup.
  using SendCallback = absl::AnyInvocable<void(std::vector<GroupId>&)>;

  GroupPacer(EventLoop& loop, WorkClass work_class, int interval_count, SendCallback send);

  // Requires that `group` is not waiting already.
  void AddGroup(GroupId group);

  // Limits the sends to kMaxSendsPerRoundTrip in `round_trip`. More would cost packets, and hardly
  // shorten a request.
  void SetRoundTrip(Duration round_trip) { min_period_ = round_trip / kMaxSendsPerRoundTrip; }

  // Ends the wait of the groups that were added.
  void SkipDelay();

  // Sends inside this call if groups are waiting, and their wait would end by `time`.
  void SendIfDueBy(TimePoint time);

  TimePoint GetNextSendTime() const { return next_send_time_; }

 private:
  static constexpr int kMaxSendsPerRoundTrip = 8;

  bool RunSlice();

  EventLoop& loop_;
  const int interval_count_;
  SendCallback send_;
  std::vector<GroupId> groups_;
  Duration min_period_{};
  TimePoint next_send_time_;
  Timer timer_;
  Job job_;  // As a job, it follows the receive jobs of the same poll, and so includes their work.
};

}  // namespace ridgeway::raft
