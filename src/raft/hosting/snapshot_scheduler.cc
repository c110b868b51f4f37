#include "raft/hosting/snapshot_scheduler.h"

#include <algorithm>
#include <utility>

namespace ridgeway::raft {
namespace {

constexpr Duration kFullDiskLockTimeout = 120s;

}  // namespace

// A nearly full disk has space for the snapshots of one node, whose log is freed only after those
// of all its replicas. So the node keeps the lock for one round.
void SnapshotScheduler::Tick(const std::vector<GroupId>& pinning_groups) {
  HostedReplica* last_writer = directory_.FindReplica(last_group_);
  if (last_writer != nullptr && last_writer->GetSnapshots().IsWriting()) return;
  const size_t max_count = IsDiskNearlyFull() ? directory_.GetReplicas().size() : 1;
  if (!IsDiskNearlyFull()) wait_start_time_ = host_.loop.Now();
  if (locked_snapshot_count_ < max_count && StartNextSnapshot(pinning_groups)) return;
  // Each waiting node tries the lock before this node's next tick.
  if (std::exchange(locked_snapshot_count_, 0) > 0) host_.file_system.UnlockDevice();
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
               (IsDiskNearlyFull() && host_.loop.Now() < wait_start_time_ + kFullDiskLockTimeout)) {
      continue;
    }
    last_group_ = next->first;
    snapshots.StartWrite();
    return true;
  }
  return false;
}

}  // namespace ridgeway::raft
