#include "shard/garbage/garbage_timestamper.h"

#include "base/injected_bug.h"
#include "namespace/timestamp_list.h"

namespace ridgeway {
namespace {

constexpr Duration kMinInterval = 100ms;
constexpr Duration kMaxInterval = 1s;  // The delay may be lowered later.

const pb::GarbageTimestamp& GetLastTimestamp(const pb::GarbageQueueHeader& header) {
  return header.timestamps().empty() ? pb::GarbageTimestamp::default_instance()
                                     : *header.timestamps().rbegin();
}

bool NeedsUnrecordedReleaseTime(const GarbageQueue& queue) {
  return queue.header().settings().version() > 0 && !queue.has_unrecorded_release_time();
}

}  // namespace

void GarbageTimestamper::ScheduleTimestamp() {
  const GarbageQueue& queue = context_.state.name_space.store().garbage_queue();
  const pb::GarbageQueueHeader& header = queue.header();
  if (timer_.IsRunning() || is_proposed_) return;
  if (NeedsUnrecordedReleaseTime(queue) ||
      (header.settings().delay_s() > 0 &&
       header.next_sequence() > GetLastTimestamp(header).end_sequence())) {
    timer_.Start(kMinInterval, [this] { ProposeTimestamp(); });
  }
}

void GarbageTimestamper::DateUnrecordedLocations() {
  const GarbageQueue& queue = context_.state.name_space.store().garbage_queue();
  const ClusterTime& time = context_.node.time;
  if (is_proposed_ || !NeedsUnrecordedReleaseTime(queue) || !time.IsSynchronized()) return;
  // After a restart of all nodes, the issue time may omit the time for which they were down.
  const TimePoint now = context_.loop.Now();
  pb::ShardCommand command;
  command.mutable_garbage()->set_date_unrecorded_locations(
      std::max<int64_t>(time.GetIssueTimeUs(now), time.GetWallTime(now) / 1us));
  is_proposed_ = true;
  commands_.Run(command, [this](const pb::ShardReply&) {
    is_proposed_ = false;
    ScheduleTimestamp();
  });
}

void GarbageTimestamper::ProposeTimestamp() {
  DateUnrecordedLocations();
  const pb::GarbageQueueHeader& header = context_.state.name_space.store().garbage_queue().header();
  const int64_t now_us = context_.node.time.GetIssueTimeUs(context_.loop.Now());
  const int64_t interval_us = std::min<int64_t>(
      header.settings().delay_s() * 1'000'000 / GarbageQueue::kTimestampsPerDelay,
      IsBugInjected("backlog_keeps_old_garbage_delay") ? INT64_MAX : kMaxInterval / 1us);
  const std::optional<TimeBounds> bounds =
      context_.node.time.GetWallTimeBounds(context_.loop.Now());
  if (!bounds || now_us < GetLastTimestamp(header).time_us() + interval_us) {
    return ScheduleTimestamp();
  }
  if (is_proposed_ || header.settings().delay_s() == 0 ||
      !NeedsTimestamp(header.timestamps(), header.next_sequence(), bounds->latest / 1us)) {
    return;
  }
  pb::ShardCommand command;
  pb::GarbageTimestamp& timestamp = *command.mutable_garbage()->mutable_add_timestamp();
  timestamp.set_end_sequence(header.next_sequence());
  timestamp.set_time_us(now_us);
  timestamp.set_wall_time_us(bounds->latest / 1us);
  is_proposed_ = true;
  commands_.Run(command, [this](const pb::ShardReply&) { is_proposed_ = false; });
}

}  // namespace ridgeway
