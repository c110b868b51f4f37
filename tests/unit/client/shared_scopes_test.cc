#include "client/routing/shared_scopes.h"

#include <fmt/format.h>

#include "client/client_factory.h"
#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

struct MemoryHostCache final : HostCache {
  std::optional<Record> Load(std::string_view name) override {
    const auto record = records.find(std::string(name));
    return record == records.end() ? std::nullopt : std::optional(record->second);
  }
  void Store(std::string_view name, std::string_view value) override {
    records[std::string(name)] = {std::string(value)};
  }
  std::unique_ptr<Lock> TryLock(Duration /*max_hold_time*/) override { return nullptr; }

  std::map<std::string, Record> records;
};

class SharedScopesTest : public ClientFixture {
 protected:
  // The routes need several scopes.
  SharedScopesTest() {
    for (int index = 0; index < 3000; ++index) {
      cluster_.AssignRoute(paths_.emplace_back(fmt::format("/d{}", index)), 2 + index % 3);
      cluster_.AddEntry(paths_.back() += "/file");
    }
    cluster_.PublishRoutes();
    host_cache_ = &cache_;
  }

  // Looks up all paths with a new client.
  ClientStatistics RunWorker() {
    client_ = CreateClient();
    const auto results = Await<std::vector<Result<Entry>>>(
        [&](auto done) { client_->LookupMany(paths_, {}, done); });
    EXPECT_EQ(std::ranges::count_if(results, &Result<Entry>::ok), paths_.size());
    return client_->GetStatistics();
  }

  MemoryHostCache cache_;
  std::vector<std::string> paths_;
};

TEST_F(SharedScopesTest, SecondWorkerNeedsNoQueryAndNoRedirect) {
  EXPECT_GT(RunWorker().route_query_count, 1);
  const ClientStatistics statistics = RunWorker();
  EXPECT_EQ(statistics.route_query_count, 0);
  EXPECT_EQ(statistics.redirect_count, 0);
}

TEST_F(SharedScopesTest, ObsoleteRouteCostsOneRedirect) {
  RunWorker();
  cluster_.AssignRoute("/d0", 4);
  EXPECT_EQ(RunWorker().redirect_count, 1);
}

TEST_F(SharedScopesTest, OldScopesAreQueriedAgain) {
  const uint64_t query_count = RunWorker().route_query_count;
  for (auto& [name, record] : cache_.records) record.age = kMaxSharedScopeAge;
  EXPECT_EQ(RunWorker().route_query_count, query_count);
  EXPECT_EQ(RunWorker().route_query_count, 0);
}

TEST_F(SharedScopesTest, FirstWriteAvoidsAPausedFormerOwner) {
  RunWorker();
  cluster_.AssignRoute("/d0", 4);
  cluster_.PublishRoutes();
  PauseShard(2);
  client_ = CreateClient();
  EXPECT_TRUE(Create("/d0/new").ok());
}

TEST_F(SharedScopesTest, ScopeOfAFormerClusterIsDiscarded) {
  client_ = CreateClient();
  ASSERT_TRUE(Lookup(paths_[0]).ok());
  pb::RouteUpdate update = LoadSharedScope(cache_, "/d0").value_or(pb::RouteUpdate());
  update.set_hash_seed(FakeCluster::kHashSeed + 1);
  update.mutable_scope()->set_first_hash(0);
  update.mutable_scope()->set_last_hash(kMaxNameHash);
  StoreSharedScope(update, cache_);
  RunWorker();
  RunWorker();
  EXPECT_EQ(LoadSharedScope(cache_, "/d0").value_or(update).hash_seed(), FakeCluster::kHashSeed);
  EXPECT_EQ(RunWorker().redirect_count, 0);
}

}  // namespace
}  // namespace ridgeway
