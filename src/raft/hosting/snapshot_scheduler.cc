#include "raft/hosting/snapshot_scheduler.h"

#include <algorithm>
#include <utility>

namespace ridgeway::raft {

void SnapshotScheduler::Tick(const std::vector<GroupId>& pinning_groups) {
  HostedReplica* last_writer = directory_.FindReplica(last_group_);
  if (last_writer != nullptr && last_writer->GetSnapshots().IsWriting()) return;
  // Each waiting node tries the lock before this node's next tick.
  if (std::exchange(has_device_lock_, false)) return file_system_.UnlockDevice();

  auto& replicas = directory_.GetReplicas();
  auto next = replicas.upper_bound(last_group_);
  for (size_t count = 0; count < replicas.size(); ++count, ++next) {
    if (next == replicas.end()) next = replicas.begin();
    ReplicaSnapshots& snapshots = next->second.GetSnapshots();
    const auto urgency =
        snapshots.GetWriteUrgency(std::ranges::binary_search(pinning_groups, next->first));
    if (urgency == ReplicaSnapshots::Urgency::kNone) continue;
    has_device_lock_ = file_system_.TryLockDevice();
    if (!has_device_lock_ && urgency != ReplicaSnapshots::Urgency::kOverdue) continue;
    last_group_ = next->first;
    return snapshots.StartWrite();
  }
}

}  // namespace ridgeway::raft
