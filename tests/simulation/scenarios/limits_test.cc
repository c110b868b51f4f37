#include <fmt/format.h>
#include <gmock/gmock.h>

#include "protocol/required_entry.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;
using testing::ElementsAre;

std::vector<std::string> MakePaths(std::string_view prefix, size_t path_count) {
  std::vector<std::string> paths;
  while (paths.size() < path_count) paths.push_back(fmt::format("{}{}", prefix, paths.size()));
  return paths;
}

// Returns the distinct result codes of the batch that `start` begins.
std::set<ErrorCode> RunBatch(Scenario& test,
                             absl::FunctionRef<void(AsyncClient&, BatchCallback)> start) {
  std::set<ErrorCode> codes;
  test.Wait(test.StartOnLoop([&](AsyncClient& client, const auto& done) {
    start(client, [&codes, done](const std::vector<Result<Entry>>& results) {
      for (const Result<Entry>& result : results) codes.insert(result.code());
      done(kOk);
    });
  }));
  return codes;
}

std::set<ErrorCode> CreateMany(Scenario& test, const std::vector<std::string>& paths,
                               size_t location_count = 0) {
  std::vector<NewFile> files;
  for (const std::string& path : paths) {
    std::vector<Location>& locations = files.emplace_back(NewFile{path}).options.locations;
    while (locations.size() < location_count) {
      locations.push_back({1, test.simulator().GetRandom().Generate()});
    }
  }
  return RunBatch(test,
                  [&](auto& client, auto done) { client.CreateMany(files, std::move(done)); });
}

std::set<ErrorCode> DeleteMany(Scenario& test, const std::vector<std::string>& paths) {
  return RunBatch(test,
                  [&](auto& client, auto done) { client.DeleteMany(paths, std::move(done)); });
}

uint64_t GetAppliedWriteCount(Scenario& test) {
  const auto& replicas = test.cluster().FindMember(test.GetLeaderIndex(1))->replicas();
  return replicas.FindReplica(1)->metrics().applied_write_count;
}

class RetryLimitTest : public testing::Test {
 protected:
  static constexpr uint64_t kMaxRetryBytes = 256 << 10;

  uint64_t GetRetryBytes() { return test_.FindLeaderState(1)->retries.GetBytes(); }

  // The clients then leave their results behind, as killed ones do.
  void DropReleases() {
    test_.simulator().GetNetwork().SetFilter([](const Message& message) {
      std::string_view frame = message.bytes;
      RemoveFramePrefix(frame);
      return message.kind != MessageKind::kClientRequest ||
             static_cast<Operation>(frame[0]) != Operation::kReleaseResults;
    });
  }

  Scenario test_{1, [](size_t, NodeOptions& options) { options.max_retry_bytes = kMaxRetryBytes; }};
};

TEST_F(RetryLimitTest, ClientReleasesItsResultsAfterABatch) {
  ASSERT_THAT(CreateMany(test_, MakePaths("/", 1000)), ElementsAre(kOk));
  test_.simulator().RunFor(100ms);
  EXPECT_LT(GetRetryBytes(), kMinRetryQuotaBytes);
}

TEST_F(RetryLimitTest, AbandonedResultsStayWithinTheLimitAndStarveNoClient) {
  DropReleases();
  const std::vector<std::string> paths = MakePaths("/", 500);
  for (int count = 0; count < 40; ++count) {
    test_.ReplaceClient();
    ASSERT_THAT(count % 2 == 0 ? CreateMany(test_, paths) : DeleteMany(test_, paths),
                ElementsAre(kOk));
    ASSERT_LE(GetRetryBytes(), kMaxRetryBytes);
  }
}

TEST_F(RetryLimitTest, BatchWhoseResultsExceedTheLimitCompletes) {
  const std::vector<std::string> paths = MakePaths("/", 400);
  ASSERT_THAT(CreateMany(test_, paths, kMaxLocationCount), ElementsAre(kOk));
  DropReleases();
  EXPECT_THAT(DeleteMany(test_, paths), ElementsAre(kOk));
  EXPECT_LE(GetRetryBytes(), kMaxRetryBytes);
}

// A retransmission that is told to wait for space must not use up the client's retry budget.
TEST_F(RetryLimitTest, BatchThatWaitsForSpaceSurvivesLostReplies) {
  const std::vector<std::string> paths = MakePaths("/", 400);
  ASSERT_THAT(CreateMany(test_, paths, 200), ElementsAre(kOk));
  Network& network = test_.simulator().GetNetwork();
  Machine& leader = test_.GetLeaderMachine(1);
  network.BlockOneWay(leader.GetAddress(), test_.client_address());
  leader.GetProcess()->GetLoop().StartTimer(600ms, [&] { network.Heal(); });
  EXPECT_THAT(DeleteMany(test_, paths), ElementsAre(kOk));
}

// Creates files below "/a" until a create fails, and returns the last batch's codes.
std::set<ErrorCode> FillDirectory(Scenario& test) {
  test.Mkdir("/a");
  std::set<ErrorCode> codes{kOk};
  for (int index = 0; index < 1000 && codes == std::set{kOk}; ++index) {
    codes = CreateMany(test, MakePaths(fmt::format("/a/{}-", index), 50), 50);
    test.simulator().RunFor(50ms);
  }
  codes.erase(kOk);
  return codes;
}

TEST(MemoryLimitTest, RemovalMakesRoomForCreates) {
  Scenario test(1, [](size_t, NodeOptions& options) { options.memory_limit_bytes = 2 << 20; });
  ASSERT_THAT(FillDirectory(test), ElementsAre(kNoSpace));
  EXPECT_LE(test.FindLeaderState(1)->GetBytes(), 2 << 20);
  EXPECT_EQ(test.Lookup("/a/0-0"), kOk);
  EXPECT_EQ(test.Wait(test.StartRemoveTree("/a")), kOk);
  test.simulator().RunFor(2s);
  test.Create("/new");
}

TEST(MemoryLimitTest, CongestedConnectionGetsRefusalsAndItsClientRetries) {
  Scenario test;
  const std::vector<std::string> paths = MakePaths("/", 1000);
  CreateMany(test, paths);
  test.GetLeaderMachine(1).GetProcess()->GetClientPort().SetCongested(true);
  const AsyncClient* reader = nullptr;
  const std::set<ErrorCode> codes = RunBatch(test, [&](AsyncClient& client, BatchCallback done) {
    reader = &client;
    std::vector<std::string> lookups;  // Only sustained lookups use a connection.
    while (lookups.size() < 20'000) lookups.insert(lookups.end(), paths.begin(), paths.end());
    client.LookupMany(lookups, {}, std::move(done));
  });
  EXPECT_THAT(codes, ElementsAre(kOk));
  EXPECT_GT(reader->GetStatistics().overloaded_count, 0);
}

class DiskLimitTest : public testing::Test {
 protected:
  void SetFreeBytes(uint64_t free_bytes) {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      Disk& disk = test_.cluster().GetMachine(index).GetDisk();
      disk.GetConditions().capacity_bytes = disk.GetUsedBytes() + free_bytes;
    }
    test_.simulator().RunFor(2s);
  }

  void RestartNodes() {
    for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
      test_.cluster().GetMachine(index).Kill();
      test_.cluster().StartNode(index);
    }
  }

  Scenario test_;
};

TEST_F(DiskLimitTest, RefusedCreatesAreNotLogged) {
  test_.Create("/existing");
  SetFreeBytes(512 << 10);
  ASSERT_EQ(test_.Wait(test_.StartCreate("/first")), kNoSpace);
  const uint64_t write_count = GetAppliedWriteCount(test_);
  EXPECT_THAT(CreateMany(test_, MakePaths("/", 5000), 50), ElementsAre(kNoSpace));
  EXPECT_EQ(GetAppliedWriteCount(test_), write_count);
  EXPECT_EQ(test_.Wait(test_.StartCreate("/existing")), kExists);
}

TEST_F(DiskLimitTest, DiskThatFilledWithEntriesStillCompactsItsLog) {
  SetFreeBytes(8 << 20);
  ASSERT_THAT(FillDirectory(test_), ElementsAre(kNoSpace));
  // These log 12 MiB.
  const std::vector<std::string> missing_paths = MakePaths("/" + std::string(200, 'x'), 200);
  for (int count = 0; count < 250; ++count) {
    ASSERT_THAT(DeleteMany(test_, missing_paths), ElementsAre(kNotFound));
    test_.simulator().RunFor(50ms);
  }
  EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/a")), kOk);
  test_.simulator().RunFor(3s);
  EXPECT_THAT(CreateMany(test_, MakePaths("/", 1000), 50), ElementsAre(kOk));
}

TEST_F(DiskLimitTest, DiskWithoutFreeSpaceKeepsItsReserveForDeletesAndRestarts) {
  const std::vector<std::string> paths = MakePaths("/", 100);
  CreateMany(test_, paths);
  test_.Create("/kept");
  SetFreeBytes(0);
  test_.ReplaceClient(1s);
  const auto repeat_until_timeout = [&](absl::FunctionRef<Future()> start_write) {
    for (int count = 0; count < 100'000; ++count) {
      if (test_.Wait(start_write()) == kOutcomeUnknown) return true;
      test_.simulator().RunFor(5ms);
    }
    return false;
  };
  ASSERT_TRUE(repeat_until_timeout([&] { return test_.StartCreate("/kept"); }));
  EXPECT_THAT(DeleteMany(test_, paths), ElementsAre(kOk));
  ASSERT_TRUE(repeat_until_timeout([&] { return test_.StartDelete("/missing"); }));
  EXPECT_EQ(test_.Lookup("/kept"), kOk);
  pb::ControlRequest list_quotas;
  list_quotas.mutable_relay()->set_shard(kFirstShard);
  list_quotas.mutable_relay()->mutable_request()->set_list_quotas_after("");
  EXPECT_EQ(test_.cluster().Control(list_quotas)->relay().message(), "");

  RestartNodes();
  test_.ReplaceClient();
  EXPECT_EQ(test_.Lookup("/kept"), kOk);
  SetFreeBytes(1 << 30);
  test_.Create("/new");
}

}  // namespace
}  // namespace ridgeway::simulation
