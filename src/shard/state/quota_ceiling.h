#pragma once

#include <string_view>

#include "namespace/quota.h"
#include "shard/state/shard_state.h"

// A shard's ceiling is the usage up to which it grows while a quota's shard is silent. It is the
// sum of the ceilings in the restrictions of its partitions. Only an answer of the quota's shard
// raises the sum over all shards: a split, a merge, a migration or a rename conserves it. See
// journal/bugs/quota-limit-granted-to-each-shard.md.
namespace ridgeway {

inline constexpr uint32_t kQuotaCeilingFeatureVersion = 6;

using RestrictionList = google::protobuf::RepeatedPtrField<pb::QuotaRestriction>;

// The sums over one shard's partitions at or below a quota's directory.
struct ShardQuota {
  pb::QuotaLimits limits;
  Usage usage;
  Usage ceiling;
  int64_t partition_count = 0;
  int64_t ceiling_count = 0;  // The partitions that have one.
  bool has_estimate = false;

  Usage GetAllowance() const { return ceiling - usage; }
};

ShardQuota SumShardQuota(const ShardState& state, std::string_view path);

// Returns true if a component of `excess` is positive, and has a limit in `limits`.
inline bool HasLimitedExcess(const pb::QuotaLimits& limits, const Usage& excess) {
  return (limits.has_entry_count() && excess.entry_count > 0) ||
         (limits.has_size_bytes() && excess.size_bytes > 0);
}

void ApplyCeilingChange(ShardState& state, const pb::CeilingChange& change);

// Call this before `partition` migrates. A quota of this shard that has not polled since its first
// split gets its restrictions now, with no allowance, since it may never poll the destination.
void AddMissingRestrictions(ShardState& state, const Partition& partition);

// Gives `prepared`, the copy of `partition` for its destination, ceilings for its usage and for its
// part of this shard's allowance. Returns the restrictions that have them.
RestrictionList ExportCeilings(const ShardState& state, const Partition& partition,
                               pb::Partition& prepared);

// Call this after `moved` has left with the ceilings of `exported`.
void KeepUnexportedCeilings(ShardState& state, const Partition& moved,
                            const RestrictionList& exported);

// Returns true if `partition` has a ceiling for a quota above `path`.
bool HasCeilingAbove(const Partition& partition, std::string_view path);

// Adds `change` to the ceilings of `partition` for the quotas above `other_path`, the other end of
// a rename. Otherwise a shard could grow without bound while it renames its entries to another one.
void MoveCeilings(ShardState& state, Partition& partition, std::string_view other_path,
                  const Usage& change);

// Returns the usage of the encoded entry that a rename replaces, or 0 if `replaced_entry` is empty.
// That much ceiling stays with the source, whose allowance has paid for the replacement.
Usage GetReplacedUsage(std::string_view replaced_entry);

// Returns a restriction with a ceiling of 0 for each quota that a rename from `source_path` into
// `destination` enters.
RestrictionList ListInheritedRestrictions(const ShardState& state, const Partition& destination,
                                          std::string_view source_path);

// Gives them to the partitions at or below the rename's `new_prefix`.
void InheritRestrictions(Namespace& name_space, std::string_view new_prefix,
                         const RestrictionList& restrictions);

}  // namespace ridgeway
