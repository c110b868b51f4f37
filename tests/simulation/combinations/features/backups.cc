#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// Takes backups, and merges them or their parts into the running cluster. Some restores are
// interrupted or killed. None accepts freed data.
class BackupAndRestore final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    const Duration mean_interval = Choose<Duration>({400ms, 1500ms});
    while (WaitForNextAction(actor, mean_interval)) {
      backups_.empty() || random_.GenerateBool(0.3) ? TakeBackup(actor) : RestoreBackup(actor);
    }
  }

 private:
  struct Backup {
    std::string file_name;
    std::vector<std::string> paths;  // A sample.
  };

  void TakeBackup(Actor& actor) {
    Backup backup{world_.CreateFileName()};
    const std::string command =
        fmt::format("backup --timeout 2 {}{}", backup.file_name,
                    random_.GenerateBool(0.5) ? " --parts --threads 1" : "");
    if (!world_.RunCommand(actor, command).has_succeeded()) return;
    for (int count = 0; count < 4; ++count) {
      backup.paths.push_back(paths_.SelectFile());
      backup.paths.push_back(paths_.SelectDirectory());
    }
    backups_.push_back(std::move(backup));
  }

  // A restore usually follows the mistaken removal of its path.
  void RestoreBackup(Actor& actor) {
    const Backup backup = random_.GenerateBool(0.7) ? backups_.back() : ChooseFrom(backups_);
    std::string command = "restore --merge --threads 1 --timeout 2 " + backup.file_name;
    if (random_.GenerateBool(0.5)) command += " --keep-going";
    const std::string path = ChooseFrom(backup.paths);
    if (random_.GenerateBool(0.8)) RemovePath(actor, path);
    if (random_.GenerateBool(0.85)) {
      command += " --path " + path;
      if (random_.GenerateBool(0.5)) {
        command +=
            fmt::format(" --to {}/r{}", GetTopDirectory(random_.GenerateBelow(kTopDirectoryCount)),
                        ++copy_count_);
      }
    }
    if (random_.GenerateBool(0.3)) {
      world_.RunCommand(actor, command, world_.CreateTimeout(random_.GenerateDuration({}, 80ms)));
      if (random_.GenerateBool(0.5)) return;
    }
    if (world_.RunCommand(actor, command).has_succeeded())
      RIDGEWAY_COVER("combination.backup_restored");
  }

  void RemovePath(Actor& actor, const std::string& path) {
    const CallRecord deletion =
        World::AwaitCall(actor, [&](const auto& done) { world_.clients().Delete(path, done); });
    if (deletion.status.code() != ErrorCode::kIsDirectory) return;
    const bool is_permanent = random_.GenerateBool(0.8);
    World::AwaitCall(
        actor, [&](const auto& done) { world_.clients().RemoveTree(path, is_permanent, done); });
  }

  PathGenerator paths_{world_};
  std::vector<Backup> backups_;
  int copy_count_ = 0;
};

const FeatureRegistration<BackupAndRestore> kRegistration("backups", 0.45);

}  // namespace
}  // namespace ridgeway::simulation
