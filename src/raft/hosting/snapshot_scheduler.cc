#include "raft/hosting/snapshot_scheduler.h"

#include <algorithm>
#include <utility>

namespace ridgeway::raft {
namespace {

constexpr Duration kFullDiskLockTimeout = 120s;
constexpr Duration kMaxBulkLoadPause = 2s;

}  // namespace

// A nearly full disk has space for the snapshots of one node, whose log is freed only after those
// of all its replicas. So the node keeps the lock for one round.
void SnapshotScheduler::Tick(const std::vector<GroupId>& pinning_groups) {
  HostedReplica* last_writer = directory_.FindReplica(last_group_);
  const bool has_lost_lock = locked_snapshot_count_ > 0 && !host_.file_system.TryLockDevice();
  if (has_lost_lock) locked_snapshot_count_ = 0;
  if (last_writer != nullptr && last_writer->GetSnapshots().IsWriting()) {
    // The lock expired while this node was paused, and its new holder needs the free space.
    if (has_lost_lock && host_.log->IsDiskNearlyFull()) {
      return last_writer->GetSnapshots().CancelWrite();
    }
    return RequireLockAfterBulkLoad(last_writer->GetSnapshots());
  }
  bulk_load_time_.reset();
  const size_t max_count = host_.log->IsDiskNearlyFull() ? directory_.GetReplicas().size() : 1;
  if (!host_.log->IsDiskNearlyFull()) wait_start_time_ = host_.loop.Now();
  if (locked_snapshot_count_ < max_count && StartNextSnapshot(pinning_groups)) return;
  // Each waiting node tries the lock before this node's next tick.
  if (std::exchange(locked_snapshot_count_, 0) > 0) host_.file_system.UnlockDevice();
}

// When a load ends, every node is writing a snapshot. Only one may go on beside other traffic.
void SnapshotScheduler::RequireLockAfterBulkLoad(ReplicaSnapshots& writer) {
  if (!bulk_load_time_) return;
  if (host_.log->IsBulkLoading()) bulk_load_time_ = host_.loop.Now();
  if (host_.loop.Now() < *bulk_load_time_ + kMaxBulkLoadPause) return;
  bulk_load_time_.reset();
  if (!host_.file_system.TryLockDevice()) return writer.CancelWrite();
  locked_snapshot_count_ = 1;
}

bool SnapshotScheduler::StartNextSnapshot(const std::vector<GroupId>& pinning_groups) {
  auto& replicas = directory_.GetReplicas();
  auto next = replicas.upper_bound(last_group_);
  for (size_t count = 0; count < replicas.size(); ++count, ++next) {
    if (next == replicas.end()) next = replicas.begin();
    ReplicaSnapshots& snapshots = next->second.GetSnapshots();
    const auto urgency =
        snapshots.GetWriteUrgency(std::ranges::binary_search(pinning_groups, next->first));
    if (urgency == ReplicaSnapshots::Urgency::kNone) continue;
    if (locked_snapshot_count_ > 0 || host_.file_system.TryLockDevice()) {
      ++locked_snapshot_count_;
      wait_start_time_ = host_.loop.Now();
    } else if (urgency != ReplicaSnapshots::Urgency::kOverdue ||
               (host_.log->IsDiskNearlyFull() &&
                host_.loop.Now() < wait_start_time_ + kFullDiskLockTimeout)) {
      continue;
    } else if (host_.log->IsBulkLoading()) {
      bulk_load_time_ = host_.loop.Now();
    }
    last_group_ = next->first;
    snapshots.StartWrite();
    return true;
  }
  return false;
}

}  // namespace ridgeway::raft
