#include <fmt/ranges.h>

#include "base/path.h"
#include "base/trash_path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/garbage_settings.h"
#include "simulation/combinations/models/object_store.h"
#include "simulation/combinations/replacement_operator.h"

namespace ridgeway::simulation {
namespace {

constexpr int kEmptyClusterCount = 2;

// Restores a final backup into a new cluster, which must then have the same entries, trash and
// quotas. After users have moved entries there, a repeated restore must give no object a second
// owner.
// An older backup must be refused if an object of its files was freed. The restored cluster and
// further empty ones get the random commands of ReplacementOperator.
class ReplacementCluster final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    while (WaitForNextAction(actor, 3s)) TakeBackup(actor);
  }

  void CheckFinalState(Actor& actor) override {
    if (!backups_.empty() && random_.GenerateBool(0.6)) RestoreOldBackups(actor);
    const std::multiset<std::string> expected = DescribeNamespace(world_.observer());
    const CommandRecord backup = TakeBackup(actor);
    if (!backup.has_succeeded()) return world_.Fail("the final backup failed: {}", backup.errors);
    // A tree may just have expired.
    if (expected == DescribeNamespace(world_.observer()) &&
        world_.observer().FindSharedObjects().empty())
      RestoreFinalBackup(actor, expected);
    for (int count = 0; count < kEmptyClusterCount; ++count) OperateEmptyCluster(actor);
  }

 private:
  CommandRecord TakeBackup(Actor& actor) {
    SourceBackup backup{world_.CreateFileName(), Now()};
    CommandRecord command = world_.RunCommand(actor, "backup " + backup.file_name);
    if (!command.has_succeeded()) return command;
    backup.paths = {"/"};
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (entry.is_directory && !IsTrashPath(entry.path)) backup.paths.push_back(entry.path);
    });
    backup.freed_objects = world_.GetModel<ObjectStore>().ListFreedObjects();
    backups_.push_back(std::move(backup));
    return command;
  }

  void OperateEmptyCluster(Actor& actor) {
    SimulatedCluster& cluster = world_.AddCluster();
    actor.Sleep(3s);
    ReplacementOperator(world_, cluster, backups_, /*has_restored_last_backup=*/false)
        .RunRandomCommands(actor);
    StopCluster(cluster);
  }

  void RestoreFinalBackup(Actor& actor, const std::multiset<std::string>& expected) {
    SimulatedCluster& cluster = world_.AddCluster();
    actor.Sleep(3s);
    std::string command = "restore --merge --threads 1 " + backups_.back().file_name;
    const auto should_kill = random_.GenerateBool(0.4)
                                 ? world_.CreateTimeout(random_.GenerateDuration({}, 200ms))
                                 : nullptr;
    world_.RunCommand(actor, command, should_kill, &cluster);
    // No file has lost an object since the backup, however short the delay is.
    command += " --accept-freed-data";
    const CommandRecord restore = world_.RunCommand(actor, command, nullptr, &cluster);
    if (!restore.has_succeeded())
      return world_.Fail("the restore into a new cluster failed: {}", restore.errors);

    StateObserver observer(world_.simulator(), cluster);
    CompareNamespace(actor, observer, expected);
    MoveEntries(actor, cluster, observer);
    world_.RunCommand(actor, command, nullptr, &cluster);
    observer.PollReplicas();
    for (const auto& [object, paths] : observer.FindSharedObjects())
      world_.Fail("a repeated restore gave object {} the owners {}", object, paths);
    ReplacementOperator(world_, cluster, backups_, /*has_restored_last_backup=*/true)
        .RunRandomCommands(actor);
    StopCluster(cluster);
  }

  // A new cluster cannot know of settings that changed after the backup.
  void RestoreOldBackups(Actor& actor) {
    SimulatedCluster& cluster = world_.AddCluster();
    StateObserver observer(world_.simulator(), cluster);
    actor.Sleep(3s);
    for (const SourceBackup& backup : backups_) {
      const auto settings =
          world_.GetModel<GarbageSettingsModel>().GetPossibilities(backup.start_time, Now());
      if (settings.may_be_disabled || settings.min_delay != settings.max_delay) continue;
      std::set<ObjectId> freed_objects = world_.GetModel<ObjectStore>().ListFreedObjects();
      const CommandRecord restore =
          world_.RunCommand(actor, "restore --threads 1 " + backup.file_name, nullptr, &cluster);
      observer.PollReplicas();
      observer.VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
        for (const ObjectId object : entry.objects) {
          if (restore.has_succeeded() && freed_objects.contains(object))
            world_.Fail("a new cluster restored {} with the freed object {}", entry.path, object);
        }
      });
    }
    StopCluster(cluster);
  }

  static void StopCluster(SimulatedCluster& cluster) {
    for (size_t node_index = 0; node_index < cluster.GetNodeCount(); ++node_index)
      cluster.GetMachine(node_index).Kill();
  }

  static std::multiset<std::string> DescribeNamespace(const StateObserver& observer) {
    std::multiset<std::string> lines;
    observer.VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      const std::optional<TrashPath> trash_path = ParseTrashPath(entry.path);
      if (trash_path && !trash_path->IsInTree()) return;
      lines.insert(fmt::format("{} {} of size {} with objects {}", trash_path ? "trashed" : "live",
                               GetOriginalPath(entry.path), entry.size, entry.objects));
    });
    for (const auto& [id, shard] : observer.shards()) {
      for (const pb::Partition& partition : shard.partitions) {
        const std::string limits = partition.quota().limits().ShortDebugString();
        if (!limits.empty())
          lines.insert(
              fmt::format("quota {} of {}", limits, GetOriginalPath(partition.route().prefix())));
      }
    }
    return lines;
  }

  void CompareNamespace(Actor& actor, StateObserver& observer,
                        const std::multiset<std::string>& expected) {
    std::vector<std::string> differences;
    for (int attempt = 0; attempt < 10; ++attempt) {  // The balancer may be moving a partition.
      actor.Sleep(100ms);
      observer.PollReplicas();
      differences.clear();
      std::ranges::set_symmetric_difference(expected, DescribeNamespace(observer),
                                            std::back_inserter(differences));
      if (differences.empty()) return;
    }
    world_.Fail("the restored cluster {} {}",
                expected.contains(differences.front()) ? "lacks or repeats" : "has an additional",
                differences.front());
  }

  void MoveEntries(Actor& actor, SimulatedCluster& cluster, const StateObserver& observer) {
    const bool uses_trash = random_.GenerateBool(0.5);
    std::string command;
    observer.VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      const std::optional<TrashPath> trash_path = ParseTrashPath(entry.path);
      if (entry.is_directory || (!command.empty() && trash_path.has_value() != uses_trash)) return;
      command = trash_path
                    ? fmt::format("trash restore {} --to /moved", FormatTrashId(trash_path->id))
                    : fmt::format("mv {} /moved", entry.path);
    });
    if (!command.empty()) world_.RunCommand(actor, command, nullptr, &cluster);
  }

  std::vector<SourceBackup> backups_;
};

const FeatureRegistration<ReplacementCluster> kRegistration("replacement_cluster", 0.25);

}  // namespace
}  // namespace ridgeway::simulation
