#include "simulation/faults/random_repartitioner.h"

#include "base/path.h"
#include "shard/load/fragment_planner.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {

RandomRepartitioner::RandomRepartitioner(Simulator& simulator, SimulatedCluster& cluster,
                                         Duration mean_interval, bool sets_quotas)
    : simulator_(simulator),
      cluster_(cluster),
      random_(simulator.GetRandom()),
      mean_interval_(mean_interval),
      sets_quotas_(sets_quotas) {
  ScheduleAction();
}

void RandomRepartitioner::ScheduleAction() {
  simulator_.Schedule(random_.GenerateDuration({}, 2 * mean_interval_), guard_.Wrap([this] {
    Act();
    ScheduleAction();
  }));
}

void RandomRepartitioner::Act() {
  std::vector<std::pair<size_t, const ShardState*>> candidates;
  VisitReplicas(cluster_, [&](size_t node_index, raft::Group&, const Replica& replica) {
    if (replica.state().name_space.partitions().size() > 0) {
      candidates.emplace_back(node_index, &replica.state());
    }
  });
  if (candidates.empty()) return;
  const auto [node_index, state] = candidates[random_.GenerateBelow(candidates.size())];
  ClusterMember& node = *cluster_.FindMember(node_index);
  const uint32_t shard_count = node.map_copy().map().GetShardCount();
  if (shard_count == 0) return;
  if (random_.GenerateBool(0.15)) return SplitHotDirectory(node_index, *state, shard_count);
  pb::ShardRequest request;
  if (sets_quotas_ && random_.GenerateBool(0.1)) {
    *request.mutable_quota() = GenerateQuotaRequest(*state);
  } else {
    *request.mutable_admin() = GenerateRequest(*state, shard_count);
  }
  cluster_.GetMachine(node_index)
      .GetProcess()
      ->GetLoop()
      .StartTimer({}, [&node, shard = state->shard(), bytes = request.SerializeAsString()] {
        node.caller().Call(shard, bytes, PeerPriority::kUrgent, 500ms, [](const auto&) {});
      });
}

// The ranges may cross fragments and shards, and the destinations may repeat or be the source.
void RandomRepartitioner::SplitHotDirectory(size_t node_index, const ShardState& state,
                                            uint32_t shard_count) {
  const Partition& partition = SelectPartition(state);
  const std::string path =
      random_.GenerateBool(0.5) ? partition.prefix : GenerateDirectory(state, partition);
  const HashRange range =
      path == partition.prefix && random_.GenerateBool(0.8) ? partition.range : HashRange();
  const auto generate_shard = [&] {
    return static_cast<ShardId>(random_.GenerateBetween(kFirstShard, shard_count));
  };
  FragmentPlan plan{.fallback_destinations = {generate_shard()}};
  for (uint64_t first = range.first; first <= range.last;) {
    const auto last = static_cast<NameHash>(
        random_.GenerateBool(0.5) ? range.last : random_.GenerateBetween(first, range.last));
    plan.fragments.push_back({{static_cast<NameHash>(first), last}, generate_shard()});
    first = uint64_t{last} + 1;
  }
  const size_t leader_index = cluster_.FindLeaderIndex(state.shard()).value_or(node_index);
  cluster_.GetMachine(leader_index)
      .GetProcess()
      ->GetLoop()
      .StartTimer({},
                  [&node = *cluster_.FindMember(leader_index), shard = state.shard(), path, plan] {
                    if (Replica* replica = node.replicas().FindReplica(shard)) {
                      replica->SplitHotDirectory(path, plan);
                    }
                  });
}

const Partition& RandomRepartitioner::SelectPartition(const ShardState& state) {
  const std::vector<Partition*> partitions = state.name_space.partitions().FindBelow("/");
  return *partitions[random_.GenerateBelow(partitions.size())];
}

std::string RandomRepartitioner::GenerateDirectory(const ShardState& state,
                                                   const Partition& partition) {
  std::string path = partition.prefix;
  EntryRange entries{partition.directory_key, partition.range};
  do {
    std::vector<std::pair<std::string, DirectoryKey>> children;
    state.name_space.tree().Scan({entries.directory, entries.range.first}, entries.range.last,
                                 [&](const EntryKey& key, const StoredEntry& entry) {
                                   if (entry.attributes.is_directory() && !entry.delegated) {
                                     children.emplace_back(key.name, entry.children_key);
                                   }
                                   return true;
                                 });
    if (children.empty()) break;
    const auto& [name, children_key] = children[random_.GenerateBelow(children.size())];
    path = JoinPath(path, name);
    entries = {children_key};
  } while (random_.GenerateBool(0.6));
  return path;
}

pb::QuotaRequest RandomRepartitioner::GenerateQuotaRequest(const ShardState& state) {
  const Partition& partition = SelectPartition(state);
  pb::QuotaRequest request;
  request.set_path(random_.GenerateBool(0.6) ? partition.prefix
                                             : GenerateDirectory(state, partition));
  if (random_.GenerateBool(0.3)) {
    request.set_clears(true);
  } else {
    request.mutable_set()->set_entry_count(UINT64_MAX);
  }
  return request;
}

pb::ShardAdminRequest RandomRepartitioner::GenerateRequest(const ShardState& state,
                                                           uint32_t shard_count) {
  const Partition& partition = SelectPartition(state);
  pb::ShardAdminRequest request;
  const uint64_t choice = random_.GenerateBelow(100);
  if (choice < 20) {
    request.mutable_split()->set_path(GenerateDirectory(state, partition));
  } else if (choice < 30) {
    request.mutable_split()->set_path(partition.prefix);
    request.mutable_split()->add_cut_hashes(
        random_.GenerateBetween(partition.range.first, partition.range.last));
  } else if (choice < 75) {
    pb::MigrateRequest& migrate = *request.mutable_migrate();
    migrate.set_directory_id(partition.directory_id);
    migrate.set_first_hash(partition.range.first);
    migrate.set_last_hash(partition.range.last);
    migrate.set_destination(random_.GenerateBetween(kFirstShard, shard_count));
  } else if (choice < 99) {
    request.mutable_merge()->set_directory_id(partition.directory_id);
    request.mutable_merge()->set_last_hash(kMaxNameHash);
    request.mutable_merge()->set_into_parent(random_.GenerateBool(0.7));
  } else {
    request.mutable_begin_cut()->set_shard_count(shard_count);
  }
  return request;
}

}  // namespace ridgeway::simulation
