#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// Replaces the disks of several nodes with earlier file copies, or rolls them back at block level.
// Each group keeps a majority of intact voters, which run. The fault model excludes the rest.
class OldDisks final : public Feature {
 public:
  using Feature::Feature;

  void RunActivePhase(Actor& actor) override {
    SimulatedCluster& cluster = world_.cluster();
    while (WaitForNextAction(actor, 1s)) {
      std::map<size_t, std::pair<NodeId, DiskImage>> images;
      for (int count = 0; count < 3; ++count) {
        const size_t index = random_.GenerateBelow(cluster.GetNodeCount());
        if (const ClusterMember* node = cluster.FindMember(index))
          images[index] = {node->id(), cluster.GetMachine(index).GetDisk().CopyImage()};
      }
      if (!WaitForNextAction(actor, 3s) || !world_.TryBeginExclusiveFault()) continue;
      world_.ForbidOtherFaults();
      std::set<size_t> indexes;
      for (const auto& [index, image] : images) {
        indexes.insert(index);
        if (cluster.FindIndex(image.first) != index || !LeavesAllMajorities(indexes))
          indexes.erase(index);
      }
      for (const size_t index : indexes) ReplaceDisk(index, images[index].second);
      if (indexes.size() > 1) RIDGEWAY_COVER("combination.several_old_disks");
      while (world_.SleepWhileActive(actor, 2s) && !world_.IsSettled()) {
      }
      world_.EndExclusiveFault();
    }
  }

 private:
  bool LeavesAllMajorities(const std::set<size_t>& indexes) {
    for (GroupId group = kControllerGroup; group <= world_.observer().shards().size(); ++group) {
      const std::set<size_t> voters = world_.FindVoterIndexes(group);
      if (2 * std::ranges::count_if(indexes,
                                    [&](size_t index) { return voters.contains(index); }) >=
          std::ssize(voters))
        return false;
    }
    return true;
  }

  void ReplaceDisk(size_t index, const DiskImage& image) {
    const bool is_file_copy = random_.GenerateBool(0.5);
    world_.Trace("node index {} gets an old {}", index, is_file_copy ? "file copy" : "disk");
    const FaultTable::FaultId crash = world_.faults().CrashNode(index);
    Disk& disk = world_.cluster().GetMachine(index).GetDisk();
    is_file_copy ? disk.RestoreCopy(image) : disk.RollBack(image);
    world_.faults().EndFault(crash);
  }
};

const FeatureRegistration<OldDisks> kRegistration("old_disks", 0.25);

}  // namespace
}  // namespace ridgeway::simulation
