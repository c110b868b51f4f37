#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/file_copy_log.h"
#include "simulation/combinations/models/recovery_log.h"
#include "simulation/combinations/path_generator.h"
#include "simulation/combinations/procedures.h"

namespace ridgeway::simulation {
namespace {

constexpr int kMaxAttemptCount = 20;
// An earlier refusal may precede an election.
constexpr int kRefusalCountBeforeStoppingCopies = 3;

// Destroys most disks of a shard while its survivor lags, and then follows the manual's procedure.
// The other features go on meanwhile. The recovery is often killed, and sometimes meets new faults.
class LostMajority final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    log_ = &world_.GetModel<RecoveryLog>();
    file_copies_ = &world_.GetModel<FileCopyLog>();
    world_.observer().shard_changed.Subscribe(
        [this](const ShardView& before, const ShardView& after) {
          if (before.recovery.repair_count() != after.recovery.repair_count()) ++repair_count_;
        });
  }

  void RunActivePhase(Actor& actor) override {
    while (WaitForNextAction(actor, 2s)) {
      if (!world_.TryBeginExclusiveFault()) continue;
      std::set<size_t> lost_indexes = LoseNodes(actor);
      RecoverGroups(actor, lost_indexes);
      if (random_.GenerateBool(0.3)) WaitForNextAction(actor, 2s);
      ReplaceNodes(actor, lost_indexes);
      world_.EndExclusiveFault();
    }
  }

 private:
  std::set<size_t> LoseNodes(Actor& actor) {
    const ShardId shard = world_.WaitForShardStep(actor, random_.GenerateBool(0.7) ? 1s : 0s);
    std::set<size_t> survivors = {ChooseFrom(world_.FindVoterIndexes(shard))};
    if (random_.GenerateBool(0.3))
      survivors = {world_.cluster().FindLeaderIndex(shard).value_or(0)};
    if (random_.GenerateBool(0.9)) DetachNode(actor, *survivors.begin());
    // Another shard's survivor then lags by another amount.
    const size_t other_index = random_.GenerateBelow(world_.cluster().GetNodeCount());
    if (!world_.FindVoterIndexes(shard).contains(other_index) &&
        !world_.faults().IsRetired(other_index)) {
      if (random_.GenerateBool(0.15)) survivors.clear();
      survivors.insert(other_index);
      if (random_.GenerateBool(0.5)) DetachNode(actor, other_index);
    }
    if (random_.GenerateBool(0.5)) world_.WaitForShardStep(actor, 1s);
    std::set<size_t> lost_indexes = world_.FindVoterIndexes(shard);
    for (const size_t index : survivors) lost_indexes.erase(index);
    world_.Trace("losing node indexes {} of shard {}", lost_indexes, shard);
    for (const size_t index : lost_indexes) world_.faults().RetireNode(index);
    return lost_indexes;
  }

  void DetachNode(Actor& actor, size_t index) {
    const uint64_t choice = random_.GenerateBelow(5);
    world_.Trace("detaching node index {} by method {}", index, choice);
    FaultTable& faults = world_.faults();
    choice == 0  ? faults.PauseNode(index)
    : choice < 3 ? faults.CrashNode(index)
                 : faults.IsolateNodes({index});
    WaitForNextAction(actor, Choose<Duration>({20ms, 500ms, 2s, 2s, 4s}));
  }

  std::set<GroupId> ListLeaderlessGroups() {
    Result<pb::StatusReply> status = world_.FetchStatus();
    for (int attempt = 0; attempt < 10 && !status.ok(); ++attempt) status = world_.FetchStatus();
    if (status.ok()) world_.Trace("status: {}", status->ShortDebugString());
    std::set<GroupId> groups;
    if (!status.ok() || !status->controller_available()) groups.insert(kControllerGroup);
    if (!status.ok()) return groups;
    for (const pb::GroupStatus& shard : status->shards()) {
      if (shard.leader() == kNoNode) groups.insert(shard.id());
    }
    return groups;
  }

  void RecoverGroups(Actor& actor, std::set<size_t>& lost_indexes) {
    world_.ForbidOtherFaults();
    actor.AddSeeds(world_.cluster().GetAddresses());  // Its first ones may all be lost.
    for (const size_t index : lost_indexes) {
      if (random_.GenerateBool(0.2)) StartWithEmptyDisk(index);
    }
    actor.Sleep(FaultTable::kMaxMessageDelay);
    std::set<std::string> flags;
    CommandRecord command;
    int refusal_count = 0;
    for (int attempt = 0; attempt < kMaxAttemptCount && !world_.has_failed(); ++attempt) {
      std::set<GroupId> groups = ListLeaderlessGroups();
      if (groups.empty() && IsFinalRun(command)) return CompleteRecovery();
      if (groups.size() > 1 && attempt < 2 && random_.GenerateBool(0.15))
        groups = {*groups.begin()};
      if (groups.empty()) groups = {kFirstShard};
      command = world_.RunCommand(
          actor,
          fmt::format("admin recover-shard {} --accept-data-loss {}", fmt::join(groups, " "),
                      fmt::join(flags, " ")),
          attempt < 4 && random_.GenerateBool(0.4) ? GenerateKillCondition() : nullptr);
      for (const char* flag : {"--allow-empty", "--accept-freed-data"}) {
        if (command.exit_status == 1 && command.HasError(flag)) flags.insert(flag);
      }
      if (command.HasError("stop those whose disks are old") &&
          ++refusal_count >= kRefusalCountBeforeStoppingCopies)
        StopBlockedCopies(actor, command, lost_indexes);
      if (command.HasError("share a location")) ResolveSharedLocations(actor, attempt);
      if (command.HasError("still waiting") && !command.has_succeeded() &&
          Now() > command.start_time + 100s)
        break;
      if (!command.exit_status) RIDGEWAY_COVER("combination.recovery_killed");
      if (!command.exit_status && random_.GenerateBool(0.3)) RestartRandomNode(actor);
      actor.Sleep(command.exit_status == 1 ? 100ms * (1 + attempt) : 20ms);
    }
    world_.Fail("the recovery did not complete: {}", command.errors);
  }

  // A former file copy votes in a new replica only after its peers have verified it, so a shard can
  // have a majority that answers and no leader. Stops such nodes of the shard that `refusal` names,
  // and adds them to `lost_indexes`. A node that was never copied stays, and so fails the seed.
  void StopBlockedCopies(Actor& actor, const CommandRecord& refusal,
                         std::set<size_t>& lost_indexes) {
    if (file_copies_->nodes.empty()) return;
    const Result<pb::StatusReply> status = world_.FetchStatus();
    if (!status.ok()) return;
    for (const pb::NodeStatus& node : status->nodes()) {
      const std::optional<size_t> index = world_.cluster().FindIndex(node.id());
      if (!index || !node.is_blocked_as_copy() || !file_copies_->nodes.contains(node.id()) ||
          !IsVoterOfRefusedGroup(*index, refusal) || !lost_indexes.insert(*index).second)
        continue;
      world_.Trace("stopping node index {}, which is blocked as a copy", *index);
      world_.faults().RetireNode(*index);
      actor.Sleep(FaultTable::kMaxMessageDelay);
    }
  }

  bool IsVoterOfRefusedGroup(size_t index, const CommandRecord& refusal) {
    for (GroupId group = kControllerGroup; group <= world_.observer().shards().size(); ++group) {
      if (refusal.HasError(fmt::format("shard {} has not lost its majority", group)))
        return world_.FindVoterIndexes(group).contains(index);
    }
    return false;
  }

  static bool IsFinalRun(const CommandRecord& command) {
    if (!command.has_succeeded()) return command.HasError("needs no recovery");
    return nlohmann::json::parse(command.output).at("leaderless_shards").empty();
  }

  // A run waits for the lost nodes most of the time, so a random delay seldom hits a repair.
  std::function<bool()> GenerateKillCondition() {
    if (random_.GenerateBool(0.25)) return world_.CreateTimeout(random_.GenerateDuration({}, 5s));
    return [this, end = repair_count_ + random_.GenerateBetween(1, 12)] {
      return repair_count_ >= end;
    };
  }

  void RestartRandomNode(Actor& actor) {
    world_.faults().EndFault(
        world_.faults().CrashNode(random_.GenerateBelow(world_.cluster().GetNodeCount())));
    actor.Sleep(1s);
  }

  // The operator may first move a file, add a node or just repeat the command.
  void ResolveSharedLocations(Actor& actor, int attempt) {
    RIDGEWAY_COVER("combination.recovery_found_shared_location");
    if (attempt > 6 || random_.GenerateBool(0.4)) return RemoveSharingFiles(world_, actor);
    if (world_.cluster().GetNodeCount() < World::kMaxNodeCount && random_.GenerateBool(0.5))
      world_.cluster().AddNode();
    actor.Sleep(random_.GenerateDuration({}, 3s));
    for (const auto& [object, paths] : world_.observer().FindSharedObjects()) {
      for (const std::string& path : paths)
        world_.clients().Rename(path, paths_.GenerateFilePath(), /*replaces=*/false);
    }
  }

  void CompleteRecovery() {
    world_.observer().DropShardsAbove(world_.FindNewestMap()->GetShardCount());
    if (log_->current().includes_controller) RIDGEWAY_COVER("combination.controller_recovered");
    if (log_->current().accepts_freed_data)
      RIDGEWAY_COVER("combination.recovery_accepted_freed_data");
    RIDGEWAY_COVER("combination.recovery_completed");
    log_->CompleteRecovery();
  }

  void StartWithEmptyDisk(size_t index) {
    world_.cluster().GetMachine(index).GetDisk().Erase();
    world_.faults().ReinstateNode(index);
  }

  // A lost node that returns with its disk exits at its first contact, and then joins as a new one.
  // Together they would be the majority that the manual forbids to run.
  void ReplaceNodes(Actor& actor, const std::set<size_t>& lost_indexes) {
    for (const size_t index : lost_indexes) {
      if (!world_.faults().IsRetired(index) || world_.has_failed()) continue;
      random_.GenerateBool(0.7) ? StartWithEmptyDisk(index) : world_.faults().ReinstateNode(index);
      actor.Sleep(600ms);
    }

    std::vector<std::string> paths;
    world_.observer().VisitEntries([&](const ShardView&, EntryId, const EntryView& entry) {
      if (IsInLostAndFound(entry.path) && IsRootPath(GetParentPath(entry.path)))
        paths.push_back(entry.path);
    });
    for (const std::string& path : paths) {
      if (random_.GenerateBool(0.5)) world_.clients().RemoveTree(path, /*is_permanent=*/true);
    }
  }

  PathGenerator paths_{world_};
  RecoveryLog* log_ = nullptr;
  const FileCopyLog* file_copies_ = nullptr;
  uint64_t repair_count_ = 0;
};

const FeatureRegistration<LostMajority> kRegistration("lost_majority", 0.55);

}  // namespace
}  // namespace ridgeway::simulation
