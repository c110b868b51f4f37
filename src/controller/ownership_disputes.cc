#include "controller/ownership_disputes.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/name_hash.h"
#include "base/path.h"

namespace ridgeway {
namespace {

struct DirectoryClaims {
  std::vector<const pb::Route*> partitions;
  std::map<EntryId, ShardId> boundary_shards;  // By directory id.
};

pb::OwnershipDispute MakeDispute(pb::OwnershipDispute::Kind kind, const std::set<ShardId>& shards) {
  pb::OwnershipDispute dispute;
  dispute.set_kind(kind);
  dispute.mutable_shards()->Assign(shards.begin(), shards.end());
  return dispute;
}

std::optional<pb::OwnershipDispute> CheckDirectory(std::string_view path, DirectoryClaims& claims,
                                                   bool has_all_shards) {
  std::ranges::stable_sort(claims.partitions, {}, &pb::Route::first_hash);
  std::set<ShardId> overlapping_shards;
  std::set<ShardId> unreachable_shards;
  uint64_t hash_count = 0;
  const pb::Route* furthest = nullptr;  // The earlier partition with the highest last hash.
  for (const pb::Route* partition : claims.partitions) {
    if (furthest != nullptr && furthest->last_hash() >= partition->first_hash())
      overlapping_shards.insert({furthest->shard(), partition->shard()});
    if (furthest == nullptr || furthest->last_hash() < partition->last_hash()) furthest = partition;
    if (!IsRootPath(path) && !claims.boundary_shards.contains(partition->directory_id()))
      unreachable_shards.insert(partition->shard());
    hash_count += uint64_t{partition->last_hash()} - partition->first_hash() + 1;
  }
  if (!overlapping_shards.empty())
    return MakeDispute(pb::OwnershipDispute::SEVERAL_OWNERS, overlapping_shards);
  if (!has_all_shards) return std::nullopt;
  if (!unreachable_shards.empty())
    return MakeDispute(pb::OwnershipDispute::NO_ENTRY, unreachable_shards);
  if (hash_count > kMaxNameHash) return std::nullopt;
  return MakeDispute(
      pb::OwnershipDispute::NO_OWNER,
      {claims.boundary_shards.empty() ? kFirstShard : claims.boundary_shards.begin()->second});
}

}  // namespace

bool IsOwnershipLocked(const OwnershipByShard& shards, std::string_view path) {
  return std::ranges::any_of(shards, [&](const auto& item) {
    return std::ranges::any_of(item.second.locked_paths(), [&](const std::string& locked_path) {
      return HasPathPrefix(path, locked_path);
    });
  });
}

std::vector<pb::OwnershipDispute> FindOwnershipDisputes(const OwnershipByShard& shards,
                                                        bool has_all_shards) {
  std::map<std::string_view, DirectoryClaims> claims_by_path{{"/", {}}};
  for (const auto& [shard, ownership] : shards) {
    for (const pb::Route& partition : ownership.partitions())
      claims_by_path[partition.prefix()].partitions.push_back(&partition);
    for (const pb::Route& boundary : ownership.boundaries())
      claims_by_path[boundary.prefix()].boundary_shards.emplace(boundary.directory_id(), shard);
  }
  std::vector<pb::OwnershipDispute> disputes;
  for (auto& [path, claims] : claims_by_path) {
    std::optional<pb::OwnershipDispute> dispute = CheckDirectory(path, claims, has_all_shards);
    if (!dispute || IsOwnershipLocked(shards, path)) continue;
    dispute->set_path(std::string(path));
    disputes.push_back(*std::move(dispute));
  }
  return disputes;
}

}  // namespace ridgeway
