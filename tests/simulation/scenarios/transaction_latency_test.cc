// A client waits for the steps of a transaction in sequence. These tests count them, on a cluster
// in which only one kind of delay is significant.

#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

enum class Transaction : uint8_t {
  kRenameOnOneShard,
  kRenameAcrossShards,
  kTrashTree,
  kRemoveTree
};

constexpr Duration kRoundTrip = 400us;
constexpr Duration kBatchingInterval = 100us;
constexpr Duration kLogCommitInterval = 20 * kBatchingInterval;

class TransactionLatencyTest : public testing::Test {
 protected:
  TransactionLatencyTest() {
    test_.MkdirOnShard("/runs", 2);
    test_.MkdirOnShard("/published", 3);
  }

  void SetDelays(Duration round_trip, Duration batching_interval) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      Machine& machine = test_.cluster().GetMachine(index);
      DiskConditions& disk = machine.GetDisk().GetConditions();
      disk.min_latency = disk.max_latency = 1us;
      machine.GetProcess()->GetLoop().SetBatchingInterval(batching_interval);
    }
    NetworkConditions& network = test_.simulator().GetNetwork().GetConditions();
    network.min_latency = network.max_latency = round_trip / 2;
  }

  // Returns the median latency of the writes that `start_write` starts. `create_source` precedes
  // each.
  Duration MeasureLatency(const std::function<void(const std::string& name)>& create_source,
                          const std::function<Future(const std::string& name)>& start_write) {
    std::vector<Duration> latencies;
    while (latencies.size() < 5) {
      const std::string name = fmt::format("/step-{}", ++source_count_);
      create_source(name);
      test_.WaitUntilQuiescent();
      test_.simulator().RunFor(1s);
      // An idle client would confirm its route first. This also starts the log's commit interval.
      test_.Create("/runs" + name + "-marker");
      const TimePoint start_time = test_.simulator().Now();
      EXPECT_EQ(test_.Wait(start_write(name)), kOk);
      latencies.push_back(test_.simulator().Now() - start_time);
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2];
  }

  Duration MeasureTransaction(Transaction transaction, uint32_t fragment_count) {
    const auto create_source = [&](const std::string& name) {
      test_.Mkdir("/runs" + name);
      if (fragment_count > 0) test_.Split("/runs" + name, fragment_count);
    };
    return MeasureLatency(create_source, [&](const std::string& name) {
      const std::string path = "/runs" + name;
      if (transaction == Transaction::kTrashTree) return test_.StartTrashTree(path);
      if (transaction == Transaction::kRemoveTree) return test_.StartRemoveTree(path);
      const bool is_local = transaction == Transaction::kRenameOnOneShard;
      return test_.StartRename(path, is_local ? path + "-final" : "/published" + name);
    });
  }

  Scenario test_;
  int source_count_ = 0;
};

class FragmentedDirectoryTest : public TransactionLatencyTest,
                                public testing::WithParamInterface<Transaction> {};

// The client's request takes one round trip, the first commit one, the prepares two with their
// commit, and the decision one. A probe takes two: that of a remote destination precedes the first
// commit, and those of the fragments overlap it.
TEST_P(FragmentedDirectoryTest, TransactionTakesThreeCommitsInSequence) {
  SetDelays(kRoundTrip, /*batching_interval=*/0us);
  const int destination_probe_count = GetParam() == Transaction::kRenameAcrossShards ? 2 : 0;
  EXPECT_EQ(MeasureTransaction(GetParam(), /*fragment_count=*/2) / kRoundTrip,
            5 + destination_probe_count);
  EXPECT_EQ(MeasureTransaction(GetParam(), Scenario::kShardCount) / kRoundTrip,
            6 + destination_probe_count);
}

TEST_P(FragmentedDirectoryTest, NoStepWaitsForTheLogCommitInterval) {
  SetDelays(/*round_trip=*/2us, kBatchingInterval);
  EXPECT_LT(MeasureTransaction(GetParam(), /*fragment_count=*/2), kLogCommitInterval / 2);
  EXPECT_LT(MeasureTransaction(GetParam(), Scenario::kShardCount), kLogCommitInterval / 2);
}

INSTANTIATE_TEST_SUITE_P(Transactions, FragmentedDirectoryTest,
                         testing::Values(Transaction::kRenameOnOneShard,
                                         Transaction::kRenameAcrossShards, Transaction::kTrashTree,
                                         Transaction::kRemoveTree));

TEST_F(TransactionLatencyTest, SmallDirectoryRenameDoesNotWaitForTheLogCommitInterval) {
  SetDelays(/*round_trip=*/2us, kBatchingInterval);
  EXPECT_LT(MeasureTransaction(Transaction::kRenameAcrossShards, /*fragment_count=*/0),
            kLogCommitInterval / 2);
}

}  // namespace
}  // namespace ridgeway::simulation
