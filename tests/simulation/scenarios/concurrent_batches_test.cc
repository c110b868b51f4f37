#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

// Many batches that share one client, as those of a thread pool do.
namespace ridgeway::simulation {
namespace {

class ConcurrentBatchesTest : public testing::Test {
 protected:
  static constexpr size_t kFileCount = 100;

  ConcurrentBatchesTest() {
    test_.MkdirOnShard("/a", 2);
    test_.MkdirOnShard("/b", 3);
    test_.CreateFiles("/a", kFileCount);
  }

  Future StartUpdates(const std::string& directory, size_t item_count) {
    return StartMixedUpdates({directory}, item_count);
  }

  // The items of the batch alternate among `directories`.
  Future StartMixedUpdates(const std::vector<std::string>& directories, size_t item_count) {
    return test_.StartOnLoop([=, this](AsyncClient& client, const auto& done) {
      std::vector<FileUpdate> updates(item_count);
      for (size_t index = 0; index < item_count; ++index) {
        const std::string& directory = directories[index % directories.size()];
        updates[index] = {fmt::format("{}/file-{}", directory, index % kFileCount), {.size = 1}};
      }
      client.UpdateMany(std::move(updates), [=, this](const auto& results) {
        failed_count_ += item_count - std::ranges::count_if(results, &Result<Entry>::ok);
        done(ErrorCode::kOk);
      });
    });
  }

  // Returns the time until the last batch has ended.
  Duration RunBatches(const std::string& directory, size_t batch_count, size_t item_count) {
    const TimePoint start = test_.simulator().Now();
    std::vector<Future> batches(batch_count);
    for (Future& batch : batches) batch = StartUpdates(directory, item_count);
    for (const Future& batch : batches) test_.Wait(batch);
    return test_.simulator().Now() - start;
  }

  void DropRequestsTo(ShardId shard) {
    test_.simulator().GetNetwork().SetFilter([shard](const Message& message) {
      return message.kind != MessageKind::kClientRequest || message.group != shard;
    });
  }

  size_t failed_count_ = 0;
  Scenario test_;
};

TEST_F(ConcurrentBatchesTest, NoItemExpiresWhileTheShardServesTheOtherBatches) {
  constexpr Duration kTimeout = 4s;
  test_.ReplaceClient(kTimeout);
  test_.simulator().GetCpuCosts().byte = 500ns;  // The shard applies 13,000 updates a second.
  EXPECT_GT(RunBatches("/a", 100, 700), kTimeout);
  EXPECT_EQ(failed_count_, 0);
}

TEST_F(ConcurrentBatchesTest, BatchesThatStartTogetherShareTheFirstWindow) {
  test_.ReplaceClient(1500ms);
  test_.simulator().GetCpuCosts().byte = 500ns;
  std::vector<Future> batches(100);
  for (Future& batch : batches) batch = StartUpdates("/a", 700);
  test_.simulator().RunFor(1ms);
  // The first groups have 5,000 requests. The second ones would add almost 4,000.
  test_.Wait(test_.StartOnLoop([](AsyncClient& client, const auto& done) {
    EXPECT_LT(client.GetStatistics().request_count, 6000);
    done(ErrorCode::kOk);
  }));
  for (const Future& batch : batches) test_.Wait(batch);
  EXPECT_EQ(failed_count_, 0);
}

TEST_F(ConcurrentBatchesTest, NoLookupExpiresWhileTheShardServesTheOtherBatches) {
  constexpr size_t kPathCount = 2000;
  test_.ReplaceClient(2s);
  test_.simulator().GetCpuCosts().byte = 150ns;
  std::vector<Future> batches(300);
  for (Future& batch : batches) {
    batch = test_.StartOnLoop([this](AsyncClient& client, const auto& done) {
      client.LookupMany(
          std::vector<std::string>(kPathCount, "/a/file-0"), {}, [this, done](const auto& results) {
            failed_count_ += kPathCount - std::ranges::count_if(results, &Result<Entry>::ok);
            done(ErrorCode::kOk);
          });
    });
  }
  for (const Future& batch : batches) test_.Wait(batch);
  EXPECT_EQ(failed_count_, 0);
}

TEST_F(ConcurrentBatchesTest, BatchesForASilentShardDoNotThrottleAnother) {
  const Duration quiet_duration = RunBatches("/a", 1, 20'000);
  DropRequestsTo(3);
  for (int count = 0; count < 100; ++count) StartUpdates("/b", 100);
  EXPECT_LT(RunBatches("/a", 1, 20'000) / 1us, 2 * quiet_duration / 1us);
  EXPECT_EQ(failed_count_, 0);
  test_.UnblockCalls();
}

TEST_F(ConcurrentBatchesTest, SmallWindowsDelayTheFailureOfBatchesByOneTimeoutAtMost) {
  constexpr Duration kTimeout = 2s;
  test_.ReplaceClient(kTimeout);
  DropRequestsTo(3);
  EXPECT_LT(RunBatches("/b", 20, 1000) / 1ms, (2 * kTimeout + 100ms) / 1ms);
  EXPECT_EQ(failed_count_, 20'000);
  test_.UnblockCalls();
}

TEST_F(ConcurrentBatchesTest, SilentShardDelaysMixedBatchesByTwoTimeoutsAtMost) {
  constexpr Duration kTimeout = 2s;
  test_.ReplaceClient(kTimeout);
  DropRequestsTo(3);
  const TimePoint start = test_.simulator().Now();
  std::vector<Future> batches(32);
  for (Future& batch : batches) batch = StartMixedUpdates({"/a", "/a", "/b"}, 1800);
  for (const Future& batch : batches) test_.Wait(batch);
  EXPECT_LT((test_.simulator().Now() - start) / 1ms, 3 * kTimeout / 1ms);
  EXPECT_EQ(failed_count_, 32 * 600);
  test_.UnblockCalls();
}

TEST_F(ConcurrentBatchesTest, KnownIssueItemsOfOneBatchExpireOnASlowShard) {
  const auto set_disk_latency = [this](Duration latency) {
    for (size_t index = 0; index < Scenario::kShardCount; ++index) {
      DiskConditions& disk = test_.cluster().GetMachine(index).GetDisk().GetConditions();
      disk.min_latency = disk.max_latency = latency;
    }
  };
  set_disk_latency(300ms);
  RunBatches("/a", 1, 100);
  ASSERT_EQ(failed_count_, 0);
  RunBatches("/a", 1, 6000);
  set_disk_latency(1ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count_, 0), "failed_count_");
}

}  // namespace
}  // namespace ridgeway::simulation
