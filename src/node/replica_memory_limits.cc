#include "node/replica_memory_limits.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

// Fractions of the limit. Pinned pages may take the resident size to kPinnedCeilingFraction, and
// may always take kMinPinnedFraction.
constexpr double kPinnedCeilingFraction = 0.92;
// A small node also keeps kMinFreeBytes for its buffers, down to this ceiling.
constexpr double kMinPinnedCeilingFraction = 0.88;
constexpr double kMinFreeBytes = 28 << 20;
constexpr double kMinPinnedFraction = 0.01;
constexpr double kPinnedReserveFraction = 0.01;
// The images of cuts may always take kMinImageFraction. Those of scans share the ceiling of the
// pinned pages, and those of backups and checks have a higher one.
constexpr double kMinImageFraction = 0.01;
constexpr double kImageCeilingFraction = 0.97;
// Of the verifications of all leaders on a node. They may take the resident size to
// kVerificationCeilingFraction, which leaves space for the pages that they pin.
constexpr double kMinVerificationFraction = 0.01;
constexpr double kMaxVerificationFraction = 0.03;
constexpr double kVerificationCeilingFraction = 0.85;
// One replica may exhaust the headroom of the states. This lets the others apply their deletes.
constexpr double kMinAllowanceFraction = 0.01;
// A catch-up adds buffers and free heap space too, which only the next measurement shows.
constexpr int64_t kHeadroomDivisor = 2;
// A replica of a shard without a leader applies its log until the resident size reaches this.
constexpr double kReplayCeilingFraction = 0.98;
// The advice for a limit that is too low leaves the node this full.
constexpr double kAdvisedUsageFraction = 0.75;
// One full node must not stop the splits and the ordinary renames of the whole cluster.
constexpr uint64_t kMinRouteBytes = 512 << 10;
// The nodes take up to this many measurements (4 s) to store new routes and report their memory.
constexpr uint64_t kRouteRefillCount = 32;
// Upper bounds of the free space that the compaction of a tree's two heaps leaves; see PageHeap.
constexpr uint64_t kRetainedFreeSpaceDivisor = 12;
constexpr uint64_t kRetainedArenaBytes = 4 << 20;

bool HasTreeCopy(const LocalReplicas::Member& member) {
  return member.replica != nullptr && member.replica->state().name_space.tree().HasCopy();
}

uint64_t GetReplayLimitBytes(const NodeOptions& options) {
  return std::max(options.memory_limit_bytes, options.min_replay_limit_bytes);
}

}  // namespace

void SetMinimumMemoryLimits(ReplicaContext& context, uint64_t limit_bytes, int64_t share_count) {
  const auto get_share = [&](double fraction) {
    return static_cast<uint64_t>(fraction * limit_bytes / share_count);
  };
  context.max_pinned_bytes = get_share(kMinPinnedFraction);
  context.pinned_reserve_bytes = get_share(kPinnedReserveFraction);
  context.max_scan_image_bytes = context.max_image_bytes = get_share(kMinImageFraction);
  context.max_verification_bytes = get_share(kMinVerificationFraction);
  context.state_allowance_bytes = static_cast<int64_t>(get_share(kMinAllowanceFraction));
}

void LimitPinnedPages(const LocalReplicas& replicas, uint64_t limit_bytes, uint64_t resident_bytes,
                      int64_t unreserved_bytes) {
  const int64_t replica_count = CountMemoryShares(replicas);
  const int64_t pinning_count = std::ranges::count_if(
      replicas.members(), [](const auto& item) { return HasTreeCopy(*item.second); });
  const double headroom_bytes =
      std::clamp(limit_bytes - kMinFreeBytes, kMinPinnedCeilingFraction * limit_bytes,
                 kPinnedCeilingFraction * limit_bytes) -
      resident_bytes;
  for (const auto& [id, member] : replicas.members()) {
    if (!member->context) continue;
    const EntryTree& tree = member->replica->state().name_space.tree();
    const int64_t share_count = HasTreeCopy(*member) ? pinning_count : replica_count;
    // The pinned pages and the free space of the tree's heap are already resident.
    const double max_bytes =
        std::min(static_cast<double>(tree.GetHeapBytes() - tree.GetMemoryBytes()) +
                     std::min(headroom_bytes, headroom_bytes / share_count),
                 (unreserved_bytes - kMinFreeBytes) / replica_count);
    member->context->max_pinned_bytes =
        static_cast<uint64_t>(std::max(max_bytes, kMinPinnedFraction * limit_bytes / share_count));
    member->context->pinned_reserve_bytes =
        static_cast<uint64_t>(kPinnedReserveFraction * limit_bytes / share_count);
    // The present images are already resident.
    const auto image_bytes = static_cast<double>(member->replica->DescribeCuts().image_bytes());
    const auto get_image_limit = [&](double free_bytes) {
      return static_cast<uint64_t>(std::max(image_bytes + free_bytes / replica_count,
                                            kMinImageFraction * limit_bytes / replica_count));
    };
    member->context->max_scan_image_bytes = get_image_limit(
        std::min(headroom_bytes, unreserved_bytes - kMinFreeBytes) / kHeadroomDivisor);
    member->context->max_image_bytes =
        get_image_limit(kImageCeilingFraction * limit_bytes - resident_bytes);
    member->replica->DropLargeCuts();
  }
}

void LimitVerificationMemory(const LocalReplicas& replicas, uint64_t limit_bytes,
                             uint64_t resident_bytes) {
  double free_bytes = kVerificationCeilingFraction * limit_bytes - resident_bytes;
  int64_t leader_count = 0;
  for (const auto& [id, member] : replicas.members()) {
    if (!member->context) continue;
    free_bytes += member->context->verification_bytes;
    leader_count += member->group->IsLeader();
  }
  const double total_bytes = std::clamp(free_bytes, kMinVerificationFraction * limit_bytes,
                                        kMaxVerificationFraction * limit_bytes);
  for (const auto& [id, member] : replicas.members()) {
    if (!member->context) continue;
    // A follower may be elected before the next measurement.
    member->context->max_verification_bytes =
        static_cast<uint64_t>(total_bytes) / (leader_count + !member->group->IsLeader());
  }
}

void LimitStateGrowth(const LocalReplicas& replicas, const NodeOptions& options,
                      int64_t headroom_bytes, uint64_t committed_bytes) {
  const uint64_t limit_bytes = options.memory_limit_bytes;
  const int64_t share_count = CountMemoryShares(replicas);
  const auto overdraft_bytes = static_cast<int64_t>(
      std::max(kReplayCeilingFraction * GetReplayLimitBytes(options) - committed_bytes, 0.0) /
      kHeadroomDivisor / share_count);
  const auto min_bytes = static_cast<int64_t>(kMinAllowanceFraction * limit_bytes) / share_count;
  for (const auto& [id, member] : replicas.members()) {
    if (!member->context) continue;
    int64_t& allowance_bytes = member->context->state_allowance_bytes;
    allowance_bytes = headroom_bytes > 0 || member->group->IsLeader()
                          ? std::max(headroom_bytes / kHeadroomDivisor / share_count, min_bytes)
                          : std::min(allowance_bytes, min_bytes);
    member->context->min_state_allowance_bytes =
        std::min<int64_t>(allowance_bytes, 0) - overdraft_bytes;
  }
}

// The process's share is less than a full node has had beside its states, so an unchanged limit
// always passes.
Status CheckSnapshotsFitMemory(const NodeOptions& options, uint64_t snapshot_bytes) {
  const uint64_t limit_bytes = options.memory_limit_bytes;
  const uint64_t process_bytes = std::min(options.process_memory_bytes, limit_bytes / 4);
  if (limit_bytes == 0 || snapshot_bytes + process_bytes <= GetReplayLimitBytes(options)) return {};
  const auto to_mib = [](double byte_count) { return std::ceil(byte_count / (1 << 20)); };
  return MakeArgumentError(
      "memory_limit_mib: the limit of {:.0f} MiB is too low to load this node's snapshots of "
      "{:.0f} MiB; "
      "set it to at least {:.0f}. The node's data is intact",
      to_mib(limit_bytes), to_mib(snapshot_bytes),
      to_mib((snapshot_bytes + options.process_memory_bytes) / kAdvisedUsageFraction));
}

void LimitRouteGrowth(const LocalReplicas& replicas, uint64_t spare_bytes) {
  for (const auto& [id, member] : replicas.members()) {
    if (!member->context) continue;
    const uint64_t max_bytes = std::max(
        member->context->cluster.FindMinSpareMemoryBytes().value_or(spare_bytes), kMinRouteBytes);
    uint64_t& allowance_bytes = member->context->route_allowance_bytes;
    allowance_bytes = std::min(allowance_bytes + max_bytes / kRouteRefillCount, max_bytes);
  }
}

uint64_t SumTransientBytes(const LocalReplicas& replicas) {
  uint64_t total_bytes = 0;
  for (const auto& [id, member] : replicas.members()) {
    if (member->replica == nullptr) continue;
    const EntryTree& tree = member->replica->state().name_space.tree();
    const uint64_t compacted_bytes = tree.GetMemoryBytes() +
                                     tree.GetMemoryBytes() / kRetainedFreeSpaceDivisor +
                                     kRetainedArenaBytes;
    total_bytes += std::max(tree.GetPinnedBytes(),
                            tree.GetHeapBytes() - std::min(tree.GetHeapBytes(), compacted_bytes));
    total_bytes += member->replica->DescribeCuts().image_bytes();
    total_bytes += member->context->verification_bytes;
  }
  return total_bytes;
}

int64_t CountMemoryShares(const LocalReplicas& replicas) {
  return std::max<int64_t>(
      std::ssize(replicas.members()) - replicas.members().contains(kControllerGroup), 1);
}

}  // namespace ridgeway
