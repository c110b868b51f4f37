#include <fmt/ranges.h>

#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/quota_usage.h"

namespace ridgeway::simulation {
namespace {

// A series of teams, each with a quota of its own and a few patterns of use that keep it near its
// limit: the mixed workload seldom stays there for as long as the shards may take to react.
class QuotaTeams final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    for (int number = 0; world_.IsActive(); ++number) {
      root_ = fmt::format("/q{}", number);
      const bool has_outage =
          outage_count_ < 2 && random_.GenerateBool(0.5) && world_.TryBeginExclusiveFault();
      if (has_outage) world_.ForbidOtherFaults();
      CreateTeam(actor, /*spans_shards=*/has_outage || random_.GenerateBool(0.7));
      if (has_outage) {
        RunOutage(actor);
        world_.EndExclusiveFault();
      } else {
        const auto pattern = Choose({&QuotaTeams::RenameWithinTeam, &QuotaTeams::AlternateShards,
                                     &QuotaTeams::RenameIntoTeam,
                                     &QuotaTeams::ChangeDuringMigration, &QuotaTeams::RenameTeam});
        const Duration end = world_.GetRunningTime() + random_.GenerateDuration(1s, 4s);
        while (world_.IsActive() && world_.GetRunningTime() < end) (this->*pattern)(actor);
      }
      for (const char* suffix : {"", "-outside", "-renamed"})
        world_.clients().RemoveTree(root_ + suffix, /*is_permanent=*/true);
    }
  }

 private:
  std::string SelectSubdirectory() { return root_ + Choose({"/a", "/b", "/c"}); }
  std::string GenerateFilePath(const std::string& directory) {
    return fmt::format("{}/f{}", directory, ++file_count_);
  }

  std::string FormatMigration(const std::string& path) {
    return fmt::format("admin migrate {} --timeout 1 --to {}", path,
                       random_.GenerateBetween(kFirstShard, world_.observer().shards().size()));
  }

  std::vector<std::string> ListFiles(const std::string& directory) {
    std::vector<std::string> paths;
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (!entry.is_directory && IsBelowQuota(entry.path, directory)) paths.push_back(entry.path);
    });
    return paths;
  }

  std::string SelectFile(const std::string& directory) {
    const std::vector<std::string> paths = ListFiles(directory);
    return paths.empty() ? GenerateFilePath(directory) : ChooseFrom(paths);
  }

  void CreateFiles(const std::string& directory, uint64_t count) {
    for (; count > 0; --count)
      world_.clients().CreateFile(GenerateFilePath(directory), /*replaces=*/false,
                                  /*padding_count=*/0);
  }

  void SetLimit(Actor& actor, uint64_t entry_count) {
    World::AwaitCall(actor, [&](const auto& done) {
      world_.clients().SetQuota(root_, {.entry_count = entry_count}, done);
    });
  }

  void CreateTeam(Actor& actor, bool spans_shards) {
    for (const std::string_view suffix : {"", "/a", "/b", "/c", "-outside"}) {
      const std::string path = root_ + std::string(suffix);
      World::AwaitCall(actor, [&](const auto& done) { world_.clients().Mkdir(path, done); });
      if (!suffix.starts_with('/') || (spans_shards && random_.GenerateBool(0.8)))
        world_.RunCommand(actor, FormatMigration(path));
    }
    const uint64_t initial_count = Choose({2, 8, 24});
    CreateFiles(root_ + "/a", initial_count);
    actor.Sleep(20ms);
    limit_ = 3 + initial_count + Choose<uint64_t>({0, 1, initial_count * 3 / 4});
    SetLimit(actor, limit_);
  }

  void RenameWithinTeam(Actor& actor) {
    if (random_.GenerateBool(0.15)) world_.clients().GetQuota(root_);
    if (random_.GenerateBool(0.1)) CreateFiles(SelectSubdirectory(), 1);
    const std::string path = SelectFile(root_);
    world_.clients().Rename(path, GenerateFilePath(SelectSubdirectory()), /*replaces=*/false);
    actor.Sleep(random_.GenerateDuration({}, 15ms));
  }

  // No instant has both files, but the replies of two shards can.
  void AlternateShards(Actor& actor) {
    if (random_.GenerateBool(0.3)) world_.clients().GetQuota(root_);
    if (random_.GenerateBool(0.5)) {
      world_.simulator().GetNetwork().StallDelivery(ChooseFrom(world_.cluster().GetAddresses()),
                                                    10ms);
    }
    World::AwaitCall(actor,
                     [&](const auto& done) { world_.clients().Delete(SelectFile(root_), done); });
    CreateFiles(SelectSubdirectory(), 1);
    actor.Sleep(random_.GenerateDuration(3ms, 15ms));
  }

  void RenameIntoTeam(Actor& actor) {
    CreateFiles(root_ + "-outside", 6);
    for (int count = 0; count < 3; ++count) world_.clients().Delete(SelectFile(root_));
    actor.Sleep(150ms);
    for (int count = 0; count < 10; ++count) {
      const std::string path = SelectFile(root_ + "-outside");
      world_.clients().Rename(path, GenerateFilePath(SelectSubdirectory()), /*replaces=*/false);
    }
    actor.Sleep(150ms);
  }

  void ChangeDuringMigration(Actor& actor) {
    world_.StartActor(
        [this, command = FormatMigration(random_.GenerateBool(0.7) ? root_ : SelectSubdirectory())](
            Actor& operator_actor) {
          operator_actor.Sleep(10ms);
          world_.RunCommand(operator_actor, command);
        });
    actor.Sleep(random_.GenerateDuration({}, 25ms));
    if (random_.GenerateBool(0.5)) {
      SetLimit(actor, limit_ + random_.GenerateBelow(5));
    } else {
      world_.RunCommand(actor, "quota ls --timeout 1");
    }
    CreateFiles(SelectSubdirectory(), 1);
    actor.Sleep(80ms);
  }

  void RenameTeam(Actor& actor) {
    const std::string new_path = root_ + "-renamed";
    ClientPool& clients = world_.clients();
    clients.GetQuota(root_);
    actor.Sleep(2ms);
    World::AwaitCall(actor, [&](const auto& done) {
      clients.Rename(root_, new_path, /*replaces=*/false, done);
    });
    clients.SetQuota(new_path, {.entry_count = ++limit_});
    CreateFiles(new_path + "/b", 1);
    actor.Sleep(100ms);
    World::AwaitCall(actor, [&](const auto& done) {
      clients.Rename(new_path, root_, /*replaces=*/false, done);
    });
    actor.Sleep(100ms);
  }

  // Creates files steadily. In some periods, deletes keep the usage low.
  void UseTeam(Actor& actor, Duration duration, bool deletes_files) {
    for (const Duration end = world_.GetRunningTime() + duration;
         world_.GetRunningTime() < end && WaitForNextAction(actor, deletes_files ? 250ms : 60ms);) {
      const std::string directory = root_ + Choose({"/b", "/c"});
      for (const std::string& path : ListFiles(directory)) {
        if (deletes_files) world_.clients().Delete(path);
      }
      CreateFiles(directory, 1);
    }
  }

  ShardId FindShard(const std::string& directory) {
    for (const auto& [id, shard] : world_.observer().shards()) {
      for (const pb::Partition& partition : shard.partitions) {
        if (partition.route().prefix() == directory) return id;
      }
    }
    return IsRootPath(directory) ? kFirstShard : FindShard(std::string(GetParentPath(directory)));
  }

  // Spares the voters of `spared_shard` as far as possible.
  void CrashMajority(ShardId shard, ShardId spared_shard) {
    const std::set<size_t> voters = world_.FindVoterIndexes(shard);
    const std::set<size_t> spared_voters = world_.FindVoterIndexes(spared_shard);
    std::vector<size_t> indexes(voters.begin(), voters.end());
    std::ranges::stable_sort(indexes, {},
                             [&](size_t index) { return spared_voters.contains(index); });
    indexes.resize(indexes.size() / 2 + 1);
    world_.Trace("crashing node indexes {} of shard {}", indexes, shard);
    for (const size_t index : indexes) world_.faults().CrashNode(index);
  }

  // One of the team's shards falls silent, perhaps just after a handover.
  void RunOutage(Actor& actor) {
    ++outage_count_;
    world_.ExtendActivePhase(25s);
    const bool is_set_late = random_.GenerateBool(0.15);
    if (is_set_late) world_.RunCommand(actor, "quota clear " + root_);
    UseTeam(actor, 4500ms, /*deletes_files=*/random_.GenerateBool(0.8));
    ShardId shard = FindShard(root_ + Choose({"", "/a", "/a"}));
    if (random_.GenerateBool(0.4)) {
      world_.RunCommand(actor, FormatMigration(root_ + "/a"));
      if (random_.GenerateBool(0.4)) shard = FindShard(root_ + "/a");
    }
    CrashMajority(shard, FindShard(shard == FindShard(root_) ? root_ + "/b" : root_));
    actor.Sleep(500ms);
    if (is_set_late) SetLimit(actor, limit_ + 5);
    if (const auto leader = world_.cluster().FindLeaderIndex(FindShard(root_));
        leader && random_.GenerateBool(0.4)) {
      world_.faults().EndFault(world_.faults().CrashNode(*leader));
    }
    const bool deletes_first = !is_set_late && random_.GenerateBool(0.5);
    UseTeam(actor, 5s, deletes_first);
    UseTeam(actor, 5s, !deletes_first && random_.GenerateBool(0.7));
    world_.faults().EndAllFaults();
  }

  std::string root_;
  uint64_t limit_ = 0;
  uint64_t file_count_ = 0;
  int outage_count_ = 0;
};

const FeatureRegistration<QuotaTeams> kRegistration("quota_teams", 0.45);

}  // namespace
}  // namespace ridgeway::simulation
