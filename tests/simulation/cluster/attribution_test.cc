#include <fmt/format.h>

#include "controller/slowdown_recorder.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::HasSubstr;

// One job of 64 workers on each of two hosts writes to /job.
class AttributionTest : public ClusterFixture {
 protected:
  static constexpr int kWritesPerSecond = 500;

  void SetUp() override {
    StartCluster({.node_count = 3});
    FillDirectory("/job");
    for (int host = 0; host < 2; ++host) {
      Process& process = simulator_.AddMachine().Start();
      for (int worker = 0; worker < 64; ++worker) {
        workers_.push_back(&process.Adopt(CreateAsyncClient(
            process.GetLoop(), process.CreateClientTransport(), {cluster_->GetAddresses()}, {})));
      }
    }
  }

  void RunJob(Duration duration) {
    for (int64_t count = duration * kWritesPerSecond / 1s; count > 0; --count) {
      workers_[count % workers_.size()]->Create(fmt::format("/job/{}", file_count_++), {},
                                                [](const Result<Entry>&) {});
      simulator_.RunFor(Duration(1s) / kWritesPerSecond);
    }
  }

  void SlowDownDisks() {
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index) {
      DiskConditions& conditions = cluster_->GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = conditions.max_latency = 30ms;
    }
  }

  std::vector<pb::Event> GetSlowShardEvents() {
    pb::ControlRequest request;
    request.mutable_events();
    const Result<pb::ControlReply> reply = cluster_->Control(request);
    std::vector<pb::Event> events;
    for (const pb::Event& event : reply->events().events()) {
      if (event.kind() == "slow_shard") events.push_back(event);
    }
    return events;
  }

  pb::TopReply GetTop() {
    pb::ControlRequest request;
    request.mutable_top();
    return cluster_->Control(request)->top();
  }

  std::vector<AsyncClient*> workers_;
  int file_count_ = kFileCount;
};

INSTANTIATE_TEST_SUITE_P(Seeds, AttributionTest, GetTestSeeds());

TEST_P(AttributionTest, TopSumsWorkersByCredentialAndByHost) {
  RunJob(4s);
  const pb::TopReply top = GetTop();
  ASSERT_EQ(top.credentials_size(), 1);
  ASSERT_EQ(top.hosts_size(), 2);
  EXPECT_NEAR(top.credentials(0).writes_per_second(), kWritesPerSecond, 150);
  EXPECT_NEAR(top.hosts(0).writes_per_second() + top.hosts(1).writes_per_second(),
              top.credentials(0).writes_per_second(), 1);
}

TEST_P(AttributionTest, SlowShardLeavesOneEventThatNamesItsUsers) {
  RunJob(3s);
  EXPECT_EQ(GetSlowShardEvents().size(), 0);
  SlowDownDisks();
  RunJob(5s);
  const pb::TopReply top = GetTop();
  simulator_.RunFor(30s);
  const std::vector<pb::Event> events = GetSlowShardEvents();
  ASSERT_EQ(events.size(), 1);
  EXPECT_THAT(events[0].description(), HasSubstr("write p99"));
  EXPECT_THAT(events[0].reason(),
              HasSubstr(fmt::format(R"(credentials "{}" 100%)", top.credentials(0).key())));
  EXPECT_THAT(events[0].reason(), HasSubstr(top.hosts(1).key()));
  EXPECT_THAT(events[0].reason(), HasSubstr(R"(directories "/job" 100%)"));
}

TEST_P(AttributionTest, RecurringSlowdownHasABoundedEventRate) {
  constexpr Duration kPeriod = SlowdownRecorder::kMinShardInterval + 2s;
  constexpr int kPeriodCount = 40;
  SlowDownDisks();
  for (int count = 0; count < kPeriodCount; ++count) {
    RunJob(1s);
    simulator_.RunFor(kPeriod - 1s);
  }
  EXPECT_NEAR(
      GetSlowShardEvents().size(),
      SlowdownRecorder::kMaxBurstCount +
          ToSeconds(kPeriodCount * kPeriod) / ToSeconds(SlowdownRecorder::kMeanClusterInterval),
      1.5);
}

}  // namespace
}  // namespace ridgeway::simulation
