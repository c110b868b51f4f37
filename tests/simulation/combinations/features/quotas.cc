#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

// Sets limits near the present usage on the directories of the other workloads, and reads them.
class QuotaWorkload final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    for (int count = 0; count < 2; ++count) SetQuota(SelectDirectory());
    const double change_probability = Choose({0.01, 0.04, 0.2});
    while (WaitForNextAction(actor, 80ms)) {
      if (random_.GenerateBool(change_probability)) {
        ChangeQuota();
      } else if (random_.GenerateBool(0.1)) {
        world_.WaitForShardStep(actor, 100ms);
        world_.RunCommand(actor, "quota ls --timeout 0.3");
      } else {
        world_.clients().GetQuota(ChooseFrom(quota_paths_));
      }
    }
  }

 private:
  std::string SelectDirectory() {
    if (random_.GenerateBool(0.15)) return "/";
    return random_.GenerateBool(0.5) ? GetTopDirectory(random_.GenerateBelow(kTopDirectoryCount))
                                     : paths_.SelectDirectory();
  }

  void ChangeQuota() {
    if (quota_paths_.size() < 6 && random_.GenerateBool(0.4)) return SetQuota(SelectDirectory());
    const std::string path = ChooseFrom(quota_paths_);
    if (random_.GenerateBool(0.7)) return SetQuota(path);
    world_.clients().StartCall(
        {"clear_quota", path}, {},
        [&](AsyncClient& client, const auto& callback) { client.ClearQuota(path, callback); });
  }

  void SetQuota(const std::string& path) {
    uint64_t entry_count = 0;
    uint64_t size_bytes = 0;
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (!HasPathPrefix(entry.path, path) || IsTrashPath(entry.path)) return;
      ++entry_count;
      size_bytes += entry.size;
    });
    QuotaLimits limits;
    if (random_.GenerateBool(0.3))
      limits.size_bytes = random_.GenerateBetween(size_bytes / 2, size_bytes + 5000);
    if (!limits.size_bytes || random_.GenerateBool(0.3)) {
      limits.entry_count = random_.GenerateBetween(entry_count / 2, entry_count + 10);
    }
    quota_paths_.insert(path);
    world_.clients().SetQuota(path, limits);
  }

  PathGenerator paths_{world_};
  std::set<std::string> quota_paths_;  // Former ones too.
};

const FeatureRegistration<QuotaWorkload> kRegistration("quotas", 0.5);

}  // namespace
}  // namespace ridgeway::simulation
