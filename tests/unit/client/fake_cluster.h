#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "ridgeway/async_client.h"
#include "routing/route_table.h"
#include "simulation/environment/simulator.h"

namespace ridgeway {

// Nodes that speak the client protocol over one shared map, without replication. Shard `s` has the
// nodes 3s - 2 to 3s, and the first of them leads.
class FakeCluster {
 public:
  static constexpr ShardId kShardCount = 4;
  static constexpr uint64_t kHashSeed = 99;

  struct Attempt {
    ShardId shard;
    NodeId node;
    Operation operation;
    std::string path;
    WriteId write_id;
  };

  // Sees each request to a shard first. Returns true if it has set the reply.
  using Script = std::function<bool(const Attempt&, Reply&)>;

  explicit FakeCluster(simulation::Simulator& simulator);

  simulation::Machine& GetMachine(NodeId node) { return simulator_.GetMachine(node - 1); }
  std::vector<Address> GetAddresses();

  // Makes `shard` the owner of the children of `prefix`. The former owner keeps a forwarding
  // record.
  void AssignRoute(const std::string& prefix, ShardId shard, HashRange range = {});

  // Copies the true routes to the nodes' table.
  void PublishRoutes();

  void AddEntry(const std::string& path, Entry entry = {});
  void RemoveEntry(const std::string& path);  // Keeps its descendants.
  size_t CountAttempts(ShardId shard) const;

  RouteTable true_routes{kHashSeed};
  RouteTable node_table{kHashSeed};
  std::map<ShardId, NodeId> leaders;
  std::map<std::string, Entry> entries;
  Script script;
  Duration send_interval{};  // Stated in each reply, for twice as long.
  bool reports_issue_time = true;
  std::map<ShardId, NodeId> learners;  // Listed as a fourth replica.
  std::vector<Attempt> attempts;
  size_t frame_count = 0;

 private:
  class Node;
  struct Answer {
    Reply reply;
    std::string entry;
    std::string payload;
    pb::RouteUpdate update;
  };

  void HandleRequest(NodeId node, GroupId destination, const Request& request, std::string& frame);
  Answer AnswerRouteQuery(const Request& request);
  Answer AnswerAtShard(NodeId node, ShardId shard, const Request& request);
  Answer ExecuteRequest(ShardId shard, const Request& request);
  void AddRedirect(ShardId shard, const Request& request, pb::RouteUpdate& update);
  void AddLocations(pb::RouteUpdate& update);
  std::string ReadPage(const Request& request, NameHash partition_last_hash);

  simulation::Simulator& simulator_;
  uint64_t last_version_ = 0;
  std::map<std::pair<ShardId, EntryId>, pb::Route> forwarding_records_;
  std::map<std::tuple<ShardId, ClientId, uint64_t>, Answer> retry_records_;
  std::map<std::string, std::set<std::pair<NameHash, std::string>>> children_;
};

class ClientFixture : public testing::Test {
 protected:
  ClientFixture() { client_ = CreateClient(); }

  std::unique_ptr<AsyncClient> CreateClient(const ClientConfig& config = {});

  // Runs the simulator until the callback that `start` received has run.
  template <typename T = Result<Entry>, typename Start>
  T Await(Start start) {
    std::optional<T> result;
    start([&](T value) { result.emplace(std::move(value)); });
    EXPECT_FALSE(result.has_value()) << "the callback ran inside the call";
    simulator_.RunUntil([&] { return result.has_value(); }, 100s);
    if (!result) throw std::runtime_error("the callback did not run");
    return *std::move(result);
  }

  Result<Entry> Lookup(const std::string& path, Duration max_staleness = {}) {
    return Await([&](auto done) { client_->Lookup(path, {max_staleness}, done); });
  }
  Result<Entry> Create(const std::string& path) {
    return Await([&](auto done) { client_->Create(path, {}, done); });
  }
  Result<Entry> Mkdir(const std::string& path, const MkdirOptions& options = {}) {
    return Await([&](auto done) { client_->Mkdir(path, options, done); });
  }

  void PauseShard(ShardId shard) {
    for (NodeId node = 3 * shard - 2; node <= 3 * shard; ++node) cluster_.GetMachine(node).Pause();
  }

  simulation::Simulator simulator_{1};
  FakeCluster cluster_{simulator_};
  simulation::Machine& client_machine_ = simulator_.AddMachine();
  simulation::Process& client_process_ = client_machine_.Start();
  HostCache* host_cache_ = nullptr;  // For CreateClient.
  size_t stream_frame_count_ = 0;
  bool drops_stream_frames_ = false;
  Duration stream_delay_{};  // Added to each request frame with Delivery::kStream.
  std::unique_ptr<AsyncClient> client_;
};

}  // namespace ridgeway
