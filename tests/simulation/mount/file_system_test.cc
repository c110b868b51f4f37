#include "mount/file_system.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "simulation/mount/simulated_mount.h"

namespace ridgeway::mount {
namespace {

TEST(FileSystemTest, StatOfAFileTakesOneRequestAtAnyDepth) {
  Scenario scenario;
  scenario.Mkdir("/a/b/c");
  scenario.Create("/a/b/c/file");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  const NodeId directory = mount.Find(mount.Find(mount.Find(kRootNodeId, "a"), "b"), "c");
  const uint64_t former_count = mount.GetRequestCount();
  const NodeId file = mount.Find(directory, "file");
  EXPECT_TRUE(mount.Run(mount->GetMetadata(directory)).ok());
  EXPECT_TRUE(mount.Run(mount->GetMetadata(file)).ok());
  EXPECT_TRUE(mount.Run(mount->Open(file, kReadOnly)).ok());
  EXPECT_EQ(mount.GetRequestCount(), former_count + 1);
}

TEST(FileSystemTest, ShardOfAnAncestorBlocksNoPathInUse) {
  Scenario scenario;
  scenario.MkdirOnShard("/a", 2);
  scenario.Mkdir("/a/b");
  scenario.MkdirOnShard("/a/b/c", 3);
  scenario.Create("/a/b/c/file");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  const NodeId top = mount.Find(kRootNodeId, "a");
  const NodeId middle = mount.Find(top, "b");
  const NodeId bottom = mount.Find(middle, "c");
  mount.Find(bottom, "file");
  scenario.simulator().RunFor(6s);
  DropRequests(scenario, 2);
  const TimePoint start = scenario.simulator().Now();
  for (int repetition = 0; repetition < 10; ++repetition) {
    EXPECT_EQ(mount.Find(kRootNodeId, "a"), top);
    EXPECT_EQ(mount.Find(top, "b"), middle);
    EXPECT_TRUE(mount.Run(mount->GetMetadata(middle)).ok());
    EXPECT_EQ(mount.Find(middle, "c"), bottom);
    EXPECT_TRUE(mount.Run(mount->Lookup(bottom, "file")).ok());
  }
  EXPECT_LT(scenario.simulator().Now() - start, 200ms);
  scenario.UnblockCalls();
}

TEST(FileSystemTest, FileOfAnUnavailableShardIsNeitherCachedNorMissing) {
  Scenario scenario;
  scenario.Create("/file");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  mount.Find(kRootNodeId, "file");
  DropRequests(scenario, 1);
  EXPECT_EQ(ToErrorNumber(mount.Run(mount->Lookup(kRootNodeId, "file")).status()), EIO);
  scenario.UnblockCalls();
}

TEST(FileSystemTest, LookupThatOverlapsAPublicationFindsTheWritersNode) {
  Scenario scenario;
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  const HandleId file = mount.CreateOpenFile(kRootNodeId, "file");
  const NodeId node = mount.Find(kRootNodeId, "file");
  for (uint64_t offset = 0; offset < 200; ++offset) {
    ASSERT_TRUE(mount.Run(mount->Write(file, {offset, "x"})).ok());
    std::vector<Pending<Result<NodeInfo>>> lookups;
    lookups.reserve(20);
    for (int index = 0; index < 20; ++index) {
      lookups.push_back(mount.Start(mount->Lookup(kRootNodeId, "file"), 5ms));
    }
    ASSERT_TRUE(mount.Run(mount->Flush(file)).ok());
    for (const auto& lookup : lookups) {
      ASSERT_EQ(mount.Wait(lookup)->id, node);
      ASSERT_EQ(mount.Wait(lookup)->attributes.st_size, offset + 1);
    }
  }
}

TEST(FileSystemTest, CallsBelowADirectoryFollowItsConcurrentRename) {
  Scenario scenario;
  scenario.MkdirOnShard("/0", 2);
  scenario.Mkdir("/0/below");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  const NodeId below = mount.Find(mount.Find(kRootNodeId, "0"), "below");
  const HandleId file = mount.CreateOpenFile(below, "0");
  for (uint64_t index = 0; index < 100; ++index) {
    ASSERT_TRUE(mount.Run(mount->Write(file, {index, "x"})).ok());
    const std::string name = std::to_string(index);
    const std::string next_name = std::to_string(index + 1);
    const auto outer =
        mount.Start(mount->Rename(kRootNodeId, name, kRootNodeId, next_name, true), 3ms);
    const auto inner = mount.Start(mount->Rename(below, name, below, next_name, true), 3ms);
    const auto flush = mount.Start(mount->Flush(file), 3ms);
    ASSERT_TRUE(mount.Wait(outer).ok() && mount.Wait(inner).ok() && mount.Wait(flush).ok());
  }
  SimulatedMount other(scenario, store);
  EXPECT_EQ(other.ReadFile(other.Find(other.Find(kRootNodeId, "100"), "below"), "100"),
            std::string(100, 'x'));
}

TEST(FileSystemTest, WriterSurvivesAnotherHostsChmodButNotItsWrite) {
  Scenario scenario;
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  const HandleId file = mount.CreateOpenFile(kRootNodeId, "file");
  const NodeId node = mount.Find(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, {0, "one"})).ok());
  ASSERT_TRUE(
      other.Run(other->ChangeMetadata(other.Find(kRootNodeId, "file"), {{.mode = 0600}})).ok());
  ASSERT_TRUE(mount.Run(mount->Flush(file)).ok());
  EXPECT_EQ(mount->GetAttributes(node).mode, 0600);

  ASSERT_TRUE(mount.Run(mount->Write(file, {0, "O"})).ok());
  ASSERT_TRUE(other.Run(other.Append("file", "two")).ok());
  EXPECT_EQ(ToErrorNumber(mount.Run(mount->Flush(file))), ESTALE);
  EXPECT_EQ(ToErrorNumber(mount.Run(mount->Flush(file))), ESTALE);
  EXPECT_EQ(mount.ReadFile(kRootNodeId, "file"), "onetwo");
  EXPECT_EQ(store.objects.size(), 2);
}

TEST(FileSystemTest, CallsOnAProvisionalFileWaitForItsCreation) {
  Scenario scenario;
  scenario.Create("/taken");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  for (const std::string name : {"free", "taken"}) {
    const auto [info, handle] = mount->OpenProvisional(kRootNodeId, name, kReadWrite);
    const NodeId id = info.id;
    DropRequests(scenario, 1);
    const auto creation = mount.Start(mount->CompleteCreation(handle, {{S_IFREG | 0600}, true}));
    scenario.simulator().RunFor(1ms);
    const auto metadata = mount.Start(mount->GetMetadata(id));
    const auto lookup = mount.Start(mount->Lookup(kRootNodeId, name));
    scenario.simulator().RunFor(100ms);
    EXPECT_FALSE(metadata->has_value());
    scenario.UnblockCalls();
    const int expected_error = name == "free" ? 0 : EEXIST;
    EXPECT_EQ(ToErrorNumber(mount.Wait(creation).status()), expected_error);
    EXPECT_EQ(ToErrorNumber(mount.Wait(metadata).status()), expected_error);
    EXPECT_EQ(mount.Wait(lookup)->id == id, name == "free");
    EXPECT_EQ(ToErrorNumber(mount.Run(mount->Write(handle, {0, "x"}))), expected_error);
  }
}

TEST(FileSystemTest, OnlyAnUnknownOutcomeLeavesAStagingEntry) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  ASSERT_TRUE(mount.Run(mount.Append("log", "published")).ok());
  EXPECT_THAT(store.staging_entries, testing::IsEmpty());

  const HandleId file = mount.CreateOpenFile(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, {0, "unknown"})).ok());
  DropRequests(scenario, 1);
  EXPECT_EQ(ToErrorNumber(mount.Run(mount->Flush(file))), ETIMEDOUT);
  scenario.UnblockCalls();
  ASSERT_EQ(store.staging_entries.size(), 1);
  EXPECT_EQ(store.objects.at(*store.staging_entries.begin()), "unknown");
}

TEST(FileSystemTest, PublicationFailsIfItsStagingEntryIsRemovedMeanwhile) {
  Scenario scenario;
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  const HandleId file = mount.CreateOpenFile(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, {0, "data"})).ok());
  DropRequests(scenario, 1);
  const auto flush = mount.Start(mount->Flush(file));
  ASSERT_TRUE(scenario.simulator().RunUntil([&] { return !store.staging_entries.empty(); }, 1s));
  store.staging_entries.clear();
  scenario.UnblockCalls();
  EXPECT_EQ(ToErrorNumber(mount.Wait(flush)), ETIMEDOUT);
  EXPECT_EQ(mount.ReadFile(kRootNodeId, "file"), "data");  // Only a sweep may free its object.
}

TEST(FileSystemTest, EvictsTheOldestFilesThatAreNotOpen) {
  Scenario scenario;
  MemoryStore store;
  SimulatedMount mount(scenario, store, {.max_cached_names = 3});
  mount.CreateOpenFile(kRootNodeId, "open");
  std::vector<NodeId> files;
  for (const std::string name : {"a", "b", "c", "d"}) {
    scenario.Create("/" + name);
    files.push_back(mount.Find(kRootNodeId, name));
  }
  EXPECT_THAT(mount.evicted, testing::ElementsAre("a", "b"));
  for (const NodeId file : files) mount->Forget(file, 1);
  EXPECT_EQ(mount->GetNodeCount(), 2);
}

TEST(FileSystemTest, EvictsADirectoryAfterItsChildren) {
  Scenario scenario;
  scenario.Mkdir("/a/b");
  scenario.Mkdir("/c");
  MemoryStore store;
  SimulatedMount mount(scenario, store, {.max_cached_names = 1});
  const NodeId child = mount.Find(mount.Find(kRootNodeId, "a"), "b");
  mount.Find(kRootNodeId, "c");
  EXPECT_THAT(mount.evicted, testing::ElementsAre("b"));
  mount->Forget(child, 1);
  EXPECT_THAT(mount.evicted, testing::ElementsAre("b", "a"));
}

TEST(FileSystemTest, AllConcurrentCallersWaitForTheRefreshOfADirectory) {
  Scenario scenario;
  scenario.Mkdir("/a");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  const NodeId directory = mount.Find(kRootNodeId, "a");
  ASSERT_TRUE(
      other.Run(other->ChangeMetadata(other.Find(kRootNodeId, "a"), {{.mode = 0700}})).ok());
  scenario.simulator().RunFor(3s);
  EXPECT_LE(mount.Run(mount->GetMetadata(directory))->attribute_ttl, 2s);
  scenario.simulator().RunFor(3s);
  const std::vector calls = {mount.Start(mount->Lookup(kRootNodeId, "a")),
                             mount.Start(mount->Lookup(kRootNodeId, "a")),
                             mount.Start(mount->GetMetadata(directory))};
  for (const auto& call : calls) EXPECT_EQ(mount.Wait(call)->attributes.st_mode, S_IFDIR | 0700);
}

TEST(FileSystemTest, CallByPathChangesAReplacementOnlyIfItHasTheSamePermissions) {
  Scenario scenario;
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  other.CreateOpenFile(kRootNodeId, "file");
  for (const int expected_error : {0, ESTALE}) {  // The first call changes the mode.
    other.CreateOpenFile(kRootNodeId, "new");
    const NodeId file = mount.Find(kRootNodeId, "file");
    ASSERT_TRUE(other.Run(other->Rename(kRootNodeId, "new", kRootNodeId, "file", true)).ok());
    EXPECT_EQ(ToErrorNumber(mount.Run(mount->ChangeMetadata(file, {{.mode = 0600}})).status()),
              expected_error);
    EXPECT_EQ(other->GetAttributes(other.Find(kRootNodeId, "file")).mode,
              expected_error == 0 ? 0600 : 0644);
  }
}

TEST(FileSystemTest, LookupThatOverlapsThePublicationOfAFormerVersionSeesItsAppend) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  const HandleId file = mount.OpenFile("log", kAppendOnly);
  ASSERT_TRUE(other.Run(other.Append("log", "-")).ok());
  for (uint64_t offset = 0; offset < 100; ++offset) {
    ASSERT_TRUE(mount.Run(mount->Write(file, {offset, "x", true})).ok());
    const auto flush = mount.Start(mount->Flush(file));
    std::vector<Pending<Result<NodeInfo>>> lookups(10);
    for (auto& lookup : lookups) lookup = mount.Start(mount->Lookup(kRootNodeId, "log"), 5ms);
    ASSERT_TRUE(mount.Wait(flush).ok());
    for (const auto& lookup : lookups)
      ASSERT_EQ(mount.Wait(lookup)->attributes.st_size, offset + 2);
  }
}

TEST(FileSystemTest, LatePublicationAdvancesATimeThatWasReported) {
  Scenario scenario;
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  const HandleId file = mount.CreateOpenFile(kRootNodeId, "file");
  const NodeId node = mount.Find(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, {0, "data"})).ok());
  const time_t reported_s = mount.Run(mount->GetMetadata(node))->attributes.st_mtime;
  scenario.simulator().RunFor(2s);
  ASSERT_TRUE(mount.Run(mount->Close(file)).ok());
  EXPECT_GE(mount.Run(mount->GetMetadata(node))->attributes.st_mtime, reported_s + 2);
}

TEST(FileSystemTest, KernelCachesNoAttributesThatHaveJustChanged) {
  Scenario scenario;
  scenario.Create("/file");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  const NodeId file = mount.Find(kRootNodeId, "file");
  ASSERT_TRUE(
      other.Run(other->ChangeMetadata(other.Find(kRootNodeId, "file"), {{.mode = 0600}})).ok());
  EXPECT_EQ(mount.Run(mount->Lookup(kRootNodeId, "file"))->attribute_ttl, 0s);
  EXPECT_EQ(mount.Run(mount->GetMetadata(file))->attribute_ttl, 0s);
  scenario.simulator().RunFor(1s);
  EXPECT_GT(mount.Run(mount->Lookup(kRootNodeId, "file"))->attribute_ttl, 0s);
}

TEST(FileSystemTest, ConflictsOfAnAppendRepeatNoCopy) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  const std::string output(4 << 20, 'x');
  const HandleId file = mount.OpenFile("log", kAppendOnly);
  ASSERT_TRUE(mount.Run(mount->Write(file, {0, output, true})).ok());
  ASSERT_TRUE(other.Run(other.Append("log", "-")).ok());
  const auto close = mount.Start(mount->Close(file));
  size_t line_count = 1;
  for (; !close->has_value(); ++line_count) ASSERT_TRUE(other.Run(other.Append("log", "-")).ok());
  ASSERT_TRUE(mount.Wait(close).ok());
  EXPECT_LT(store.written_bytes, output.size() + 1000);
  const std::string log = other.ReadFile(kRootNodeId, "log");
  EXPECT_TRUE(log.size() == output.size() + line_count && log.find(output) != std::string::npos);
}

TEST(FileSystemTest, AppendsThatAlwaysConflictAreStillMerged) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  const HandleId file = mount.OpenFile("log", kAppendOnly);
  ASSERT_TRUE(other.Run(other.Append("log", "-")).ok());
  for (uint64_t offset = 0; offset < kMaxLocationCount + 100; ++offset) {
    ASSERT_TRUE(mount.Run(mount->Write(file, {offset, "x", true})).ok());
    ASSERT_TRUE(mount.Run(mount->Flush(file)).ok());
  }
  store.opened_count = 0;
  EXPECT_EQ(other.ReadFile(kRootNodeId, "log"), "-" + std::string(kMaxLocationCount + 100, 'x'));
  EXPECT_LT(store.opened_count, 50);
  EXPECT_THAT(store.staging_entries, testing::IsEmpty());
}

// The closing process has its own handle, or has inherited that of the writer.
TEST(FileSystemTest, CloseLeavesOutTheFirstPartOfAnotherProcessesAppend) {
  for (const int variant : {0, 1, 2, 3, 4, 5}) {
    Scenario scenario;
    scenario.Create("/log");
    MemoryStore store;
    SimulatedMount mount(scenario, store);
    SimulatedMount other(scenario, store);
    const HandleId first = mount.OpenFile("log", kAppendOnly, 1);
    const HandleId second = variant % 2 == 0 ? mount.OpenFile("log", kAppendOnly, 2) : first;
    const std::string head = variant < 2 ? "" : "0";
    ASSERT_TRUE(head.empty() || other.Run(other.Append("log", head)).ok());
    const auto append = [&](HandleId handle, WriteRequest request) {
      request.is_append = true;
      EXPECT_TRUE(mount.Run(mount->Write(handle, request)).ok());
    };
    append(first, {.offset = 0, .data = "a", .thread = 1});
    ASSERT_TRUE(variant < 4 || mount.Run(mount->Flush(first)).ok());  // The node diverges.
    append(first, {.offset = 1, .data = "b", .thread = 1});
    append(second, {.offset = 2, .data = "(", .may_continue = true, .thread = 2});
    ASSERT_TRUE(mount.Run(mount->Close(first, 1)).ok());
    EXPECT_EQ(other.ReadFile(kRootNodeId, "log"), head + "ab");
    ASSERT_TRUE(other.Run(other.Append("log", "-")).ok());
    append(second, {.offset = 3, .data = ")", .may_continue = true, .thread = 2});
    ASSERT_TRUE(mount.Run(mount->Close(second, 2)).ok());
    EXPECT_EQ(other.ReadFile(kRootNodeId, "log"), head + "ab-()");
    EXPECT_EQ(mount.ReadHandle(first), "ab()");
  }
}

TEST(FileSystemTest, RebasedPublicationLocksItsObjectUntilTheUpdate) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  SimulatedMount other(scenario, store);
  ASSERT_TRUE(other.Run(other.Append("log", "abc")).ok());
  const NodeId id = mount.Find(kRootNodeId, "log");
  ASSERT_TRUE(other.Run(other.Append("log", "def")).ok());
  ASSERT_TRUE(mount.Run(mount->ChangeMetadata(id, {.size = 4})).ok());
  EXPECT_EQ(other.ReadFile(kRootNodeId, "log"), "abcd");
  EXPECT_EQ(store.unlocked_confirmation_count, 0u);

  const HandleId handle = mount.OpenFile("log", kAppendOnly);
  for (uint64_t offset = 4; offset < 64; ++offset) {  // This includes a merge.
    ASSERT_TRUE(mount.Run(mount->Write(handle, {offset, "x", true})).ok());
    if (offset == 4) ASSERT_TRUE(other.Run(other.Append("log", "-")).ok());
    ASSERT_TRUE(mount.Run(mount->Flush(handle)).ok());
  }
  EXPECT_EQ(other.ReadFile(kRootNodeId, "log"), "abcd-" + std::string(60, 'x'));
  EXPECT_EQ(store.unlocked_confirmation_count, 0u);
}

TEST(FileSystemTest, ReadIsNotShortWhileAnAppendKeepsTheSizeOfDiscardedBytes) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options(), 300ms);
  const HandleId reader = mount.OpenFile("log", kReadOnly);
  const HandleId first = mount.OpenFile("log", kAppendOnly);
  const HandleId second = mount.OpenFile("log", kAppendOnly);
  ASSERT_TRUE(mount.Run(mount->Write(first, {0, "lost", true})).ok());
  DropRequests(scenario, 1);
  ASSERT_FALSE(mount.Run(mount->Close(first)).ok());
  EXPECT_EQ(mount.ReadHandle(reader), "");
  ASSERT_TRUE(mount.Run(mount->Write(second, {4, "a", true})).ok());
  EXPECT_EQ(mount.Run(mount->Read(reader, 0, 4096, [](auto) {})).code(), ErrorCode::kIoError);
  ASSERT_TRUE(mount.Run(mount->Write(second, {1, "b", true})).ok());
  EXPECT_EQ(mount.ReadHandle(reader), "ab");
}

TEST(FileSystemTest, ReadOfTheEndIsRetriedOnlyUntilATimeout) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options(), 300ms);
  const HandleId reader = mount.OpenFile("log", kReadOnly);
  const HandleId first = mount.OpenFile("log", kAppendOnly);
  const HandleId second = mount.OpenFile("log", kAppendOnly);
  ASSERT_TRUE(mount.Run(mount->Write(first, {0, "lost", true})).ok());
  DropRequests(scenario, 1);
  ASSERT_FALSE(mount.Run(mount->Close(first)).ok());
  uint64_t kernel_size = 4;
  const auto append_and_read = [&] {
    EXPECT_TRUE(mount.Run(mount->Write(second, {kernel_size++, "a", true})).ok());
    bool needs_retry = false;
    const auto request_retry = [&] { needs_retry = true; };
    EXPECT_FALSE(mount
                     .Run(mount->Read(
                         reader, 0, 4096, [](auto) {}, true, request_retry))
                     .ok());
    return needs_retry;
  };
  int retry_count = 0;
  while (retry_count < 200 && append_and_read()) ++retry_count;  // Each takes 0.1 s.
  EXPECT_GT(retry_count, 50);
  EXPECT_LT(retry_count, 200);
  scenario.simulator().RunFor(2s);
  EXPECT_TRUE(append_and_read());
}

TEST(FileSystemTest, ReadIsNotShortBeforeTheFirstRequestOfAnAppendThatFollowsADiscard) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options(), 300ms);
  const HandleId reader = mount.OpenFile("log", kReadOnly);
  const HandleId first = mount.OpenFile("log", kAppendOnly);
  const HandleId second = mount.OpenFile("log", kAppendOnly);
  const NodeId id = mount.Find(kRootNodeId, "log");
  ASSERT_TRUE(mount.Run(mount->Write(first, {0, "lost", true})).ok());
  DropRequests(scenario, 1);
  ASSERT_FALSE(mount.Run(mount->Close(first)).ok());
  scenario.simulator().GetNetwork().SetFilter(nullptr);
  mount->BeginWriteCall(id, 0);
  // The kernel ignores the size of this reply.
  ASSERT_TRUE(mount.Run(mount->Lookup(kRootNodeId, "log")).ok());
  EXPECT_EQ(mount.Run(mount->Read(reader, 0, 4096, [](auto) {})).code(), ErrorCode::kIoError);
  ASSERT_TRUE(mount.Run(mount->Write(second, {0, "a", true})).ok());
  EXPECT_EQ(mount.ReadHandle(reader), "a");
}

TEST(FileSystemTest, AttributesCorrectTheSizeOnlyAfterTheAppendHasReturned) {
  constexpr ThreadId kThread = 7;
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options(), 300ms);
  const HandleId reader = mount.OpenFile("log", kReadOnly);
  const HandleId first = mount.OpenFile("log", kAppendOnly);
  const HandleId second = mount.OpenFile("log", kAppendOnly);
  const NodeId id = mount.Find(kRootNodeId, "log");
  ASSERT_TRUE(mount.Run(mount->Write(first, {0, "lost", true})).ok());
  DropRequests(scenario, 1);
  ASSERT_FALSE(mount.Run(mount->Close(first)).ok());
  WriteRequest append{.offset = 4, .data = "a", .is_append = true, .thread = kThread};
  ASSERT_TRUE(mount.Run(mount->Write(second, append)).ok());
  ASSERT_TRUE(mount.Run(mount->GetMetadata(id)).ok());
  EXPECT_EQ(mount.Run(mount->Read(reader, 0, 4096, [](auto) {})).code(), ErrorCode::kIoError);
  append.offset = 5;
  ASSERT_TRUE(mount.Run(mount->Write(second, append)).ok());
  mount->EndAppendCall(kThread);
  ASSERT_TRUE(mount.Run(mount->GetMetadata(id)).ok());
  EXPECT_EQ(mount.ReadHandle(reader), "aa");
}

TEST(FileSystemTest, WriteInvalidatesAPageThatWasReadAgainDuringIt) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options(), 300ms);
  const HandleId reader = mount.OpenFile("log", kReadOnly);
  const HandleId first = mount.OpenFile("log", kAppendOnly);
  const HandleId second = mount.OpenFile("log", kAppendOnly);
  const NodeId id = mount.Find(kRootNodeId, "log");
  ASSERT_TRUE(mount.Run(mount->Write(first, {0, "lost", true})).ok());
  DropRequests(scenario, 1);
  ASSERT_FALSE(mount.Run(mount->Close(first)).ok());
  const int former_count = mount.page_invalidation_count;
  ASSERT_TRUE(
      mount.Run(mount->Write(second, {0, "a", true})).ok());  // The first since the discard.
  EXPECT_EQ(mount.page_invalidation_count, former_count + 1);
  EXPECT_EQ(mount.ReadHandle(reader), "a");
  ASSERT_TRUE(mount.Run(mount->Write(second, {1, "b", true})).ok());
  EXPECT_EQ(mount.page_invalidation_count, former_count + 2);
  mount->BeginWriteCall(id, 0);  // No invalidation overlaps this write.
  EXPECT_EQ(mount.ReadHandle(reader), "ab");
  ASSERT_TRUE(mount.Run(mount->Write(second, {2, "c", true})).ok());
  EXPECT_EQ(mount.page_invalidation_count, former_count + 2);
}

TEST(FileSystemTest, ReadThatOverlapsATruncationGetsTheFormerBytes) {
  Scenario scenario;
  scenario.Create("/file");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options());
  ASSERT_TRUE(mount.Run(mount.Append("file", "former")).ok());
  const HandleId handle = mount.OpenFile("file", kReadWrite);
  const NodeId id = mount.Find(kRootNodeId, "file");
  const auto read_page = [&] {
    std::string bytes;
    EXPECT_TRUE(mount
                    .Run(mount->Read(
                        handle, 0, 4096, [&](auto data) { bytes = data; }, true))
                    .ok());
    return bytes;
  };
  ASSERT_TRUE(mount.Run(mount->ChangeMetadata(id, {.size = 0, .handle = handle})).ok());
  EXPECT_EQ(read_page(), "former");
  EXPECT_EQ(mount.ReadHandle(handle), "");  // As with O_DIRECT.
  ASSERT_TRUE(mount.Run(mount->Write(handle, {0, "new"})).ok());
  EXPECT_EQ(read_page(), "new");
  ASSERT_TRUE(mount.Run(mount->ChangeMetadata(id, {.size = 0, .handle = handle})).ok());
  scenario.simulator().RunFor(1s);
  EXPECT_EQ(read_page(), "");
}

TEST(FileSystemTest, ChangeOfAFileThatWasRemovedAfterItsLookupPrecedesTheRemoval) {
  Scenario scenario;
  scenario.Create("/file");
  MemoryStore store;
  SimulatedMount mount(scenario, store, Options());
  const NodeId id = mount.Find(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Remove(kRootNodeId, "file", EntryType::kFile)).ok());
  scenario.Create("/file");
  EXPECT_TRUE(mount.Run(mount->ChangeMetadata(id, {.attributes = {.mode = 0600}})).ok());
  EXPECT_EQ(mount.Run(mount->SetUserAttribute(id, "x", {}, AttributeCondition::kMustExist)).code(),
            ErrorCode::kNotFound);
  EXPECT_EQ(mount.Run(mount->Lookup(kRootNodeId, "file"))->attributes.st_mode, S_IFREG | 0644);
}

// Short timeouts give many unknown outcomes, after which the mount must keep its object.
TEST(FileSystemTest, AppendsOfThreeHostsAppearOnceUnderFaults) {
  int timeout_count = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario(seed);
    scenario.Create("/log");
    MemoryStore store;
    std::vector<std::unique_ptr<SimulatedMount>> mounts(3);
    for (auto& mount : mounts) {
      mount = std::make_unique<SimulatedMount>(scenario, store, Options(), 300ms);
    }
    std::map<std::string, Status> results;
    for (int round = 0; round < 60; ++round) {
      std::map<std::string, Pending<Status>> appends;
      for (const auto& mount : mounts) {
        const std::string record = fmt::format("<{} {}>", round, appends.size());
        appends[record] = mount->Start(mount->Append("log", record), 5ms);
      }
      simulation::Machine& leader = scenario.GetLeaderMachine(1);
      scenario.simulator().RunFor(round * 200us);
      if (round % 4 == 1) leader.Pause();
      if (round % 4 == 3) {
        scenario.simulator().GetNetwork().SetFilter([](const simulation::Message& message) {
          return message.kind != simulation::MessageKind::kClientReply;
        });
      }
      for (const auto& [record, append] : appends) results[record] = mounts[0]->Wait(append);
      if (round % 4 == 1) leader.Resume();
      scenario.UnblockCalls();
      scenario.simulator().RunFor(round % 2 == 1 ? 2s : 0s);
    }
    const std::string log = mounts[0]->ReadFile(kRootNodeId, "log");
    size_t found_bytes = 0;
    for (const auto& [record, status] : results) {
      const bool is_found = log.find(record) != std::string::npos;
      found_bytes += is_found ? record.size() : 0;
      if (status.code() == ErrorCode::kOutcomeUnknown) {
        ++timeout_count;
      } else {
        EXPECT_EQ(is_found, status.ok()) << record << status.ToString();
        EXPECT_NE(status.code(), ErrorCode::kVersionMismatch) << record;
      }
    }
    EXPECT_EQ(found_bytes, log.size());
  }
  EXPECT_GT(timeout_count, 0);
}

TEST(FileSystemTest, SharedDraftContinuesAfterAnUpdateWithAnUnknownOutcome) {
  for (const std::string_view next_call : {"lookup", "flush", "discard"}) {
    SCOPED_TRACE(next_call);
    Scenario scenario;
    scenario.Create("/file");
    MemoryStore store;
    SimulatedMount mount(scenario, store, Options(), 300ms);
    SimulatedMount other(scenario, store);
    const HandleId writer = mount.OpenFile("file", kReadWrite);
    const HandleId idle = mount.OpenFile("file", kReadWrite);
    const NodeId id = mount.Find(kRootNodeId, "file");
    ASSERT_TRUE(mount.Run(mount->Write(writer, {.offset = 0, .data = "old"})).ok());
    scenario.simulator().GetNetwork().SetFilter([](const simulation::Message& message) {
      return message.kind != simulation::MessageKind::kClientReply;
    });
    ASSERT_EQ(mount.Run(mount->Close(idle)).code(), ErrorCode::kOutcomeUnknown);
    scenario.UnblockCalls();
    scenario.simulator().RunFor(2s);
    ASSERT_TRUE(mount.Run(mount->Release(idle)).ok());
    ASSERT_TRUE(mount.Run(mount->Write(writer, {.offset = 0, .data = "newer"})).ok());
    EXPECT_EQ(other.ReadFile(kRootNodeId, "file"), "old");
    if (next_call != "flush") {
      EXPECT_EQ(mount.Find(kRootNodeId, "file"), id);
    }
    if (next_call == "discard") {
      const HandleId reader = mount.OpenFile("file", kReadOnly);
      ASSERT_TRUE(other.Run(other.Append("file", "!")).ok());
      EXPECT_EQ(mount.Run(mount->Flush(writer)).code(), ErrorCode::kVersionMismatch);
      EXPECT_EQ(mount.ReadHandle(reader), "old");
    } else {
      EXPECT_TRUE(mount.Run(mount->Flush(writer)).ok());
      EXPECT_EQ(other.ReadFile(kRootNodeId, "file"), "newer");
    }
  }
}

}  // namespace
}  // namespace ridgeway::mount
