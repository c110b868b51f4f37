#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

constexpr int kUserCount = 6;

// Several users copy and move files and trees by restoring parts of the latest backup to other
// directories. So an object changes its owner and its shard, or gets several owners.
class Copies final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    for (; running_user_count_ < kUserCount; ++running_user_count_) {
      world_.StartActor([this](Actor& user) {
        while (WaitForNextAction(user, 300ms)) CopyEntry(user);
        --running_user_count_;
      });
    }
    do {
      if (std::exchange(is_backup_refused_, false)) ProtectBackups(actor);
      TakeBackup(actor);
    } while (WaitForNextAction(actor, 1s));
    while (running_user_count_ > 0 && !world_.has_failed()) actor.Sleep(500ms);
  }

 private:
  // A backup is restorable only for the length of the garbage delay, or while the queue is off.
  void ProtectBackups(Actor& actor) {
    world_.RunCommand(actor, prefers_disabled_queue_ ? "garbage disable --timeout 2"
                                                     : "garbage enable --delay 86400 --timeout 2");
  }

  void TakeBackup(Actor& actor) {
    const std::string file_name = world_.CreateFileName();
    if (!world_.RunCommand(actor, "backup --timeout 2 " + file_name).has_succeeded()) return;
    file_name_ = file_name;
    backup_paths_.clear();
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (entry.is_directory || !entry.objects.empty()) backup_paths_.insert(entry.path);
    });
  }

  void CopyEntry(Actor& actor) {
    const bool is_file = random_.GenerateBool(0.75);
    const std::string path = is_file ? paths_.SelectFile() : paths_.SelectSubdirectory();
    if (!backup_paths_.contains(path)) return;
    const bool keeps_original = random_.GenerateBool(0.25);
    const std::string directory =
        keeps_original ? std::string(GetParentPath(path)) : paths_.SelectDirectory();
    const std::string command =
        fmt::format("restore --threads 1 --timeout 2 {} --path {} --to {}", file_name_, path,
                    JoinPath(directory, fmt::format("c{}", ++copy_count_)));
    if (!keeps_original) RemoveOriginal(actor, path, is_file);
    const CommandRecord restore = world_.RunCommand(actor, command);
    is_backup_refused_ |= restore.HasError("--accept-freed-data");
    if (restore.has_succeeded()) RIDGEWAY_COVER("combination.copy_restored");
  }

  void RemoveOriginal(Actor& actor, const std::string& path, bool is_file) {
    World::AwaitCall(actor, [&](const auto& done) {
      is_file ? world_.clients().Delete(path, done)
              : world_.clients().RemoveTree(path, /*is_permanent=*/true, done);
    });
  }

  PathGenerator paths_{world_};
  const bool prefers_disabled_queue_ = random_.GenerateBool(0.35);
  std::string file_name_;  // Of the latest backup.
  std::set<std::string> backup_paths_;
  bool is_backup_refused_ = false;
  int running_user_count_ = 0;
  int copy_count_ = 0;
};

const FeatureRegistration<Copies> kRegistration("copies", 0.4);

}  // namespace
}  // namespace ridgeway::simulation
