#include "shard/maintenance.h"

#include "shard/coordination/preparation.h"

namespace ridgeway {
namespace {

constexpr Duration kTickInterval = 20ms;

}  // namespace

Maintenance::Maintenance(const ShardContext& context, CommandRunner& commands,
                         StatusResolver& resolver, const WatermarkClock& watermark_clock)
    : context_(context),
      commands_(commands),
      resolver_(resolver),
      watermark_clock_(watermark_clock),
      hint_updater_(context, commands),
      reclaimer_(context, commands),
      garbage_timestamper_(context, commands),
      tick_timer_(context.loop),
      watermark_timer_(context.loop) {
  Schedule();
  AdvanceWatermark();
}

void Maintenance::Schedule() {
  const ShardState& state = context_.state;
  RecordKnownShards();
  reclaimer_.ScheduleSteps();
  garbage_timestamper_.ScheduleTimestamp();
  if (!tick_timer_.IsRunning() && (!state.intents.intents().empty() || hint_updater_.HasWork())) {
    tick_timer_.Start(kTickInterval, [this] { Tick(); });
  }
}

// An intent normally lives for two round trips and a local commit. An earlier query would only add
// calls.
void Maintenance::QueryOldIntents() {
  const TimePoint now = context_.loop.Now();
  if (now < next_query_time_) return;
  const Duration lifetime = 2 * context_.node.caller.GetRoundTrip() + commands_.commit_latency();
  next_query_time_ = now + std::min(3 * lifetime, kMaxPrepareTimeout);
  const ShardState& state = context_.state;
  for (const auto& [id, intent] : state.intents.intents()) {
    if (id > last_intent_id_at_tick_) break;
    if (!intent.has_source()) resolver_.Query(intent.transaction(), nullptr);
  }
  last_intent_id_at_tick_ = state.last_intent_id;
}

void Maintenance::Tick() {
  QueryOldIntents();
  intent_expiry_.AbortExpiredIntents();
  hint_updater_.Advance();
  Schedule();
}

// Forwarding records are dropped later, and the next leader's map may be older.
void Maintenance::RecordKnownShards() {
  const ShardState& state = context_.state;
  const ShardId shard_count = context_.node.cluster.GetShardCount();
  if (state.name_space.forwardings().empty() ||
      shard_count <= std::max(state.max_known_shard, proposed_max_shard_)) {
    return;
  }
  proposed_max_shard_ = shard_count;
  pb::ShardCommand command;
  command.set_raise_max_known_shard(shard_count);
  commands_.Run(command, nullptr);
}

// A removal has no timestamp if its leader had no bounds of the time.
void Maintenance::ProposeTrashTimestamp() {
  const Namespace& name_space = context_.state.name_space;
  const std::optional<TimeBounds> bounds =
      context_.node.time.GetWallTimeBounds(context_.loop.Now());
  const uint64_t end_number = name_space.last_trash_number() + 1;
  if (!bounds || name_space.last_trash_number() == 0 ||
      !NeedsTimestamp(name_space.trash_timestamps(), end_number, bounds->latest / 1us)) {
    return;
  }
  pb::ShardCommand command;
  command.mutable_add_trash_timestamp()->set_end_sequence(end_number);
  command.mutable_add_trash_timestamp()->set_wall_time_us(bounds->latest / 1us);
  commands_.Run(command, nullptr);
}

void Maintenance::AdvanceWatermark() {
  ProposeTrashTimestamp();
  garbage_timestamper_.ProposeTimestamp();
  reclaimer_.ScheduleSteps();  // They may have stopped for a full log.
  if (const std::optional<int64_t> watermark_us = watermark_clock_.ChooseWatermarkUs();
      watermark_us && context_.node.space_level != SpaceLevel::kNoWrites) {
    pb::ShardCommand command;
    command.set_watermark_us(*watermark_us);
    commands_.Run(command, nullptr);
  }
  watermark_timer_.Start(WatermarkClock::kSampleInterval, [this] { AdvanceWatermark(); });
}

}  // namespace ridgeway
