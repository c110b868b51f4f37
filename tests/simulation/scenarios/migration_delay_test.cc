#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/open_loop_load.h"

// P4: during a migration, a write is answered or refused as retryable within 500 ms.
namespace ridgeway::simulation {
namespace {

constexpr ShardId kSource = 2;
constexpr ShardId kDestination = 3;
constexpr double kWriteCapacity = 4000;  // Of one shard, in single creates a second.

// The step of the migration at which a fault begins.
enum class Step : uint8_t { kCopy, kHold, kPrepared, kCommitted };
constexpr std::array kStepNames = {"Copy", "Hold", "Prepared", "Committed"};

class MigrationDelayTest : public testing::Test {
 protected:
  MigrationDelayTest() {
    test_.MkdirOnShard("/a", kSource);
    test_.CreateFiles("/a", 2000);
    for (Probe& probe : probes_) {
      probe.client = test_.ReplaceClient();
      test_.Create(GeneratePath());
    }
    admin_client_ = test_.ReplaceClient();
  }

  void StartLoad(size_t client_count, double writes_per_second) {
    load_.emplace(test_, client_count);
    test_.simulator().GetCpuCosts() = {.client_frame = 45us, .client_reply = 145us, .byte = 50ns};
    writes_per_second_ = writes_per_second;
    RunFor(500ms);
  }

  Future StartMigration() {
    max_delay_ = max_latency_ = {};
    test_.UseClient(admin_client_);
    return test_.StartMigrate("/a", kDestination);
  }

  void RunFor(Duration duration) {
    const TimePoint end = test_.simulator().Now() + duration;
    RunUntil([&] { return test_.simulator().Now() >= end; });
  }

  void RunUntil(absl::FunctionRef<bool()> condition) {
    const OpenLoopLoad::RequestStarter create = [this](AsyncClient& client, const auto& done) {
      client.Create(GeneratePath(), {}, [done](const auto& result) { done(result.ok()); });
    };
    for (const TimePoint end = test_.simulator().Now() + 20s; !condition();) {
      ASSERT_LT(test_.simulator().Now(), end);
      load_->OfferRequests(create, writes_per_second_, 100us);
      for (Probe& probe : probes_) AdvanceProbe(probe);
    }
  }

  bool HasReachedStep(Step step) {
    const ShardState& source = *test_.FindLeaderState(kSource);
    const std::vector<Partition*> partitions = source.name_space.partitions().FindBelow("/a");
    if (partitions.empty()) return true;
    const pb::Intent* import = test_.FindLeaderState(kDestination)->intents.import();
    return import != nullptr &&
           (step == Step::kCopy || (step == Step::kHold && partitions[0]->outgoing.held) ||
            (step == Step::kPrepared && import->staged().has_prepared()));
  }

  Scenario test_;
  std::optional<OpenLoopLoad> load_;
  Duration max_delay_{};    // Until a probe's write was answered or first refused.
  Duration max_latency_{};  // Until it was answered.

 private:
  // A client with one write at a time.
  struct Probe {
    AsyncClient* client = nullptr;
    Future write;
    TimePoint started_at;
    uint64_t previous_refusal_count = 0;
  };

  std::string GeneratePath() { return fmt::format("/a/new-{}", ++file_count_); }

  void AdvanceProbe(Probe& probe) {
    const Duration age = test_.simulator().Now() - probe.started_at;
    const uint64_t refusal_count = probe.client->GetStatistics().overloaded_count;
    if (probe.write && !probe.write->has_value()) {
      max_latency_ = std::max(max_latency_, age);
      if (refusal_count == probe.previous_refusal_count) max_delay_ = std::max(max_delay_, age);
      return;
    }
    if (age < 50ms) return;
    EXPECT_TRUE(!probe.write || *probe.write == ErrorCode::kOk);
    test_.UseClient(probe.client);
    probe = {probe.client, test_.StartCreate(GeneratePath()), test_.simulator().Now(),
             refusal_count};
  }

  std::array<Probe, 20> probes_;
  AsyncClient* admin_client_ = nullptr;
  double writes_per_second_ = 0;
  size_t file_count_ = 0;
};

// The parameter is the number of clients.
class OverloadedMigrationTest : public MigrationDelayTest,
                                public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    StartLoad(GetParam(), 3 * kWriteCapacity);
    const Future migration = StartMigration();
    RunUntil([&] { return migration->has_value(); });
    RunFor(1s);
    EXPECT_EQ(*migration, ErrorCode::kOk);
  }
};

TEST_P(OverloadedMigrationTest, WriteIsAnsweredOrRefusedWithin500Milliseconds) {
  EXPECT_LE(max_delay_ / 1ms, 500);
}

INSTANTIATE_TEST_SUITE_P(, OverloadedMigrationTest, testing::Values(10, 300));

using KnownOverloadedMigrationIssueTest = OverloadedMigrationTest;

TEST_P(KnownOverloadedMigrationIssueTest, WriteWaitsOver500MillisecondsForItsSendInterval) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_delay_ / 1ms, 500), "max_delay_");
}

INSTANTIATE_TEST_SUITE_P(, KnownOverloadedMigrationIssueTest, testing::Values(3000));

// Returns true if the migration of a directory ends within `timeout`, while its files get updates
// of 1,024 locations.
bool MigrateUnderUpdates(Duration network_latency, Duration timeout) {
  constexpr double kUpdatesPerSecond = 2000;
  constexpr size_t kFileCount = 100;
  Scenario test;
  test.MkdirOnShard("/a", kSource);
  test.CreateFiles("/a", kFileCount);
  Random& random = test.simulator().GetRandom();
  std::vector<Location> locations(1024);
  for (Location& location : locations) location = {1, random.GenerateBelow(uint64_t{1} << 60)};
  const auto update = [&](AsyncClient& client, const OpenLoopLoad::Completion& done) {
    client.Update(fmt::format("/a/file-{}", random.GenerateBelow(kFileCount)),
                  {.locations = locations}, [done](const auto& result) { done(result.ok()); });
  };
  OpenLoopLoad load(test, 10);
  test.simulator().GetNetwork().GetConditions() = {network_latency, network_latency};
  load.OfferRequests(update, kUpdatesPerSecond, 200ms);
  const Future migration = test.StartMigrate("/a", kDestination);
  for (int step = 0; step < timeout / 100ms && !migration->has_value(); ++step) {
    load.OfferRequests(update, kUpdatesPerSecond, 100ms);
  }
  const bool has_ended = migration->has_value();
  EXPECT_EQ(load.Summarize({}).failed_count, 0);
  EXPECT_EQ(test.Wait(migration), ErrorCode::kOk);
  return has_ended;
}

TEST(MigrationUnderUpdatesTest, EndsAlthoughTheStreamNeverDrains) {
  EXPECT_TRUE(MigrateUnderUpdates(1500us, 400ms));
}

TEST(MigrationUnderUpdatesTest, EndsAlthoughUpdatesExceedTheRateOfTheStream) {
  EXPECT_TRUE(MigrateUnderUpdates(5ms, 1s));
}

class FaultyDestinationTest : public MigrationDelayTest,
                              public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    StartLoad(/*client_count=*/300, 0.3 * kWriteCapacity);
    StartMigration();
    RunUntil([&] { return HasReachedStep(static_cast<Step>(GetParam())); });
  }

  void SetDiskLatency(Duration latency) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      if (!test_.cluster().FindMember(index)->replicas().FindReplica(kDestination)) continue;
      DiskConditions& conditions = test_.cluster().GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = conditions.max_latency = latency;
    }
  }
};

TEST_P(FaultyDestinationTest, PausedLeaderDelaysAWriteBy500MillisecondsAtMost) {
  Machine& leader = test_.GetLeaderMachine(kDestination);
  leader.Pause();
  RunFor(1500ms);
  leader.Resume();
  EXPECT_LE(max_latency_ / 1ms, 500);
}

TEST_P(FaultyDestinationTest, WriteToSlowDisksIsAnsweredOrRefusedWithin500Milliseconds) {
  SetDiskLatency(300ms);
  RunFor(2s);
  SetDiskLatency(1ms);
  EXPECT_LE(max_delay_ / 1ms, 500);
}

INSTANTIATE_TEST_SUITE_P(, FaultyDestinationTest, testing::Range(size_t{0}, kStepNames.size()),
                         [](const auto& test) { return kStepNames[test.param]; });

}  // namespace
}  // namespace ridgeway::simulation
