#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "ridgeway/async_client.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {

// The result of an operation in progress.
using Future = std::shared_ptr<std::optional<ErrorCode>>;

// A settled cluster of six nodes and six shards with the balancer off, and production clients. The
// methods without "Start" run the simulator until their operation ends. The destructor expects the
// cluster to become quiescent with every invariant intact.
class Scenario {
 public:
  static constexpr ShardId kShardCount = 6;

  explicit Scenario(uint64_t seed = 1,
                    std::function<void(size_t index, NodeOptions&)> configure_node = nullptr,
                    uint32_t replica_count = 3);
  ~Scenario();

  Simulator& simulator() { return simulator_; }
  SimulatedCluster& cluster() { return cluster_; }
  const Address& client_address() const { return client_process_.GetAddress(); }

  // Later operations use a new client, whose caches are empty. Returns the previous one.
  AsyncClient* ReplaceClient(Duration timeout = 10s);
  void UseClient(AsyncClient* client) { client_ = client; }

  Future StartLookup(const std::string& path);
  Future StartCreate(const std::string& path, size_t location_count = 0);
  Future StartDelete(const std::string& path);
  Future StartRename(const std::string& source, const std::string& destination,
                     bool replace = false);
  Future StartRmdir(const std::string& path);
  Future StartRemoveTree(const std::string& path);  // Permanently.
  Future StartTrashTree(const std::string& path);
  Future StartRestore(const std::string& trash_id, const RestoreOptions& options = {});
  Future StartPurge(const std::string& trash_id);
  Future StartControl(const pb::ControlRequest& request);
  Future StartMigrate(const std::string& path, ShardId destination);
  ErrorCode Wait(const Future& future);

  ErrorCode Lookup(const std::string& path) { return Wait(StartLookup(path)); }
  void Create(const std::string& path);
  void CreateFiles(const std::string& directory, size_t file_count, size_t location_count = 0);
  void Mkdir(const std::string& path);
  void MkdirOnShard(const std::string& path, ShardId shard);
  void Split(const std::string& path, uint32_t fragment_count);
  void Merge(const std::string& path);
  std::vector<TrashedTree> ListTrash();

  // Reads `scan` to its end, and calls `between_pages` after each page.
  std::multiset<std::string> ReadAll(AsyncScan& scan, const std::function<void()>& between_pages);
  Result<EntryPage> ReadPage(AsyncScan& scan);
  std::unique_ptr<AsyncScan> StartList(const std::string& path) { return client_->List(path); }
  std::unique_ptr<AsyncScan> StartWalk(const std::string& path) { return client_->Walk(path); }
  std::multiset<std::string> Walk(const std::string& path);

  Machine& GetLeaderMachine(ShardId shard);
  size_t GetLeaderIndex(ShardId shard);

  // Null while the shard has no leader.
  const ShardState* FindLeaderState(ShardId shard);
  void WaitForState(ShardId shard, absl::FunctionRef<bool(const ShardState&)> condition);

  // Drops every call to `shard`, while its replicas go on.
  void BlockCallsTo(ShardId shard) { BlockCallsTo(std::set{shard}); }
  void BlockCallsTo(const std::set<ShardId>& shards);
  // Drops the urgent calls for which `is_blocked` returns true. A read has an empty command.
  void BlockCalls(const std::function<bool(ShardId, const pb::ShardCommand&)>& is_blocked);
  void BlockRequests(const std::function<bool(ShardId, const pb::ShardRequest&)>& is_blocked);
  void UnblockCalls() { simulator_.GetNetwork().SetFilter(nullptr); }

  void WaitUntilQuiescent();

  // Runs `start` on the client's event loop. The future gets the code that it reports.
  Future StartOnLoop(absl::AnyInvocable<void(AsyncClient&, std::function<void(ErrorCode)>)> start);

 private:
  Simulator simulator_;
  SimulatedCluster cluster_;
  InvariantChecker checker_;
  Process& client_process_;
  AsyncClient* client_ = nullptr;
};

}  // namespace ridgeway::simulation
