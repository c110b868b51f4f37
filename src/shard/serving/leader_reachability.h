#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <vector>

#include "shard/coordination/shard_caller.h"

// A leader whose peers still reach it cannot see that its clients do not. Its followers can: a
// client asks one of them after each timeout of a write. A slow client looks the same, so a few
// client hosts only get their writes forwarded. See journal/design/clients-move-no-leader.md.
namespace ridgeway {

// On a follower. Tells the leader if a write returns that this follower has already sent there, and
// such retries are a large part of the shard's writes. Unless the leader's own delays explain them,
// the follower then forwards the writes of that client host for a while.
class UnansweredWriteReporter {
 public:
  explicit UnansweredWriteReporter(const ShardContext& context) : context_(context) {}

  // For each frame of writes that the follower redirects.
  void ObserveFrame(const ClientOrigin& origin, std::string_view frame);

  bool ForwardsWrites(const ClientOrigin& origin) const;

 private:
  using HostAddress = decltype(Address::ip);

  struct RedirectedWrite {
    WriteId id;
    TimePoint redirected_at;
    // The totals at that time.
    uint64_t retry_count = 0;
    uint64_t applied_write_count = 0;
  };

  static constexpr size_t kMaxWriteCount = 32;

  void RecordHost(const HostAddress& host, TimePoint now);
  // Forwards for the hosts with a retry since `start_time`, if the leader confirms. An
  // `unanswered_duration` of 0 only asks whether it has recently confirmed another report.
  void SendReport(Duration unanswered_duration, TimePoint start_time);

  const ShardContext& context_;
  ShardCaller caller_{context_};
  boost::circular_buffer<RedirectedWrite> writes_{kMaxWriteCount};  // Of `term_`, the oldest first.
  uint64_t term_ = 0;
  uint64_t retry_count_ = 0;  // In frames.
  TimePoint next_report_at_;
  TimePoint next_query_at_;
  std::map<HostAddress, TimePoint> last_retry_times_;  // Of the latest hosts.
  std::map<HostAddress, TimePoint> forwarding_expiries_;
  TimePoint general_forwarding_expiry_;  // For all hosts.
  Request request_;                      // Only keeps its capacity between uses.
};

// On the leader. Confirms such a report unless its own delays explain the retries, and then hands
// over if the report is about many client hosts.
class UnreachableLeaderHandover {
 public:
  explicit UnreachableLeaderHandover(const ShardContext& context) : context_(context) {}

  // A write has reached this leader, but its reply may come after the client's timeout.
  void OnWriteDelayed() { write_delayed_at_ = context_.loop.Now(); }

  // The reply's outcome is OK if it confirms `report`, and else CONFLICT.
  void OnReport(const pb::ShardRequest& report, ShardReplyCallback respond);

 private:
  void ScheduleHandover();

  const ShardContext& context_;
  const TimePoint started_at_ = context_.loop.Now();  // An older report is about another leader.
  TimePoint write_delayed_at_ = TimePoint::min();
  TimePoint confirmation_expiry_;
  TimePoint evidence_expiry_;
  Timer handover_timer_{context_.loop};
  CallbackGuard guard_;
};

}  // namespace ridgeway
