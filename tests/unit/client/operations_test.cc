#include <fmt/format.h>

#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

using ClientOperationsTest = ClientFixture;

TEST_F(ClientOperationsTest, InvalidArgumentsFailWithoutARequest) {
  EXPECT_EQ(Lookup("/a/../b").status().ToString(),
            "invalid_argument: lookup: path \"/a/../b\" contains \"..\"");
  EXPECT_EQ(Create("/" + std::string(256, 'x')).code(), ErrorCode::kNameTooLong);
  const CreateOptions options{.locations = std::vector<Location>(kMaxLocationCount + 1)};
  EXPECT_EQ(Await([&](auto done) { client_->Create("/f", options, done); }).code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster_.frame_count, 0);
}

TEST_F(ClientOperationsTest, CreateNormalizesThePathAndReturnsTheLocations) {
  const CreateOptions options{.locations = std::vector<Location>(kMaxLocationCount, {7, 9})};
  EXPECT_EQ(Await([&](auto done) { client_->Create("//./f", options, done); })->locations,
            options.locations);
  EXPECT_EQ(Create("/f").status().ToString(), "exists: create \"/f\": the name exists");
}

TEST_F(ClientOperationsTest, MkdirTriesTheDeepestPathFirst) {
  ASSERT_TRUE(Mkdir("/a/b/c", {.parents = true}).ok());
  cluster_.attempts.clear();
  EXPECT_EQ(*Mkdir("/a/b/c", {.parents = true, .exist_ok = true}), cluster_.entries["/a/b/c"]);
  EXPECT_EQ(cluster_.attempts.size(), 1);
  EXPECT_EQ(Mkdir("/a/b/c", {.parents = true}).code(), ErrorCode::kExists);
  EXPECT_EQ(Mkdir("/x/y").code(), ErrorCode::kNotFound);
}

TEST_F(ClientOperationsTest, MkdirDoesNotAcceptAFile) {
  ASSERT_TRUE(Create("/f").ok());
  EXPECT_EQ(Mkdir("/f", {.exist_ok = true}).code(), ErrorCode::kExists);
  EXPECT_EQ(Mkdir("/f/a/b", {.parents = true}).code(), ErrorCode::kNotDirectory);
}

TEST_F(ClientOperationsTest, BatchHasOneResultForEachItem) {
  std::vector<NewFile> files(40'000);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index].path = fmt::format("{}{}", index % 1000 == 0 ? "/missing/" : "/", index);
  }
  const auto results =
      Await<std::vector<Result<Entry>>>([&](auto done) { client_->CreateMany(files, done); });
  ASSERT_EQ(results.size(), files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    ASSERT_EQ(results[index].code(), index % 1000 == 0 ? ErrorCode::kNotFound : ErrorCode::kOk);
  }
  EXPECT_TRUE(
      Await<std::vector<Result<Entry>>>([&](auto done) { client_->DeleteMany({}, done); }).empty());
}

TEST_F(ClientOperationsTest, LeaseCountsFromTheSendTime) {
  cluster_.AddEntry("/f");
  ASSERT_TRUE(Lookup("/").ok());
  simulator_.GetNetwork().GetConditions() = {.min_latency = 200ms, .max_latency = 200ms};
  ASSERT_TRUE(Lookup("/f", 1s).ok());
  cluster_.entries.erase("/f");
  EXPECT_TRUE(Lookup("/f", 1s).ok());
  simulator_.RunFor(600ms);
  EXPECT_EQ(Lookup("/f", 1s).code(), ErrorCode::kNotFound);
}

TEST_F(ClientOperationsTest, AuthoritativeLookupIgnoresTheCache) {
  EXPECT_FALSE(Lookup("/f", 1h).ok());
  cluster_.AddEntry("/f");
  EXPECT_FALSE(Lookup("/f", 1h).ok());
  EXPECT_TRUE(Lookup("/f").ok());
}

TEST_F(ClientOperationsTest, OwnWriteInvalidatesItsSubtreeOnly) {
  for (const char* path : {"/d", "/d/f", "/d.txt"}) EXPECT_FALSE(Lookup(path, 1h).ok());
  ASSERT_TRUE(Mkdir("/d").ok());
  for (const char* path : {"/d/f", "/d.txt"}) cluster_.AddEntry(path);
  EXPECT_TRUE(Lookup("/d", 1h).ok());
  EXPECT_TRUE(Lookup("/d/f", 1h).ok());
  EXPECT_FALSE(Lookup("/d.txt", 1h).ok());
}

TEST_F(ClientOperationsTest, LookupThatOverlapsAnOwnWriteIsNotCached) {
  for (int index = 0; index < 50; ++index) {
    const std::string path = fmt::format("/{}", index);
    client_->Lookup(path, {1h}, [](const auto&) {});
    ASSERT_TRUE(Create(path).ok());
    simulator_.RunFor(10ms);
    ASSERT_TRUE(Lookup(path, 1h).ok());
  }
}

TEST_F(ClientOperationsTest, LookupCacheIsBounded) {
  client_ = CreateClient({.max_cached_entries = 4});
  for (int index = 0; index < 40; ++index) {
    EXPECT_FALSE(Lookup(fmt::format("/{}", index % 20), 1h).ok());
  }
  EXPECT_LE(client_->GetStatistics().cache_hit_count, 4);
}

}  // namespace
}  // namespace ridgeway
