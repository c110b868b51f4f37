#pragma once

#include <vector>

#include "runtime/event_loop.h"

namespace ridgeway::raft {

// Collects the groups that have reads to confirm or proposals to replicate, and lets them send
// together, so that their messages to a peer share a packet. Reads are sent at most once in a
// period, and appends once in two. The period grows with the loop's batching interval and with the
// round trip, so a quiet node on a fast network sends at once. At a high rate of bytes, appends may
// wait longer. See
// journal/design/write-batching.md.
class SendPacer {
 public:
  // Must empty its argument before it causes any call of AddReads or AddAppends.
  using SendCallback = absl::AnyInvocable<void(std::vector<GroupId>&)>;

  SendPacer(EventLoop& loop, SendCallback send_reads, SendCallback send_appends);

  // Each requires that `group` is not waiting for that callback already.
  void AddReads(GroupId group);
  void AddAppends(GroupId group);

  // Ends the wait of the groups from AddAppends.
  void SkipAppendDelay();

  // Counts the entry bytes that were sent to all peers.
  void CountAppendBytes(size_t byte_count) { append_bytes_ += byte_count; }

  void SetRoundTrip(Duration round_trip) { round_trip_ = round_trip; }

 private:
  void ScheduleSend();
  Duration ChooseAppendPeriod(TimePoint now, Duration read_period);
  bool RunSlice();

  EventLoop& loop_;
  SendCallback send_reads_;
  SendCallback send_appends_;
  std::vector<GroupId> read_groups_;
  std::vector<GroupId> append_groups_;
  Duration round_trip_{};
  TimePoint next_read_time_;
  TimePoint next_append_time_;
  TimePoint rate_window_start_;
  size_t append_bytes_ = 0;         // Since `rate_window_start_`.
  bool has_large_appends_ = false;  // In the previous window.
  Timer timer_;
  Job job_;  // As a job, it follows the receive jobs of the same poll, and so includes their work.
};

}  // namespace ridgeway::raft
