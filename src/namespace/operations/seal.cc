#include "base/attribute_block.h"
#include "namespace/operations/write_executor.h"
#include "namespace/quota.h"
#include "namespace/repartition.h"

namespace ridgeway {
namespace {

// A seal's boundary never merges. The rest is for quotas and the splits of hot directories.
constexpr size_t kSealBoundaryLimit = kMaxPartitionsPerShard * 3 / 4;
// Beyond that limit, for the quotas that have few partitions on the shard. SourceDelegator's limit
// is above their sum.
constexpr size_t kSealReserveCount = 384;

// Returns true if the nearest quota of `parent` has fewer partitions than the reserve has left. All
// partitions outside the quotas count as those of one quota.
bool FitsSealReserve(const PartitionTable& partitions, const Partition& parent) {
  const auto find_quota = [&](const Partition& partition) {
    const std::string_view path = FindNearestQuotaPath(partitions, partition);
    return path.empty() ? "/" : path;
  };
  const std::string_view quota_path = find_quota(parent);
  size_t count = partitions.size();
  partitions.VisitBelow(quota_path, [&](const Partition& partition) {
    if (count < kSealBoundaryLimit + kSealReserveCount && find_quota(partition) == quota_path) {
      ++count;
    }
  });
  return count < kSealBoundaryLimit + kSealReserveCount;
}

bool HasPartitionForSeal(const PartitionTable& partitions, const Partition& parent,
                         const WriteEnvironment& environment) {
  return partitions.size() < kSealBoundaryLimit ||
         (environment.has_seal_reserve && FitsSealReserve(partitions, parent));
}

}  // namespace

// The transaction makes the directory a boundary, if it is none.
WriteOutcome WriteExecutor::ChangeSeal(const Request& request,
                                       const WriteEnvironment& environment) {
  if (!source_.exists) return Finish(ErrorCode::kNotFound);
  if (!source_.is_directory()) return Finish(ErrorCode::kNotDirectory);
  Entry& directory = source_.entry.attributes;
  const bool seals = request.operation == Operation::kSeal;
  if (directory.GetSealId().has_value() == seals) return Finish(ErrorCode::kOk, &directory);
  if (!source_.is_delegated() &&
      (environment.space_exhausted ||
       !HasPartitionForSeal(name_space_.partitions(), *source_.parent.partition, environment))) {
    return Finish(ErrorCode::kNoSpace);
  }
  directory.attribute_block =
      ReplaceSealId(directory.attribute_block, seals ? name_space_.AllocateId() : 0);
  ++directory.version;
  return StartTransaction(/*delegate_source=*/false);
}

}  // namespace ridgeway
