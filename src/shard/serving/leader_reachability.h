#pragma once

#include <boost/circular_buffer.hpp>

#include "shard/coordination/shard_caller.h"

// A leader whose peers still reach it cannot see that its clients do not. Its followers can: a
// client asks one of them after each timeout of a write.
namespace ridgeway {

// On a follower. Tells the leader if a write returns that this follower has already sent there, and
// such retries are a large part of the shard's writes.
class UnansweredWriteReporter {
 public:
  explicit UnansweredWriteReporter(const ShardContext& context) : context_(context) {}

  // For each frame of writes that the follower redirects.
  void ObserveFrame(const ClientOrigin& origin, std::string_view frame);

 private:
  struct RedirectedWrite {
    WriteId id;
    TimePoint redirected_at;
    // The totals at that time.
    uint64_t retry_count = 0;
    uint64_t applied_write_count = 0;
  };

  static constexpr size_t kMaxWriteCount = 32;

  const ShardContext& context_;
  ShardCaller caller_{context_};
  boost::circular_buffer<RedirectedWrite> writes_{kMaxWriteCount};  // Of `term_`, the oldest first.
  uint64_t term_ = 0;
  uint64_t retry_count_ = 0;  // In frames.
  TimePoint next_report_at_;
  Request request_;  // Only keeps its capacity between uses.
};

// On the leader. Hands over after such a report, unless its own delays explain the retries.
class UnreachableLeaderHandover {
 public:
  explicit UnreachableLeaderHandover(const ShardContext& context) : context_(context) {}

  // A write has reached this leader, but its reply may come after the client's timeout.
  void OnWriteDelayed() { write_delayed_at_ = context_.loop.Now(); }

  void OnReport(Duration unanswered_duration);

 private:
  const ShardContext& context_;
  const TimePoint started_at_ = context_.loop.Now();  // An older report is about another leader.
  TimePoint write_delayed_at_ = TimePoint::min();
  Timer timer_{context_.loop};
};

}  // namespace ridgeway
