#include "client/control.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using RemovedReplicaTest = ClusterFixture;

// A node ignores the retransmissions of a request that it is still working on.
TEST_P(RemovedReplicaTest, QueuedPagesOfAScanAreAnswered) {
  StartCluster({.node_count = 4});
  FillDirectory("/a");
  pb::ControlRequest begin;
  begin.mutable_begin_scan()->set_subtree_path("/");
  const Result<pb::ControlReply> cut = cluster_->Control(begin);
  ASSERT_TRUE(cut.ok()) << cut.status().ToString();
  simulator_.RunFor(100ms);
  const pb::BeginScanReply::Shard& shard = cut->begin_scan().shards(0);
  const NodeId node = shard.location().replicas(0).node();
  Process& process = simulator_.AddMachine().Start();
  const std::vector<Address> seeds = {cluster_->GetMachine(GetIndex(node)).GetAddress()};
  AsyncClient& reader = process.Adopt(
      CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(), {seeds}, {}));
  pb::ControlRequest page;
  page.mutable_cut()->set_shard(shard.location().group());
  page.mutable_cut()->set_cut_id(shard.cut_id());
  page.mutable_cut()->mutable_shared_files();

  // As a command does. Placement would otherwise keep `node`, as the scan's last replica.
  const std::vector<Address> peer_seeds = {
      cluster_->GetMachine(GetIndex(shard.location().replicas(1).node())).GetAddress()};
  Process& peer_process = simulator_.AddMachine().Start();
  AsyncClient& peer_reader = peer_process.Adopt(CreateAsyncClient(
      peer_process.GetLoop(), peer_process.CreateClientTransport(), {peer_seeds}, {}));
  pb::ControlRequest keep_alive = page;
  keep_alive.mutable_cut()->set_keep_alive(true);
  std::function<void()> send_keep_alive = [&] {
    SendControlRequest(peer_reader, keep_alive, 10s, [](const auto&) {});
    peer_process.GetLoop().StartTimer(1s, [&] { send_keep_alive(); });
  };
  send_keep_alive();

  constexpr size_t kRequestCount = 32;
  std::vector<std::string> errors;
  std::function<void()> read_page = [&] {
    SendControlRequest(reader, page, 10s, [&](const Result<pb::ControlReply>& reply) {
      reply.ok() ? read_page() : errors.push_back(reply.status().message());
    });
  };
  for (size_t count = 0; count < kRequestCount; ++count) read_page();
  simulator_.RunFor(10ms);
  pb::ControlRequest drain;
  drain.mutable_drain_node()->set_node(node);
  ASSERT_TRUE(cluster_->Control(drain).ok());

  ASSERT_TRUE(simulator_.RunUntil([&] { return errors.size() == kRequestCount; }, 60s));
  EXPECT_THAT(errors, testing::Each(testing::HasSubstr("has no replica")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RemovedReplicaTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
