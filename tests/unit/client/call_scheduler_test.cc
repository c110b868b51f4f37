#include "client/calls/call_scheduler.h"

#include "client/client_factory.h"
#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

class CallSchedulerTest : public ClientFixture {
 protected:
  CallSchedulerTest() {
    cluster_.AssignRoute("/a", 2);
    cluster_.PublishRoutes();
  }

  // Returns a client of the shared scheduler that has its routes.
  std::unique_ptr<AsyncClient> ConnectClient(const ClientConfig& config = {}) {
    auto client = CreateAsyncClient(scheduler_, client_process_.CreateClientTransport(),
                                    {cluster_.GetAddresses()}, config);
    EXPECT_TRUE(Await([&](auto done) { client->Lookup("/a", {}, done); }).ok());
    return client;
  }

  const std::shared_ptr<CallScheduler> scheduler_ =
      std::make_shared<CallScheduler>(client_process_.GetLoop());
};

// The destroyed client has calls that are in flight, queued and just started. The other client
// then reuses their memory.
TEST_F(CallSchedulerTest, DestroyingAClientDropsOnlyItsCalls) {
  client_ = ConnectClient();
  std::unique_ptr<AsyncClient> other_client = ConnectClient();
  PauseShard(2);
  const auto token = std::make_shared<int>();
  const auto make_callback = [&] { return [token](const Result<Entry>&) { ADD_FAILURE(); }; };
  for (int count = 0; count < 300; ++count) other_client->Create("/a/file", {}, make_callback());
  simulator_.RunFor(5ms);
  other_client->Create("/dropped", {}, make_callback());
  const Result<Entry> root = Await([&](auto done) {
    client_->Lookup("/", {}, done);
    other_client.reset();
  });
  EXPECT_TRUE(root.ok());
  EXPECT_EQ(token.use_count(), 1);
  EXPECT_TRUE(Create("/dropped").ok());
  simulator_.RunFor(20s);
  EXPECT_EQ(client_->GetStatistics().attempt_count, 3);
}

TEST_F(CallSchedulerTest, EachClientKeepsItsTimeout) {
  const std::unique_ptr<AsyncClient> slow_client = ConnectClient({.timeout = 3s});
  client_ = ConnectClient({.timeout = 1s});
  PauseShard(2);
  const TimePoint start_time = simulator_.Now();
  Duration slow_duration{};
  slow_client->Lookup("/a", {},
                      [&](const Result<Entry>&) { slow_duration = simulator_.Now() - start_time; });
  EXPECT_EQ(Lookup("/a").code(), ErrorCode::kUnavailable);
  EXPECT_NEAR(ToSeconds(simulator_.Now() - start_time), 1, 0.01);
  simulator_.RunFor(5s);
  EXPECT_NEAR(ToSeconds(slow_duration), 3, 0.01);
}

// There are more clients than lists of calls in flight, so some share a list.
TEST_F(CallSchedulerTest, RefusalRetriesOnlyTheCallsToThatNode) {
  std::vector<std::unique_ptr<AsyncClient>> clients(100);
  for (auto& client : clients) client = ConnectClient();
  cluster_.GetMachine(4).Kill();
  cluster_.leaders[2] = 5;
  for (const auto& client : clients) {
    for (const char* path : {"/", "/a"}) {
      client->Lookup(path, {}, [](const Result<Entry>& entry) { EXPECT_TRUE(entry.ok()); });
    }
  }
  simulator_.RunFor(20s);
  for (const auto& client : clients) {
    EXPECT_EQ(client->GetStatistics().timeout_count, 0);
    EXPECT_EQ(client->GetStatistics().attempt_count, 4);
  }
}

}  // namespace
}  // namespace ridgeway
