#pragma once

#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/simulated_recovery.h"

namespace ridgeway::simulation {

// The shard `lost_` owns /lost, and has two of its replicas on the nodes that the test stops. The
// shard `other_` owns the root and /other, and keeps its majority.
class LostMajorityScenario : public Scenario {
 public:
  explicit LostMajorityScenario(uint64_t snapshot_log_bytes = 1 << 20,
                                uint32_t feature_version = kFeatureVersion)
      : Scenario(/*seed=*/1, [=](size_t, NodeOptions& options) {
          options.raft.min_snapshot_log_bytes = snapshot_log_bytes;
          options.feature_versions.newest = feature_version;
        }) {
    const size_t leader_index = GetLeaderIndex(lost_);
    std::set<size_t> followers = GetReplicaIndexes(lost_);
    followers.erase(leader_index);
    survivor_index_ = *followers.begin();
    lost_indexes_ = {leader_index, *followers.rbegin()};
    while (CountLostReplicas(other_) > 1) ++other_;
    EXPECT_EQ(Wait(StartMigrate("/", other_)), ErrorCode::kOk);
    Mkdir("/other");
    MkdirOnShard("/lost", lost_);
  }

  std::set<size_t> GetReplicaIndexes(GroupId group) {
    std::set<size_t> indexes;
    for (size_t index = 0; index < cluster().GetNodeCount(); ++index) {
      if (FindGroup(index, group) != nullptr) indexes.insert(index);
    }
    return indexes;
  }

  raft::Group* FindGroup(size_t index, GroupId group) {
    ClusterMember* member = cluster().FindMember(index);
    return member == nullptr ? nullptr : member->replicas().host().FindGroup(group);
  }

  size_t CountLostReplicas(GroupId group) {
    return std::ranges::count_if(GetReplicaIndexes(group),
                                 [&](size_t index) { return lost_indexes_.contains(index); });
  }

  // The survivor misses all that follows.
  void StopSurvivor() {
    WaitUntilQuiescent();
    simulator().RunFor(200ms);
    cluster().GetMachine(survivor_index_).Kill();
  }

  void LoseMajority() {
    for (const size_t index : lost_indexes_) cluster().GetMachine(index).LosePower();
    if (!cluster().GetMachine(survivor_index_).IsRunning()) cluster().StartNode(survivor_index_);
    simulator().RunFor(1s);
  }

  void Recover() {
    const Status status = recovery_.RecoverAll();
    EXPECT_TRUE(status.ok()) << status.ToString();
  }

  void LoseMajorityAndRecover() {
    WaitUntilQuiescent();
    LoseMajority();
    Recover();
  }

  void Rename(const std::string& source, const std::string& destination) {
    EXPECT_EQ(Wait(StartRename(source, destination)), ErrorCode::kOk) << source;
  }

  EntryId GetId(const std::string& path) {
    WaitUntilQuiescent();
    EntrySlot slot;
    FindLeaderState(lost_)->name_space.FindEntry(path, slot);
    EXPECT_TRUE(slot.exists) << path;
    return slot.entry.attributes.id;
  }

  const ShardId lost_ = 2;
  ShardId other_ = kFirstShard;
  size_t survivor_index_ = 0;
  std::set<size_t> lost_indexes_;
  SimulatedRecovery recovery_{simulator(), cluster()};
};

}  // namespace ridgeway::simulation
