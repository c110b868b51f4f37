#include "shard/coordination/intent_expiry.h"

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kMaxChunkInterval = 5s;

}  // namespace

void IntentExpiry::AbortExpiredIntents() {
  const TimePoint now = context_.loop.Now();
  const std::map<Progress, TimePoint> previous_times = std::exchange(expiry_times_, {});
  const auto check_intent = [&](const pb::Intent& intent, Duration lifetime) {
    const Progress progress{intent.id(), intent.staged().chunk_count()};
    const auto previous = previous_times.find(progress);
    TimePoint& expiry_time = expiry_times_[progress];
    expiry_time = previous == previous_times.end() ? now + lifetime : previous->second;
    if (now < expiry_time) return;
    RIDGEWAY_COVER("shard.intent_expired");
    expiry_time = TimePoint::max();
    pb::ShardCommand command;
    *command.mutable_resolve()->mutable_transaction() = intent.transaction();
    command.mutable_resolve()->set_keeps_prepared_imports(true);
    commands_.Run(command, nullptr);
  };
  const IntentTable& intents = context_.state.intents;
  if (const pb::Intent* import = intents.import(); import != nullptr && !HasAllChunks(*import)) {
    check_intent(*import, kMaxChunkInterval + 4 * commands_.commit_latency());
  }
  intents.VisitLocks("/", LockScope::kSubtree, [&](const pb::Intent& intent, std::string_view) {
    if (intent.subtree().action() == pb::SubtreeIntent::PIN) {
      check_intent(intent, intent.subtree().lifetime_ms() * 1ms);
    }
  });
}

}  // namespace ridgeway
