// Runs several groups under random faults. The state machines check safety and linearizability
// throughout, and every group must make progress once the faults end.
//
// RIDGEWAY_RAFT_FIRST_SEED and RIDGEWAY_RAFT_SEED_COUNT select other seeds.

#include <gmock/gmock.h>

#include <cstdlib>
#include <map>

#include "raft/core/membership.h"
#include "unit/raft/simulated_cluster.h"

namespace ridgeway::raft {
namespace {

constexpr NodeId kNodeCount = 5;
constexpr GroupId kGroupCount = 3;

uint64_t ReadSetting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Small limits make compaction, disk reads and flow control frequent.
Options GenerateOptions(uint64_t seed) {
  simulation::Random random(seed);
  Options options;
  options.max_append_bytes = random.GenerateBool(0.5) ? 1 : 512;
  options.max_inflight_bytes = random.GenerateBool(0.3) ? 64 : 8192;
  options.max_cached_bytes = random.GenerateBetween(0, 4096);
  options.max_apply_backlog_bytes = random.GenerateBetween(2048, 65536);
  options.min_snapshot_log_bytes = random.GenerateBetween(2048, 65536);

  return options;
}

// What a run adds to the common faults.
struct FaultProfile {
  // Voters change all the time, and the network is partitioned as a replacement starts or ends.
  bool interrupts_membership_changes = false;
  // Another disk is damaged as soon as the replicas on the previous one have their entries again.
  bool damages_many_disks = false;
  // Only their committed entries count. A group may then stop for good, but must stay safe.
  bool overlaps_damage = false;
};

class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed, FaultProfile profile = {})
      : profile_(profile),
        cluster_(seed, kNodeCount, GenerateOptions(seed)),
        random_(cluster_.GetSimulator().GetRandom()) {}

  // Returns the hash of the run's trace.
  uint64_t Run() {
    for (GroupId group = 0; group < kGroupCount; ++group) {
      initial_voters_.push_back(GenerateVoters());
      target_voters_.push_back(initial_voters_.back());
      cluster_.Bootstrap(group, initial_voters_.back());
    }
    const Duration mean_fault_gap = random_.GenerateDuration(30ms, 400ms);
    for (const TimePoint end = Now() + 12s; Now() < end;) {
      RunLoad(random_.GenerateDuration({}, 2 * mean_fault_gap));
      InjectFault();
      if (profile_.interrupts_membership_changes) {
        target_voters_[GenerateGroup()] = GenerateVoters();
        if (random_.GenerateBool(0.2)) EndFaults();
      }
      if (profile_.damages_many_disks) DamageNextDisk();
    }
    have_faults_ended_ = true;
    EndFaults();
    for (GroupId group = 0; group < kGroupCount; ++group) {
      profile_.overlaps_damage ? RunLoad(2s) : CheckProgress(group);
    }
    EXPECT_THAT(cluster_.GetFatalErrors(), testing::IsEmpty());
    return cluster_.GetSimulator().GetTraceHash();
  }

 private:
  TimePoint Now() { return cluster_.GetSimulator().Now(); }
  NodeId GenerateNode() { return random_.GenerateBetween(1, kNodeCount); }
  GroupId GenerateGroup() { return random_.GenerateBelow(kGroupCount); }

  std::vector<NodeId> GenerateVoters() {
    std::vector<NodeId> voters;
    const size_t voter_count = random_.GenerateBool(0.7) ? 3 : random_.GenerateBetween(4, 5);
    while (voters.size() < voter_count) InsertNode(voters, GenerateNode());
    return voters;
  }

  // Faults at a leader are the ones most likely to expose a bug.
  NodeId GenerateVictim() {
    const NodeId leader = cluster_.FindLeader(GenerateGroup());
    return leader != kNoNode && random_.GenerateBool(0.5) ? leader : GenerateNode();
  }

  void RunLoad(Duration duration) {
    for (const TimePoint end = Now() + duration; Now() < end;) {
      const GroupId group = GenerateGroup();
      for (NodeId node = 1; node <= kNodeCount; ++node) {
        CheckedMachine* machine = cluster_.FindStateMachine(node, group);
        if (machine == nullptr) continue;
        if (random_.GenerateBool(0.5)) machine->Propose(cluster_.MakeCommand());
        if (random_.GenerateBool(0.3)) machine->StartRead();
        StepTowardTarget(node, group);
      }
      if (profile_.damages_many_disks) UpdateRepairIndex(group);
      cluster_.GetSimulator().RunFor(random_.GenerateDuration({}, 4ms));
    }
  }

  void StepTowardTarget(NodeId node, GroupId group) {
    Group& replica = *cluster_.FindGroup(node, group);
    if (!profile_.interrupts_membership_changes || have_faults_ended_ || !replica.IsLeader()) {
      return replica.StepTowardVoters(target_voters_[group], {});
    }
    const auto is_joint = [&] {
      return cluster_.GetStatus(node, group).latest_membership.IsJoint();
    };
    const bool was_joint = is_joint();
    replica.StepTowardVoters(target_voters_[group], {{1, "a"}, {2, "a"}, {3, "b"}, {4, "b"}});
    if (is_joint() != was_joint && random_.GenerateBool(0.4)) PartitionWithOnePeer(node);
  }

  void PartitionWithOnePeer(NodeId node) {
    const NodeId peer = GenerateNode();
    std::vector<Address> side;
    std::vector<Address> other_side;
    for (NodeId other = 1; other <= kNodeCount; ++other) {
      (other == node || other == peer ? side : other_side).push_back(cluster_.GetAddress(other));
    }
    cluster_.GetNetwork().Partition(side, other_side);
  }

  void InjectFault() {
    const NodeId node = GenerateVictim();
    simulation::Machine& machine = cluster_.GetMachine(node);
    switch (random_.GenerateBelow(20)) {
      case 0:
        return machine.Kill();
      case 1:
        return machine.LosePower();
      case 2:
        return machine.Pause();
      case 3:
        return cluster_.GetNetwork().Isolate(machine.GetAddress());
      case 4:
        return cluster_.GetNetwork().BlockOneWay(machine.GetAddress(),
                                                 cluster_.GetAddress(GenerateNode()));
      case 5:
        return DegradeNetwork();
      case 6:
        machine.GetDisk().GetConditions().is_stalled = true;
        return;
      case 7:
        machine.GetDisk().GetConditions().max_latency = random_.GenerateDuration(1ms, 60ms);
        return;
      case 8:
        target_voters_[GenerateGroup()] = GenerateVoters();
        return;
      case 9:
        return TransferLeadership();
      case 10:
        return CutAllPower();
      case 11:
      case 12:
        return RestoreOldDisk(node);
      case 13:
        return DamageSnapshot(node);
      case 14:
        return cluster_.GetNetwork().Heal();
      case 15:
        return EndFaults();
      default:
        return RepairNode(GenerateNode());
    }
  }

  void DegradeNetwork() {
    simulation::NetworkConditions& conditions = cluster_.GetNetwork().GetConditions();
    conditions.max_latency = random_.GenerateDuration(100us, 10ms);
    conditions.peer_datagram_loss_probability =
        0.25 * static_cast<double>(random_.GenerateBelow(5));
    conditions.peer_datagram_replay_probability =
        0.5 * static_cast<double>(random_.GenerateBelow(3));
    conditions.loss_probability = 0.01 * static_cast<double>(random_.GenerateBelow(20));
    conditions.duplication_probability = 0.05;
    conditions.reorder_probability = 0.1;
    conditions.long_delay_probability = 0.02;
    conditions.max_long_delay = 2s;
  }

  void TransferLeadership() {
    const GroupId group = GenerateGroup();
    Group* leader = cluster_.FindGroup(cluster_.FindLeader(group), group);
    if (leader != nullptr) leader->TransferLeadership(random_.GenerateBelow(kNodeCount + 1));
  }

  void CutAllPower() {
    for (NodeId node = 1; node <= kNodeCount; ++node) cluster_.GetMachine(node).LosePower();
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      if (random_.GenerateBool(0.8)) RepairNode(node);
    }
  }

  // Only one disk at a time is damaged, since two may hold the only copies of an entry.
  simulation::Machine& SelectDamagedMachine(NodeId node) {
    if (damaged_node_ == kNoNode || (profile_.damages_many_disks && IsDamageRepaired())) {
      damaged_node_ = node;
    }
    for (GroupId group = 0; group < kGroupCount; ++group) {
      damage_indexes_[group] = cluster_.GetHistory(group).GetLastIndex();
      was_recovering_[group] = true;
    }
    return cluster_.GetMachine(damaged_node_);
  }

  // A recovered replica needs all entries that it may once have had, uncommitted ones too.
  void UpdateRepairIndex(GroupId group) {
    LogIndex& max_index = max_last_indexes_[group];
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      max_index = std::max(max_index, cluster_.GetStatus(node, group).last_index);
    }
    const GroupStatus status = cluster_.GetStatus(damaged_node_, group);
    const bool is_recovering = status.is_recovering || status.last_index == 0;
    if (std::exchange(was_recovering_[group], is_recovering) || is_recovering) {
      repair_indexes_[group] = max_index;
    }
  }

  bool IsDamageRepaired() {
    for (const auto& [group, damage_index] : damage_indexes_) {
      UpdateRepairIndex(group);
      const NodeId leader = cluster_.FindLeader(group);
      if (leader == kNoNode || cluster_.GetStatus(leader, group).applied_index <= damage_index) {
        return false;
      }
      const GroupStatus status = cluster_.GetStatus(damaged_node_, group);
      const Group& leader_replica = *cluster_.FindGroup(leader, group);
      const LogIndex repair_index =
          profile_.overlaps_damage ? damage_index : repair_indexes_[group];
      if (IsMember(leader_replica.GetMembership(), damaged_node_) &&
          (status.is_recovering || status.applied_index <= repair_index ||
           cluster_.FindHost(damaged_node_)->GetLog().GetUnsyncedBytes(group) > 0)) {
        return false;
      }
    }
    return true;
  }

  void DamageNextDisk() {
    if (random_.GenerateBool(0.5)) return RestoreOldDisk(GenerateVictim());
    if (random_.GenerateBool(0.5)) return;
    EndFaults();
    for (const TimePoint end = Now() + 1s; Now() < end && !IsDamageRepaired();) RunLoad(1ms);
    random_.GenerateBool(0.8) ? RestoreOldDisk(GenerateVictim()) : DamageSnapshot(GenerateVictim());
  }

  // Takes a backup on one call and restores it on the next.
  void RestoreOldDisk(NodeId node) {
    simulation::Machine& machine = SelectDamagedMachine(node);
    if (!backups_.contains(damaged_node_)) {
      backups_[damaged_node_] = machine.GetDisk().CopyImage();
      return;
    }
    machine.LosePower();
    machine.GetDisk().RestoreCopy(backups_[damaged_node_]);
    if (random_.GenerateBool(0.5)) backups_.erase(damaged_node_);
    RepairNode(damaged_node_);
  }

  void DamageSnapshot(NodeId node) {
    simulation::Machine& machine = SelectDamagedMachine(node);
    machine.Kill();
    machine.GetDisk().FlipRandomBit("snapshot-");
    RepairNode(damaged_node_);
  }

  void RepairNode(NodeId node) {
    simulation::Machine& machine = cluster_.GetMachine(node);
    machine.GetDisk().GetConditions() = {};
    machine.Resume();
    if (machine.IsRunning()) return;
    const Status status = cluster_.StartNode(node);
    ASSERT_TRUE(status.ok()) << status.ToString();
    // A controller repeats its orders, and a crash may have lost the first one.
    for (GroupId group = 0; group < kGroupCount; ++group) {
      cluster_.Bootstrap(group, initial_voters_[group]);
    }
  }

  void EndFaults() {
    cluster_.GetNetwork().Heal();
    cluster_.GetNetwork().GetConditions() = {};
    for (NodeId node = 1; node <= kNodeCount; ++node) RepairNode(node);
  }

  void CheckProgress(GroupId group) {
    // Lets the delayed messages arrive and every earlier read end.
    RunLoad(500ms);
    cluster_.GetSimulator().RunFor(2s);
    ASSERT_TRUE(cluster_.CommitCommands(group, 3)) << DescribeGroup(group);
    ASSERT_TRUE(cluster_.ChangeVoters(group, target_voters_[group])) << DescribeGroup(group);
    for (const NodeId voter : target_voters_[group]) {
      ASSERT_TRUE(cluster_.ConfirmRead(voter, group)) << DescribeGroup(group);
      EXPECT_EQ(cluster_.FindStateMachine(voter, group)->GetPendingReadCount(), 0);
    }
    cluster_.GetSimulator().RunFor(1s);
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      EXPECT_EQ(cluster_.FindGroup(node, group) != nullptr,
                ContainsNode(target_voters_[group], node))
          << "node " << node << " in " << DescribeGroup(group);
    }
  }

  std::string DescribeGroup(GroupId group) {
    std::ostringstream text;
    text << "group " << group << ", target " << testing::PrintToString(target_voters_[group])
         << ", damaged node " << damaged_node_;
    for (NodeId node = 1; node <= kNodeCount; ++node) {
      const Group* replica = cluster_.FindGroup(node, group);
      if (replica == nullptr) continue;
      const GroupStatus status = cluster_.GetStatus(node, group);
      text << "\n  node " << node << ": role " << static_cast<int>(status.role) << ", term "
           << status.term << ", last " << status.last_term << ":" << status.last_index
           << ", commit " << status.commit_index << ", applied " << status.applied_index
           << ", recovering " << status.is_recovering << ", voters "
           << testing::PrintToString(replica->GetMembership().voters) << ", learners "
           << testing::PrintToString(replica->GetMembership().learners) << ", latest voters "
           << testing::PrintToString(status.latest_membership.voters) << ", outgoing "
           << status.latest_membership.replacement.outgoing << ", incoming "
           << status.latest_membership.replacement.incoming;
    }
    return text.str();
  }

  const FaultProfile profile_;
  SimulatedCluster cluster_;
  simulation::Random& random_;
  std::vector<std::vector<NodeId>> initial_voters_;
  std::vector<std::vector<NodeId>> target_voters_;
  bool have_faults_ended_ = false;
  NodeId damaged_node_ = kNoNode;
  std::map<GroupId, LogIndex> damage_indexes_;  // The last applied ones at the latest damage.
  std::map<GroupId, LogIndex> max_last_indexes_;
  std::map<GroupId, LogIndex> repair_indexes_;
  std::map<GroupId, bool> was_recovering_;  // Of the damaged node, at the last UpdateRepairIndex.
  std::map<NodeId, simulation::DiskImage> backups_;
};

void RunSeeds(FaultProfile profile) {
  const uint64_t first_seed = ReadSetting("RIDGEWAY_RAFT_FIRST_SEED", 1);
  const uint64_t seed_count = ReadSetting("RIDGEWAY_RAFT_SEED_COUNT", 30);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RandomFaultRun(seed, profile).Run();
  }
}

TEST(RandomFaultsTest, GroupsStaySafeAndRecover) { RunSeeds({}); }

TEST(RandomFaultsTest, InterruptedMembershipChangesAreSafe) {
  RunSeeds({.interrupts_membership_changes = true});
}

TEST(RandomFaultsTest, RepeatedDiskDamageIsSafe) { RunSeeds({.damages_many_disks = true}); }

TEST(RandomFaultsTest, OverlappingDiskDamageIsSafe) {
  RunSeeds({.damages_many_disks = true, .overlaps_damage = true});
}

TEST(RandomFaultsTest, OneSeedGivesOneTrace) {
  EXPECT_EQ(RandomFaultRun(7).Run(), RandomFaultRun(7).Run());
}

}  // namespace
}  // namespace ridgeway::raft
