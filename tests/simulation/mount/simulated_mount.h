#pragma once

#include <gtest/gtest.h>

#include "base/check.h"
#include "client/client_factory.h"
#include "mount/file_system.h"
#include "simulation/mount/memory_store.h"
#include "simulation/scenarios/scenario.h"

// The mount's logic on a simulated cluster. The tests take the role of the kernel.
namespace ridgeway::mount {

using simulation::Scenario;

template <typename T>
using Pending = std::shared_ptr<std::optional<T>>;

inline constexpr OpenMode kReadOnly;
inline constexpr OpenMode kReadWrite{.can_write = true};
inline constexpr OpenMode kAppendOnly{.can_read = false, .can_write = true, .is_append = true};

// Each thread is a process.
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
  void InvalidatePages(NodeId, uint64_t, Task done) override {
    ++page_invalidation_count;
    RunOnWorker([] {}, std::move(done));
  }
  pid_t GetProcessId(ThreadId thread) override { return thread; }
  pid_t GetParentProcessId(pid_t) override { return 0; }
  bool IsKilled(ThreadId) override { return false; }
  ThreadActivity GetActivity(ThreadId) override { return {}; }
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

  HandleId CreateOpenFile(NodeId parent, const std::string& name) {
    const HandleId handle = file_system_.OpenProvisional(parent, name, kReadWrite).second;
    EXPECT_TRUE(Run(file_system_.CompleteCreation(handle, {{S_IFREG | 0644}, true})).ok());
    return handle;
  }

  HandleId OpenFile(const std::string& name, OpenMode mode, ThreadId thread = 0) {
    const NodeId id = Run(file_system_.Lookup(kRootNodeId, name, thread))->id;
    return *Run(file_system_.Open(id, mode, thread));
  }

  std::string ReadHandle(HandleId handle) {
    std::string bytes;
    EXPECT_TRUE(Run(file_system_.Read(handle, 0, 1 << 26, [&](auto data) { bytes = data; })).ok());
    return bytes;
  }

  std::string ReadFile(NodeId parent, const std::string& name) {
    const HandleId handle = *Run(file_system_.Open(Find(parent, name), kReadOnly));
    std::string bytes = ReadHandle(handle);
    EXPECT_TRUE(Run(file_system_.Release(handle)).ok());
    return bytes;
  }

  // The calls of `echo >> name`.
  Async<Status> Append(std::string name, std::string data) {
    const Result<NodeInfo> info = co_await file_system_.Lookup(kRootNodeId, name);
    RIDGEWAY_CO_RETURN_IF_ERROR(info.status());
    const Result<HandleId> handle = co_await file_system_.Open(info->id, kAppendOnly);
    RIDGEWAY_CO_RETURN_IF_ERROR(handle.status());
    const WriteRequest request{static_cast<uint64_t>(info->attributes.st_size), data, true};
    Status status = co_await file_system_.Write(*handle, request);
    if (status.ok()) status = co_await file_system_.Close(*handle);
    std::ignore = co_await file_system_.Release(*handle);
    co_return status;
  }

  std::vector<std::string> evicted;
  int page_invalidation_count = 0;

 private:
  Scenario& scenario_;
  simulation::Process& process_;
  AsyncClient& client_;
  FileSystem file_system_;
};

inline void DropRequests(Scenario& scenario, ShardId shard) {
  scenario.simulator().GetNetwork().SetFilter([shard](const simulation::Message& message) {
    return message.kind != simulation::MessageKind::kClientRequest || message.group != shard;
  });
}

}  // namespace ridgeway::mount
