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

void Maintenance::AdvanceWatermark() {
  if (const std::optional<int64_t> watermark_us = watermark_clock_.ChooseWatermarkUs()) {
    pb::ShardCommand command;
    command.set_watermark_us(*watermark_us);
    commands_.Run(command, nullptr);
  }
  watermark_timer_.Start(WatermarkClock::kSampleInterval, [this] { AdvanceWatermark(); });
}

}  // namespace ridgeway
