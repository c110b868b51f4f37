#include <gmock/gmock.h>

#include <cstdlib>

#include "base/path.h"
#include "bench/verify/workload.h"
#include "client/client_factory.h"
#include "namespace/relative_paths.h"
#include "simulation/faults/random_repartitioner.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/simulated_recovery.h"

// Loses two nodes during random operations and random changes of the partitions, while the
// surviving replicas lag by different amounts. The recovery then runs under further changes and
// faults.
namespace ridgeway::simulation {
namespace {

uint64_t GetEnvironmentValue(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

class RandomLostMajorityTest : public testing::TestWithParam<uint64_t> {
 protected:
  void ScheduleOperation() {
    client_process_.GetLoop().StartTimer(random_.GenerateDuration({}, 3ms), [this] {
      if (!is_workload_running_) return;
      if (running_count_ < 100) {
        ++running_count_;
        workload_.StartOperation(0, [this] { --running_count_; });
      }
      ScheduleOperation();
    });
  }

  void RunWorkloadFor(Duration duration) {
    if (!std::exchange(is_workload_running_, true)) ScheduleOperation();
    simulator_.RunFor(duration);
  }

  void StopWorkload() {
    is_workload_running_ = false;
    simulator_.RunFor(2s);
  }

  // A third node is down for a random time before that, so its replicas are behind.
  void LoseTwoNodes() {
    const size_t first_index = random_.GenerateBetween(0, Scenario::kShardCount - 1);
    lost_indexes_ = {first_index,
                     (first_index + random_.GenerateBetween(1, 2)) % Scenario::kShardCount};
    RunWorkloadFor(random_.GenerateDuration(200ms, 800ms));
    const size_t lagging_index =
        (first_index + random_.GenerateBetween(0, 5)) % Scenario::kShardCount;
    cluster_.GetMachine(lagging_index).LosePower();
    RunWorkloadFor(random_.GenerateDuration({}, random_.GenerateBool(0.3) ? 20ms : 2s));
    for (const size_t index : lost_indexes_) {
      cluster_.GetMachine(index).LosePower();
      RunWorkloadFor(random_.GenerateDuration({}, 2ms));
    }
    if (!lost_indexes_.contains(lagging_index)) cluster_.StartNode(lagging_index);
    for (const size_t index : lost_indexes_) {
      if (!random_.GenerateBool(0.3)) continue;
      cluster_.GetMachine(index).GetDisk().Erase();
      cluster_.StartNode(index);
    }
  }

  // Leaves out what an unresolved transaction may still change.
  IdsByPath CollectSettledEntries() {
    IdsByPath entries;
    std::set<std::string> locked_paths;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      const ShardState* state = test_.FindLeaderState(shard);
      if (state == nullptr) continue;
      CollectEntries(*state, entries);
      for (const auto& [id, intent] : state->intents.intents()) {
        for (const std::string_view path : GetLockPaths(intent)) {
          if (!IsRootPath(path)) locked_paths.emplace(path);
        }
      }
    }
    std::erase_if(entries, [&](const auto& entry) {
      return std::ranges::any_of(
          locked_paths, [&](const std::string& path) { return HasPathPrefix(entry.first, path); });
    });
    return entries;
  }

  // Returns the ids of the files on all shards that have a leader.
  std::set<EntryId> CollectFileIds() {
    std::set<EntryId> ids;
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      const ShardState* state = test_.FindLeaderState(shard);
      if (state == nullptr) continue;
      const pb::NamespaceState name_space = state->name_space.SaveState();
      for (const pb::Partition& partition : name_space.partitions()) {
        VisitRelativePaths(state->name_space.tree(),
                           {partition.directory_key(), GetRange(partition.route())},
                           [&](std::string_view, const StoredEntry& entry) {
                             if (!entry.attributes.is_directory()) ids.insert(entry.attributes.id);
                           });
      }
    }
    return ids;
  }

  // Interrupts the command, and restarts nodes, between its repairs.
  Status InjectFault(const pb::ControlRequest& request) {
    if (!request.relay().request().has_repair()) return {};
    const size_t index = random_.GenerateBetween(0, Scenario::kShardCount - 1);
    if (random_.GenerateBool(0.05) && !lost_indexes_.contains(index)) {
      cluster_.GetMachine(index).LosePower();
      cluster_.StartNode(index);
      simulator_.RunFor(2s);
    }
    return random_.GenerateBool(0.03) ? Status(ErrorCode::kIoError, "interrupted") : Status();
  }

  void ExpectOneTreeWith(const IdsByPath& expected_entries) {
    test_.WaitUntilQuiescent();
    const IdsByPath entries = CollectSettledEntries();
    std::multiset<std::string> paths;
    std::set<EntryId> ids;
    for (const auto& [path, id] : entries) {
      if (!IsTrashPath(path)) paths.insert(path);
      EXPECT_TRUE(ids.insert(id).second) << "another entry has the id of " << path;
    }
    for (const auto& [path, id] : expected_entries) {
      EXPECT_TRUE(entries.contains(path) && entries.find(path)->second == id) << path << " is lost";
    }
    EXPECT_EQ(test_.Walk("/"), paths);
  }

  // Needs every hint, since it visits each partition.
  void ExpectTreeCanBeRemoved() {
    for (const std::string& name : test_.ReadAll(*test_.StartList("/"), [] {})) {
      EXPECT_EQ(test_.Wait(test_.StartRemoveTree("/" + name)), ErrorCode::kOk) << name;
    }
    for (const TrashedTree& tree : test_.ListTrash()) {
      EXPECT_EQ(test_.Wait(test_.StartPurge(tree.id)), ErrorCode::kOk) << tree.trash_path;
    }
    test_.WaitUntilQuiescent();
    EXPECT_THAT(CollectSettledEntries(), testing::IsEmpty());
  }

  Scenario test_{GetParam(), [](size_t, NodeOptions& options) {
                   options.raft.min_snapshot_log_bytes = GetParam() % 2 == 0 ? 8 << 10 : 1 << 20;
                 }};
  Simulator& simulator_ = test_.simulator();
  SimulatedCluster& cluster_ = test_.cluster();
  Random& random_ = simulator_.GetRandom();
  Process& client_process_ = simulator_.AddMachine().Start();
  verify::Workload& workload_ = client_process_.Adopt(std::make_unique<verify::Workload>(
      verify::WorkloadOptions{.seed = GetParam(),
                              .tree_count = 6,
                              .large_tree_count = 1,
                              .moving_fraction = random_.GenerateBool(0.3) ? 0.1 : 0},
      std::vector{&client_process_.Adopt(
          CreateAsyncClient(client_process_.GetLoop(), client_process_.CreateClientTransport(),
                            {cluster_.GetAddresses()}, {.timeout = 1s}))},
      [this] { return simulator_.Now().time_since_epoch(); }));
  std::set<size_t> lost_indexes_;
  bool is_workload_running_ = false;
  size_t running_count_ = 0;
};

TEST_P(RandomLostMajorityTest, RecoveryLeavesOneTreeWithAllEntriesOfTheOtherShards) {
  bool is_prepared = false;
  client_process_.GetLoop().StartTimer(
      {}, [&] { workload_.Prepare([&](const Status& status) { is_prepared = status.ok(); }); });
  ASSERT_TRUE(simulator_.RunUntil([&] { return is_prepared; }, 30s));
  std::optional<RandomRepartitioner> repartitioner(std::in_place, simulator_, cluster_,
                                                   random_.GenerateDuration(3ms, 20ms),
                                                   /*sets_quotas=*/GetParam() % 3 == 0);
  LoseTwoNodes();
  IdsByPath expected_entries;
  if (random_.GenerateBool(0.7)) {
    StopWorkload();
    expected_entries = CollectSettledEntries();
  } else {
    RunWorkloadFor(2s);
  }

  SimulatedRecovery recovery(simulator_, cluster_);
  std::set<EntryId> expected_file_ids;  // Before the first removal of a stale copy.
  recovery.SetCallHook([&](const pb::ControlRequest& request) {
    for (const pb::Repair& repair : request.relay().request().repair().repairs()) {
      if ((repair.has_drop_range() || repair.has_remove_entry()) && !is_workload_running_ &&
          expected_file_ids.empty()) {
        expected_file_ids = CollectFileIds();
      }
    }
    return InjectFault(request);
  });
  Status status;
  do {
    status = recovery.RecoverAll();
  } while (status.code() == ErrorCode::kIoError);
  EXPECT_TRUE(status.ok()) << status.ToString();
  for (const size_t index : lost_indexes_) {
    if (!cluster_.GetMachine(index).IsRunning()) cluster_.StartNode(index);
  }
  simulator_.RunFor(500ms);
  repartitioner.reset();
  StopWorkload();
  ExpectOneTreeWith(expected_entries);
  // During a handover, neither shard has the partition.
  EXPECT_TRUE(std::ranges::includes(CollectFileIds(), expected_file_ids));
  ExpectTreeCanBeRemoved();
}

const uint64_t kFirstSeed = GetEnvironmentValue("RIDGEWAY_RECOVERY_FIRST_SEED", 1);

INSTANTIATE_TEST_SUITE_P(
    Seeds, RandomLostMajorityTest,
    testing::Range(kFirstSeed,
                   kFirstSeed + GetEnvironmentValue("RIDGEWAY_RECOVERY_SEED_COUNT", 20)),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace ridgeway::simulation
