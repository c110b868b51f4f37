#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <optional>
#include <string>

#include "client/client_factory.h"
#include "simulation/cluster/simulated_cluster.h"

namespace ridgeway::simulation {

// A simulated cluster and one production client, with blocking calls. The parameter is the seed.
class ClusterFixture : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kFileCount = 40;

  void StartCluster(ClusterOptions options) {
    cluster_.emplace(simulator_, std::move(options));
    ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
    ReplaceClient();
  }

  void TearDown() override {
    if (cluster_) {
      for (const Status& error : cluster_->GetFatalErrors()) ADD_FAILURE() << error.ToString();
    }
  }

  // The new client has no cached route.
  void ReplaceClient() {
    Process& process = simulator_.AddMachine().Start();
    client_ = &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                               {cluster_->GetAddresses()}, {}));
  }

  // Runs the simulator until the operation that `start` begins has delivered its result.
  template <typename Start>
  ErrorCode Await(Start start) {
    std::optional<ErrorCode> code;
    start([&code](const auto& result) { code = result.code(); });
    simulator_.RunUntil([&] { return code.has_value(); }, 60s);
    return code.value_or(ErrorCode::kIoError);
  }

  ErrorCode Create(const std::string& path) {
    return Await([&](auto done) { client_->Create(path, {}, done); });
  }
  ErrorCode Lookup(const std::string& path) {
    return Await([&](auto done) { client_->Lookup(path, {}, done); });
  }

  void FillDirectory(const std::string& path) {
    ASSERT_EQ(Await([&](auto done) { client_->Mkdir(path, {}, done); }), ErrorCode::kOk);
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_EQ(Create(path + "/" + std::to_string(index)), ErrorCode::kOk);
    }
  }

  void ExpectFilledDirectory(const std::string& path) {
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_EQ(Lookup(path + "/" + std::to_string(index)), ErrorCode::kOk) << path << index;
    }
  }

  // Fills `path`, and gives each shard a fragment of it.
  void FillAllShards(const std::string& path) {
    FillDirectory(path);
    const Result<pb::ControlReply> reply = Split(path, GetStatus().shards_size());
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  }

  Result<pb::ControlReply> Split(const std::string& path, uint32_t fragment_count) {
    pb::ControlRequest request;
    request.mutable_split()->set_path(path);
    request.mutable_split()->set_fragment_count(fragment_count);
    return cluster_->Control(request);
  }

  pb::StatusReply GetStatus() {
    const Result<pb::StatusReply> status = cluster_->GetStatus();
    EXPECT_TRUE(status.ok()) << status.status().ToString();
    return status.ok() ? *status : pb::StatusReply();
  }

  NodeId GetId(size_t index) { return cluster_->FindMember(index)->id(); }
  size_t GetIndex(NodeId id) { return cluster_->FindIndex(id).value_or(SIZE_MAX); }
  size_t GetLeaderIndex(GroupId group) {
    return cluster_->FindLeaderIndex(group).value_or(SIZE_MAX);
  }

  Simulator simulator_{GetParam()};
  std::optional<SimulatedCluster> cluster_;
  AsyncClient* client_ = nullptr;
};

inline auto GetTestSeeds() {
  const char* count = std::getenv("RIDGEWAY_CLUSTER_SEED_COUNT");
  return testing::Range<uint64_t>(0, count == nullptr ? 2 : std::stoull(count));
}

}  // namespace ridgeway::simulation
