#include <fmt/format.h>

#include <set>

#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

class ClientScanTest : public ClientFixture {
 protected:
  static constexpr int kFileCount = 20'000;

  // One directory in four fragments, with a subdirectory.
  ClientScanTest() {
    for (NameHash index = 0; index < 4; ++index) {
      cluster_.AssignRoute("/d", index + 1, {index << 30, ((index + 1) << 30) - 1});
    }
    cluster_.PublishRoutes();
    for (int index = 0; index < kFileCount; ++index) {
      cluster_.AddEntry(fmt::format("/d/{}", index), {.size = 2});
    }
    cluster_.AddEntry("/d/sub", {.type = EntryType::kDirectory});
    cluster_.AddEntry("/d/sub/f", {.size = 5});
  }

  Result<EntryPage> ReadPage(AsyncScan& scan) {
    return Await<Result<EntryPage>>([&](auto done) { scan.ReadPage(done); });
  }

  std::set<std::string> ReadNames(AsyncScan& scan) {
    std::set<std::string> names;
    for (EntryPage page = *ReadPage(scan); !page.empty(); page = *ReadPage(scan)) {
      for (const NamedEntry& item : page) EXPECT_TRUE(names.insert(item.name).second) << item.name;
    }
    return names;
  }
};

TEST_F(ClientScanTest, ListReturnsEachEntryOnceUnderLoss) {
  simulator_.GetNetwork().GetConditions() = {.loss_probability = 0.05,
                                             .duplication_probability = 0.1};
  EXPECT_EQ(ReadNames(*client_->List("/d")).size(), kFileCount + 1);
}

TEST_F(ClientScanTest, ListFetchesPagesInParallel) {
  simulator_.GetNetwork().GetConditions() = {.min_latency = 1ms, .max_latency = 1ms};
  const TimePoint start = simulator_.Now();
  EXPECT_EQ(ReadNames(*client_->List("/d")).size(), kFileCount + 1);
  EXPECT_LT(simulator_.Now() - start, 400 * 2ms / 8);
  EXPECT_LT(cluster_.attempts.size(), 500);
}

TEST_F(ClientScanTest, ListIsLazyAndPrefetchesBoundedPages) {
  const auto scan = client_->List("/d");
  simulator_.RunFor(1s);
  EXPECT_EQ(cluster_.attempts.size(), 0);
  ASSERT_TRUE(ReadPage(*scan).ok());
  simulator_.RunFor(1s);
  EXPECT_GT(cluster_.attempts.size(), 2);
  EXPECT_LE(cluster_.attempts.size(), 20);
}

TEST_F(ClientScanTest, ListWithALimitTakesOneRequest) {
  EXPECT_EQ(ReadNames(*client_->List("/d", {.limit = 100})).size(), 100);
  EXPECT_EQ(cluster_.attempts.size(), 1);
}

TEST_F(ClientScanTest, SlowReaderOutlastsTheTimeoutOfAPrefetch) {
  const auto scan = client_->List("/d");
  const size_t first_page_size = ReadPage(*scan)->size();
  simulator_.GetNetwork().Isolate(client_machine_.GetAddress());
  simulator_.RunFor(30s);
  simulator_.GetNetwork().Heal();
  EXPECT_EQ(ReadNames(*scan).size() + first_page_size, kFileCount + 1);
}

TEST_F(ClientScanTest, ReportsAMissingDirectoryAndAPausedShard) {
  EXPECT_EQ(ReadPage(*client_->Walk("/missing")).code(), ErrorCode::kNotFound);
  PauseShard(1);
  EXPECT_EQ(ReadPage(*client_->List("/d")).code(), ErrorCode::kUnavailable);
}

TEST_F(ClientScanTest, WalkReturnsAbsolutePaths) {
  const std::set<std::string> paths = ReadNames(*client_->Walk("/"));
  EXPECT_EQ(paths.size(), cluster_.entries.size() - 1);
  EXPECT_TRUE(paths.contains("/d/sub/f"));
}

TEST_F(ClientScanTest, WalkSkipsADirectoryThatWasRemoved) {
  cluster_.script = [&](const auto& attempt, Reply&) {
    if (attempt.path == "/d/sub" && cluster_.entries.contains("/d/sub"))
      cluster_.RemoveEntry("/d/sub");
    return false;
  };
  EXPECT_EQ(ReadNames(*client_->Walk("/d")).size(), kFileCount + 1);
}

TEST_F(ClientScanTest, WalkSkipsADirectoryWhoseParentWasRemovedOrThatWasReplaced) {
  for (const bool is_replaced : {false, true}) {
    for (const char* path : {"/t", "/t/a", "/t/a/b"})
      cluster_.AddEntry(path, {.type = EntryType::kDirectory});
    cluster_.script = [&](const auto& attempt, Reply& reply) {
      if (attempt.path != "/t/a/b") return false;
      cluster_.RemoveEntry(is_replaced ? "/t/a/b" : "/t/a");
      if (is_replaced) cluster_.AddEntry("/t/a/b", {.type = EntryType::kDirectory});
      reply.error = ErrorCode::kNotFound;
      return true;
    };
    EXPECT_EQ(ReadNames(*client_->Walk("/t")), (std::set<std::string>{"/t/a", "/t/a/b"}));
  }
}

// /t/a is away for every second request, starting with the one for /t/a/b.
TEST_F(ClientScanTest, WalkEndsWhileASubdirectoryIsRenamedInStepWithItsRequests) {
  for (const char* path : {"/t", "/t/a", "/t/a/b"})
    cluster_.AddEntry(path, {.type = EntryType::kDirectory});
  const Entry directory = cluster_.entries["/t/a"];
  bool has_started = false;
  bool is_away = false;
  cluster_.script = [&](const auto& attempt, Reply& reply) {
    has_started |= attempt.path == "/t/a/b";
    if (!has_started) return false;
    is_away = !is_away;
    is_away ? cluster_.RemoveEntry("/t/a") : cluster_.AddEntry("/t/a", directory);
    if (!is_away) cluster_.entries["/t/a"] = directory;  // Restores its id.
    if (!is_away || attempt.path == "/t") return false;
    reply.error = ErrorCode::kNotFound;
    return true;
  };
  EXPECT_TRUE(Await<Result<DiskUsage>>([&](auto done) { client_->GetDiskUsage("/t", done); }).ok());
}

// The root is away for some requests for the subdirectory, and back for each check.
TEST_F(ClientScanTest, WalkCompletesADirectoryAfterItsRootHasReturned) {
  for (const int away_count : {3, 20}) {
    int miss_count = 0;
    cluster_.script = [&](const auto& attempt, Reply& reply) {
      if (attempt.path != "/d/sub" || ++miss_count > away_count) return false;
      reply.error = ErrorCode::kNotFound;
      return true;
    };
    EXPECT_TRUE(ReadNames(*client_->Walk("/d")).contains("/d/sub/f"));
  }
}

TEST_F(ClientScanTest, DiskUsageFailsIfItsRootIsAwayForEachRequestOfADirectory) {
  cluster_.script = [](const auto& attempt, Reply& reply) {
    if (attempt.path != "/d/sub") return false;
    reply.error = ErrorCode::kNotFound;
    return true;
  };
  EXPECT_EQ(Await<Result<DiskUsage>>([&](auto done) { client_->GetDiskUsage("/d", done); }).code(),
            ErrorCode::kNotFound);
}

TEST_F(ClientScanTest, DiskUsageSumsAllPages) {
  EXPECT_EQ(*Await<Result<DiskUsage>>([&](auto done) { client_->GetDiskUsage("/d", done); }),
            (DiskUsage{kFileCount + 1, 1, 2 * kFileCount + 5, 2 * kFileCount + 5}));
}

}  // namespace
}  // namespace ridgeway
