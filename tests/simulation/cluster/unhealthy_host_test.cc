// Hosts that are neither dead nor well.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "protocol/node_health.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Two nodes on each host, and two hosts in each rack. The first host has the controller's leader.
class UnhealthyHostTest : public ClusterFixture {
 protected:
  static constexpr size_t kNodesPerHost = 2;

  struct Latencies {
    Duration max_latency{};
    int failure_count = 0;
  };

  void StartHosts(size_t rack_count = 3, uint32_t replica_count = 3) {
    StartCluster({.node_count = 2 * kNodesPerHost * rack_count,
                  .replica_count = replica_count,
                  .configure_node = [=, this](size_t index, NodeOptions& options) {
                    const size_t host = index / kNodesPerHost;
                    options.failure_domain = fmt::format("rack-{}", host / 2);
                    options.process.set_boot_id(fmt::format("host-{}", host));
                    if (index == 0) options.raft = first_node_options_;
                  }});
    FillAllShards("/a");
    simulator_.GetNetwork().SetFilter([this](const Message& message) {
      return !simulator_.GetRandom().GenerateBool(
          std::max(loss_probabilities_[message.source], loss_probabilities_[message.destination]));
    });
    simulator_.RunFor(6s);
    SendRequests();
  }

  // One lookup and one update in each 20 ms.
  void SendRequests() {
    const auto measure = [this](Latencies& latencies) {
      return [this, &latencies, start_time = simulator_.Now()](const auto& result) {
        latencies.max_latency = std::max(latencies.max_latency, simulator_.Now() - start_time);
        latencies.failure_count += result.ok() ? 0 : 1;
      };
    };
    const std::string path = fmt::format("/a/{}", ++request_count_ % kFileCount);
    client_->Lookup(path, {}, measure(lookups_));
    client_->Create(fmt::format("/a/new-{}", request_count_), {}, measure(writes_));
    simulator_.Schedule(20ms, [this] { SendRequests(); });
  }

  void ForEachMachine(size_t host, absl::FunctionRef<void(Machine&)> visit) {
    for (size_t offset = 0; offset < kNodesPerHost; ++offset) {
      visit(cluster_->GetMachine(host * kNodesPerHost + offset));
    }
  }

  void SetLoss(size_t host, double probability) {
    ForEachMachine(
        host, [&](Machine& machine) { loss_probabilities_[machine.GetAddress()] = probability; });
  }

  void SetDiskLatency(size_t host, Duration latency) {
    ForEachMachine(host, [&](Machine& machine) {
      machine.GetDisk().GetConditions() = {.min_latency = latency, .max_latency = latency};
    });
  }

  // Calls `toggle` with true, with false after `fault_duration`, and again after `good_duration`.
  void RepeatFault(Duration fault_duration, Duration good_duration,
                   const std::function<void(bool)>& toggle) {
    if (!has_fault_) return;
    toggle(true);
    simulator_.Schedule(fault_duration, [=, this] {
      toggle(false);
      simulator_.Schedule(good_duration,
                          [=, this] { RepeatFault(fault_duration, good_duration, toggle); });
    });
  }

  void StartFault(size_t host, pb::NodeFault fault) {
    if (fault == pb::NODE_FAULT_PACKET_LOSS) SetLoss(host, 0.3);
    if (fault == pb::NODE_FAULT_SLOW_DISK) SetDiskLatency(host, sync_latency_);
    if (fault == pb::NODE_FAULT_FLAPPING) {
      RepeatFault(15s, 500ms, [=, this](bool is_cut) { SetLoss(host, is_cut ? 1 : 0); });
    }
    if (fault == pb::NODE_FAULT_CPU_STARVATION) StarveHost(host, 90ms);
  }

  void StarveHost(size_t host, Duration pause_duration) {
    RepeatFault(pause_duration, pause_duration / 9, [=, this](bool is_paused) {
      ForEachMachine(host,
                     [&](Machine& machine) { is_paused ? machine.Pause() : machine.Resume(); });
    });
  }

  size_t CountReplicas(size_t host, bool counts_only_leaders = false) {
    size_t count = 0;
    for (size_t offset = 0; offset < kNodesPerHost; ++offset) {
      for (const auto& [id, member] :
           cluster_->FindMember(host * kNodesPerHost + offset)->replicas().members()) {
        count += !counts_only_leaders || member->group->IsLeader() ? 1 : 0;
      }
    }
    return count;
  }

  // From a node of the last host, which has no fault.
  pb::StatusReply GetReliableStatus() {
    pb::ControlRequest request;
    request.mutable_status();
    const Result<pb::ControlReply> reply =
        cluster_->ControlAt(cluster_->GetNodeCount() - 1, request);
    EXPECT_TRUE(reply.ok());
    return reply.ok() ? reply->status() : pb::StatusReply();
  }

  std::vector<std::vector<NodeId>> ListTargetVoters() {
    std::vector<std::vector<NodeId>> voters;
    const ClusterMap& map = cluster_->FindMember(cluster_->GetNodeCount() - 1)->map_copy().map();
    for (const auto& [id, group] : map.groups()) {
      voters.emplace_back(group.target_voters().begin(), group.target_voters().end());
    }
    return voters;
  }

  // Returns a host other than the last that shares the most shards with `host`.
  size_t FindPeerHost(size_t host) {
    std::vector<size_t> counts(cluster_->GetNodeCount() / kNodesPerHost - 1);
    for (const std::vector<NodeId>& voters : ListTargetVoters()) {
      std::set<size_t> hosts;
      for (const NodeId voter : voters) hosts.insert(GetIndex(voter) / kNodesPerHost);
      if (hosts.erase(host) == 0) continue;
      for (const size_t peer : hosts) {
        if (peer < counts.size()) ++counts[peer];
      }
    }
    return std::ranges::max_element(counts) - counts.begin();
  }

  void ExpectReplacement(pb::NodeFault fault) {
    StartHosts();
    StartFault(0, fault);
    simulator_.RunFor(3s);
    const auto is_leading = [&] { return CountReplicas(0, /*counts_only_leaders=*/true) > 0; };
    const TimePoint deadline = simulator_.Now() + 117s;
    const auto has_replica = [&](const std::vector<NodeId>& voters) {
      return std::ranges::any_of(voters, [&](NodeId id) { return GetIndex(id) < kNodesPerHost; });
    };
    while (std::ranges::any_of(ListTargetVoters(), has_replica)) {
      ASSERT_FALSE(is_leading());
      ASSERT_LT(simulator_.Now(), deadline);
      simulator_.RunFor(100ms);
    }
    simulator_.RunFor(2s);
    const pb::StatusReply status = GetReliableStatus();
    EXPECT_THAT(status.warnings(),
                Contains(AllOf(HasSubstr("is unhealthy"), HasSubstr(GetFaultName(fault)))));
    for (const pb::NodeStatus& node : status.nodes()) {
      const bool is_on_host = GetIndex(node.id()) < kNodesPerHost;
      EXPECT_EQ(node.has_health(), is_on_host);
      EXPECT_EQ(node.replica_count() == 0, is_on_host);
    }
    EXPECT_EQ(lookups_.failure_count + writes_.failure_count, 0);
  }

  // The repair must end before the 20 s after which a dead host is replaced anyway.
  void ExpectServiceBesideADeadHost(pb::NodeFault fault, Duration max_lookup_latency) {
    StartHosts();
    StartFault(0, fault);
    simulator_.RunFor(5s);
    const size_t dead_host = FindPeerHost(0);
    const auto shares_both_hosts = [&](const std::vector<NodeId>& voters) {
      return std::ranges::count_if(voters, [&](NodeId id) {
               return GetIndex(id) / kNodesPerHost == 0 ||
                      GetIndex(id) / kNodesPerHost == dead_host;
             }) == 2;
    };
    ASSERT_TRUE(std::ranges::any_of(ListTargetVoters(), shares_both_hosts));
    lookups_ = {};
    ForEachMachine(dead_host, [](Machine& machine) { machine.LosePower(); });
    simulator_.RunFor(12s);
    EXPECT_TRUE(std::ranges::none_of(ListTargetVoters(), shares_both_hosts));
    simulator_.RunFor(12s);
    EXPECT_EQ(lookups_.failure_count, 0);
    EXPECT_EQ(writes_.failure_count, 0);
    EXPECT_LT(lookups_.max_latency, max_lookup_latency);
  }

  void ExpectNoMoveUnderGeneralFault(pb::NodeFault fault) {
    StartHosts(/*rack_count=*/3);
    const auto initial_voters = ListTargetVoters();
    // The hosts are not all affected alike, and not at the same time.
    for (size_t host = 0; host < 5; ++host) {
      StartFault(host, fault);
      simulator_.RunFor(1s);
    }
    simulator_.RunFor(45s);
    EXPECT_EQ(ListTargetVoters(), initial_voters);
    EXPECT_THAT(GetReliableStatus().warnings(), Contains(HasSubstr("so none is replaced")));
  }

  // Each other host is paused for `pause_duration`, and then runs for a ninth of that.
  void StarveOtherHosts(Duration pause_duration) {
    for (size_t host = 1; host < cluster_->GetNodeCount() / kNodesPerHost; ++host) {
      StarveHost(host, pause_duration);
    }
    simulator_.RunFor(3s);
  }

  void ExpectHandoverAmongStarvedHosts(pb::NodeFault fault) {
    StartHosts();
    StarveOtherHosts(90ms);
    ASSERT_GT(CountReplicas(0, /*counts_only_leaders=*/true), 0);
    StartFault(0, fault);
    simulator_.RunFor(5s);
    EXPECT_TRUE(cluster_->FindMember(0)->GetMetrics().load.is_fault_local());
    EXPECT_EQ(CountReplicas(0, /*counts_only_leaders=*/true), 0);
  }

  std::map<Address, double> loss_probabilities_;
  Duration sync_latency_ = 1s;
  raft::Options first_node_options_;
  bool has_fault_ = true;
  int request_count_ = 0;
  Latencies lookups_;
  Latencies writes_;
};

TEST_P(UnhealthyHostTest, LossyHostIsReplaced) { ExpectReplacement(pb::NODE_FAULT_PACKET_LOSS); }
TEST_P(UnhealthyHostTest, SlowHostIsReplaced) { ExpectReplacement(pb::NODE_FAULT_SLOW_DISK); }
TEST_P(UnhealthyHostTest, FlappingHostIsReplaced) { ExpectReplacement(pb::NODE_FAULT_FLAPPING); }
TEST_P(UnhealthyHostTest, StarvedHostIsReplaced) {
  ExpectReplacement(pb::NODE_FAULT_CPU_STARVATION);
}

TEST_P(UnhealthyHostTest, ShardsServeWithASlowHostBesideADeadOne) {
  ExpectServiceBesideADeadHost(pb::NODE_FAULT_SLOW_DISK, 6s);
}

TEST_P(UnhealthyHostTest, ShardsServeWithALossyHostBesideADeadOne) {
  ExpectServiceBesideADeadHost(pb::NODE_FAULT_PACKET_LOSS, 2s);
}

// The simulated disk takes as long for each measurement of its free space as for a sync.
TEST_P(UnhealthyHostTest, NoWriteFailsWithVerySlowSyncsBesideADeadHost) {
  sync_latency_ = 1150ms;
  ExpectServiceBesideADeadHost(pb::NODE_FAULT_SLOW_DISK, 6s);
}

// A known issue: the only majority needs four syncs for a failover.
TEST_P(UnhealthyHostTest, KnownIssueNoWriteFailsWithSyncsOfSecondsBesideADeadHost) {
  sync_latency_ = 4s;
  StartHosts();
  StartFault(0, pb::NODE_FAULT_SLOW_DISK);
  simulator_.RunFor(16s);
  ASSERT_EQ(writes_.failure_count, 0);
  ForEachMachine(FindPeerHost(0), [](Machine& machine) { machine.LosePower(); });
  simulator_.RunFor(16s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(writes_.failure_count, 0), "failure_count");
}

// A known issue: the controller judges no node while over a third have any fault.
TEST_P(UnhealthyHostTest, KnownIssueLossyHostIsReplacedBesideHostsWithSlowDisks) {
  StartHosts();
  sync_latency_ = 500ms;
  for (const size_t host : {1, 2, 3}) StartFault(host, pb::NODE_FAULT_SLOW_DISK);
  StartFault(0, pb::NODE_FAULT_PACKET_LOSS);
  simulator_.RunFor(2min);
  ASSERT_THAT(GetReliableStatus().warnings(), Contains(HasSubstr("so none is replaced")));
  const size_t replica_count = CountReplicas(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replica_count, 0), "replica_count");
}

TEST_P(UnhealthyHostTest, LossyHostHandsOverAmongStarvedHosts) {
  ExpectHandoverAmongStarvedHosts(pb::NODE_FAULT_PACKET_LOSS);
}

TEST_P(UnhealthyHostTest, SlowHostHandsOverAmongStarvedHosts) {
  ExpectHandoverAmongStarvedHosts(pb::NODE_FAULT_SLOW_DISK);
}

TEST_P(UnhealthyHostTest, LateRepliesOfStarvedHostsAreNoLocalPacketLoss) {
  StartHosts();
  StarveOtherHosts(450ms);
  for (int step = 0; step < 200; ++step) {
    simulator_.RunFor(100ms);
    ASSERT_FALSE(cluster_->FindMember(0)->GetMetrics().load.is_fault_local());
  }
}

TEST_P(UnhealthyHostTest, GeneralStarvationMovesNoReplica) {
  ExpectNoMoveUnderGeneralFault(pb::NODE_FAULT_CPU_STARVATION);
}

TEST_P(UnhealthyHostTest, GenerallySlowDisksMoveNoReplica) {
  ExpectNoMoveUnderGeneralFault(pb::NODE_FAULT_SLOW_DISK);
}

// The load of a leadership delays the host's syncs, and would do the same on any other host.
TEST_P(UnhealthyHostTest, FaultThatEndsWithEachLeadershipMovesNoReplica) {
  StartHosts();
  const std::vector<std::vector<NodeId>> voters = ListTargetVoters();
  size_t handover_count = 0;
  bool was_leading = true;
  for (const TimePoint end = simulator_.Now() + 3min; simulator_.Now() < end;) {
    const bool is_leading = CountReplicas(0, /*counts_only_leaders=*/true) > 0;
    if (std::exchange(was_leading, is_leading) && !is_leading) ++handover_count;
    SetDiskLatency(0, is_leading ? sync_latency_ : 1ms);
    simulator_.RunFor(100ms);
  }
  ASSERT_GT(handover_count, 1);
  EXPECT_EQ(ListTargetVoters(), voters);
}

// A follower writes snapshots too, and would do so on any other host.
TEST_P(UnhealthyHostTest, SyncsThatItsOwnSnapshotsDelayMoveNoReplica) {
  first_node_options_ = {.min_snapshot_log_bytes = 64, .snapshot_log_ratio = 0.01};
  sync_latency_ = 2s;
  StartHosts();
  const std::vector<std::vector<NodeId>> voters = ListTargetVoters();
  Duration slow_time{};
  for (const TimePoint end = simulator_.Now() + 90s; simulator_.Now() < end;) {
    const bool is_copying =
        std::ranges::any_of(cluster_->FindMember(0)->replicas().host().GetGroupStatuses(),
                            &raft::GroupStatus::is_copying_snapshot);
    const Duration latency = is_copying ? sync_latency_ : 20ms;
    cluster_->GetMachine(0).GetDisk().GetConditions() = {.min_latency = latency,
                                                         .max_latency = latency};
    simulator_.RunFor(10ms);
    if (is_copying) slow_time += 10ms;
  }
  EXPECT_EQ(ListTargetVoters(), voters);
  EXPECT_GT(slow_time / 1s, 30);
}

TEST_P(UnhealthyHostTest, OneOutageIsNoFault) {
  StartHosts();
  const auto initial_voters = ListTargetVoters();
  SetLoss(1, 1);
  simulator_.RunFor(18s);
  SetLoss(1, 0);
  ASSERT_TRUE(cluster_->WaitUntilSettled(8s));
  EXPECT_THAT(GetStatus().warnings(), IsEmpty());
  EXPECT_EQ(ListTargetVoters(), initial_voters);
}

// No node has room, since each is in a failure domain of its own.
TEST_P(UnhealthyHostTest, ClusterSettlesWhileANodeCannotLeadAndReturnsItsShardsLater) {
  StartCluster({});
  simulator_.RunFor(6s);
  RepeatFault(90ms, 10ms, [this](bool is_paused) {
    is_paused ? cluster_->GetMachine(0).Pause() : cluster_->GetMachine(0).Resume();
  });
  simulator_.RunFor(25s);
  const pb::StatusReply status = GetReliableStatus();
  EXPECT_TRUE(status.settled());
  EXPECT_THAT(status.warnings(), Contains(HasSubstr("is unhealthy (cpu_starvation)")));
  has_fault_ = false;
  simulator_.RunFor(40s);
  const pb::StatusReply final_status = GetStatus();
  EXPECT_THAT(final_status.warnings(), IsEmpty());
  for (const pb::NodeStatus& node : final_status.nodes()) EXPECT_EQ(node.leader_count(), 1);
}

// Below feature version 6 the controller records no verdict.
TEST_P(UnhealthyHostTest, ClusterSettlesWhileANodeDeclinesItsLeadership) {
  StartCluster({.configure_node = [](size_t, NodeOptions& options) {
    options.feature_versions = {5, 5};
  }});
  FillAllShards("/a");
  SendRequests();
  cluster_->GetMachine(0).GetDisk().GetConditions() = {.min_latency = 200ms, .max_latency = 200ms};
  simulator_.RunFor(12s);
  ASSERT_TRUE(cluster_->WaitUntilSettled(10s));
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("keep declining to lead")));
}

TEST_P(UnhealthyHostTest, FiveReplicasInFourRacksSurviveAnyTwoHosts) {
  StartHosts(/*rack_count=*/4, /*replica_count=*/5);
  for (const std::vector<NodeId>& voters : ListTargetVoters()) {
    std::set<size_t> hosts;
    for (const NodeId voter : voters) hosts.insert(GetIndex(voter) / kNodesPerHost);
    EXPECT_EQ(hosts.size(), 5);
  }
  EXPECT_EQ(GetStatus().fault_tolerance().domain_count(), 1);
  EXPECT_EQ(GetStatus().fault_tolerance().host_count(), 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnhealthyHostTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
