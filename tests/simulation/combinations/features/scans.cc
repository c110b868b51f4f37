#include <nlohmann/json.hpp>

#include "base/path.h"
#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

constexpr std::string_view kRootPath = "/scans/root";
constexpr std::array kParentPaths = {"/scans/root/a", "/scans/root/b", "/scans/root/b/c"};
constexpr int kMovingDirectoryCount = 6;

// Renames and migrates the directories of a tree of its own, in which each of `du` and `find` must
// count every entry once.
class Scans final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    // A recovery can lose entries, and a restore of a whole backup can repeat them.
    world_.command_started.Subscribe([this](const CommandRecord& command) {
      is_count_known_ &= !command.HasArgument("recover-shard") &&
                         (!command.HasArgument("restore") || command.HasArgument("--path"));
    });
  }

  void PrepareCluster(Actor& actor) override {
    std::vector<std::string> paths = {"/scans", std::string(kRootPath)};
    paths.insert(paths.end(), kParentPaths.begin(), kParentPaths.end());
    for (int index = 0; index < kMovingDirectoryCount; ++index) {
      paths.push_back(fmt::format("{}/d{}", kParentPaths[0], index));
      paths.push_back(paths.back() + "/child");
    }
    for (const std::string& path : paths) {
      const auto create = [&](const auto& done) { world_.clients().Mkdir(path, done); };
      is_count_known_ &= World::AwaitCall(actor, create).status.ok();
    }
    entry_count_ = paths.size() - 2;
  }

  void RunActivePhase(Actor& actor) override {
    int running_count = 2;
    world_.StartActor([&](Actor& user) {
      while (WaitForNextAction(user, 20ms)) RenameDirectory(user);
      --running_count;
    });
    world_.StartActor([&](Actor& administrator) {
      while (WaitForNextAction(administrator, 700ms)) Repartition(administrator);
      --running_count;
    });
    while (WaitForNextAction(actor, 700ms)) CountEntries(actor);
    while (running_count > 0) actor.Sleep(500ms);
  }

  void CheckFinalState(Actor& actor) override {
    if (is_count_known_ && !CountEntries(actor)) world_.Fail("a scan of {} failed", kRootPath);
  }

 private:
  void RenameDirectory(Actor& actor) {
    const std::string name = fmt::format("d{}", random_.GenerateBelow(kMovingDirectoryCount));
    const std::string source = JoinPath(ChooseFrom(kParentPaths), name);
    const std::string destination = JoinPath(ChooseFrom(kParentPaths), name);
    World::AwaitCall(actor, [&](const auto& done) {
      world_.clients().Rename(source, destination, /*replaces=*/false, done);
    });
  }

  void Repartition(Actor& actor) {
    const std::string_view path = random_.GenerateBool(0.6)
                                      ? ChooseFrom(kParentPaths)
                                      : Choose<std::string_view>({"/scans", kRootPath});
    const uint64_t shard = random_.GenerateBetween(kFirstShard, world_.observer().shards().size());
    const std::string command = Choose({fmt::format("admin migrate {} --to {}", path, shard),
                                        fmt::format("admin split {} --fragments 2", path),
                                        fmt::format("admin merge {}", path)});
    world_.RunCommand(actor, command + " --timeout 1");
  }

  // Returns false if the command fails.
  bool CountEntries(Actor& actor) {
    const bool lists_entries = random_.GenerateBool(0.5);
    const CommandRecord command = world_.RunCommand(
        actor, fmt::format("{} {} --timeout 2", lists_entries ? "find" : "du", kRootPath));
    if (!command.has_succeeded()) return false;
    const nlohmann::json result = nlohmann::json::parse(command.output);
    const size_t count = lists_entries ? result.size() : result.at("directory_count").get<size_t>();
    RIDGEWAY_COVER("combination.subtree_scanned");
    if (is_count_known_ && count != entry_count_)
      world_.Fail("a scan counted {} of {} entries: {}", count, entry_count_, command.output);
    return true;
  }

  size_t entry_count_ = 0;
  bool is_count_known_ = true;
};

const FeatureRegistration<Scans> kRegistration("scans", 0.4);

}  // namespace
}  // namespace ridgeway::simulation
