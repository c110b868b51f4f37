#pragma once

#include <optional>
#include <string_view>

#include "base/path.h"
#include "namespace/namespace.h"
#include "protocol/quota_messages.h"

// The replicated part of quotas. A quota's directory is a boundary, so each partition is wholly
// inside or outside it, and its usage is a sum over partitions. For a partition without a
// pb::QuotaState, each function returns at once. See journal/design/quotas.md.
namespace ridgeway {

// Apply counts a subtree that enters or leaves a partition only up to this size. After a larger
// one, the partition's usage is an estimate until the leader has counted it in the background.
inline constexpr int64_t kMaxInlineCountedEntries = 256;

// Returns nothing if there are more than `max_entry_count` entries.
std::optional<Usage> CountUsage(const EntryTree& tree, const EntryRange& entries,
                                int64_t max_entry_count = INT64_MAX);

// Of the entry alone.
inline Usage GetUsage(const EntrySlot& slot) {
  return slot.exists ? Usage::FromEntry(slot.entry.attributes) : Usage();
}

void AddUsage(pb::QuotaState& state, const Usage& change);

inline void AddUsage(Partition& partition, const Usage& change) {
  if (!partition.quota) return;
  AddUsage(*partition.quota, change);
  if (change.entry_count > 0 || change.size_bytes > 0) ++partition.usage_increase_count;
  if (change.entry_count < 0 || change.size_bytes < 0) ++partition.usage_decrease_count;
}

void InvalidateUsage(Partition& partition);

// `entries` have left `source` for `destination`. Either may be null.
void TransferUsage(const EntryTree& tree, const EntryRange& entries, Partition* source,
                   Partition* destination);

// Returns the state of a new partition that is about to take `entries` from `parent`.
std::optional<pb::QuotaState> SplitQuotaState(const EntryTree& tree, Partition& parent,
                                              const EntryRange& entries);
void MergeQuotaState(Partition& parent, const Partition& child);

// Call this before a rename from `old_prefix` to `new_prefix` changes the partition's prefix.
void RenameRestrictions(Partition& partition, std::string_view old_prefix,
                        std::string_view new_prefix);

pb::QuotaRestriction ComputeRestriction(const pb::QuotaLimits& limits, const Usage& usage);

inline bool RefusesGrowth(const pb::QuotaRestriction& restriction, const Usage& growth) {
  return (restriction.refuses_entries() && growth.entry_count > 0) ||
         (restriction.refuses_bytes() && growth.size_bytes > 0);
}

inline bool IsRestrictive(const pb::QuotaRestriction& restriction) {
  return restriction.refuses_entries() || restriction.refuses_bytes();
}

inline bool HaveSameEffect(const pb::QuotaRestriction& left, const pb::QuotaRestriction& right) {
  return left.refuses_entries() == right.refuses_entries() &&
         left.refuses_bytes() == right.refuses_bytes() &&
         left.is_unconfirmed() == right.is_unconfirmed();
}

// These two concern the quota of `path`, which is the partition's prefix or an ancestor of it.
pb::QuotaRestriction GetRestriction(const pb::QuotaState& state, std::string_view path);
void SetRestriction(pb::QuotaState& state, std::string_view path,
                    const pb::QuotaRestriction& restriction);

// Returns null if `state` has no restriction with `path_bytes`.
pb::QuotaRestriction* FindRestriction(pb::QuotaState& state, size_t path_bytes);

// Returns the restriction of a partition that had `stored`, after its shard has logged `logged`.
pb::QuotaRestriction MergeRestrictions(const pb::QuotaRestriction& stored,
                                       const pb::QuotaRestriction& logged);

// Returns true if `partition` holds all below its directory, and so enforces that quota by itself.
inline bool HoldsWholeSubtree(const Partition& partition) {
  return partition.range.IsFull() && partition.boundaries.empty();
}

// Returns true if each partition at or below `path` has `restriction` for the quota of `path`.
bool HaveRestriction(const PartitionTable& partitions, std::string_view path,
                     const pb::QuotaRestriction& restriction);

// Returns the directory of the nearest quota at or above `partition`, as a view of its prefix, or
// an empty path. A quota that another shard stores is known only after its first poll.
std::string_view FindNearestQuotaPath(const PartitionTable& partitions, const Partition& partition);

// The trash is outside every quota, although its paths start with "/".
inline bool IsWithinQuota(std::string_view path, std::string_view quota_path) {
  return HasPathPrefix(path, quota_path) && !IsTrashPath(path);
}

// Returns the error with which a quota refuses `growth` in `partition`, or kOk. For a rename, the
// quotas above `source_path` do not apply.
ErrorCode CheckQuota(const Partition& partition, const Usage& growth,
                     std::string_view source_path = {});

// The size of a directory's contents is unknown, so only a quota that is full refuses it.
inline Usage GetRenameGrowth(const Entry& moved, const EntrySlot& destination) {
  return moved.is_directory() ? Usage{1, 1} : Usage::FromEntry(moved) - GetUsage(destination);
}

// Before feature version 5, a restore from the trash counted as a rename within "/".
ErrorCode CheckRenameQuota(std::string_view source_path, const Entry& moved,
                           const EntrySlot& destination, bool is_before_version_5);

// The checksums of partitions add up to that of their topmost directory only if they hold each of
// the subtree's keys once. Each adds its share of its directory, and subtracts its boundaries.
uint64_t ComputeTilingChecksum(const Partition& partition);
uint64_t ComputeTilingChecksum(EntryId directory_id, HashRange range = {});

}  // namespace ridgeway
