#include <fmt/format.h>

#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

using Completion = OpenLoopLoad::Completion;
using Summary = OpenLoopLoad::Summary;

enum class Workload : uint8_t { kLookup, kWrite, kBatch, kListing };

constexpr size_t kFileCount = 100;
constexpr size_t kBatchSize = 100;
constexpr size_t kLocationCount = 50;

// Clients of the directory /a, which is on shard 2.
class FlowControlTest : public testing::Test {
 protected:
  FlowControlTest() {
    test_.MkdirOnShard("/a", 2);
    test_.CreateFiles("/a", kFileCount, kLocationCount);
    test_.simulator().RunFor(1s);
  }

  OpenLoopLoad::RequestStarter MakeStarter(Workload workload) {
    return [this, workload](AsyncClient& client, const Completion& done) {
      const auto report_result = [done](const auto& result) { done(result.ok()); };
      const std::string& directory =
          directories_[test_.simulator().GetRandom().GenerateBelow(directories_.size())];
      switch (workload) {
        case Workload::kLookup:
          return client.Lookup(directory + "/file-0", {}, report_result);
        case Workload::kWrite:
          return client.Create(fmt::format("{}/new-{}", directory, ++created_count_), {},
                               report_result);
        case Workload::kBatch:
          return client.LookupMany(std::vector<std::string>(kBatchSize, directory + "/file-0"), {},
                                   [done](const auto& entries) {
                                     done(std::ranges::all_of(entries, &Result<Entry>::ok));
                                   });
        case Workload::kListing:
          scans_.push_back(client.List(directory));
          return scans_.back()->ReadPage(report_result);
      }
    };
  }

  Scenario test_;
  std::vector<std::string> directories_{"/a"};
  size_t created_count_ = 0;
  std::vector<std::unique_ptr<AsyncScan>> scans_;
};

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
