#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kMaxPendingCount = 150;

// Creates, updates, renames and removes files and directories. Each seed has its own mix.
class FileWorkload final : public Feature {
 public:
  using Feature::Feature;

  void PrepareCluster(Actor& actor) override {
    for (size_t index = 0; index < 3 * kTopDirectoryCount; ++index) {
      const std::string path =
          index < kTopDirectoryCount ? GetTopDirectory(index) : paths_.GenerateDirectoryPath();
      World::AwaitCall(actor, [&](const auto& done) { world_.clients().Mkdir(path, done); });
      if (!random_.GenerateBool(0.6)) continue;
      world_.RunCommand(actor, fmt::format("admin migrate {} --to {}", path,
                                           random_.GenerateBetween(
                                               kFirstShard, world_.observer().shards().size())));
    }
    for (int count = 0; count < 40; ++count) CreateFile(paths_.GenerateFilePath());
    actor.Sleep(100ms);
  }

  void RunActivePhase(Actor& actor) override {
    ClientPool& clients = world_.clients();
    AddOperation(24, [&] { CreateFile(paths_.GenerateFilePath()); });
    AddOperation(6, [&] { clients.Mkdir(paths_.GenerateDirectoryPath()); });
    AddOperation(Choose({2, 8, 16}), [&] { clients.Delete(paths_.SelectFile()); });
    AddOperation(Choose({0, 4, 12}), [&] { UpdateFile(paths_.SelectFile()); });
    AddOperation(Choose({0, 8, 24}), [&] { RenameFile(paths_.SelectFile()); });
    AddOperation(Choose({0, 1, 4}), [&] { RenameDirectory(); });
    AddOperation(Choose({0, 0, 1}),
                 [&] { clients.RemoveTree(paths_.SelectSubdirectory(), /*is_permanent=*/true); });
    AddOperation(Choose({0, 4}), [&] { StartConflictingWrites(); });
    const Duration mean_interval = Choose<Duration>({12ms, 30ms, 80ms});
    while (WaitForNextAction(actor, mean_interval)) {
      if (clients.pending_calls().size() < kMaxPendingCount) ChooseFrom(operations_)();
    }
  }

 private:
  void AddOperation(int weight, const std::function<void()>& start) {
    operations_.insert(operations_.end(), weight, start);
  }

  void CreateFile(const std::string& path) {
    world_.clients().CreateFile(path, /*replaces=*/random_.GenerateBool(0.2), /*padding_count=*/0);
  }

  void UpdateFile(const std::string& path) {
    world_.clients().Lookup(path, [this](const CallRecord& lookup) {
      if (!lookup.status.ok() || lookup.GetValue<Entry>().locations.empty()) return;
      world_.clients().UpdateFile(lookup.path, lookup.GetValue<Entry>());
    });
  }

  // A staging pattern often releases the locations soon afterwards, on the destination's shard.
  void RenameFile(const std::string& path) {
    const std::string destination = paths_.GenerateFilePath();
    world_.clients().Rename(
        path, destination, random_.GenerateBool(0.5), [this](const CallRecord& rename) {
          if (!rename.status.ok() || !random_.GenerateBool(0.3)) return;
          random_.GenerateBool(0.5) ? UpdateFile(rename.destination)
                                    : world_.clients().Delete(rename.destination);
        });
  }

  void RenameDirectory() {
    const std::string path = paths_.SelectSubdirectory();
    world_.clients().Rename(path, paths_.GenerateDirectoryPath(), /*replaces=*/false);
  }

  // Two leaders may log these in different orders, and so refuse different ones.
  void StartConflictingWrites() {
    const std::string new_path = paths_.GenerateFilePath();
    for (int count = 0; count < 3; ++count) CreateFile(new_path);
    const std::string old_path = paths_.SelectFile();
    world_.clients().Delete(old_path);
    RenameFile(old_path);
  }

  PathGenerator paths_{world_};
  std::vector<std::function<void()>> operations_;
};

const FeatureRegistration<FileWorkload> kRegistration("files", 1);

}  // namespace
}  // namespace ridgeway::simulation
