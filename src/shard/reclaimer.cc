#include "shard/reclaimer.h"

namespace ridgeway {
namespace {

constexpr uint32_t kStepEntryCount = 2048;
constexpr Duration kStepTime = 100us;
constexpr uint64_t kAddedEntriesPerStep = kStepEntryCount / 2;

}  // namespace

Reclaimer::Reclaimer(const ShardContext& context, CommandRunner& commands)
    : context_(context),
      commands_(commands),
      pacer_(context.loop, context.state.shard(), kStepTime),
      last_entry_count_(context.state.name_space.tree().entry_count()) {}

void Reclaimer::ScheduleSteps() {
  const EntryStore& store = context_.state.name_space.store();
  const uint64_t entry_count = store.tree().entry_count();
  const uint64_t previous_count = std::exchange(last_entry_count_, entry_count);
  if (!store.HasGarbage() || context_.node.space_level == SpaceLevel::kNoWrites) return;

  added_entry_count_ += entry_count - std::min(entry_count, previous_count);
  for (; added_entry_count_ >= kAddedEntriesPerStep; added_entry_count_ -= kAddedEntriesPerStep) {
    ProposeStep(nullptr);
  }

  if (std::exchange(has_paced_step_, true)) return;
  // Migrated garbage blocks imports, and a lack of space blocks creates.
  const bool is_awaited =
      store.HasMigratedGarbage() || context_.node.space_level != SpaceLevel::kAllWrites;
  pacer_.Start(is_awaited ? StepPacer::Priority::kForeground : StepPacer::Priority::kBackground,
               [this] { ProposeStep([this](const pb::ShardReply&) { has_paced_step_ = false; }); });
}

void Reclaimer::ProposeStep(ShardReplyCallback done) {
  pb::ShardCommand command;
  command.set_reclaim_entry_count(kStepEntryCount);
  commands_.Run(command, std::move(done));
}

}  // namespace ridgeway
