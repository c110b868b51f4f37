#include "namespace/namespace.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "base/path.h"
#include "namespace/effects.h"
#include "namespace/operations/lookup.h"
#include "namespace/operations/scan.h"
#include "namespace/operations/write_executor.h"
#include "namespace/repartition.h"
#include "protocol/page.h"

namespace ridgeway {
namespace {

using namespace std::string_literals;

class NamespaceTest : public testing::Test {
 protected:
  ErrorCode Write(const Request& request, const WriteEnvironment& environment = {}) {
    const WriteOutcome outcome = executor_.Execute(request, environment);
    EXPECT_EQ(outcome.kind, WriteOutcome::Kind::kFinished);
    return outcome.result.error;
  }

  void Add(Operation operation, const std::string& path) {
    ASSERT_EQ(Write({.operation = operation, .path = path}), ErrorCode::kOk) << path;
    paths_.insert(path);
  }

  EntrySlot Find(std::string_view path) const {
    EntrySlot slot;
    space_.FindEntry(path, slot);
    return slot;
  }

  // Follows all continuations, as a client does.
  void Walk(const std::string& path, const ScanCursor& cursor, std::multiset<std::string>& paths) {
    const Resolution resolution = space_.Resolve({path, cursor.hash});
    ASSERT_TRUE(resolution.found()) << path;
    std::string page;
    ++page_count_;
    ScanPage(space_, GetOwnedRange(resolution), resolution.directory_id,
             {.operation = Operation::kWalk, .cursor = cursor}, page);
    EXPECT_LT(page.size(), kMaxReplyFrameBytes * 3 / 4);
    std::string directory = path;
    PageItem item;
    for (ByteReader reader(page); !reader.empty();) {
      ASSERT_TRUE(DecodePageItem(reader, item));
      if (item.kind == PageItem::Kind::kDirectory) directory = JoinPath(path, item.text);
      if (item.kind == PageItem::Kind::kEntry) paths.insert(JoinPath(directory, item.text));
      if (item.kind == PageItem::Kind::kContinuation) {
        Walk(JoinPath(path, item.text), item.cursor, paths);
      }
    }
  }

  void ExpectWalkReturnsEachPathOnce() {
    std::multiset<std::string> walked;
    Walk("/", {}, walked);
    EXPECT_EQ(walked, paths_);
  }

  Namespace space_{kFirstShard, 7};
  WriteExecutor executor_{space_};
  std::multiset<std::string> paths_;
  size_t page_count_ = 0;
};

TEST_F(NamespaceTest, PageOfTotalsVisitsFewFilesWithManyLocations) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(Write({.operation = Operation::kCreate,
                     .path = "/" + std::to_string(index),
                     .has_locations = true,
                     .locations = std::vector<Location>(1024)}),
              ErrorCode::kOk);
  }
  const Resolution root = space_.Resolve({"/", 0});
  std::string page;
  ScanPage(space_, GetOwnedRange(root), root.directory_id,
           {.operation = Operation::kWalk, .filter = WalkFilter::kTotalsOnly}, page);
  ByteReader reader(page);
  PageItem item;
  ASSERT_TRUE(DecodePageItem(reader, item));
  EXPECT_EQ(item.kind, PageItem::Kind::kContinuation);
}

TEST_F(NamespaceTest, WalkOfAChainRequestsNoEmptyPages) {
  for (std::string path = "/d"; path.size() < 2000; path += "/d") Add(Operation::kMkdir, path);
  ExpectWalkReturnsEachPathOnce();
  EXPECT_LT(page_count_, 30);
}

TEST_F(NamespaceTest, BatchOfLookupsMatchesSingleWalks) {
  const std::string long_directory = "/a/" + std::string(100, 'x');  // Too long to be cached.
  for (const std::string& path : {"/a"s, "/a/b"s, "/a/b/c"s, "/remote"s, long_directory}) {
    Add(Operation::kMkdir, path);
    Add(Operation::kCreate, path + "/file");
  }
  EntrySlot boundary = Find("/remote");
  space_.ExtractPartition(DelegateDirectory(space_, boundary));
  std::vector<std::string> paths(paths_.begin(), paths_.end());
  paths.insert(paths.end(), {"/missing", "/a/missing/file", "/a/b/file/x", "/remote/x/y"});
  std::vector<EntrySlot> slots(paths.size());
  std::vector<EntrySlot*> batch;
  for (size_t index = 0; index < paths.size(); ++index) {
    slots[index].path = paths[index];
    batch.push_back(&slots[index]);
  }
  LookUpPaths(space_, batch);
  for (const EntrySlot& slot : slots) {
    SCOPED_TRACE(slot.path);
    const EntrySlot expected = Find(slot.path);
    EXPECT_EQ(slot.exists, paths_.contains(std::string(slot.path)) && slot.path != "/remote/file");
    EXPECT_EQ(slot.parent.kind, expected.parent.kind);
    EXPECT_EQ(slot.parent.error, expected.parent.error);
    EXPECT_EQ(slot.parent.boundary_path, expected.parent.boundary_path);
    EXPECT_TRUE(!slot.exists || slot.entry == expected.entry);
  }
}

TEST_F(NamespaceTest, WalkCoversWideAndDeepTreesAcrossFragments) {
  std::string deep_path;
  for (int depth = 0; depth < 400; ++depth) {
    Add(Operation::kMkdir, deep_path += "/directory");
    Add(Operation::kCreate, deep_path + "/file");
  }
  Add(Operation::kMkdir, "/wide");
  for (int index = 0; index < 3000; ++index) {
    const std::string path = fmt::format("/wide/{:0200}", index);
    Add(Operation::kMkdir, path);
    Add(Operation::kCreate, path + "/file");
  }
  ExpectWalkReturnsEachPathOnce();

  EntrySlot slot = Find("/wide");
  CutPartition(space_, DelegateDirectory(space_, slot), 1U << 31);
  ExpectWalkReturnsEachPathOnce();
}

TEST_F(NamespaceTest, BoundariesFollowSplitCutJoinAndMerge) {
  for (const char* path : {"/a", "/a/b", "/a/b/c", "/ab"}) Add(Operation::kMkdir, path);
  for (const char* path : {"/a/b/c", "/ab", "/a"}) {
    EntrySlot slot = Find(path);
    DelegateDirectory(space_, slot);
  }
  const EntryId id = Find("/a").entry.attributes.id;
  const PartitionTable& partitions = space_.partitions();
  EXPECT_FALSE(partitions.FindByKey({"/"})->HasBoundaryBelow("/a"));

  const NameHash hash = HashName(space_.hash_seed(), "b");
  CutPartition(space_, *partitions.FindByDirectory(id, 0), hash);
  EXPECT_TRUE(partitions.FindByDirectory(id, 0)->boundaries.empty());
  EXPECT_TRUE(partitions.FindByDirectory(id, hash)->HasBoundaryBelow("/a/b"));

  Partition& joined = JoinFragments(space_, *partitions.FindByDirectory(id, 0),
                                    *partitions.FindByDirectory(id, hash));
  EntrySlot slot = Find("/a");
  MergeIntoParent(space_, joined, slot);
  EXPECT_TRUE(partitions.FindByKey({"/"})->HasBoundaryBelow("/a/b"));
  ExpectWalkReturnsEachPathOnce();
}

TEST_F(NamespaceTest, OwnerOfASiblingLeadsToTheOwnerOfEachHash) {
  for (const char* path : {"/a", "/a/b", "/c"}) Add(Operation::kMkdir, path);
  EntrySlot slot = Find("/a");
  constexpr NameHash kCutHash = 1U << 31;
  CutPartition(space_, DelegateDirectory(space_, slot), kCutHash);
  const PartitionTable& partitions = space_.partitions();
  const auto check_siblings = [&] {
    for (const char* directory : {"/", "/a", "/a/b", "/c"}) {
      for (const NameHash hash : {0U, kCutHash}) {
        Partition& sibling_owner = *partitions.FindByKey({directory, kCutHash - hash});
        EXPECT_EQ(partitions.FindBySibling({directory, hash}, sibling_owner),
                  partitions.FindByKey({directory, hash}))
            << directory << ' ' << hash;
      }
    }
  };
  check_siblings();
  space_.ExtractPartition(*partitions.FindByKey({"/a", 0}));
  check_siblings();
}

TEST_F(NamespaceTest, CachedDirectoryDoesNotOutliveItsName) {
  Add(Operation::kMkdir, "/a");
  Add(Operation::kCreate, "/a/file");
  ASSERT_EQ(Write({.operation = Operation::kRename, .path = "/a", .destination = "/b"}),
            ErrorCode::kOk);
  EXPECT_EQ(Find("/a/file").GetMissingError(), ErrorCode::kNotFound);
  Add(Operation::kCreate, "/a");
  EXPECT_EQ(Find("/a/file").GetMissingError(), ErrorCode::kNotDirectory);
  EXPECT_TRUE(Find("/b/file").exists);
}

TEST_F(NamespaceTest, RemovedTreeIsReclaimedInBoundedSteps) {
  Add(Operation::kMkdir, "/tree");
  for (int index = 0; index < 500; ++index) {
    Add(Operation::kMkdir, fmt::format("/tree/{}", index));
    Add(Operation::kCreate, fmt::format("/tree/{}/file", index));
  }
  ASSERT_EQ(Write({.operation = Operation::kRemoveTree, .path = "/tree"}), ErrorCode::kOk);
  while (space_.store().HasGarbage()) {
    const uint64_t entry_count = space_.tree().entry_count();
    space_.store().Reclaim(100);
    ASSERT_LE(entry_count - space_.tree().entry_count(), 100);
  }
  EXPECT_EQ(space_.tree().entry_count(), 0);
}

TEST_F(NamespaceTest, ExhaustedSpaceRefusesOnlyGrowth) {
  Add(Operation::kCreate, "/file");
  const WriteEnvironment full{.space_exhausted = true};
  EXPECT_EQ(Write({.operation = Operation::kCreate, .path = "/new"}, full), ErrorCode::kNoSpace);
  EXPECT_EQ(Write({.operation = Operation::kUpdate, .path = "/file", .size = 5}, full),
            ErrorCode::kOk);
  EXPECT_EQ(Write({.operation = Operation::kDelete, .path = "/file"}, full), ErrorCode::kOk);
}

// The log entries of release 0.1.0 have no `keeps_mtime`, and must replay to the same state.
TEST_F(NamespaceTest, UpdateKeepsMtimeOnlyIfTheRequestSaysSo) {
  Add(Operation::kCreate, "/file");
  Request update{.operation = Operation::kUpdate, .path = "/file", .has_locations = true};
  Write(update, {.wall_time_ns = 10});
  EXPECT_EQ(Find("/file").entry.attributes.mtime_ns, 10);
  update.keeps_mtime = true;
  Write(update, {.wall_time_ns = 20});
  EXPECT_EQ(Find("/file").entry.attributes.mtime_ns, 10);
}

TEST_F(NamespaceTest, ReplayedEffectsReproduceTheEntries) {
  std::string effects;
  space_.SetEffectSink([&](uint64_t, bool) { return &effects; });
  space_.partitions().FindByKey({"/"})->outgoing.transaction = 1;
  for (const char* path : {"/a", "/a/b", "/c"}) Add(Operation::kMkdir, path);
  Add(Operation::kCreate, "/a/b/file");
  Write({.operation = Operation::kRename, .path = "/a/b/file", .destination = "/c/file"});
  Write({.operation = Operation::kRemoveTree, .path = "/a"});

  EntryStore copy;
  ReplayEffects(effects, copy);
  copy.Reclaim(100);
  EXPECT_EQ(copy.tree().entry_count(), 2);
  const EntrySlot original = Find("/c/file");
  StoredEntry entry;
  ASSERT_TRUE(copy.tree().Find(original.key, entry));
  EXPECT_EQ(entry, original.entry);
}

}  // namespace
}  // namespace ridgeway
