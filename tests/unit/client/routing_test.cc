#include <fmt/format.h>

#include "client/client_core.h"
#include "client/client_factory.h"
#include "client/control.h"
#include "unit/client/fake_cluster.h"
#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

using ClientRoutingTest = ClientFixture;

TEST_F(ClientRoutingTest, OneQueryRoutesEveryPartition) {
  std::vector<std::string> paths;
  for (int index = 0; index < 500; ++index) {
    cluster_.AssignRoute(paths.emplace_back(fmt::format("/d{}", index)), 2 + index % 3);
  }
  cluster_.PublishRoutes();
  const auto results =
      Await<std::vector<Result<Entry>>>([&](auto done) { client_->LookupMany(paths, {}, done); });
  for (size_t index = 0; index < paths.size(); ++index) {
    EXPECT_EQ(*results[index], cluster_.entries[paths[index]]);
  }
  EXPECT_EQ(client_->GetStatistics().route_query_count, 1);
  EXPECT_EQ(client_->GetStatistics().attempt_count, paths.size());
  EXPECT_LT(cluster_.frame_count, 20);
}

TEST_F(ClientRoutingTest, ColdClientsAvoidThePausedRootShard) {
  cluster_.AssignRoute("/a", 2);
  cluster_.PublishRoutes();
  PauseShard(1);
  for (int index = 0; index < 20; ++index) {
    client_ = CreateClient();
    EXPECT_TRUE(Create(fmt::format("/a/f{}", index)).ok());
    EXPECT_EQ(client_->GetStatistics().attempt_count, 1);
  }
}

TEST_F(ClientRoutingTest, SlowReadLearnsANewBoundaryFromAnotherNode) {
  ASSERT_TRUE(Lookup("/").ok());
  cluster_.AssignRoute("/a", 2);
  cluster_.PublishRoutes();
  PauseShard(1);
  EXPECT_TRUE(Lookup("/a").ok());
}

TEST_F(ClientRoutingTest, ConvergesFromTheRootWithAnEmptyTable) {
  cluster_.AssignRoute("/", 4);
  cluster_.AssignRoute("/a", 2);
  cluster_.AssignRoute("/a/b", 3);
  cluster_.node_table = RouteTable();
  EXPECT_TRUE(Create("/a/b/f").ok());
  EXPECT_EQ(client_->GetStatistics().redirect_count, 3);
  for (const char* path : {"/", "/a", "/a/b/f"}) EXPECT_TRUE(Lookup(path).ok());
  EXPECT_EQ(client_->GetStatistics().redirect_count, 3);
}

// After a directory rename, the table names owners for prefixes that no longer exist. There are
// more of them than the client remembers as rejected.
TEST_F(ClientRoutingTest, ConvergesDespiteStaleTableRoutes) {
  std::string path;
  for (int depth = 0; depth < 40; ++depth) {
    path += "/x";
    cluster_.node_table.PutRoute(MakeRoute(path, 1000 + depth, 2 + depth % 3, 500));
  }
  EXPECT_EQ(Lookup(path).code(), ErrorCode::kNotFound);
  EXPECT_LE(client_->GetStatistics().redirect_count, 10);
}

TEST_F(ClientRoutingTest, HandoverDoesNotInvolveTheAncestor) {
  cluster_.AssignRoute("/a", 2);
  cluster_.PublishRoutes();
  ASSERT_TRUE(Lookup("/a").ok());
  cluster_.AssignRoute("/a", 3);
  cluster_.script = [&, activation = simulator_.Now() + 5ms](const auto& attempt, Reply& reply) {
    if (attempt.shard != 3 || simulator_.Now() >= activation) return false;
    reply.disposition = Disposition::kNotOwner;
    return true;
  };
  EXPECT_TRUE(Create("/a/f").ok());
  EXPECT_EQ(cluster_.CountAttempts(1), 0);
}

TEST_F(ClientRoutingTest, FullRouteCacheStillRoutes) {
  for (ShardId shard = 2; shard <= 4; ++shard)
    cluster_.AssignRoute(fmt::format("/{}", shard), shard);
  cluster_.PublishRoutes();
  client_ = CreateClient({.max_cached_routes = 1});
  cluster_.AssignRoute("/3", 4);
  for (const char* path : {"/2/f", "/3/f", "/4/f"}) EXPECT_TRUE(Create(path).ok());
}

TEST_F(ClientRoutingTest, ControlRequestFindsTheOnlyRunningNode) {
  for (NodeId node = 2; node <= 12; ++node) cluster_.GetMachine(node).Kill();
  pb::ControlRequest request;
  request.mutable_status();
  const auto send_request = [&](auto done) { SendControlRequest(*client_, request, 10s, done); };
  EXPECT_EQ(Await<Result<pb::ControlReply>>(send_request).status().message(),
            "needs the admin role");
  cluster_.GetMachine(1).Kill();
  EXPECT_EQ(Await<Result<pb::ControlReply>>(send_request).code(), ErrorCode::kUnavailable);
}

using ClientSeedsTest = ClientFixture;

TEST_F(ClientSeedsTest, ResolvesTheSeedsAgainWhileNoNodeAnswers) {
  cluster_.AddEntry("/file");
  int resolution_count = 0;
  const auto resolve = [&] {
    return ++resolution_count == 1 ? std::vector<Address>() : cluster_.GetAddresses();
  };
  client_ = CreateAsyncClient(client_process_.GetLoop(), client_process_.CreateClientTransport(),
                              {{simulator_.AddMachine().GetAddress()}, resolve}, {});
  EXPECT_EQ(Lookup("/file").code(), ErrorCode::kOk);
  simulator_.RunFor(1min);
  EXPECT_EQ(Lookup("/file").code(), ErrorCode::kOk);
  EXPECT_EQ(resolution_count, 2);
}

TEST_F(ClientSeedsTest, SeedThatMissedTheSurveyIsEnoughWhenTheOthersPause) {
  const std::vector<Address> addresses = cluster_.GetAddresses();
  const std::vector<Address> seeds(addresses.begin(), addresses.begin() + 3);
  cluster_.GetMachine(2).Pause();
  cluster_.GetMachine(3).Pause();
  pb::ControlRequest request;
  request.mutable_status();
  for (int count = 0; count < 20; ++count) {
    client_ = CreateAsyncClient(client_process_.GetLoop(), client_process_.CreateClientTransport(),
                                {seeds}, {});
    client_->core().dispatcher().control().OnClusterChosen(
        {.seeds = seeds, .responsive_seeds = {seeds[1], seeds[2]}});
    const auto send_request = [&](auto done) { SendControlRequest(*client_, request, 5s, done); };
    ASSERT_NE(Await<Result<pb::ControlReply>>(send_request).code(), ErrorCode::kUnavailable);
  }
}

TEST_F(ClientRoutingTest, ReadInDoubtAtAFormerOwnerRechecksItsRoute) {
  cluster_.AssignRoute("/moved", 2);
  cluster_.PublishRoutes();
  cluster_.AddEntry("/moved/file");
  ASSERT_TRUE(Lookup("/moved/file").ok());
  cluster_.AssignRoute("/moved", 3);
  cluster_.PublishRoutes();
  pb::RouteUpdate update;  // It replaces the current routes, which FakeCluster would add.
  update.set_issue_time_us(1);
  cluster_.script = [routes = update.SerializeAsString()](const FakeCluster::Attempt& attempt,
                                                          Reply& reply) {
    if (attempt.shard != 2) return false;
    reply.routes = routes;
    reply.disposition = Disposition::kOverloaded;
    reply.error = ErrorCode::kUnavailable;
    return true;
  };
  EXPECT_TRUE(Lookup("/moved/file").ok());
}

}  // namespace
}  // namespace ridgeway
