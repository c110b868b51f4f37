#pragma once

#include "shard/coordination/intent_expiry.h"
#include "shard/coordination/status_resolver.h"
#include "shard/garbage/garbage_timestamper.h"
#include "shard/migration/hint_updater.h"
#include "shard/reclaimer.h"
#include "shard/watermark_clock.h"

namespace ridgeway {

// The leader's background work: reclaiming garbage, resolving abandoned intents, retiring
// forwarding records and forgetting old clients. Its frequent timers run only while there is work.
class Maintenance {
 public:
  Maintenance(const ShardContext& context, CommandRunner& commands, StatusResolver& resolver,
              const WatermarkClock& watermark_clock);

  // Called after each log entry.
  void Schedule();

 private:
  void QueryOldIntents();
  void Tick();
  void RecordKnownShards();
  void ProposeTrashTimestamp();
  void AdvanceWatermark();

  const ShardContext& context_;
  CommandRunner& commands_;
  StatusResolver& resolver_;
  const WatermarkClock& watermark_clock_;
  HintUpdater hint_updater_;
  Reclaimer reclaimer_;
  GarbageTimestamper garbage_timestamper_;
  IntentExpiry intent_expiry_{context_, commands_};
  ShardId proposed_max_shard_ = 0;
  uint64_t last_intent_id_at_tick_ = 0;
  TimePoint next_query_time_;
  Timer tick_timer_;
  Timer watermark_timer_;
};

}  // namespace ridgeway
