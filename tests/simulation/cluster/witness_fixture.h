#pragma once

#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {

// An unwitnessed rollback of one voter of the controller, and the steps of "A diverged replica".
class WitnessFixture : public ClusterFixture {
 protected:
  static constexpr size_t kNodeCount = 5;

  void SetUp() override { StartClusterWithData(kNodeCount, /*replica_count=*/3); }

  void StartClusterWithData(size_t node_count, uint32_t replica_count) {
    StartCluster({.node_count = node_count,
                  .replica_count = replica_count,
                  .configure_node = [this](size_t, NodeOptions& options) {
                    options.replacement_delay = 1h;
                    options.feature_versions.newest = newest_feature_version_;
                    if (!seeds_.empty()) options.resolve_seeds = [seeds = seeds_] { return seeds; };
                  }});
    FillAllShards("/data");
    simulator_.RunFor(2s);
    const pb::GroupStatus controller = GetStatus().controller();
    witness_index_ = GetIndex(controller.leader());
    for (size_t index = 0; index < node_count; ++index) {
      ids_.push_back(GetId(index));
      if (index == witness_index_) continue;
      const bool is_voter = std::ranges::count(controller.replicas(), GetId(index)) > 0;
      (is_voter ? fork_indexes_ : other_indexes_).push_back(index);
    }
  }

  // The placement of shards depends on the ids, and not on the seed.
  void AssignRoles(NodeId witness, NodeId rolled_back_node, NodeId stale_node) {
    witness_index_ = GetIndex(witness);
    fork_indexes_ = {GetIndex(rolled_back_node), GetIndex(stale_node)};
    ASSERT_THAT(GetStatus().controller().replicas(), testing::UnorderedElementsAre(1, 2, 3));
  }

  void KillNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster_->GetMachine(index).Kill();
    simulator_.RunFor(2s);
  }

  void StartNodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster_->StartNode(index);
    simulator_.RunFor(5s);
  }

  void ReplaceWithEmptyNodes(const std::vector<size_t>& indexes) {
    KillNodes(indexes);
    for (const size_t index : indexes) cluster_->GetMachine(index).GetDisk().Erase();
    StartNodes(indexes);
  }

  // Only the witness's log keeps `change_count` changes of the map. Leaves every node down.
  void LoseMapChanges(
      int change_count, bool are_others_running, absl::FunctionRef<void()> change_cluster = [] {}) {
    cluster_->GetMachine(fork_indexes_[1]).Kill();
    if (!are_others_running) KillNodes(other_indexes_);
    const DiskImage image = cluster_->GetMachine(fork_indexes_[0]).GetDisk().CopyImage();
    simulator_.RunFor(4s);
    for (int count = 0; count < change_count; ++count) {
      pb::ControlRequest request;
      request.mutable_set_balancer()->set_enabled(count % 2 == 1);
      ASSERT_TRUE(cluster_->ControlAt(witness_index_, request).ok());
    }
    change_cluster();
    simulator_.RunFor(2s);
    for (size_t index = 0; index < cluster_->GetNodeCount(); ++index)
      cluster_->GetMachine(index).LosePower();
    simulator_.RunFor(2s);
    cluster_->GetMachine(fork_indexes_[0]).GetDisk().RollBack(image);
  }

  void StartWitness() {
    StartNodes({witness_index_});
    ASSERT_THAT(cluster_->FindMember(witness_index_)->GetMetrics().health_problem,
                testing::HasSubstr("has diverged"));
  }

  Result<pb::StatusReply> GetStatusAt(size_t index) {
    pb::ControlRequest request;
    request.mutable_status();
    const Result<pb::ControlReply> reply = cluster_->ControlAt(index, request);
    if (!reply.ok()) return reply.status();
    return reply->status();
  }

  void RecoverControllerFromWitness() {
    pb::ControlRequest request;
    request.mutable_reform_group()->set_group(kControllerGroup);
    request.mutable_reform_group()->set_node(ids_[witness_index_]);
    request.mutable_reform_group()->set_incarnation(1);
    for (const size_t index : fork_indexes_)
      request.mutable_reform_group()->add_lost_nodes(ids_[index]);
    const Result<pb::ControlReply> reply = cluster_->ControlAt(witness_index_, request);
    ASSERT_TRUE(reply.ok()) << reply.status().ToString();
    simulator_.RunFor(5s);
  }

  uint64_t GetMapTermAt(size_t index) {
    const ClusterMap& map = cluster_->FindMember(index)->map_copy().map();
    return GetMapTerm(map, map.version());
  }

  // The witness may still be chosen, so its history must stay on the other nodes until then.
  void ExpectForkToSettleOnlyWithoutWitness() {
    StartWitness();
    simulator_.RunFor(30s);
    for (const size_t index : other_indexes_)
      EXPECT_EQ(GetMapTermAt(index), GetMapTermAt(witness_index_));
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(60s);
    for (size_t index = 0; index < kNodeCount; ++index) {
      const Result<pb::StatusReply> status = GetStatusAt(index);
      ASSERT_TRUE(status.ok());
      EXPECT_TRUE(status->settled()) << index;
      EXPECT_THAT(status->warnings(),
                  testing::Not(testing::Contains(testing::HasSubstr("conflict"))))
          << index;
    }
    for (const size_t index : other_indexes_) EXPECT_EQ(GetId(index), ids_[index]);
    ReplaceClient();
    ExpectFilledDirectory("/data");
  }

  // Returns the indexes of nodes that have joined the lost history, and are down. The witness is
  // emptied. `ids_` gets their ids.
  std::vector<size_t> AbandonHistoryWithJoinedNodes(size_t joined_count) {
    std::vector<size_t> joined_indexes;
    LoseMapChanges(2, /*are_others_running=*/true, [&] {
      while (joined_indexes.size() < joined_count) {
        joined_indexes.push_back(cluster_->AddNode());
        simulator_.RunFor(10s);
        ids_.push_back(GetId(joined_indexes.back()));
      }
    });
    StartNodes(fork_indexes_);
    StartNodes(other_indexes_);
    StartWitness();
    ReplaceWithEmptyNodes({witness_index_});
    simulator_.RunFor(30s);
    return joined_indexes;
  }

  size_t CountAdoptingNodes() {
    return std::ranges::count_if(other_indexes_, [this](size_t index) {
      return GetMapTermAt(index) == GetMapTermAt(fork_indexes_[0]);
    });
  }

  uint32_t newest_feature_version_ = kFeatureVersion;
  size_t witness_index_ = 0;
  std::vector<size_t> fork_indexes_;  // The first is rolled back, and the second is stale.
  std::vector<size_t> other_indexes_;
  std::vector<NodeId> ids_;
  std::vector<Address> seeds_;  // If not empty, those of each node that starts.
};

}  // namespace ridgeway::simulation
