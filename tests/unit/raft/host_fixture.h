#pragma once

#include <gmock/gmock.h>

#include "unit/raft/simulated_cluster.h"

namespace ridgeway::raft {

inline constexpr GroupId kGroup = 1;

inline Options MakeSmallLogOptions() {
  Options options;
  options.min_snapshot_log_bytes = 32 << 10;
  options.max_cached_bytes = 1 << 10;
  return options;
}

// Four nodes, and one group on the first three that node 1 leads.
class HostTest : public testing::Test {
 protected:
  explicit HostTest(const Options& options = MakeSmallLogOptions(), NodeId node_count = 4)
      : cluster(1, node_count, options) {}

  void SetUp() override {
    cluster.Bootstrap(kGroup, {1, 2, 3});
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 1));
    RunFor(100ms);
    cluster.FindGroup(cluster.FindLeader(kGroup), kGroup)->TransferLeadership(1);
    RunFor(100ms);
    ASSERT_EQ(cluster.FindLeader(kGroup), 1);
  }

  void RunFor(Duration duration) { cluster.GetSimulator().RunFor(duration); }
  simulation::Disk& GetDisk(NodeId node) { return cluster.GetMachine(node).GetDisk(); }
  void StartNode(NodeId node) { ASSERT_TRUE(cluster.StartNode(node).ok()); }
  void Isolate(NodeId node) { cluster.GetNetwork().Isolate(cluster.GetAddress(node)); }

  void WriteUntilCompacted() {
    ASSERT_TRUE(cluster.CommitCommands(kGroup, 1000));
    RunFor(500ms);
    ASSERT_GT(cluster.GetStatus(1, kGroup).snapshot_index, 0);
  }

  // Commits entries on nodes 1 and 2 only, then takes both down. Returns an earlier disk of node 2.
  simulation::DiskImage CommitWithoutThirdNode() {
    simulation::DiskImage old_disk = GetDisk(2).CopyImage();
    cluster.GetNetwork().BlockOneWay(cluster.GetAddress(1), cluster.GetAddress(3));
    EXPECT_TRUE(cluster.CommitCommands(kGroup, 5));
    RunFor(220ms);  // Node 3 witnesses the new position of node 2.
    cluster.GetMachine(1).LosePower();
    cluster.GetMachine(2).LosePower();
    cluster.GetNetwork().Heal();
    return old_disk;
  }

  void ExpectNoProgressUntilFirstNodeReturns() {
    StartNode(2);
    EXPECT_FALSE(cluster.CommitCommands(kGroup, 1));
    EXPECT_FALSE(cluster.ConfirmRead(2, kGroup, 1s));
    StartNode(1);
    EXPECT_TRUE(cluster.CommitCommands(kGroup, 1));
    EXPECT_TRUE(cluster.ConfirmRead(2, kGroup));
  }

  SimulatedCluster cluster;
};

}  // namespace ridgeway::raft
