#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"
#include "simulation/combinations/procedures.h"

namespace ridgeway::simulation {
namespace {

// Attributes, links, seals and listings by page, on the paths of the other workloads. Each write
// derives all its attributes from one number, so any reader can tell a torn or a damaged block.
class DatasetVersions final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    world_.observer().shard_changed.Subscribe(this, &DatasetVersions::CheckSealedEntries);
    world_.clients().call_ended.Subscribe([this](const CallRecord& call) {
      if (const auto* entry = std::any_cast<Entry>(&call.value)) CheckEntry(call.path, *entry);
    });
  }

  void RunActivePhase(Actor& actor) override {
    const bool seals = random_.GenerateBool(0.8);
    const Duration mean_interval = Choose<Duration>({15ms, 60ms});
    while (WaitForNextAction(actor, mean_interval)) {
      if (seals && random_.GenerateBool(0.08)) {
        ChangeSeal(actor);
      } else if (random_.GenerateBool(0.1)) {
        CheckPages(actor, paths_.SelectDirectory());
      } else if (random_.GenerateBool(0.2)) {
        CreateLink(paths_.GenerateFilePath());
      } else {
        UpdateAttributes(random_.GenerateBool(0.5) ? paths_.SelectDirectory()
                                                   : paths_.SelectFile());
      }
    }
  }

  // The procedures of other features remove files.
  void CompleteProcedures(Actor& actor) override { UnsealAllTrees(world_, actor); }

  // A boundary's lookup reads its first fragment, and its parent's listing reads its entry.
  void CheckFinalState(Actor& actor) override {
    std::set<std::string> directories = {"/"};
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (entry.is_directory && !IsTrashPath(entry.path)) directories.insert(entry.path);
    });
    for (const std::string& directory : directories) {
      for (const auto& [name, entry] : ReadPages(actor, directory, {}).value_or(EntryPage())) {
        if (!entry.is_directory()) continue;
        const CallRecord lookup = World::AwaitCall(actor, [&, &name = name](const auto& done) {
          world_.clients().Lookup(JoinPath(directory, name), done);
        });
        if (lookup.status.ok() && lookup.GetValue<Entry>() != entry) {
          world_.Fail("the lookup of {} differs from its parent's listing", lookup.path);
        }
      }
    }
  }

 private:
  static Attributes MakeAttributes(uint32_t number) {
    return {
        .mode = number % (kMaxMode + 1),
        .uid = number,
        .user_attributes = {{{"padding", std::string(number % 7 == 0 ? 1000 : number % 20, 'x')}}}};
  }

  void CheckEntry(std::string_view path, const Entry& entry) {
    Attributes attributes = entry.GetAttributes();
    attributes.link_target.reset();
    attributes.is_shared = false;
    if (attributes.uid && attributes != MakeAttributes(*attributes.uid)) {
      world_.Fail("{} has attributes that no write has set together", path);
    }
    // A recovery may issue a directory's version again.
    if (entry.is_directory() && HasRecovered()) return;
    const auto known =
        blocks_.emplace(std::pair(entry.id, entry.version), entry.attribute_block).first;
    if (known->second != entry.attribute_block) {
      world_.Fail("version {} of {} has had two sets of attributes", entry.version, path);
    }
  }

  bool HasRecovered() {
    return std::ranges::any_of(world_.observer().shards(),
                               [](const auto& item) { return item.second.incarnation() > 0; });
  }

  void CreateLink(const std::string& path) {
    CreateOptions options{.attributes = MakeAttributes(++write_count_)};
    options.attributes.link_target = paths_.SelectDirectory();
    world_.clients().StartCall(
        {.operation = "create", .path = path}, {},
        [&](AsyncClient& client, const auto& done) { client.Create(path, options, done); });
  }

  void UpdateAttributes(const std::string& path) {
    const UpdateOptions options{.attributes = MakeAttributes(++write_count_)};
    world_.clients().StartCall(
        {.operation = "update_attributes", .path = path}, {},
        [&](AsyncClient& client, const auto& done) { client.Update(path, options, done); });
  }

  // Few trees are sealed at a time, so that the other workloads go on.
  void ChangeSeal(Actor& actor) {
    const std::vector<std::string> sealed_paths = ListSealedPaths(world_);
    if (random_.GenerateBelow(3) < sealed_paths.size())
      return UnsealTree(world_, actor, ChooseFrom(sealed_paths));
    const std::string path = paths_.SelectSubdirectory();
    world_.clients().StartCall(
        {.operation = "seal_tree", .path = path},
        [](const CallRecord& call) {
          if (call.status.ok()) RIDGEWAY_COVER("combination.tree_sealed");
        },
        [&](AsyncClient& client, const auto& done) { client.SealTree(path, done); });
  }

  // Returns nothing after an error.
  std::optional<EntryPage> ReadPages(Actor& actor, const std::string& path,
                                     ListPageOptions options) {
    EntryPage entries;
    do {
      const CallRecord call = World::AwaitCall(actor, [&](const auto& done) {
        world_.clients().StartCall({.operation = "list_page", .path = path}, done,
                                   [&](AsyncClient& client, const auto& callback) {
                                     client.ListPage(path, options, callback);
                                   });
      });
      if (!call.status.ok()) return std::nullopt;
      const auto& page = call.GetValue<DirectoryPage>();
      entries.insert(entries.end(), page.entries.begin(), page.entries.end());
      options.cursor = page.cursor;
    } while (!options.cursor.empty());
    for (const auto& [name, entry] : entries) CheckEntry(JoinPath(path, name), entry);
    return entries;
  }

  // Each page comes through another client.
  void CheckPages(Actor& actor, const std::string& path) {
    std::set<std::string> names;
    for (uint32_t index = 0; index < 2; ++index) {
      for (const NamedEntry& child :
           ReadPages(actor, path, {.limit = 3, .part = {index, 2}}).value_or(EntryPage())) {
        if (!names.insert(child.name).second)
          world_.Fail("the pages of {} repeat {}", path, child.name);
      }
    }
  }

  // Returns the seal that `shard` has for the entries of the directory `path`, or 0.
  static uint64_t FindSealId(const ShardView& shard, std::string_view path) {
    uint64_t seal_id = 0;
    for (const pb::Partition& partition : shard.partitions) {
      const Entry directory{.attribute_block = partition.directory_attribute_block()};
      if (HasPathPrefix(path, partition.route().prefix())) {
        seal_id = std::max({seal_id, partition.seal_id(), directory.GetSealId().value_or(0)});
      }
    }
    return seal_id;
  }

  // While a shard has a seal before and after a step, no file below it is new or has another size.
  // Only a migration brings or takes files, and it changes the partitions.
  void CheckSealedEntries(const ShardView& before, const ShardView& after) {
    const auto get_version = [](const pb::Partition& partition) {
      return partition.route().version();
    };
    if (before.is_offline() || after.is_offline() || before.incarnation() != after.incarnation() ||
        !std::ranges::equal(before.partitions, after.partitions, {}, get_version, get_version)) {
      return;
    }
    // Such an import commits and merges in one step, so the partitions look unchanged.
    std::set<EntryId> merged_ids;
    for (const auto& [id, view] : before.intents) {
      if (!view.intent.staged().merges_into_parent() || after.intents.contains(id)) continue;
      for (const auto& [entry_id, entry] : view.incoming_entries) merged_ids.insert(entry_id);
    }
    const auto check_entries = [&](const ShardView& shard, const ShardView& other) {
      for (const auto& [id, entry] : shard.SelectEntries(after.changed_ids)) {
        if (merged_ids.contains(id) && !before.entries.contains(id)) continue;
        const auto found = other.entries.find(id);
        if ((found == other.entries.end() || found->second.path != entry.path ||
             found->second.size != entry.size) &&
            FindSealId(shard, GetParentPath(entry.path)) != 0) {
          return world_.Fail("{} has changed in a sealed tree on shard {}", entry.path, shard.id);
        }
      }
    };
    check_entries(before, after);
    check_entries(after, before);
  }

  PathGenerator paths_{world_};
  uint32_t write_count_ = 0;
  std::map<std::pair<EntryId, uint64_t>, std::string> blocks_;  // By id and version.
};

const FeatureRegistration<DatasetVersions> kRegistration("dataset_versions", 0.4);

}  // namespace
}  // namespace ridgeway::simulation
