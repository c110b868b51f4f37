#include <fstream>

#include "base/check.h"
#include "base/path.h"
#include "runtime/security/certificate_authority.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/object_store.h"
#include "simulation/combinations/path_generator.h"

namespace ridgeway::simulation {
namespace {

constexpr uint32_t kUntrackedServer = 4;

// A credential with write grants, and without the admin role, imports files with the objects of
// existing ones. An update also takes the objects from those. Some imports are killed.
class WriterImports final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    IssueCredential(actor);
    while (WaitForNextAction(actor, 500ms)) {
      const bool is_update = random_.GenerateBool(0.6);
      const std::string file_name = world_.CreateFileName();
      if (WriteInput(file_name, is_update)) ImportFile(actor, file_name, is_update);
    }
  }

 private:
  void IssueCredential(Actor& actor) {
    Principal principal{"writer", Role::kClient};
    for (size_t index = 0; index < kTopDirectoryCount; ++index)
      principal.grants.push_back({GetTopDirectory(index), Access::kWrite});
    const std::string path = world_.CreateFileName();
    RIDGEWAY_CHECK(SaveCredentials(*CertificateAuthority::Create()->Issue(principal), path).ok());
    actor.SetCredential(std::move(principal), path);
  }

  // Returns false if it has found no file with an object.
  bool WriteInput(const std::string& file_name, bool is_update) {
    const std::set<std::string> sources = {paths_.SelectFile(), paths_.SelectFile()};
    std::string lines;
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (!sources.contains(entry.path) || entry.objects.size() != 1 || entry.is_shared) return;
      const std::string name = fmt::format("{}import-{}", kDuplicatePrefix, ++file_count_);
      lines += fmt::format("{},1,{}:{}\n", JoinPath(paths_.SelectDirectory(), name), kTrackedServer,
                           entry.objects.front());
      if (is_update)
        lines += fmt::format("{},1,{}:{}\n", entry.path, kUntrackedServer, file_count_);
    });
    std::ofstream(file_name) << "path,size,locations\n" << lines;
    return !lines.empty();
  }

  void ImportFile(Actor& actor, const std::string& file_name, bool is_update) {
    const std::string command =
        fmt::format("import {} --threads 1 --timeout 2{}", file_name, is_update ? " --update" : "");
    if (random_.GenerateBool(0.4)) {
      world_.RunCommand(actor, command, world_.CreateTimeout(random_.GenerateDuration({}, 40ms)));
    } else if (world_.RunCommand(actor, command).has_succeeded()) {
      RIDGEWAY_COVER("combination.writer_imported");
    }
  }

  PathGenerator paths_{world_};
  int file_count_ = 0;
};

const FeatureRegistration<WriterImports> kRegistration("writer_imports", 0.3);

}  // namespace
}  // namespace ridgeway::simulation
