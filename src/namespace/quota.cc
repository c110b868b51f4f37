#include "namespace/quota.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {
namespace {

pb::QuotaRestriction ComputeOwnRestriction(const pb::QuotaState& state) {
  return ComputeRestriction(state.limits(), Usage::FromProto(state.usage()));
}

// Does nothing unless the restriction with `path_bytes` has a ceiling.
void AddCeiling(pb::QuotaState& state, size_t path_bytes, const Usage& change) {
  pb::QuotaRestriction* const restriction = FindRestriction(state, path_bytes);
  if (restriction == nullptr || !restriction->has_ceiling()) return;
  (Usage::FromProto(restriction->ceiling()) + change).CopyTo(*restriction->mutable_ceiling());
}

}  // namespace

std::optional<Usage> CountUsage(const EntryTree& tree, const EntryRange& entries,
                                int64_t max_entry_count) {
  Usage usage;
  // In slices, so that the reader's memory does not grow with the width of a directory.
  constexpr int64_t kSliceEntryCount = 1024;
  for (SubtreeReader reader(tree, entries);
       !reader.done() && usage.entry_count <= max_entry_count;) {
    reader.Read([&](const EntryKey&, const StoredEntry& entry) {
      usage += Usage::FromEntry(entry.attributes);
      return usage.entry_count <= max_entry_count && usage.entry_count % kSliceEntryCount != 0;
    });
  }
  return usage.entry_count <= max_entry_count ? std::optional(usage) : std::nullopt;
}

void AddUsage(pb::QuotaState& state, const Usage& change) {
  (Usage::FromProto(state.usage()) + change).CopyTo(*state.mutable_usage());
}

void InvalidateUsage(Partition& partition) {
  if (!partition.quota || IsBugInjected("quota_skips_recount")) return;
  RIDGEWAY_COVER("quota.usage_invalidated");
  partition.quota->set_is_exact(false);
  partition.quota->set_uncounted_change_count(partition.quota->uncounted_change_count() + 1);
}

// Without a count, the sum of the two estimates stays right for a quota above both partitions.
void TransferUsage(const EntryTree& tree, const EntryRange& entries, Partition* source,
                   Partition* destination) {
  if (source != nullptr && !source->quota) source = nullptr;
  if (destination != nullptr && !destination->quota) destination = nullptr;
  if (source == destination) return;
  const std::optional<Usage> usage = CountUsage(tree, entries, kMaxInlineCountedEntries);
  if (source != nullptr) usage ? AddUsage(*source, -*usage) : InvalidateUsage(*source);
  if (destination != nullptr) {
    usage ? AddUsage(*destination, *usage) : InvalidateUsage(*destination);
  }
}

std::optional<pb::QuotaState> SplitQuotaState(const EntryTree& tree, Partition& parent,
                                              const EntryRange& entries) {
  if (!parent.quota) return std::nullopt;
  if (HoldsWholeSubtree(parent)) {
    SetRestriction(*parent.quota, parent.prefix, ComputeOwnRestriction(*parent.quota));
  }
  Partition child{.quota = pb::QuotaState()};
  child.quota->set_is_exact(true);
  *child.quota->mutable_restrictions() = parent.quota->restrictions();
  TransferUsage(tree, entries, &parent, &child);
  for (pb::QuotaRestriction& restriction : *child.quota->mutable_restrictions()) {
    if (!restriction.has_ceiling()) continue;
    const Usage ceiling =
        ClampUsage(Usage::FromProto(child.quota->usage()), Usage::FromProto(restriction.ceiling()));
    ceiling.CopyTo(*restriction.mutable_ceiling());
    AddCeiling(*parent.quota, restriction.path_bytes(), -ceiling);
  }
  return std::move(child.quota);
}

void MergeQuotaState(Partition& parent, const Partition& child) {
  if (child.quota) AddUsage(parent, Usage::FromProto(child.quota->usage()));
  if (!child.quota || !child.quota->is_exact()) InvalidateUsage(parent);
  if (!parent.quota || !child.quota) return;
  for (const pb::QuotaRestriction& restriction : child.quota->restrictions()) {
    AddCeiling(*parent.quota, restriction.path_bytes(), Usage::FromProto(restriction.ceiling()));
  }
}

void RenameRestrictions(Partition& partition, std::string_view old_prefix,
                        std::string_view new_prefix) {
  if (!partition.quota) return;
  const auto restrictions = std::exchange(*partition.quota->mutable_restrictions(), {});
  for (const pb::QuotaRestriction& restriction : restrictions) {
    const std::string path = partition.prefix.substr(0, restriction.path_bytes());
    if (HasPathPrefix(path, old_prefix)) {
      SetRestriction(*partition.quota, JoinPath(new_prefix, GetRelativePath(path, old_prefix)),
                     restriction);
    } else if (HasPathPrefix(new_prefix, path)) {
      SetRestriction(*partition.quota, path, restriction);
    }
  }
}

pb::QuotaRestriction ComputeRestriction(const pb::QuotaLimits& limits, const Usage& usage) {
  pb::QuotaRestriction restriction;
  restriction.set_refuses_bytes(limits.has_size_bytes() && usage.size_bytes >= limits.size_bytes());
  restriction.set_refuses_entries(
      (limits.has_entry_count() &&
       std::cmp_greater_equal(usage.entry_count, limits.entry_count())) ||
      (limits.has_size_bytes() && usage.size_bytes > limits.size_bytes()));
  return restriction;
}

pb::QuotaRestriction GetRestriction(const pb::QuotaState& state, std::string_view path) {
  const auto found =
      std::ranges::find(state.restrictions(), path.size(), &pb::QuotaRestriction::path_bytes);
  return found == state.restrictions().end() ? pb::QuotaRestriction() : *found;
}

void SetRestriction(pb::QuotaState& state, std::string_view path,
                    const pb::QuotaRestriction& restriction) {
  auto& restrictions = *state.mutable_restrictions();
  const auto found =
      std::ranges::find(restrictions, path.size(), &pb::QuotaRestriction::path_bytes);
  if (found != restrictions.end()) restrictions.erase(found);
  if (!IsRestrictive(restriction) && !restriction.has_limits()) return;
  pb::QuotaRestriction& added = *restrictions.Add();
  added = restriction;
  added.set_path_bytes(path.size());
}

pb::QuotaRestriction* FindRestriction(pb::QuotaState& state, size_t path_bytes) {
  auto& restrictions = *state.mutable_restrictions();
  const auto found = std::ranges::find(restrictions, path_bytes, &pb::QuotaRestriction::path_bytes);
  return found == restrictions.end() ? nullptr : &*found;
}

pb::QuotaRestriction MergeRestrictions(const pb::QuotaRestriction& stored,
                                       const pb::QuotaRestriction& logged) {
  pb::QuotaRestriction merged = logged.is_unconfirmed() ? stored : pb::QuotaRestriction();
  if (stored.is_local()) {
    merged.clear_refuses_entries();
    merged.clear_refuses_bytes();
  }
  // Only the quota's shard ends a refusal of its own.
  const bool is_local = logged.is_local() && !IsRestrictive(merged);
  merged.MergeFrom(logged);
  merged.set_is_local(is_local);
  if (stored.has_ceiling() && merged.has_limits()) *merged.mutable_ceiling() = stored.ceiling();
  return merged;
}

bool HaveRestriction(const PartitionTable& partitions, std::string_view path,
                     const pb::QuotaRestriction& restriction) {
  bool is_equal = true;
  partitions.VisitBelow(path, [&](const Partition& partition) {
    const auto stored =
        partition.quota ? GetRestriction(*partition.quota, path) : pb::QuotaRestriction();
    is_equal &= partition.quota && HaveSameEffect(stored, restriction) && !stored.is_local() &&
                stored.limits().SerializeAsString() == restriction.limits().SerializeAsString();
  });
  return is_equal;
}

std::string_view FindNearestQuotaPath(const PartitionTable& partitions,
                                      const Partition& partition) {
  if (!partition.quota || IsTrashPath(partition.prefix)) return {};
  const std::string_view prefix = partition.prefix;
  if (HasLimit(partition.quota->limits())) return prefix;
  size_t path_bytes = 0;
  for (const pb::QuotaRestriction& restriction : partition.quota->restrictions()) {
    path_bytes = std::max<size_t>(path_bytes, restriction.path_bytes());
  }
  // A local quota may have sent no poll since `partition` was split off.
  for (std::string_view path = prefix; path.size() > std::max<size_t>(path_bytes, 1);
       path = GetParentPath(path)) {
    const Partition* ancestor = partitions.FindFirstFragment(path);
    if (ancestor != nullptr && ancestor->quota && HasLimit(ancestor->quota->limits())) return path;
  }
  return prefix.substr(0, path_bytes);
}

ErrorCode CheckQuota(const Partition& partition, const Usage& growth,
                     std::string_view source_path) {
  if (!partition.quota) return ErrorCode::kOk;
  const std::string_view prefix = partition.prefix;
  const auto refuses = [&](const pb::QuotaRestriction& restriction, std::string_view path) {
    return RefusesGrowth(restriction, growth) && !HasPathPrefix(source_path, path);
  };
  if (partition.quota->has_limits() && refuses(ComputeOwnRestriction(*partition.quota), prefix)) {
    RIDGEWAY_COVER("quota.refused_by_own_usage");
    return ErrorCode::kQuotaExceeded;
  }
  ErrorCode error = ErrorCode::kOk;
  for (const pb::QuotaRestriction& restriction : partition.quota->restrictions()) {
    const bool is_obsolete =
        restriction.path_bytes() == prefix.size() && HoldsWholeSubtree(partition);
    if (!is_obsolete && refuses(restriction, prefix.substr(0, restriction.path_bytes()))) {
      RIDGEWAY_COVER("quota.refused_by_restriction");
      if (!restriction.is_unconfirmed()) return ErrorCode::kQuotaExceeded;
      error = ErrorCode::kUnavailable;
    }
  }
  return error;
}

ErrorCode CheckRenameQuota(std::string_view source_path, const Entry& moved,
                           const EntrySlot& destination, bool is_before_version_5) {
  if (IsTrashPath(source_path) && !is_before_version_5) source_path = {};
  return CheckQuota(*destination.parent.partition, GetRenameGrowth(moved, destination),
                    source_path);
}

uint64_t ComputeTilingChecksum(const Partition& partition) {
  uint64_t checksum = ComputeTilingChecksum(partition.directory_id, partition.range);
  for (const auto& [relative_path, boundary] : partition.boundaries) {
    checksum -= ComputeTilingChecksum(boundary.directory_id);
  }
  return checksum;
}

// The terms of adjacent ranges cancel.
uint64_t ComputeTilingChecksum(EntryId directory_id, HashRange range) {
  const auto hash_position = [directory_id](uint64_t position) {
    const auto product = Usage::Bytes{directory_id ^ 0x9e3779b97f4a7c15} *
                         ((position * 0xbf58476d1ce4e5b9 + 0x94d049bb133111eb) >> 1);
    return static_cast<uint64_t>(product ^ product >> 64);
  };
  return hash_position(uint64_t{range.last} + 1) - hash_position(range.first);
}

}  // namespace ridgeway
