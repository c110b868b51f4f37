#include <fmt/format.h>

#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

using Completion = OpenLoopLoad::Completion;
using Summary = OpenLoopLoad::Summary;

enum class Workload : uint8_t { kLookup, kWrite };

constexpr size_t kFileCount = 100;
constexpr double kLookupCapacity = 30'000;

void ReadAllPages(AsyncScan& scan, const Completion& done) {
  scan.ReadPage([&scan, done](const Result<EntryPage>& page) {
    if (!page.ok() || page->empty()) return done(page.ok());
    ReadAllPages(scan, done);
  });
}

// Clients of the directory /a, which is on shard 2.
class FlowControlTest : public testing::Test {
 protected:
  explicit FlowControlTest(size_t location_count = 0) : location_count_(location_count) {
    test_.MkdirOnShard("/a", 2);
    test_.CreateFiles("/a", kFileCount, location_count_);
    test_.simulator().RunFor(1s);
  }

  // Later requests go to all shards, so that no node can take load off another.
  void AddDirectoryOnEachShard() {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      if (shard == 2) continue;
      test_.MkdirOnShard(directories_.emplace_back(fmt::format("/{}", shard)), shard);
      test_.CreateFiles(directories_.back(), kFileCount, location_count_);
    }
    test_.simulator().RunFor(1s);
  }

  // The cluster then serves about kLookupCapacity single lookups a second.
  void SlowDownNodes() {
    test_.simulator().GetCpuCosts() = {.client_frame = 45us, .client_reply = 145us, .byte = 50ns};
  }

  void ExpectRecoveryFromOverload(Workload workload, double base_rate) {
    AddDirectoryOnEachShard();
    OpenLoopLoad load(test_, 3000);
    SlowDownNodes();
    const OpenLoopLoad::RequestStarter start_request = MakeStarter(workload);
    const TimePoint normal_at = load.OfferRequests(start_request, 0.5 * base_rate, 500ms);
    const TimePoint overloaded_at = load.OfferRequests(start_request, 3 * base_rate, 2s);
    const TimePoint relieved_at = load.OfferRequests(start_request, 0.5 * base_rate, 2s);
    const Summary recovered =
        load.Summarize(load.OfferRequests(start_request, 0.5 * base_rate, 500ms));
    EXPECT_LT(recovered.p99_ms, 2 * load.Summarize(normal_at, overloaded_at - 100ms).p99_ms);
    EXPECT_GT(load.GetGoodput(overloaded_at, relieved_at), 0.8 * base_rate);
    EXPECT_EQ(load.Summarize(normal_at).failed_count, 0);
  }

  // `capacity` is the rate of such requests that the cluster serves.
  void ExpectNewRequestsOvertakeBacklog(double capacity,
                                        const OpenLoopLoad::RequestStarter& start_request) {
    OpenLoopLoad load(test_, 200);
    test_.simulator().GetCpuCosts() = {.client_frame = 45us, .client_reply = 145us, .byte = 500ns};
    load.OfferRequests(start_request, 3 * capacity, 3s);
    load.OfferRequests(start_request, 0.5 * capacity, 2s);
    const Summary summary = load.Summarize(load.OfferRequests(start_request, 0.5 * capacity, 1s));
    EXPECT_EQ(summary.failed_count, 0);
    // The backlog keeps the nodes busy, and one slice takes several milliseconds here.
    EXPECT_LT(summary.p99_ms, 100);
  }

  const std::string& ChooseDirectory() {
    return directories_[test_.simulator().GetRandom().GenerateBelow(directories_.size())];
  }

  OpenLoopLoad::RequestStarter MakeStarter(Workload workload) {
    return [this, workload](AsyncClient& client, const Completion& done) {
      const auto report_result = [done](const auto& result) { done(result.ok()); };
      const std::string& directory = ChooseDirectory();
      if (workload == Workload::kLookup)
        return client.Lookup(directory + "/file-0", {}, report_result);
      client.Create(fmt::format("{}/new-{}", directory, ++created_count_), {}, report_result);
    };
  }

  const size_t location_count_;
  Scenario test_;
  std::vector<std::string> directories_{"/a"};
  size_t created_count_ = 0;
};

// Hedges must not keep a busy cluster above its capacity.
TEST_F(FlowControlTest, ClusterAt90PercentRecoversFromASurge) {
  AddDirectoryOnEachShard();
  OpenLoopLoad load(test_, 1000);
  SlowDownNodes();
  const OpenLoopLoad::RequestStarter look_up = MakeStarter(Workload::kLookup);
  load.OfferRequests(look_up, 0.9 * kLookupCapacity, 1s);
  load.OfferRequests(look_up, 1.5 * kLookupCapacity, 300ms);
  load.OfferRequests(look_up, 0.9 * kLookupCapacity, 2s);
  const uint64_t previous_attempt_count = load.CountAttempts();
  const Summary summary = load.Summarize(load.OfferRequests(look_up, 0.9 * kLookupCapacity, 1s));
  EXPECT_LT(summary.p99_ms, 20);
  EXPECT_LT(load.CountAttempts() - previous_attempt_count, summary.count * 103 / 100);
}

TEST_F(FlowControlTest, LookupsRecoverFromAnOverload) {
  ExpectRecoveryFromOverload(Workload::kLookup, kLookupCapacity);
}

// The frames that wait in one connection share a reply.
TEST_F(FlowControlTest, OverloadOverTcpKeepsItsGoodputAndFailsNoLookup) {
  AddDirectoryOnEachShard();
  OpenLoopLoad load(test_, 3000, /*uses_tcp=*/true);
  SlowDownNodes();
  const TimePoint start =
      load.OfferRequests(MakeStarter(Workload::kLookup), 3 * kLookupCapacity, 2s);
  EXPECT_GT(load.GetGoodput(start, start + 2s), 0.8 * kLookupCapacity);
  EXPECT_EQ(load.Summarize(start).failed_count, 0);
}

TEST_F(FlowControlTest, WritesRecoverFromAnOverload) {
  ExpectRecoveryFromOverload(Workload::kWrite, kLookupCapacity / 2);
}

TEST_F(FlowControlTest, OutageShorterThanTheTimeoutFailsNoRequest) {
  AddDirectoryOnEachShard();
  OpenLoopLoad load(test_, 1000);
  SlowDownNodes();
  const auto start_request = [look_up = MakeStarter(Workload::kLookup),
                              write = MakeStarter(Workload::kWrite),
                              count = 0](AsyncClient& client, const Completion& done) mutable {
    (++count % 16 == 0 ? write : look_up)(client, done);
  };
  constexpr double kRate = 0.6 * kLookupCapacity;
  const Summary normal = load.Summarize(load.OfferRequests(start_request, kRate, 1s));
  test_.simulator().GetNetwork().Isolate(load.address());
  const TimePoint isolated_at = load.OfferRequests(start_request, kRate, 6s);
  test_.simulator().GetNetwork().Heal();
  load.OfferRequests(start_request, kRate, 4s);
  const Summary recovered = load.Summarize(load.OfferRequests(start_request, kRate, 1s));
  EXPECT_LT(recovered.p99_ms, 2 * normal.p99_ms);
  EXPECT_EQ(load.Summarize(isolated_at).failed_count, 0);
  EXPECT_LT(load.Summarize(isolated_at).max_ms, 9000);
}

// The outage leaves enough writes to fill the log many times.
TEST_F(FlowControlTest, NewWritesOvertakeABacklog) {
  OpenLoopLoad backlog(test_, 1000);
  OpenLoopLoad load(test_, 10);
  test_.simulator().GetNetwork().GetConditions() = {.min_latency = 10ms, .max_latency = 10ms};
  const OpenLoopLoad::RequestStarter write = MakeStarter(Workload::kWrite);
  const Summary normal = load.Summarize(load.OfferRequests(write, 1000, 1s));
  test_.simulator().GetNetwork().Isolate(backlog.address());
  const TimePoint isolated_at = backlog.OfferRequests(write, 60'000, 1s);
  load.OfferRequests(write, 1000, 1s);  // After an idle period, clients first confirm their routes.
  test_.simulator().GetNetwork().Heal();
  EXPECT_LT(load.Summarize(load.OfferRequests(write, 1000, 3s)).p99_ms, 2 * normal.p99_ms);
  EXPECT_EQ(backlog.Summarize(isolated_at).failed_count, 0);
}

TEST_F(FlowControlTest, ListingsAreNotRefusedForAQueueOfLookups) {
  AddDirectoryOnEachShard();
  OpenLoopLoad load(test_, 3000);
  SlowDownNodes();
  load.OfferRequests(MakeStarter(Workload::kLookup), 2 * kLookupCapacity, 150ms);
  std::vector<std::unique_ptr<AsyncScan>> scans;
  const auto list = [&](AsyncClient& client, const Completion& done) {
    ReadAllPages(*scans.emplace_back(client.List(ChooseDirectory(), {.limit = 1})), done);
  };
  EXPECT_EQ(load.Summarize(load.OfferRequests(list, 500, 60ms)).failed_count, 0);
  for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
    EXPECT_EQ(test_.cluster().FindMember(index)->GetMetrics().requests.shed_count, 0);
  }
}

class BacklogTest : public FlowControlTest {
 protected:
  BacklogTest() : FlowControlTest(/*location_count=*/50) {}
};

TEST_F(BacklogTest, NewListingsOvertakeTheBacklogOfAnOverload) {
  AddDirectoryOnEachShard();
  for (const std::string& directory : directories_) test_.Split(directory, 4);
  std::vector<std::unique_ptr<AsyncScan>> scans;
  ExpectNewRequestsOvertakeBacklog(650, [&](AsyncClient& client, const Completion& done) {
    ReadAllPages(*scans.emplace_back(client.List(ChooseDirectory())), done);
  });
}

TEST_F(BacklogTest, NewBatchesOvertakeTheBacklogOfAnOverload) {
  AddDirectoryOnEachShard();
  ExpectNewRequestsOvertakeBacklog(500, [&](AsyncClient& client, const Completion& done) {
    client.LookupMany(
        std::vector<std::string>(100, ChooseDirectory() + "/file-0"), {},
        [done](const auto& entries) { done(std::ranges::all_of(entries, &Result<Entry>::ok)); });
  });
}

TEST_F(FlowControlTest, QuietClientReadsWithin30MillisecondsWhileItsLeaderIsPaused) {
  ASSERT_EQ(test_.Lookup("/a/file-0"), ErrorCode::kOk);
  test_.simulator().RunFor(10s);
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  for (int index = 0; index < 20; ++index) {
    const TimePoint start = test_.simulator().Now();
    EXPECT_EQ(test_.Lookup("/a/file-0"), ErrorCode::kOk);
    EXPECT_LT((test_.simulator().Now() - start) / 1ms, 30);
    test_.simulator().RunFor(30ms);
  }
  leader.Resume();
}

TEST_F(FlowControlTest, LookupsStayWithin20MillisecondsWhileTheirLeaderIsPaused) {
  OpenLoopLoad load(test_, 2000);
  load.OfferRequests(MakeStarter(Workload::kLookup), 20'000, 1s);
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  const TimePoint paused_at = load.OfferRequests(MakeStarter(Workload::kLookup), 20'000, 2s);
  const Summary summary = load.Summarize(paused_at);
  EXPECT_EQ(summary.failed_count, 0);
  EXPECT_LT(summary.p999_ms, 20);
  leader.Resume();
}

// Each client reads the paused shard about once a second, so its own timeouts would affect 2% of
// the lookups. The run outlasts the plans, after which the clients must know the new leader.
TEST_F(FlowControlTest, ClientsLearnOfAPausedLeaderFromOtherNodes) {
  AddDirectoryOnEachShard();
  OpenLoopLoad load(test_, 2000);
  load.OfferRequests(MakeStarter(Workload::kLookup), 15'000, 1s);
  Machine& leader = test_.GetLeaderMachine(2);
  leader.Pause();
  const Summary summary =
      load.Summarize(load.OfferRequests(MakeStarter(Workload::kLookup), 15'000, 7s));
  EXPECT_EQ(summary.failed_count, 0);
  EXPECT_LT(summary.p99_ms, 2);
  leader.Resume();
}

TEST_F(FlowControlTest, WritesOfManyClientsFindTheNewLeader) {
  for (const size_t client_count : {1, 10, 500}) {
    OpenLoopLoad load(test_, client_count);
    load.OfferRequests(MakeStarter(Workload::kWrite), 2000, 1s);
    Machine& leader = test_.GetLeaderMachine(2);
    leader.Pause();
    const Summary summary =
        load.Summarize(load.OfferRequests(MakeStarter(Workload::kWrite), 2000, 1s));
    EXPECT_EQ(summary.failed_count, 0);
    EXPECT_LT(summary.max_ms, 400) << client_count << " clients";
    leader.Resume();
    test_.simulator().RunFor(2s);
  }
}

TEST_F(FlowControlTest, OldRouteToAPausedShardIsServedWithin100Milliseconds) {
  std::vector<size_t> old_indexes;
  for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
    if (test_.cluster().FindMember(index)->replicas().FindReplica(2)) old_indexes.push_back(index);
  }
  std::array<AsyncClient*, 2> idle_clients{};
  for (AsyncClient*& client : idle_clients) {
    test_.Create(fmt::format("/a/new-{}", ++created_count_));
    client = test_.ReplaceClient();
  }
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/a", 3)), ErrorCode::kOk);
  test_.simulator().RunFor(1s);
  // The nodes of shard 2 answer neither its requests nor route queries.
  test_.simulator().GetNetwork().SetFilter([&](const Message& message) {
    return message.kind != MessageKind::kClientRequest || message.group == 3 ||
           std::ranges::none_of(old_indexes, [&](size_t index) {
             return test_.cluster().GetMachine(index).GetAddress() == message.destination;
           });
  });
  for (AsyncClient* client : idle_clients) {
    test_.UseClient(client);
    const TimePoint start = test_.simulator().Now();
    const bool is_write = client == idle_clients[0];
    EXPECT_EQ(test_.Wait(is_write ? test_.StartCreate("/a/late") : test_.StartLookup("/a/late")),
              ErrorCode::kOk);
    EXPECT_LT((test_.simulator().Now() - start) / 1ms, 100);
  }
  test_.UnblockCalls();
}

}  // namespace
}  // namespace ridgeway::simulation
