#pragma once

#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "node/cluster_map/fork_detector.h"
#include "node/cluster_map/map_copy.h"
#include "node/local_replicas.h"
#include "protocol/required_entry.h"
#include "runtime/client_port.h"

namespace ridgeway {

// Refuses the frames of clients that follow another history than this node's map or replica, and
// corrects the locations of those that lag behind.
class ClientHistoryCheck final : private MapCopy::ForkState {
 public:
  ClientHistoryCheck(ClientPort& port, MapCopy& copy, const ForkDetector& fork_detector,
                     const LocalReplicas& replicas);

  // Returns false, and has replied to each request of `frame`, if `destination` lacks `entry`.
  bool AdmitFrame(GroupId destination, RequiredEntry entry, const ClientOrigin& origin,
                  std::string_view frame);

  // Also for the batches of relays, which name the entry of their own maps.
  bool IsEmptyReplica(ShardId shard) const;
  bool ReplicaLacksEntry(ShardId shard, RequiredEntry entry);

 private:
  bool HasMapConflict() const override {
    return !fork_detector_.ListConflictingAddresses().empty();
  }
  bool HasReplacedEntry(ShardId shard, RequiredEntry entry) const override;
  bool MapLacksEntry(RequiredEntry entry) const;
  void CorrectLocation(ShardId shard, RequiredEntry entry, const ClientOrigin& origin,
                       std::string_view frame);

  ClientPort& port_;
  const MapCopy& copy_;
  const ForkDetector& fork_detector_;
  const LocalReplicas& replicas_;
  absl::flat_hash_set<std::tuple<ShardId, uint64_t, uint64_t>> verified_entries_;
  uint32_t frame_count_ = 0;
};

}  // namespace ridgeway
