#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/name_hash.h"
#include "controller/cluster_map.h"
#include "raft/group_caller.h"
#include "routing/cluster_view.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// The error of a migration to a shard that does not exist.
Status MakeDestinationError(ShardId destination, ShardId shard_count);

// Records that `fragment` has left its shard. One range covers all fragments of a shard.
void AddDeparture(const pb::Route& fragment,
                  google::protobuf::RepeatedPtrField<pb::Departure>& departures);

// Says where one hash range of a directory should be.
struct FragmentTarget {
  HashRange range;
  ShardId shard = 0;
  bool join = true;  // The range becomes one fragment; otherwise the cuts inside it stay.
};

// The desired partitions of one directory. Ranges that no target covers stay as they are.
struct DirectoryLayout {
  std::vector<FragmentTarget> targets;  // Disjoint.
  bool into_parent = false;  // Needs one full target on the shard of the directory's entry.
};

// Takes directories to a desired layout, with as many splits, migrations and merges as that needs.
// It talks only to the shards, and keeps no durable state: each step leaves a valid namespace, and
// an interrupted change can be requested again.
class PartitionExecutor {
 public:
  using ChangeCallback = absl::AnyInvocable<void(Result<pb::PartitionChangeReply>)>;
  using AdminCallback = absl::AnyInvocable<void(Result<pb::ShardAdminReply>)>;

  // Called before each attempt, so it can follow the routes. An unavailable result is retried.
  using LayoutFunction = std::function<Result<DirectoryLayout>()>;

  // `view` and `map` are the node's copy. Destroying the executor drops the pending callbacks.
  PartitionExecutor(EventLoop& loop, raft::GroupCaller& caller, const ClusterView& view,
                    const ClusterMap& map, uint64_t hash_seed);
  ~PartitionExecutor();

  // One request to the leader of `shard`. The reply's own error field is not examined.
  void CallShard(ShardId shard, const pb::ShardAdminRequest& request, Duration timeout,
                 AdminCallback done);

  // Each takes a canonical `path`, retries on unavailable until `timeout`, and runs `done` once,
  // never inside the call. The last three are described in control.proto. Each step has `stamp`.
  void ApplyLayout(std::string path, LayoutFunction get_layout, const pb::ChangeStamp& stamp,
                   Duration timeout, ChangeCallback done);
  void Migrate(std::string path, ShardId destination, const pb::ChangeStamp& stamp,
               Duration timeout, ChangeCallback done);
  void Split(const std::string& path, uint32_t fragment_count, const pb::ChangeStamp& stamp,
             Duration timeout, ChangeCallback done);
  void Merge(const std::string& path, const pb::ChangeStamp& stamp, Duration timeout,
             ChangeCallback done);

 private:
  class Change;

  Result<ShardId> FindOwner(const RouteKey& key) const;

  EventLoop& loop_;
  raft::GroupCaller& caller_;
  const ClusterView& view_;
  const ClusterMap& map_;
  const uint64_t hash_seed_;
  uint64_t next_change_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Change>> changes_;
};

}  // namespace ridgeway
