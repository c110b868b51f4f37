#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/garbage.pb.h"
#include "protocol/namespace.pb.h"
#include "protocol/recovery.pb.h"
#include "protocol/transaction.pb.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/combinations/signal.h"

namespace ridgeway::simulation {

// The checkers follow the objects on this storage server. Other locations only take memory.
inline constexpr uint32_t kTrackedServer = 1;

// The collectors cannot free its objects, so they acknowledge no batch that has one.
inline constexpr uint32_t kFailedServer = 3;

using ObjectId = uint64_t;

struct EntryView {
  std::string path;
  bool is_directory = false;
  uint64_t size = 0;
  uint64_t version_counter = 0;
  bool is_shared = false;
  std::vector<ObjectId> objects;
};

struct IntentView {
  pb::Intent intent;
  TimePoint prepare_time;
  std::vector<std::string> lock_paths;  // Empty for a cut and for a migration.
  // What the commit adds. Each has the path of the renamed entry or of the migrating partition.
  std::map<EntryId, EntryView> incoming_entries;

  bool LocksPath(std::string_view path) const;
};

// The latest state that any replica of a shard has applied.
struct ShardView {
  ShardId id = 0;
  LogIndex index = 0;
  uint64_t term = 0;
  NodeId node = kNoNode;  // The first that applied `index`.
  std::vector<NodeId> voters;
  pb::RecoveryState recovery;
  pb::GarbageQueueHeader garbage;
  uint64_t candidate_count = 0;
  std::map<uint64_t, ObjectId> queued_objects;  // Those that the step has added, by sequence.
  std::map<EntryId, EntryView> entries;         // Live or in the trash.
  // Sorted. The entries that the step to this view has added, changed or removed. In a step of an
  // offline shard, those of both views.
  std::vector<EntryId> changed_ids;
  std::vector<pb::Partition> partitions;
  std::map<uint64_t, IntentView> intents;
  std::map<uint64_t, pb::Transaction> transactions;

  bool is_offline() const { return recovery.is_offline(); }
  uint64_t incarnation() const { return recovery.incarnation(); }

  // Returns the prepare time of the oldest intent that locks a path, or `now`. A change of the next
  // step was decided no earlier.
  TimePoint GetEarliestDecisionTime(TimePoint now) const;
  bool HasLockOn(std::string_view path) const;

  // Returns those of `ids` that the view has. With the `changed_ids` of a step, a checker takes
  // time in proportion to the step, and not to the shard.
  std::vector<std::pair<EntryId, const EntryView&>> SelectEntries(
      const std::vector<EntryId>& ids) const;
};

// Reads the committed state out of the replicas after every event. The checkers compare the answers
// of the cluster with it, and the workloads choose existing paths from it.
class StateObserver {
 public:
  StateObserver(Simulator& simulator, SimulatedCluster& cluster)
      : simulator_(simulator), cluster_(cluster) {}

  void PollReplicas();

  // Forgets the shards that a recovered controller does not know.
  void DropShardsAbove(ShardId last_shard);

  const std::map<ShardId, ShardView>& shards() const { return shards_; }

  void VisitEntries(
      absl::FunctionRef<void(const ShardView&, EntryId, const EntryView&)> visit) const;

  // Returns the paths of the owners of each object that has several, unless all are shared.
  std::map<ObjectId, std::vector<std::string>> FindSharedObjects() const;

  // True if any shard has the entry, or an intent that would add it.
  bool HasCopyOf(EntryId id) const;

  bool IsCommitted(ShardId participant, const IntentView& intent) const;

  // True if the shard has a leader and is online.
  bool IsServing(ShardId shard) const;
  bool AreAllShardsServing() const;

  // When a node last started or exited, or a shard changed its leader or went online.
  TimePoint last_transition_time() const { return last_transition_time_; }

  // Gets a shard's previous view and its new one, which `shards` already has.
  Signal<ShardView, ShardView> shard_changed;

 private:
  // Spares each step a new map of all entries.
  struct EntryCache {
    struct Slot {
      EntryView* entry = nullptr;  // In the shard's view.
      uint64_t step = 0;           // The last one that has visited it.
    };

    absl::flat_hash_map<EntryId, Slot> slots;
    std::map<EntryId, EntryView> previous_entries;  // Between steps, equal to those of the view.
  };

  void UpdateShard(NodeId node, const raft::Group& group, const ShardState& state);
  void UpdateEntries(const ShardState& state, EntryCache& cache, ShardView& view);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  std::map<ShardId, ShardView> shards_;
  std::map<ShardId, EntryCache> entry_caches_;
  uint64_t step_count_ = 0;
  uint64_t led_shard_mask_ = 0;
  uint64_t topology_checksum_ = 0;
  TimePoint last_transition_time_;
};

}  // namespace ridgeway::simulation
