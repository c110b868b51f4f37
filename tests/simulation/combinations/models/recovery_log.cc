#include "simulation/combinations/models/recovery_log.h"

#include <nlohmann/json.hpp>

#include "base/path.h"

namespace ridgeway::simulation {

bool RecoveryRecord::HasFinding(const std::string& kind, std::string_view path) const {
  const auto [first, end] = findings.equal_range(kind);
  return std::any_of(first, end,
                     [&](const auto& finding) { return HasPathPrefix(path, finding.second); });
}

RecoveryLog::RecoveryLog(World& world) : world_(world) {
  world.observer().shard_changed.Subscribe(this, &RecoveryLog::RecordStates);
  world.command_started.Subscribe(this, &RecoveryLog::RecordReport);
  world.command_ended.Subscribe(this, &RecoveryLog::RecordReport);
}

void RecoveryLog::RecordStates(const ShardView& before, const ShardView& after) {
  if (before.index > 0 && before.incarnation() != after.incarnation()) {
    current_.lost_states.try_emplace(after.id, before);
    current_.surviving_states[after.id] = after;
  }
  if (before.is_offline() && !after.is_offline()) current_.repaired_states[after.id] = after;
}

void RecoveryLog::RecordReport(const CommandRecord& command) {
  if (!command.IsSubcommand("admin", "recover-shard")) return;
  current_.accepts_freed_data |= command.HasArgument("--accept-freed-data");
  current_.includes_controller |= command.HasArgument("0");
  if (command.output.empty()) return;
  const nlohmann::json report = nlohmann::json::parse(command.output);
  const Duration wall_time(world_.simulator()
                               .FindProcess(world_.clients().addresses().front())
                               ->GetLoop()
                               .GetWallTimeNs());
  for (const nlohmann::json& shard : report.at("recovered_shards")) {
    RecoveryRecord::ReportedShard& reported = current_.reported_shards[shard.at("id")];
    reported.run_start_time = command.start_time;
    reported.run_end_time = world_.Now();
    reported.last_write_time =
        world_.Now() - wall_time + shard.at("last_write_time_us").get<int64_t>() * 1us;
    for (const nlohmann::json& path : shard.at("directories"))
      reported.directories.insert(path.get<std::string>());
    reported.has_trash |= shard.value("has_trash", false);
  }
  for (const nlohmann::json& finding : report.at("findings"))
    current_.findings.emplace(finding.at("kind"), finding.at("path"));
  for (const nlohmann::json& warning : report.at("warnings"))
    current_.warnings += warning.get<std::string>() + "\n";
}

void RecoveryLog::CompleteRecovery() {
  recovery_completed.Emit(current_);
  current_ = {};
}

}  // namespace ridgeway::simulation
