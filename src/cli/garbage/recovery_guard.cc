#include "cli/garbage/recovery_guard.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/cut/cut_walker.h"
#include "cli/garbage/live_locations.h"
#include "cli/output.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr uint64_t kMaxHashesPerPass = uint64_t{1} << 27;  // 1 GiB.

using LocationKey = std::pair<uint64_t, uint32_t>;  // The object and the server.
using LocationSet = absl::flat_hash_set<LocationKey>;

// Visits each distinct location of each file, with the file's directory and name.
Status VisitLocations(
    ClusterCut& cut,
    absl::FunctionRef<void(const LocationKey&, std::string_view, std::string_view)> visit) {
  std::vector<LocationKey> keys;
  return WalkCut(cut, [&](std::string_view directory, std::string_view name, const Entry& entry) {
    keys.clear();
    for (const Location& location : entry.locations)
      keys.emplace_back(location.object, location.server);
    std::ranges::sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
    for (const LocationKey& key : keys) visit(key, directory, name);
    return Status();
  });
}

// Returns those of `freed` that a file of `shards` has.
Result<LocationSet> FindFreedLocations(Session& session, const std::set<ShardId>& shards,
                                       const recovery::FreedLocations& freed, bool& has_locations) {
  const auto is_selected = [&](const pb::GroupStatus& shard) {
    return shards.contains(shard.id());
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session, is_selected));
  LocationSet matches;
  const auto add_matches = [&](std::string_view, std::string_view, const Entry& entry) {
    for (const Location& location : entry.locations) {
      has_locations = true;
      if (freed.Contains(location)) matches.emplace(location.object, location.server);
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(WalkPartialCut(*cut, add_matches).status());
  return matches;
}

// Returns the hash of each location that several files have, and each hash that collides.
Result<absl::flat_hash_set<uint64_t>> FindRepeatedHashes(ClusterCut& cut) {
  uint64_t location_count = 0;
  RIDGEWAY_RETURN_IF_ERROR(VisitLocations(cut, [&](const auto&...) { ++location_count; }));
  const uint64_t pass_count = (location_count + kMaxHashesPerPass - 1) / kMaxHashesPerPass;
  absl::flat_hash_set<uint64_t> repeated_hashes;
  for (uint64_t pass = 0; pass < pass_count; ++pass) {
    std::deque<uint64_t> hashes;  // A vector would need three times the memory while it grows.
    RIDGEWAY_RETURN_IF_ERROR(VisitLocations(cut, [&](const LocationKey& key, const auto&...) {
      const uint64_t hash = absl::HashOf(key);
      if (hash % pass_count == pass) hashes.push_back(hash);
    }));
    std::ranges::sort(hashes);
    for (size_t index = 1; index < hashes.size(); ++index) {
      if (hashes[index] == hashes[index - 1]) repeated_hashes.insert(hashes[index]);
    }
  }
  return repeated_hashes;
}

// Compares the files of all shards, since a recovered file can move once its shard is online.
Status AddConflictingPaths(Session& session, const LocationSet& freed_locations,
                           LocationConflicts& conflicts) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  RIDGEWAY_ASSIGN_OR_RETURN(repeated_hashes, FindRepeatedHashes(*cut));
  if (repeated_hashes.empty() && freed_locations.empty()) return {};
  absl::flat_hash_map<LocationKey, std::string> first_owner_paths;
  return VisitLocations(
      *cut, [&](const LocationKey& key, std::string_view directory, std::string_view name) {
        if (freed_locations.contains(key)) conflicts.freed_paths.insert(JoinPath(directory, name));
        if (!repeated_hashes.contains(absl::HashOf(key))) return;
        const std::string path = JoinPath(directory, name);
        const auto [first_owner, is_first] = first_owner_paths.emplace(key, path);
        if (!is_first) conflicts.shared_paths.insert({first_owner->second, path});
      });
}

}  // namespace

Result<std::set<ShardId>> RecoveryGuard::ListUnavailableShards() {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session_.GetClusterStatus());
  std::set<ShardId> shards;
  for (const pb::GroupStatus& shard : status.shards()) {
    if (!IsShardServing(shard)) shards.insert(shard.id());
  }
  return shards;
}

Status RecoveryGuard::SuspendDelivery() {
  RIDGEWAY_ASSIGN_OR_RETURN(unavailable_shards, ListUnavailableShards());
  return SuspendGarbageDelivery(session_, kRecoverySuspension, unavailable_shards);
}

Result<bool> RecoveryGuard::IsDeliverySuspended() {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session_));
  return std::ranges::any_of(queues, [](const pb::GarbageReply& queue) {
    return std::ranges::count(queue.header().suspensions(), kRecoverySuspension) > 0;
  });
}

Result<LocationConflicts> RecoveryGuard::FindLocationConflicts(
    const std::set<ShardId>& recovered_shards, const recovery::FreedLocations& freed) {
  LocationConflicts conflicts;
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session_));
  if (recovered_shards.empty() || GetNewestSettings(queues).version() == 0) return conflicts;
  RIDGEWAY_ASSIGN_OR_RETURN(
      freed_locations,
      FindFreedLocations(session_, recovered_shards, freed, conflicts.has_collectable_locations));
  RIDGEWAY_RETURN_IF_ERROR(AddConflictingPaths(session_, freed_locations, conflicts));
  if (!GetNewestSettings(queues).enabled())
    conflicts.allowed_shared_paths.merge(conflicts.shared_paths);
  return conflicts;
}

Status RecoveryGuard::ResumeDelivery() {
  RIDGEWAY_ASSIGN_OR_RETURN(cancelled_count, CancelLocationsOfExistingFiles(session_));
  if (cancelled_count > 0) {
    PrintMessage(fmt::format("removed {} locations of existing files from the garbage queue",
                             cancelled_count));
  }
  return ResumeGarbageDelivery(session_, kRecoverySuspension);
}

}  // namespace ridgeway
