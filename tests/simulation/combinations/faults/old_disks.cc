#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/file_copy_log.h"

namespace ridgeway::simulation {
namespace {

// Replaces the disks of several nodes with earlier file copies, or rolls them back at block level.
// A majority of file copies waits until the originals return. The fault model excludes a majority
// of rollbacks.
class OldDisks final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override { file_copies_ = &world_.GetModel<FileCopyLog>(); }

  void RunActivePhase(Actor& actor) override {
    SimulatedCluster& cluster = world_.cluster();
    while (WaitForNextAction(actor, 1s)) {
      std::map<size_t, std::pair<NodeId, DiskImage>> images;
      for (int count = 0; count < 3; ++count) {
        const size_t index = random_.GenerateBelow(cluster.GetNodeCount());
        if (const ClusterMember* node = cluster.FindMember(index))
          images[index] = {node->id(), cluster.GetMachine(index).GetDisk().CopyImage()};
      }
      const VoterSets former_voters = ListVoters();
      if (!WaitForNextAction(actor, 3s) || !world_.TryBeginExclusiveFault()) continue;
      world_.ForbidOtherFaults();
      const bool spares_majorities = random_.GenerateBool(0.7);
      std::set<size_t> indexes;
      for (const auto& [index, image] : images) {
        indexes.insert(index);
        if (cluster.FindIndex(image.first) != index ||
            (spares_majorities && !LeavesAllMajorities(indexes, ListVoters())))
          indexes.erase(index);
      }
      const bool has_majority = !LeavesAllMajorities(indexes, ListVoters());
      const bool may_roll_back = !has_majority && LeavesAllMajorities(indexes, former_voters);
      std::map<size_t, DiskImage> originals;
      for (const size_t index : indexes) {
        const bool is_file_copy = !may_roll_back || random_.GenerateBool(0.5);
        if (is_file_copy) file_copies_->nodes.insert(images[index].first);
        originals[index] = ReplaceDisk(index, images[index].second, is_file_copy);
      }
      if (has_majority) {
        RIDGEWAY_COVER("combination.majority_of_file_copies");
        actor.Sleep(random_.GenerateDuration(1s, 6s));
        for (const auto& [index, image] : originals)
          ReplaceDisk(index, image, /*is_file_copy=*/false);
      }
      if (indexes.size() > 1) RIDGEWAY_COVER("combination.several_old_disks");
      while (world_.SleepWhileActive(actor, 2s) && !world_.IsSettled()) {
      }
      world_.EndExclusiveFault();
    }
  }

 private:
  using VoterSets = std::vector<std::set<size_t>>;

  VoterSets ListVoters() {
    VoterSets groups;
    for (GroupId group = kControllerGroup; group <= world_.observer().shards().size(); ++group) {
      groups.push_back(world_.FindVoterIndexes(group));
    }
    return groups;
  }

  static bool LeavesAllMajorities(const std::set<size_t>& indexes, const VoterSets& groups) {
    for (const std::set<size_t>& voters : groups) {
      if (2 * std::ranges::count_if(indexes,
                                    [&](size_t index) { return voters.contains(index); }) >=
          std::ssize(voters))
        return false;
    }
    return true;
  }

  // Returns the former contents.
  DiskImage ReplaceDisk(size_t index, const DiskImage& image, bool is_file_copy) {
    world_.Trace("node index {} gets an old {}", index, is_file_copy ? "file copy" : "disk");
    const FaultTable::FaultId crash = world_.faults().CrashNode(index);
    Disk& disk = world_.cluster().GetMachine(index).GetDisk();
    DiskImage original = disk.CopyImage();
    is_file_copy ? disk.RestoreCopy(image) : disk.RollBack(image);
    world_.faults().EndFault(crash);
    return original;
  }

  FileCopyLog* file_copies_ = nullptr;
};

const FeatureRegistration<OldDisks> kRegistration("old_disks", 0.25);

}  // namespace
}  // namespace ridgeway::simulation
