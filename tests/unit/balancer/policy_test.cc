
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "unit/balancer/trace_cluster.h"

namespace ridgeway::balancer_test {
namespace {

constexpr size_t kNodeCount = 16;
constexpr double kCpu = 0.4 * kNodeCount;
constexpr Duration kForever = 24h;
constexpr double kCpuPerBatchedWrite = 7e-6;

void KeepUnchanged(Duration /*time*/, std::vector<Cell>& /*cells*/) {}

size_t CountActions(const ReplayResult& result) {
  return result.split_count + result.move_count + result.merge_count + result.leader_change_count;
}

std::vector<Cell> MakeDirectoryCells(const std::string& path) {
  std::vector<Cell> cells;
  cells.reserve(256);
  for (NameHash index = 0; index < 256; ++index)
    cells.push_back({path, index << 24, kDatasetCount});
  return cells;
}

// Sets the cells that the last call of MakeDirectoryCells made.
Trace MakeDirectoryTrace(double entry_count, double write_rate) {
  return [=](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : std::span(cells).last(256)) {
      cell.entry_count = entry_count / 256;
      cell.write_frames_per_second = write_rate / 256;
      cell.cpu = cell.write_frames_per_second * TraceCluster::kCpuPerWrite;
    }
  };
}

// The parameter is the seed of a namespace of 10M entries, which was imported at 1M/s.
class PolicyTest : public testing::TestWithParam<uint64_t> {
 protected:
  TraceCluster cluster_{kNodeCount, GenerateCells(8000, GetParam())};
  ReplayResult import_ = cluster_.Replay(MakeImportTrace(10e6, 10s), 20s);
};

INSTANTIATE_TEST_SUITE_P(Seeds, PolicyTest, testing::Range<uint64_t>(0, 3));

TEST_P(PolicyTest, ImportEndsEvenWithFewPartitionsAndMoves) {
  EXPECT_LE(cluster_.GetSizeImbalance(), 1.2);
  EXPECT_LE(cluster_.partitions().size(), 32 * kNodeCount);
  EXPECT_LE(import_.move_count, 1.2 * cluster_.partitions().size());
  EXPECT_EQ(import_.refused_move_count, 0);
}

// A release sends 30% of the load to one cold dataset, before any move could help.
TEST_P(PolicyTest, EveryDatasetIsScatteredBeforeItsRelease) {
  for (size_t dataset = 0; dataset < kDatasetCount; ++dataset) {
    const std::vector<double> shares = cluster_.SumByShard([&](const Cell& cell) {
      return cell.entry_count / 10e6 * (0.7 + (cell.dataset == dataset ? 0.3 * kDatasetCount : 0));
    });
    EXPECT_LE(std::ranges::max(shares) * kNodeCount, 1.6) << "dataset " << dataset;
  }
}

TEST_P(PolicyTest, IdleOrEvenClusterMovesNothing) {
  EXPECT_EQ(CountActions(cluster_.Replay(KeepUnchanged, 60s)), 0);
  EXPECT_EQ(CountActions(cluster_.Replay(MakeUniformTrace(kCpu), 60s)), 0);
}

TEST_P(PolicyTest, SkewOnNodesThatAreNotBusyMovesNothing) {
  EXPECT_EQ(CountActions(cluster_.Replay(MakeOscillationTrace(0.1, kForever), 30s)), 0);
  EXPECT_GT(cluster_.GetLoadImbalance(), 1.25);
}

TEST_P(PolicyTest, SteadySkewConvergesWithin30Seconds) {
  const ReplayResult result = cluster_.Replay(MakeOscillationTrace(kCpu, kForever), 120s);
  EXPECT_GT(result.move_count, 0);
  EXPECT_LE(ToSeconds(result.last_move_time), 30);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.25);
  EXPECT_LE(cluster_.GetSizeImbalance(), 1.25);
}

TEST_P(PolicyTest, NodesWithSpareCapacityIgnoreAShortSkewButBalanceASteadyOne) {
  constexpr double kLightCpu = 0.1 * kNodeCount;
  EXPECT_EQ(CountActions(cluster_.Replay(MakeOscillationTrace(kLightCpu, kForever), 10s)), 0);
  cluster_.Replay(MakeUniformTrace(kLightCpu), 20s);
  const ReplayResult result = cluster_.Replay(MakeOscillationTrace(kLightCpu, kForever), 90s);
  EXPECT_GT(result.move_count, 0);
  EXPECT_LE(ToSeconds(result.last_move_time), 30);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.4);  // That is 1.16 times the mean CPU time.
}

TEST_P(PolicyTest, PermanentSkewIsBalancedDespiteSpareCapacity) {
  cluster_.SetHost(3, {.core_share = 0.5});
  cluster_.Replay(MakeUniformTrace(0.1 * kNodeCount), 330s);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.4);
}

TEST_P(PolicyTest, GrowthOfADatasetThatIsBeingReadSplitsItButMovesNothing) {
  cluster_.Replay(MakeUniformTrace(kCpu), 30s);
  const Trace growth = [](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : cells) cell.entry_count = (cell.dataset == 0 ? 1.5 : 1) * 10e6 / cells.size();
  };
  const ReplayResult result = cluster_.Replay(growth, 10s);
  EXPECT_GT(result.split_count, 0);
  EXPECT_EQ(result.move_count, 0);
  cluster_.ReplacePolicy(BalancerOptions());
  EXPECT_EQ(CountActions(cluster_.Replay(growth, 10s)), 0);
}

TEST_P(PolicyTest, NewLeaderLeavesABalancedClusterAlone) {
  const Trace trace = MakeOscillationTrace(kCpu, kForever);
  cluster_.Replay(trace, 40s);
  cluster_.ReplacePolicy(BalancerOptions());
  EXPECT_EQ(CountActions(cluster_.Replay(trace, 30s)), 0);
}

TEST_P(PolicyTest, RestartChangesNothingWhileSizesArriveGradually) {
  for (const Duration election_interval : {0s, 2s}) {
    cluster_.Restart(election_interval, /*measurement_interval=*/1s);
    EXPECT_EQ(CountActions(cluster_.Replay(KeepUnchanged, 70s)), 0);
  }
}

TEST_P(PolicyTest, ShardsThatNeverReportNeitherLowerTheSizeCapNorStopSplits) {
  cluster_.Replay(MakeImportTrace(30e6, 10s), 30s);  // Raises the cap well above min_size_cap.
  cluster_.Restart(/*election_interval=*/kForever, /*measurement_interval=*/0s);
  const size_t partition_count = cluster_.partitions().size();
  cluster_.Replay(KeepUnchanged, 70s);
  EXPECT_EQ(cluster_.partitions().size(), partition_count);
  const Trace growth = [](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : cells) cell.entry_count = (cell.dataset < 3 ? 6 : 1) * 30e6 / cells.size();
  };
  EXPECT_GT(cluster_.Replay(growth, 5s).split_count, 0);
}

// All load is on the partitions that have just moved to a new node.
TEST_P(PolicyTest, NewLeaderKeepsTheCooldownsOfRecentMoves) {
  cluster_.AddNode();
  ASSERT_GT(cluster_.Replay(KeepUnchanged, 5s).move_count, 1);
  std::vector<size_t> hot_indexes;
  for (const auto& [key, partition] : cluster_.partitions()) {
    if (partition.route.shard() != kNodeCount + 1) continue;
    std::ranges::copy(partition.cell_indexes, std::back_inserter(hot_indexes));
  }
  const Trace trace = [&](Duration, std::vector<Cell>& cells) {
    for (const size_t index : hot_indexes) cells[index].cpu = 1.0 / hot_indexes.size();
  };
  cluster_.Replay(KeepUnchanged, 2min);
  cluster_.ReplacePolicy(BalancerOptions());
  const ReplayResult result = cluster_.Replay(trace, 30s);
  EXPECT_GT(result.move_count, 0);
  EXPECT_EQ(result.return_count, 0);
}

TEST_P(PolicyTest, NewNodeReceivesItsShareOfTheEntries) {
  cluster_.Replay(KeepUnchanged, 30s);  // Or the lower size cap would split the new partitions.
  cluster_.AddNode();
  const ReplayResult result = cluster_.Replay(KeepUnchanged, 30s);
  EXPECT_GE(cluster_.SumByShard(&Cell::entry_count).back(), 0.8 * 10e6 / (kNodeCount + 1));
  EXPECT_LE(result.move_count, 1.5 * cluster_.partitions().size() / kNodeCount);
}

TEST_P(PolicyTest, NodeThatLeadsTwoShardsTransfersOneInsteadOfMovingData) {
  cluster_.SetLeader(1, 2);
  const ReplayResult result = cluster_.Replay(MakeUniformTrace(kCpu), 20s);
  EXPECT_EQ(result.leader_change_count, 1);
  EXPECT_EQ(result.move_count, 0);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.25);
}

// The read plan ends with the transfer, and the new leader would then have two whole shards.
TEST_P(PolicyTest, ReadPlanDoesNotJustifyASecondLeadershipOnABusyNode) {
  cluster_.SetFollowerShare(1, 0.4);
  cluster_.SetFollowerShare(2, 0.45);
  cluster_.SetFollowerShare(3, 0.45);
  cluster_.SetFollowerShare(kNodeCount, 0.8);
  EXPECT_EQ(cluster_.Replay(MakeUniformTrace(kCpu), 20s).leader_change_count, 0);
}

// At the start of a bulk load, the nodes' requests differ in cost, so one node can seem fast.
TEST_P(PolicyTest, HostThatBrieflySeemedFastGetsNoSecondLeadership) {
  cluster_.SetHost(3, {.speed = 10});
  cluster_.Replay(MakeUniformTrace(kCpu / 2), 3s);
  cluster_.SetHost(3, {});
  const Trace skewed_writes = [&](Duration time, std::vector<Cell>& cells) {
    if (time > 0s) return;
    for (const auto& [key, partition] : cluster_.partitions()) {
      for (const size_t index : partition.cell_indexes) {
        if (partition.route.shard() == 2) cells[index].cpu *= 1.8;
        cells[index].write_frames_per_second = cells[index].cpu / kCpuPerBatchedWrite;
      }
    }
  };
  EXPECT_EQ(cluster_.Replay(skewed_writes, 30s).leader_change_count, 0);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.25);
}

TEST_P(PolicyTest, HostThatStaysFastKeepsMoreLoad) {
  cluster_.SetHost(3, {.speed = 3});
  cluster_.Replay(MakeUniformTrace(kCpu), 90s);
  cluster_.SetFollowerShare(2, 0.6);
  EXPECT_EQ(cluster_.Replay(KeepUnchanged, 30s).move_count, 0);
}

TEST_P(PolicyTest, NodeThatServesReadsAsAFollowerShedsItsOwnLoad) {
  cluster_.SetFollowerShare(1, 0.6);
  EXPECT_GT(cluster_.Replay(MakeUniformTrace(kCpu), 1s).mean_imbalance, 1.4);
  cluster_.Replay(MakeUniformTrace(kCpu), 40s);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.25);
}

TEST_P(PolicyTest, SlowHostShedsLoad) {
  cluster_.SetHost(3, {.speed = 0.5});
  EXPECT_GT(cluster_.Replay(MakeUniformTrace(kCpu), 1s).mean_imbalance, 1.6);
  cluster_.Replay(MakeUniformTrace(kCpu), 2min);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.4);
}

TEST_P(PolicyTest, SaturatedHostLosesItsLeadershipForFiveMinutesAcrossAFailover) {
  const Trace trace = MakeUniformTrace(kCpu / 2);
  cluster_.SetHost(3, {.core_share = 0.2});
  EXPECT_EQ(cluster_.Replay(trace, 10s).leader_change_count, 1);
  EXPECT_NE(cluster_.GetLeader(3), 3);

  cluster_.SetHost(3, {});
  cluster_.ReplacePolicy(BalancerOptions());
  EXPECT_EQ(cluster_.Replay(MakeUniformTrace(0), 280s).leader_change_count, 0);
  EXPECT_EQ(cluster_.Replay(KeepUnchanged, 30s).return_count, 0);
  EXPECT_EQ(cluster_.GetLeader(3), 3);
}

TEST_P(PolicyTest, SaturatedHostKeepsItsLeadershipWhileTheShardHasALearner) {
  const Trace trace = MakeUniformTrace(kCpu / 2);
  cluster_.SetHasLearner(3, true);
  cluster_.SetHost(3, {.core_share = 0.2});
  cluster_.Replay(trace, 20s);
  EXPECT_EQ(cluster_.GetLeader(3), 3);
}

TEST_P(PolicyTest, SaturatedHostThatDropsRequestsLosesItsLeadership) {
  cluster_.SetHost(3, {.core_share = 0.25, .received_share = 0.2});
  cluster_.Replay(MakeUniformTrace(kCpu / 2), 15s);
  EXPECT_NE(cluster_.GetLeader(3), 3);
}

TEST_P(PolicyTest, HostThatStaysSaturatedDoesNotRegainItsLeadership) {
  cluster_.SetHost(3, {.core_share = 0.2});
  EXPECT_EQ(cluster_.Replay(MakeUniformTrace(kCpu / 2), 6min).leader_change_count, 1);
  EXPECT_LE(cluster_.GetLoadImbalance(), 1.4);
}

TEST_P(PolicyTest, NodeNearItsMemoryLimitShedsPartitions) {
  const auto count_entries = [this] {  // Node 3 has replicas of shards 1 to 3.
    const std::vector<double> entry_counts = cluster_.SumByShard(&Cell::entry_count);
    return entry_counts[0] + entry_counts[1] + entry_counts[2];
  };
  const double max_entry_count = count_entries() / 0.8;
  // Entries may use half of so small a limit.
  cluster_.SetMemoryLimit(3, 2 * max_entry_count * TraceCluster::kBytesPerEntry);
  cluster_.Replay(KeepUnchanged, 40s);
  EXPECT_THAT(count_entries() / max_entry_count,
              testing::AllOf(testing::Gt(0.4), testing::Lt(0.6)));
  EXPECT_EQ(CountActions(cluster_.Replay(KeepUnchanged, 90s)), 0);
}

TEST_P(PolicyTest, WriteHotDirectorySplitsWideAndMergesOnceEmptyAndCold) {
  const std::string path = "/data/3/step-1";
  cluster_.AddCells(MakeDirectoryCells(path));
  cluster_.SplitHotDirectory(path);
  cluster_.Replay(MakeDirectoryTrace(1000, 50'000), 1s);
  const std::vector<double> shard_rates = cluster_.SumByShard(&Cell::write_frames_per_second);
  std::vector<double> rates = shard_rates;
  EXPECT_EQ(std::erase(rates, 0), 1);  // The source.
  const double cell_rate = 50'000.0 / MakeDirectoryCells(path).size();
  EXPECT_THAT(rates, testing::Each(testing::DoubleNear(50'000.0 / (kNodeCount - 1), cell_rate)));

  // Its fragments outgrow the size cap, but another split would spread nothing.
  cluster_.Replay(MakeDirectoryTrace(5.6e6, 50'000), 10s);
  EXPECT_EQ(cluster_.CountFragments(path), kNodeCount - 1);
  EXPECT_EQ(cluster_.SumByShard(&Cell::write_frames_per_second), shard_rates);
  EXPECT_EQ(cluster_.Replay(MakeDirectoryTrace(5.6e6, 0), 5min).merge_count, 0);
  cluster_.Replay(MakeDirectoryTrace(0, 0), 15s);
  EXPECT_EQ(cluster_.CountFragments(path), 0);
}

TEST_P(PolicyTest, MemoryWatermarkLeavesHotDirectoriesTheirDestinations) {
  const double node_entry_count = 3 * 10e6 / kNodeCount;
  for (NodeId node = 1; node <= kNodeCount; ++node) {
    cluster_.SetMemoryLimit(node, 2 * node_entry_count / 0.8 * TraceCluster::kBytesPerEntry);
  }
  cluster_.Replay(KeepUnchanged, 1s);
  EXPECT_EQ(cluster_.hints().hot_directories().destinations_size(), kNodeCount);
}

TEST(PolicyOnSmallNamespaceTest, PartitionThatIsTheHotSpotIsSplit) {
  TraceCluster cluster(kNodeCount, GenerateCells(8000, 0));
  EXPECT_EQ(CountActions(cluster.Replay(MakeImportTrace(20'000, 1s), 5s)), 0);
  const ReplayResult result = cluster.Replay(MakeUniformTrace(kCpu), 60s);
  EXPECT_LE(cluster.GetLoadImbalance(), 1.25);
  EXPECT_LE(ToSeconds(result.last_move_time), 30);

  // The peak load counts: a pause of a minute merges nothing.
  EXPECT_EQ(cluster.Replay(MakeUniformTrace(0), 60s).merge_count, 0);
  const size_t partition_count = cluster.partitions().size();
  cluster.Replay(KeepUnchanged, 10min);
  EXPECT_LT(cluster.partitions().size(), partition_count / 3);
}

TEST(PolicyOnSmallNamespaceTest, SingleHotFileIsNotChased) {
  TraceCluster cluster(kNodeCount, {{"/hot", 1, 0, 1, 2.0}, {"/cold", 1, 0, 1, 0.01}});
  EXPECT_EQ(CountActions(cluster.Replay(KeepUnchanged, 2min)), 0);
  EXPECT_THAT(cluster.hints().unrelieved_nodes(), testing::ElementsAre(1));
  EXPECT_THAT(cluster.hints().hot_directories().destinations(), testing::Not(testing::Contains(1)));
}

TEST(PolicyOnSmallNamespaceTest, ManualBoundaryStays) {
  TraceCluster cluster(3, {{"/manual", 1, 0, 0}, {"/other", 1, 0, 5000}});
  cluster.SplitManually("/manual");
  cluster.Replay(KeepUnchanged, 20min);
  EXPECT_EQ(cluster.CountFragments("/manual"), 1);
}

TEST(PolicyOnSmallNamespaceTest, ManualPlacementDelaysOnlyTheReliefOfALightLoad) {
  for (const double writes_per_second : {10'000, 40'000}) {
    TraceCluster cluster(4, MakeDirectoryCells("/manual"));
    cluster.SplitManually("/manual");
    cluster.Replay(MakeDirectoryTrace(1000, writes_per_second), 20s);
    EXPECT_EQ(cluster.CountFragments("/manual") > 1, writes_per_second > 10'000);
  }
}

TEST(PolicyOnSmallNamespaceTest, MergesKeepUpWithASeriesOfHotDirectories) {
  TraceCluster cluster(6, {});
  cluster.Replay(KeepUnchanged, 1s);
  size_t max_partition_count = 0;
  for (int index = 0; index < 1000; ++index) {
    const std::string path = "/job-" + std::to_string(index);
    for (NameHash part = 0; part < 6; ++part) {
      cluster.AddCells({{path, part * (kMaxNameHash / 6) + 100, 0, 200}});
    }
    cluster.SplitHotDirectory(path);
    cluster.Replay(KeepUnchanged, 250ms);
    max_partition_count = std::max(max_partition_count, cluster.partitions().size());
  }
  EXPECT_LT(max_partition_count, 6 * kMaxPlannedPartitionCount / 4);
}

TEST(PolicyOnSmallNamespaceTest, ShardsAboveThePartitionLimitStillMerge) {
  TraceCluster cluster(3, {});
  cluster.Replay(KeepUnchanged, 1s);
  for (uint32_t index = 0; index < kMaxPlannedPartitionCount; ++index) {
    cluster.SplitHotDirectory("/job-" + std::to_string(index));
  }
  EXPECT_GT(cluster.Replay(KeepUnchanged, 70s).merge_count, 20);
}

// The parameter is true if the hot spot has writes, and false if it has reads.
class LargeHotSpotTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(HasWrites, LargeHotSpotTest, testing::Bool());

TEST_P(LargeHotSpotTest, ReadsMoveDataOnlyOnceTheCopyIsAmortized) {
  TraceCluster cluster(4, GenerateCells(8000, 0));
  cluster.Replay(MakeImportTrace(26e6, 30s), 100s);
  std::vector<size_t> hot_indexes;
  for (const auto& [key, partition] : cluster.partitions()) {
    if (partition.route.shard() != 2) continue;
    std::ranges::copy(partition.cell_indexes, std::back_inserter(hot_indexes));
  }
  const Trace trace = [&](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : cells) cell.cpu = 4 * 0.2 / cells.size();
    for (const size_t index : hot_indexes) {
      cells[index].cpu = 0.4 / hot_indexes.size();
      cells[index].write_frames_per_second =
          GetParam() ? cells[index].cpu / TraceCluster::kCpuPerWrite : 0;
    }
  };
  EXPECT_EQ(cluster.Replay(trace, 20s).move_count > 0, GetParam());
  cluster.Replay(trace, 2min);
  EXPECT_LE(cluster.GetLoadImbalance(), 1.3);
}

TEST(PolicyOnSmallNamespaceTest, DirectoryWithAQuotaJoinsItsFragmentsButKeepsItsBoundary) {
  TraceCluster cluster(6, {});
  cluster.Replay(KeepUnchanged, 1s);
  cluster.SetQuota("/team");
  cluster.SplitHotDirectory("/team");
  ASSERT_GT(cluster.CountFragments("/team"), 1);
  cluster.Replay(KeepUnchanged, BalancerOptions().foreign_merge_delay + 1min);
  EXPECT_EQ(cluster.CountFragments("/team"), 1);
}

TEST(PolicyOnSmallNamespaceTest, OnlyANegligibleDirectoryMergesIntoALargeParent) {
  TraceCluster cluster(3, {{"/tiny", 1, 0, 100}, {"/small", 1, 0, 2000}, {"/large", 1, 0, 26'000}});
  cluster.SplitManually("/tiny");
  cluster.SplitManually("/small");
  cluster.Replay(KeepUnchanged, BalancerOptions().foreign_merge_delay + 1min);
  EXPECT_EQ(cluster.CountFragments("/tiny"), 0);
  EXPECT_EQ(cluster.CountFragments("/small"), 1);
}

// The balancer moves hot directories to shard 2, and merges them into / once they are cold.
class MergedDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 64; ++index) {
      cluster_.AddCells({{"/other-" + std::to_string(index), 1, 0, 100}});
    }
    for (int index = 0; index < 64; ++index) {
      const std::string path = "/data-" + std::to_string(index);
      cluster_.AddCells({{path, 1, 0, 100}});
      cluster_.SplitManually(path);
    }
    ReplayLoad([](const std::string& path) { return path.starts_with("/data") ? 0.02 : 0; }, 2min);
    for (const auto& [key, partition] : cluster_.partitions()) {
      if (partition.route.shard() == 2) moved_paths_.push_back(key.first);
    }
    ASSERT_GE(moved_paths_.size(), 16);
    moved_paths_.resize(16);
    for (int second = 0; cluster_.partitions().size() > 1; ++second) {
      ASSERT_LT(second, 3000);
      ReplayLoad([](const std::string&) { return 0; }, 1s);
    }
  }

  // Returns the load of shard 2 afterwards, in cores.
  double ReplayLoad(const std::function<double(const std::string&)>& get_cpu, Duration duration) {
    const Trace trace = [&](Duration, std::vector<Cell>& cells) {
      for (Cell& cell : cells) cell.cpu = get_cpu(cell.directory);
    };
    cluster_.Replay(trace, duration);
    return cluster_.SumByShard(&Cell::cpu)[1];
  }

  double ReplayLoadOnMovedPaths(double cpu_per_path, Duration duration) {
    const auto get_cpu = [&](const std::string& path) {
      return cpu_per_path * std::ranges::count(moved_paths_, path);
    };
    return ReplayLoad(get_cpu, duration);
  }

  TraceCluster cluster_{2, {}};
  std::vector<std::string> moved_paths_;
};

TEST_F(MergedDirectoryTest, ReturnsToItsShardOnlyAfterTheDelay) {
  EXPECT_EQ(ReplayLoadOnMovedPaths(0.013, 3min), 0);
  EXPECT_GT(ReplayLoadOnMovedPaths(0.013, 3min), 0);
}

// A known issue: the relief of an overloaded node moves whole hash ranges.
TEST_F(MergedDirectoryTest, KnownIssueReturnsToItsShardFromAnOverloadedNode) {
  const double returned_cpu = ReplayLoadOnMovedPaths(0.08, 3min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(returned_cpu, 0), "returned_cpu");
}

TEST_F(MergedDirectoryTest, DoesNotKeepItsSiblingsOnAnOverloadedNode) {
  const auto get_cpu = [](const std::string& path) {
    return path.starts_with("/other") ? 0.02 : 0;
  };
  EXPECT_GT(ReplayLoad(get_cpu, 60s), 0.5);
}

// Placement adds a quarter more shards once they near 10M entries, and the policy must fill them.
TEST(PolicyAtScaleTest, NewShardsTakeEntriesFromFullOnes) {
  TraceCluster cluster(kNodeCount, GenerateCells(8000, 0));
  cluster.Replay(MakeImportTrace(128e6, 130s), 140s);
  for (size_t index = 0; index < kNodeCount / 4; ++index) cluster.AddNode();
  cluster.Replay(KeepUnchanged, 60s);
  EXPECT_THAT(cluster.SumByShard(&Cell::entry_count),
              testing::Each(testing::AllOf(testing::Gt(5e6), testing::Lt(7.5e6))));
}

TEST(PolicyAtScaleTest, PartitionCountDoesNotGrowWithTheEntries) {
  TraceCluster cluster(31, GenerateCells(16'000, 0));
  cluster.Replay(MakeImportTrace(200e6, 200s), 220s);

  EXPECT_LE(cluster.partitions().size(), 32 * 31);
  EXPECT_LE(cluster.GetSizeImbalance(), 1.2);
}

TEST(PolicyAtScaleTest, ThousandNodesSpreadAnImportAndBalanceASkew) {
  TraceCluster cluster(1000, GenerateCells(60'000, 0));
  cluster.Replay(MakeExponentialImportTrace(100e6), 80s);
  EXPECT_LE(cluster.GetSizeImbalance(), 1.35);

  const Trace skew = [](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : cells) cell.cpu = (cell.dataset == 0 ? 8 : 1) * 300.0 / cells.size();
  };
  EXPECT_EQ(cluster.Replay(skew, 45s).return_count, 0);
  EXPECT_LE(cluster.GetLoadImbalance(), 1.35);
}

TEST(PolicyAtScaleTest, ReadHotSpotsThatRelaysServeMoveAlmostNoData) {
  TraceCluster cluster(150, GenerateCells(40'000, 0));
  cluster.Replay(MakeExponentialImportTrace(200e6), 70s);
  cluster.EnableRelays();
  const ReplayResult result = cluster.Replay(MakePeakTrace(33), 2min);  // 3.2M requests a second.
  EXPECT_LE(result.move_count, 15);
  EXPECT_LE(result.mean_imbalance, 1.35);
}

TEST(PolicyAtScaleTest, ThousandNodesShareThePeakWithFewMoves) {
  TraceCluster cluster(1000, GenerateCells(200'000, 0));
  cluster.Replay(MakeExponentialImportTrace(200e6), 70s);
  cluster.EnableRelays();
  const ReplayResult result = cluster.Replay(MakePeakTrace(70), 1min);  // 6.4M requests a second.
  EXPECT_LE(result.mean_imbalance, 1.7);
  EXPECT_LE(result.move_count, 50);
}

// The hot twentieth of the namespace is on so few shards that each has 15 times the mean load.
Trace MakeHotDatasetTrace(double cpu) {
  return [cpu](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : cells) {
      cell.cpu = (0.3 + (cell.dataset == 0 ? 0.7 * kDatasetCount : 0)) * cpu / cells.size();
    }
  };
}

TEST(KnownBalancerIssueTest, HotDatasetLeavesANodeFarAboveTheMeanLoad) {
  TraceCluster cluster(200, GenerateCells(80'000, 0));
  cluster.Replay(MakeExponentialImportTrace(4e6), 50s);
  ASSERT_EQ(cluster.Replay(MakeHotDatasetTrace(40), 45s).return_count, 0);
  const double imbalance = cluster.GetLoadImbalance();
  ASSERT_LE(imbalance, 1.7);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(imbalance, 1.25), "imbalance");
}

// Replays a growth of `entries_per_second` for a minute. Returns how many cells returned to a
// shard.
size_t CountReturnsDuringGrowth(double entries_per_second) {
  TraceCluster cluster(4, GenerateCells(2000, 0));
  const Trace growth = MakeImportTrace(60 * entries_per_second, 60s);
  std::map<size_t, std::vector<ShardId>> owner_histories;
  size_t return_count = 0;
  const Trace trace = [&](Duration time, std::vector<Cell>& cells) {
    growth(time, cells);
    for (const auto& [key, partition] : cluster.partitions()) {
      for (const size_t index : partition.cell_indexes) {
        std::vector<ShardId>& owners = owner_histories[index];
        if (!owners.empty() && owners.back() == partition.route.shard()) continue;
        return_count += std::ranges::count(owners, partition.route.shard());
        owners.push_back(partition.route.shard());
      }
    }
  };
  EXPECT_GT(cluster.Replay(trace, 60s).move_count, 3);
  return return_count;
}

TEST(PolicyOnSmallNamespaceTest, SteadyGrowthReturnsNoEntryToAShard) {
  EXPECT_EQ(CountReturnsDuringGrowth(20'000), 0);
}

TEST(KnownBalancerIssueTest, BulkImportReturnsEntriesToAShard) {
  const size_t return_count = CountReturnsDuringGrowth(200'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(return_count, 0), "return_count");
}

// Takes half a minute. Run it with --gtest_also_run_disabled_tests.
TEST(PolicyAtScaleTest, DISABLED_ThousandNodesSplitAndSpreadAHotDataset) {
  TraceCluster cluster(1000, GenerateCells(400'000, 0));
  cluster.Replay(MakeExponentialImportTrace(20e6), 50s);
  const Trace skew = MakeHotDatasetTrace(200);
  EXPECT_EQ(cluster.Replay(skew, 45s).return_count, 0);
  EXPECT_LE(cluster.GetLoadImbalance(), 1.7);
  EXPECT_LE(cluster.Replay(skew, 45s).move_count, 10);
}

}  // namespace
}  // namespace ridgeway::balancer_test
