// The mount's logic on a simulated cluster. The tests take the role of the kernel.

#include "mount/file_system.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "base/check.h"
#include "client/client_factory.h"
#include "simulation/mount/memory_store.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::mount {
namespace {

using simulation::Scenario;

template <typename T>
using Pending = std::shared_ptr<std::optional<T>>;

class SimulatedMount final : public Host {
 public:
  SimulatedMount(Scenario& scenario, MemoryStore& store, Options options = {},
                 Duration timeout = 10s)
      : scenario_(scenario),
        process_(scenario.simulator().AddMachine().Start()),
        client_(process_.Adopt(
            CreateAsyncClient(process_.GetLoop(), process_.CreateClientTransport(),
                              {scenario.cluster().GetAddresses()}, {.timeout = timeout}))),
        file_system_(process_.GetLoop(), client_, *this, &store, std::move(options)) {
    RIDGEWAY_CHECK(Run(file_system_.LoadRoot()).ok());
  }
  ~SimulatedMount() override { scenario_.simulator().RunFor(11s); }  // Ends background refreshes.

  FileSystem* operator->() { return &file_system_; }
  uint64_t GetRequestCount() const { return client_.GetStatistics().request_count; }

  void RunOnWorker(Task work, Task done) override {
    EventLoop& loop = process_.GetLoop();
    loop.StartTimer(loop.GenerateDuration(1ms),
                    [work = std::move(work), done = std::move(done)]() mutable {
                      std::exchange(work, nullptr)();
                      if (done) done();
                    });
  }
  void InvalidateName(NodeId, std::string) override {}
  void InvalidateAttributes(NodeId) override {}
  void EvictNode(const Node& node) override { evicted.push_back(node.name); }

  // Starts `operation` after a random delay of up to `max_delay`.
  template <typename T>
  Pending<T> Start(Async<T> operation, Duration max_delay = {}) {
    auto result = std::make_shared<std::optional<T>>();
    EventLoop& loop = process_.GetLoop();
    loop.StartTimer(
        loop.GenerateDuration(max_delay), [operation = std::move(operation), result]() mutable {
          Spawn(std::move(operation), [result](T value) { *result = std::move(value); });
        });
    return result;
  }

  template <typename T>
  T Wait(const Pending<T>& result) {
    RIDGEWAY_CHECK(scenario_.simulator().RunUntil([&] { return result->has_value(); }, 1h));
    return **result;
  }

  template <typename T>
  T Run(Async<T> operation) {
    return Wait(Start(std::move(operation)));
  }

  NodeId Find(NodeId parent, const std::string& name) {
    return Run(file_system_.Lookup(parent, name))->id;
  }

  NodeId CreateOpenFile(NodeId parent, const std::string& name) {
    const NodeId id = file_system_.OpenProvisional(parent, name, Access::kWrite).id;
    EXPECT_TRUE(Run(file_system_.CompleteCreation(id, {S_IFREG | 0644}, true)).ok());
    return id;
  }

  std::string ReadFile(NodeId parent, const std::string& name) {
    const NodeId id = Find(parent, name);
    std::string bytes;
    EXPECT_TRUE(Run(file_system_.Open(id, Access::kRead)).ok());
    EXPECT_TRUE(Run(file_system_.Read(id, 0, 1 << 20, [&](auto data) { bytes = data; })).ok());
    EXPECT_TRUE(Run(file_system_.Release(id, Access::kRead)).ok());
    return bytes;
  }

  // The calls of `echo >> name`.
  Async<Status> Append(std::string name, std::string data) {
    const Result<NodeInfo> info = co_await file_system_.Lookup(kRootNodeId, name);
    RIDGEWAY_CO_RETURN_IF_ERROR(info.status());
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await file_system_.Open(info->id, Access::kWrite));
    Status status = co_await file_system_.Write(info->id, info->attributes.st_size, data, true);
    if (status.ok()) status = co_await file_system_.Flush(info->id);
    std::ignore = co_await file_system_.Release(info->id, Access::kWrite);
    co_return status;
  }

  std::vector<std::string> evicted;

 private:
  Scenario& scenario_;
  simulation::Process& process_;
  AsyncClient& client_;
  FileSystem file_system_;
};

void DropRequests(Scenario& scenario, ShardId shard) {
  scenario.simulator().GetNetwork().SetFilter([shard](const simulation::Message& message) {
    return message.kind != simulation::MessageKind::kClientRequest || message.group != shard;
  });
}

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
  EXPECT_TRUE(mount.Run(mount->Open(file, Access::kRead)).ok());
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
  const NodeId file = mount.CreateOpenFile(kRootNodeId, "file");
  for (uint64_t offset = 0; offset < 200; ++offset) {
    ASSERT_TRUE(mount.Run(mount->Write(file, offset, "x", false)).ok());
    std::vector<Pending<Result<NodeInfo>>> lookups;
    lookups.reserve(20);
    for (int index = 0; index < 20; ++index) {
      lookups.push_back(mount.Start(mount->Lookup(kRootNodeId, "file"), 5ms));
    }
    ASSERT_TRUE(mount.Run(mount->Flush(file)).ok());
    for (const auto& lookup : lookups) {
      ASSERT_EQ(mount.Wait(lookup)->id, file);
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
  const NodeId file = mount.CreateOpenFile(below, "0");
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(mount.Run(mount->Write(file, index, "x", false)).ok());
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
  const NodeId file = mount.CreateOpenFile(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, 0, "one", false)).ok());
  ASSERT_TRUE(
      other.Run(other->ChangeMetadata(other.Find(kRootNodeId, "file"), {{.mode = 0600}})).ok());
  ASSERT_TRUE(mount.Run(mount->Flush(file)).ok());
  EXPECT_EQ(mount->GetAttributes(file).mode, 0600);

  ASSERT_TRUE(mount.Run(mount->Write(file, 0, "O", false)).ok());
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
    const NodeId id = mount->OpenProvisional(kRootNodeId, name, Access::kWrite).id;
    DropRequests(scenario, 1);
    const auto creation = mount.Start(mount->CompleteCreation(id, {S_IFREG | 0600}, true));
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
    EXPECT_EQ(ToErrorNumber(mount.Run(mount->Write(id, 0, "x", false))), expected_error);
  }
}

TEST(FileSystemTest, OnlyAnUnknownOutcomeLeavesAStagingEntry) {
  Scenario scenario;
  scenario.Create("/log");
  MemoryStore store;
  SimulatedMount mount(scenario, store);
  ASSERT_TRUE(mount.Run(mount.Append("log", "published")).ok());
  EXPECT_THAT(store.staging_entries, testing::IsEmpty());

  const NodeId file = mount.CreateOpenFile(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, 0, "unknown", false)).ok());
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
  const NodeId file = mount.CreateOpenFile(kRootNodeId, "file");
  ASSERT_TRUE(mount.Run(mount->Write(file, 0, "data", false)).ok());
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

}  // namespace
}  // namespace ridgeway::mount
