#include "simulation/combinations/replacement_operator.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "base/coverage.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {
namespace {

constexpr int kCommandCount = 12;

}  // namespace

ReplacementOperator::ReplacementOperator(World& world, SimulatedCluster& cluster,
                                         const std::vector<SourceBackup>& backups,
                                         bool has_restored_last_backup)
    : world_(world),
      random_(world.simulator().GetRandom()),
      cluster_(cluster),
      backups_(backups),
      observer_(world.simulator(), cluster),
      merge_probability_(random_.GenerateBelow(3) / 2.0),
      top_level_probability_(random_.GenerateBelow(3) / 2.0),
      knows_final_settings_(has_restored_last_backup) {}

void ReplacementOperator::RunRandomCommands(Actor& actor) {
  observer_.PollReplicas();
  for (int count = 0; count < kCommandCount; ++count) {
    if (random_.GenerateBool(0.55)) {
      RestoreBackup(actor);
    } else {
      RunCommand(actor, GenerateChangeCommand());
    }
  }
}

void ReplacementOperator::RestoreBackup(Actor& actor) {
  const SourceBackup& backup = random_.GenerateBool(0.4)
                                   ? backups_.back()
                                   : backups_[random_.GenerateBelow(backups_.size())];
  const bool is_last_backup = &backup == &backups_.back();
  const bool is_partial = random_.GenerateBool(0.5);
  // No file has lost an object since the last backup, however short the delay is.
  const bool accepts_freed_data = random_.GenerateBool(is_last_backup ? 0.8 : 0.2);
  std::string command_line = "restore --threads 1 " + backup.file_name;
  if (random_.GenerateBool(merge_probability_)) command_line += " --merge";
  if (accepts_freed_data) command_line += " --accept-freed-data";
  if (random_.GenerateBool(0.5)) command_line += " --keep-going";
  if (is_partial) {
    command_line += " --path " + backup.paths[random_.GenerateBelow(backup.paths.size())];
    if (random_.GenerateBool(0.3)) command_line += fmt::format(" --to /r{}", ++destination_count_);
  }

  // A wrong clock may have dated the backup.
  const bool must_refuse_freed_data =
      knows_final_settings_ && !accepts_freed_data && !world_.has_wrong_clock;
  const std::set<ObjectId> freed_objects = world_.GetModel<ObjectStore>().ListFreedObjects();
  const std::set<ObjectId> old_objects = ListObjects();
  const CommandRecord restore = RunCommand(actor, command_line);
  knows_final_settings_ |= is_last_backup && !is_partial && restore.has_succeeded();
  if (!must_refuse_freed_data) return;
  RIDGEWAY_COVER("combination.restore_into_restored_cluster");
  for (const ObjectId object : ListObjects()) {
    if (freed_objects.contains(object) && !backup.freed_objects.contains(object) &&
        !old_objects.contains(object)) {
      world_.Fail("'{}' added the freed object {} to a restored cluster", command_line, object);
    }
  }
}

std::string ReplacementOperator::GenerateChangeCommand() {
  const bool is_top_level = random_.GenerateBool(top_level_probability_);
  std::vector<std::string> paths;
  std::vector<std::string> trash_ids;
  observer_.VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
    const std::optional<TrashPath> trash_path = ParseTrashPath(entry.path);
    if (trash_path && trash_path->IsTreeRoot()) trash_ids.push_back(FormatTrashId(trash_path->id));
    if (!IsTrashPath(entry.path) && (!is_top_level || IsRootPath(GetParentPath(entry.path))))
      paths.push_back(entry.path);
  });
  const uint64_t choice = random_.GenerateBelow(10);
  if (choice < 6 && !paths.empty()) {
    const std::string& path = paths[random_.GenerateBelow(paths.size())];
    if (choice < 4) return fmt::format("rm -r {}{}", path, choice == 0 ? " --permanent" : "");
    return fmt::format("mv {} /m{}", path, ++destination_count_);
  }
  if (choice < 8 && !trash_ids.empty()) {
    return fmt::format("trash restore {} --to /m{}",
                       trash_ids[random_.GenerateBelow(trash_ids.size())], ++destination_count_);
  }
  if (choice < 8) return "garbage status";
  if (choice < 9) return "garbage disable";
  return fmt::format("garbage enable --delay {}", random_.GenerateBool(0.7) ? 86400 : 0);
}

CommandRecord ReplacementOperator::RunCommand(Actor& actor, const std::string& command_line) {
  CommandRecord command = world_.RunCommand(actor, command_line, nullptr, &cluster_);
  actor.Sleep(100ms);  // The participants of a transaction resolve their intents.
  observer_.PollReplicas();
  CheckOwners(command_line);
  return command;
}

std::set<ObjectId> ReplacementOperator::ListObjects() const {
  std::set<ObjectId> objects;
  observer_.VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
    objects.insert(entry.objects.begin(), entry.objects.end());
  });
  return objects;
}

void ReplacementOperator::CheckOwners(const std::string& command_line) {
  const auto delivers_garbage = [](const auto& item) {
    const pb::GarbageQueueHeader& queue = item.second.garbage;
    return queue.settings().enabled() && queue.suspensions().empty();
  };
  if (!std::ranges::all_of(observer_.shards(), delivers_garbage)) return;
  for (const auto& [object, paths] : observer_.FindSharedObjects()) {
    world_.Fail("after '{}', a new cluster delivers garbage although object {} has the owners {}",
                command_line, object, paths);
  }
}

}  // namespace ridgeway::simulation
