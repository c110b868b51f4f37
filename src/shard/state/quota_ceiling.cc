#include "shard/state/quota_ceiling.h"

#include <vector>

#include "base/check.h"
#include "protocol/frame.h"

namespace ridgeway {
namespace {

std::string_view GetQuotaPath(std::string_view prefix, const pb::QuotaRestriction& restriction) {
  return prefix.substr(0, restriction.path_bytes());
}

bool IsCeilingAbove(const Partition& partition, const pb::QuotaRestriction& restriction,
                    std::string_view path) {
  return restriction.has_ceiling() && !IsTrashPath(partition.prefix) &&
         IsWithinQuota(path, GetQuotaPath(partition.prefix, restriction));
}

// Visits the quotas at or above `prefix` that this shard stores.
void VisitStoredQuotas(const PartitionTable& partitions, std::string_view prefix,
                       absl::FunctionRef<void(std::string_view, const pb::QuotaLimits&)> visit) {
  for (std::string_view path = prefix;; path = GetParentPath(path)) {
    const Partition* owner = partitions.FindFirstFragment(path);
    if (owner != nullptr && owner->quota && HasLimit(owner->quota->limits()))
      visit(path, owner->quota->limits());
    if (IsRootPath(path)) return;
  }
}

// Each partition gets its usage and an equal part of the allowance, so that its removal takes
// little allowance along. It gets no negative ceiling, whose removal would raise the sum.
void DistributeCeiling(const PartitionTable& partitions, std::string_view path, Usage ceiling) {
  std::vector<std::pair<pb::QuotaRestriction*, Usage>> holders;
  Usage allowance = ceiling;
  partitions.VisitBelow(path, [&](Partition& partition) {
    if (!partition.quota) return;
    pb::QuotaRestriction* const restriction = FindRestriction(*partition.quota, path.size());
    if (restriction == nullptr || !restriction->has_limits()) return;
    holders.emplace_back(restriction, Usage::FromProto(partition.quota->usage()));
    allowance += -holders.back().second;
  });
  for (const auto& [restriction, usage] : holders) {
    const Usage part = restriction == holders.back().first
                           ? ceiling
                           : ClampUsage(usage + allowance / std::ssize(holders), ceiling);
    part.CopyTo(*restriction->mutable_ceiling());
    ceiling += -part;
  }
}

}  // namespace

ShardQuota SumShardQuota(const ShardState& state, std::string_view path) {
  ShardQuota sum;
  state.name_space.partitions().VisitBelow(path, [&](Partition& partition) {
    ++sum.partition_count;
    if (!partition.quota) return;
    sum.usage += Usage::FromProto(partition.quota->usage());
    sum.has_estimate |= !partition.quota->is_exact();
    const pb::QuotaRestriction* restriction = FindRestriction(*partition.quota, path.size());
    if (restriction == nullptr) return;
    sum.limits.MergeFrom(restriction->limits());
    sum.ceiling += Usage::FromProto(restriction->ceiling());
    sum.ceiling_count += restriction->has_ceiling() ? 1 : 0;
  });
  if (sum.has_estimate) sum.usage += state.handovers.GetUncountedUsage(path);
  return sum;
}

void ApplyCeilingChange(ShardState& state, const pb::CeilingChange& change) {
  DistributeCeiling(
      state.name_space.partitions(), change.path(),
      SumShardQuota(state, change.path()).usage + Usage::FromProto(change.allowance()));
}

void AddMissingRestrictions(ShardState& state, const Partition& partition) {
  if (!partition.quota || state.feature_version < kQuotaCeilingFeatureVersion) return;
  const PartitionTable& partitions = state.name_space.partitions();
  const auto add_restrictions = [&](std::string_view path, const pb::QuotaLimits& limits) {
    if (path == partition.prefix && HoldsWholeSubtree(partition)) return;
    partitions.VisitBelow(path, [&](Partition& member) {
      if (!member.quota) return;
      pb::QuotaRestriction restriction = GetRestriction(*member.quota, path);
      if (restriction.has_limits()) return;
      *restriction.mutable_limits() = limits;
      *restriction.mutable_ceiling() = member.quota->usage();
      SetRestriction(*member.quota, path, restriction);
    });
  };
  VisitStoredQuotas(partitions, partition.prefix, add_restrictions);
}

RestrictionList ExportCeilings(const ShardState& state, const Partition& partition,
                               pb::Partition& prepared) {
  RestrictionList exported;
  if (!prepared.has_quota()) return exported;
  const Usage usage = Usage::FromProto(prepared.has_counted_usage() ? prepared.counted_usage()
                                                                    : prepared.quota().usage());
  for (pb::QuotaRestriction& restriction : *prepared.mutable_quota()->mutable_restrictions()) {
    if (!restriction.has_ceiling()) continue;
    const ShardQuota sum = SumShardQuota(state, GetQuotaPath(partition.prefix, restriction));
    (usage + sum.GetAllowance() / sum.ceiling_count).CopyTo(*restriction.mutable_ceiling());
    *exported.Add() = restriction;
  }
  return exported;
}

void KeepUnexportedCeilings(ShardState& state, const Partition& moved,
                            const RestrictionList& exported) {
  if (!moved.quota) return;
  for (const pb::QuotaRestriction& restriction : exported) {
    const std::string_view path = GetQuotaPath(moved.prefix, restriction);
    DistributeCeiling(state.name_space.partitions(), path,
                      SumShardQuota(state, path).ceiling +
                          Usage::FromProto(GetRestriction(*moved.quota, path).ceiling()) -
                          Usage::FromProto(restriction.ceiling()));
  }
}

bool HasCeilingAbove(const Partition& partition, std::string_view path) {
  return partition.quota &&
         std::ranges::any_of(partition.quota->restrictions(), [&](const auto& restriction) {
           return IsCeilingAbove(partition, restriction, path);
         });
}

void MoveCeilings(ShardState& state, Partition& partition, std::string_view other_path,
                  const Usage& change) {
  if (!partition.quota) return;
  for (pb::QuotaRestriction& restriction : *partition.quota->mutable_restrictions()) {
    if (!IsCeilingAbove(partition, restriction, other_path)) continue;
    const Usage ceiling = Usage::FromProto(restriction.ceiling()) + change;
    ceiling.CopyTo(*restriction.mutable_ceiling());
    if (ceiling.entry_count >= 0 && ceiling.size_bytes >= 0) continue;
    const std::string_view path = GetQuotaPath(partition.prefix, restriction);
    DistributeCeiling(state.name_space.partitions(), path, SumShardQuota(state, path).ceiling);
  }
}

Usage GetReplacedUsage(std::string_view replaced_entry) {
  if (replaced_entry.empty()) return {};
  ByteReader reader(replaced_entry);
  Entry entry;
  RIDGEWAY_CHECK(DecodeEntry(reader, entry));
  return Usage::FromEntry(entry);
}

RestrictionList ListInheritedRestrictions(const ShardState& state, const Partition& destination,
                                          std::string_view source_path) {
  if (!destination.quota || state.feature_version < kQuotaCeilingFeatureVersion) return {};
  pb::QuotaState inherited;
  const auto add_restriction = [&](std::string_view path, const pb::QuotaLimits& limits) {
    if (!HasLimit(limits) || IsWithinQuota(source_path, path)) return;
    pb::QuotaRestriction restriction;
    *restriction.mutable_limits() = limits;
    restriction.mutable_ceiling();
    SetRestriction(inherited, path, restriction);
  };
  for (const pb::QuotaRestriction& restriction : destination.quota->restrictions()) {
    add_restriction(GetQuotaPath(destination.prefix, restriction), restriction.limits());
  }
  VisitStoredQuotas(state.name_space.partitions(), destination.prefix, add_restriction);
  return inherited.restrictions();
}

void InheritRestrictions(Namespace& name_space, std::string_view new_prefix,
                         const RestrictionList& restrictions) {
  for (const pb::QuotaRestriction& restriction : restrictions) {
    name_space.partitions().VisitBelow(new_prefix, [&](Partition& partition) {
      if (!partition.quota) name_space.AddQuotaState(partition);
      SetRestriction(partition.quota.value(), GetQuotaPath(new_prefix, restriction), restriction);
    });
  }
}

}  // namespace ridgeway
