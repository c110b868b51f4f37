#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/call_log.h"
#include "simulation/combinations/models/object_store.h"
#include "simulation/combinations/path_generator.h"
#include "simulation/combinations/procedures.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kMaxEntryCount = 400;

size_t CountStagingComponents(std::string_view path) {
  const size_t index = path.find(kStagingComponent);
  return index == std::string_view::npos ? 0 : 1 + CountStagingComponents(path.substr(index + 1));
}

// Clones trees and shares single files, disturbs both, and sweeps. The other workloads then remove,
// rename, trash and restore the sources and the copies.
class Clones final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    store_ = &world_.GetModel<ObjectStore>();
    calls_ = &world_.GetModel<CallLog>();
    world_.observer().shard_changed.Subscribe(this, &Clones::CheckMarksAreKept);
    world_.observer().shard_changed.Subscribe(this, &Clones::CheckPublishedFiles);
  }

  void PrepareCluster(Actor& /*actor*/) override { ScheduleSweep(); }

  void RunActivePhase(Actor& actor) override {
    const Duration mean_interval = Choose<Duration>({40ms, 200ms});
    while (WaitForNextAction(actor, mean_interval)) {
      size_t entry_count = 0;
      for (const auto& [id, shard] : world_.observer().shards())
        entry_count += shard.entries.size();
      if (entry_count > kMaxEntryCount) {
        world_.clients().RemoveTree(paths_.SelectSubdirectory(), /*is_permanent=*/true);
      } else if (random_.GenerateBool(0.4)) {
        CloneDirectory(actor, paths_.SelectSubdirectory());
      } else if (random_.GenerateBool(0.6)) {
        ShareFile(actor, paths_.SelectFile());
      } else {
        ReplaceFile(actor, paths_.SelectFile());
      }
    }
  }

  void CompleteProcedures(Actor& actor) override { UnsealAllTrees(world_, actor); }

 private:
  template <typename Start>
  CallRecord RunCall(Actor& actor, const CallRecord& record, const Start& start) {
    return World::AwaitCall(
        actor, [&](const auto& done) { world_.clients().StartCall(record, done, start); });
  }

  std::optional<Entry> FindFile(Actor& actor, const std::string& path) {
    const CallRecord lookup =
        World::AwaitCall(actor, [&](const auto& done) { world_.clients().Lookup(path, done); });
    if (!lookup.status.ok() || lookup.GetValue<Entry>().locations.empty()) return std::nullopt;
    return lookup.GetValue<Entry>();
  }

  void CloneDirectory(Actor& actor, const std::string& source) {
    const auto seal = [&](AsyncClient& client, const auto& done) { client.SealTree(source, done); };
    if (!RunCall(actor, {"seal_tree", source}, seal).status.ok()) return;
    const std::string destination =
        fmt::format("{}/v{}", GetTopDirectory(random_.GenerateBelow(kTopDirectoryCount)),
                    random_.GenerateBelow(6));
    if (random_.GenerateBool(0.4))
      world_.StartActor([this, source](Actor& other) { DisturbClone(other, source); });
    if (random_.GenerateBool(0.15)) {
      world_.RunCommand(actor, fmt::format("clone --timeout 2 {} {}", source, destination),
                        world_.CreateTimeout(random_.GenerateDuration({}, 20ms)));
    }
    const CallRecord clone =
        RunCall(actor, {"clone", source, destination}, [&](AsyncClient& client, const auto& done) {
          client.CloneTree(source, destination, done);
        });
    if (clone.status.ok()) RIDGEWAY_COVER("combination.tree_cloned");
    UnsealTree(world_, actor, source);
    if (!random_.GenerateBool(0.6)) return;
    world_.clients().RemoveTree(random_.GenerateBool(0.7) ? source : destination,
                                /*is_permanent=*/random_.GenerateBool(0.6));
  }

  // Takes a location from a source file that is marked, so possibly before its copy exists.
  void DisturbClone(Actor& actor, const std::string& source) {
    std::string path;
    for (int count = 0; count < 200 && path.empty() && !world_.has_failed(); ++count) {
      actor.Sleep(100us);
      world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
        if (entry.is_shared && HasPathPrefix(entry.path, source)) path = entry.path;
      });
    }
    if (path.empty()) return;
    UnsealTree(world_, actor, source);
    world_.clients().Delete(path);
  }

  // The other workloads rename and restore any path, and so does ShareFile. A clone's own rename is
  // no call of theirs.
  void CheckPublishedFiles(const ShardView& before, const ShardView& after) {
    for (const auto& [id, entry] : after.SelectEntries(after.changed_ids)) {
      const ObjectStore::OrphanedCopy* copy = store_->FindOrphanedCopy(id);
      if (copy == nullptr || !copy->lacks_source) continue;
      const std::string former_path = std::exchange(orphan_paths_[id], entry.path);
      // After a recovery, the source may have the object again.
      if (CountStagingComponents(entry.path) >= CountStagingComponents(former_path) ||
          last_recovery_time_ >= copy->time) {
        continue;
      }
      const auto is_cause = [&](const CallRecord& call) {
        return call.operation == "restore_trash" ||
               (call.operation == "rename" &&
                call.path.find(kStagingComponent) != std::string::npos &&
                HasPathPrefix(entry.path, call.destination));
      };
      if (calls_->HasPossibleCause(before.GetEarliestDecisionTime(Now()), is_cause)) continue;
      world_.Fail("a clone has published {}, whose source had lost an object before the copy",
                  entry.path);
    }
  }

  // The manual's steps for a program. The mark can overtake a prepared rename.
  void ShareFile(Actor& actor, const std::string& path) {
    if (random_.GenerateBool(0.3))
      world_.clients().Rename(path, paths_.GenerateFilePath(), /*replaces=*/false);
    const CallRecord mark =
        RunCall(actor, {"update_attributes", path}, [&](AsyncClient& client, const auto& done) {
          client.Update(path, {.attributes = {.is_shared = true}}, done);
        });
    if (!mark.status.ok()) return;
    const Entry& owner = mark.GetValue<Entry>();
    const std::string staged =
        fmt::format("{}{}{}", paths_.SelectDirectory(), kStagingComponent, ++staged_count_);
    RunCall(
        actor, {.operation = "create", .path = staged, .size = owner.size},
        [&](AsyncClient& client, const auto& done) {
          client.Create(
              staged,
              {.size = owner.size, .locations = owner.locations, .attributes = {.is_shared = true}},
              done);
        });
    const std::optional<Entry> current = FindFile(actor, path);
    if (!current || current->locations != owner.locations) return world_.clients().Delete(staged);
    world_.clients().Rename(staged, paths_.GenerateFilePath(), /*replaces=*/true);
  }

  // The new file keeps the locations, and its writer knows nothing of shared files.
  void ReplaceFile(Actor& actor, const std::string& path) {
    const std::optional<Entry> file = FindFile(actor, path);
    if (!file || path.find(kStagingComponent) != std::string::npos) return;
    RunCall(actor, {.operation = "create", .path = path, .replaces = true, .size = file->size},
            [&](AsyncClient& client, const auto& done) {
              client.Create(path,
                            {.size = file->size,
                             .locations = file->locations,
                             .replace = true,
                             .if_version = file->version},
                            done);
            });
  }

  // Two sweeps may overlap, and some are killed. They go on until the run ends.
  void ScheduleSweep() {
    if (world_.has_failed()) return;
    const Duration max_interval = world_.IsActive() ? max_sweep_interval_ : 500ms;
    world_.simulator().Schedule(random_.GenerateDuration({}, max_interval), [this] {
      ScheduleSweep();
      const auto has_candidates = [](const auto& item) { return item.second.candidate_count > 0; };
      if (sweep_count_ == 2 || std::ranges::none_of(world_.observer().shards(), has_candidates))
        return;
      ++sweep_count_;
      world_.StartActor([this](Actor& actor) {
        const bool is_killed = world_.IsActive() && random_.GenerateBool(0.1);
        const CommandRecord sweep = world_.RunCommand(
            actor, "garbage sweep --timeout 2",
            is_killed ? world_.CreateTimeout(random_.GenerateDuration({}, 30ms)) : nullptr);
        if (sweep.has_succeeded()) RIDGEWAY_COVER("combination.candidates_swept");
        --sweep_count_;
      });
    });
  }

  // Only a recovery takes the mark from a file.
  void CheckMarksAreKept(const ShardView& before, const ShardView& after) {
    if (after.is_offline() || before.incarnation() != after.incarnation()) {
      last_recovery_time_ = Now();
      recorded_shards_.clear();
      return marked_ids_.clear();
    }
    if (recorded_shards_.insert(after.id).second) {
      for (const auto& [id, entry] : after.entries) {
        if (entry.is_shared) marked_ids_.insert(id);
      }
    }
    for (const auto& [id, entry] : after.SelectEntries(after.changed_ids)) {
      const auto earlier = before.entries.find(id);
      const bool is_new = earlier == before.entries.end();
      if (entry.is_shared) {
        marked_ids_.insert(id);
      } else if (is_new ? marked_ids_.contains(id) : earlier->second.is_shared) {
        world_.Fail("{} on shard {} is no longer marked as shared", entry.path, after.id);
      }
    }
  }

  PathGenerator paths_{world_};
  const Duration max_sweep_interval_ = Choose<Duration>({300ms, 2s});
  ObjectStore* store_ = nullptr;
  CallLog* calls_ = nullptr;
  std::map<EntryId, std::string> orphan_paths_;
  std::set<EntryId> marked_ids_;
  std::set<ShardId> recorded_shards_;  // Those whose marks `marked_ids_` has.
  TimePoint last_recovery_time_;
  int staged_count_ = 0;
  int sweep_count_ = 0;  // Of those that run.
};

const FeatureRegistration<Clones> kRegistration("clones", 0.4);

}  // namespace
}  // namespace ridgeway::simulation
