#include "simulation/combinations/models/garbage_settings.h"

#include <ranges>

#include "base/coverage.h"
#include "base/path.h"

namespace ridgeway::simulation {

void GarbageSettingsModel::Possibilities::Include(const Possibilities& other) {
  may_be_enabled |= other.may_be_enabled;
  may_be_disabled |= other.may_be_disabled;
  min_delay = std::min(min_delay, other.min_delay);
  max_delay = std::max(max_delay, other.max_delay);
}

GarbageSettingsModel::GarbageSettingsModel(World& world) : world_(world) {
  world.command_started.Subscribe(
      [this](const CommandRecord& command) { RecordCommand(/*is_start=*/true, command); });
  world.command_ended.Subscribe(
      [this](const CommandRecord& command) { RecordCommand(/*is_start=*/false, command); });
  world.observer().shard_changed.Subscribe(this, &GarbageSettingsModel::RecordLostSettings);
  world.GetModel<RecoveryLog>().recovery_completed.Subscribe(this,
                                                             &GarbageSettingsModel::CheckWarning);
}

void GarbageSettingsModel::RecordCommand(bool is_start, const CommandRecord& command) {
  const bool enables = command.IsSubcommand("garbage", "enable");
  if (!enables && !command.IsSubcommand("garbage", "disable")) return;
  Possibilities settings = history_.back().second;
  settings.may_be_enabled = enables;
  settings.may_be_disabled = !enables;
  if (const auto option = std::ranges::find(command.arguments, "--delay");
      option != command.arguments.end()) {
    settings.min_delay = settings.max_delay = std::stoll(option[1]) * 1s;
  }
  if (is_start) has_overlap_ = running_command_count_ > 0;
  running_command_count_ += is_start ? 1 : -1;
  if (!command.has_succeeded() || has_overlap_) settings.Include(history_.back().second);
  history_.emplace_back(world_.Now(), settings);
}

// The report warns of this case: every shard was recovered, except new ones without settings.
void GarbageSettingsModel::RecordLostSettings(const ShardView& /*before*/,
                                              const ShardView& /*after*/) {
  const auto is_in_trash = [](const pb::Partition& partition) {
    return IsTrashPath(partition.route().prefix());
  };
  const auto shards = world_.observer().shards() | std::views::values;
  // From a migration's commit to its resolution, no view has the partition.
  const auto is_migrating_partition = [&](const ShardView& source, ShardId destination) {
    return std::ranges::any_of(source.transactions, [&](const auto& item) {
      const pb::Transaction& transaction = item.second;
      return transaction.committed() && transaction.has_migration() &&
             transaction.migration().shard() == destination &&
             !IsTrashPath(transaction.migration().prefix());
    });
  };
  const auto may_lack_settings = [&](const ShardView& shard) {
    if (shard.is_offline()) return true;
    return shard.garbage.settings().version() == 0 &&
           std::ranges::all_of(shard.partitions, is_in_trash) &&
           std::ranges::none_of(shards, [&](const ShardView& source) {
             return !source.is_offline() && is_migrating_partition(source, shard.id);
           });
  };
  if (std::ranges::any_of(shards, &ShardView::is_offline) &&
      std::ranges::all_of(shards, may_lack_settings)) {
    history_.emplace_back(world_.Now(), GetPossibilities({}, world_.Now()));
    is_warning_required_ = true;
  }
}

// Without the warning, the operator still relies on the settings of the last command.
void GarbageSettingsModel::CheckWarning(const RecoveryRecord& recovery) {
  if (!std::exchange(is_warning_required_, false)) return;
  RIDGEWAY_COVER("combination.garbage_settings_may_be_lost");
  if (recovery.warnings.find("a change of the garbage settings may be lost") == std::string::npos)
    world_.Fail("no report of the recovery warns that the garbage settings may be lost");
}

GarbageSettingsModel::Possibilities GarbageSettingsModel::GetPossibilities(TimePoint start,
                                                                           TimePoint end) const {
  auto change = history_.rbegin();
  while (change->first > end) ++change;
  Possibilities settings = change->second;
  while (change->first > start) settings.Include((++change)->second);
  return settings;
}

}  // namespace ridgeway::simulation
