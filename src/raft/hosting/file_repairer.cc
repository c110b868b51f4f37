#include "raft/hosting/file_repairer.h"

#include <algorithm>
#include <iterator>

#include "base/coverage.h"

namespace ridgeway::raft {

std::vector<FileCheck> FileRepairer::CreateFileChecks() {
  std::vector<FileCheck> checks;
  for (auto& [id, replica] : directory_.GetReplicas()) {
    if (std::optional<FileCheck> check = replica.GetSnapshots().CreateFileCheck())
      checks.push_back(*std::move(check));
  }
  // A pass starts at the end. If a stop interrupts it, a peer can replace a snapshot, but no vote.
  std::ranges::move(host_.log->CreateFileChecks(), std::back_inserter(checks));
  return checks;
}

std::vector<GroupId> FileRepairer::AdvanceRepair() {
  const std::vector<GroupId> pinning_groups = host_.log->GetGroupsPinningDamage();
  std::vector<GroupId> waiting_groups;
  for (auto& [id, replica] : directory_.GetReplicas()) {
    const bool pins_damage = std::ranges::binary_search(pinning_groups, id);
    // The log lists the group until the compaction is durable.
    if (pins_damage && replica.GetSnapshots().CompactLog()) continue;
    if (pins_damage && RewriteCachedEntries(replica.GetState())) continue;
    if (replica.GetSnapshots().AwaitsRepairApproval(pins_damage)) waiting_groups.push_back(id);
  }
  return waiting_groups;
}

// A node writes one snapshot at a time, so the first of each replica counts even if it is no
// repair.
bool FileRepairer::TakeSnapshotProgress() {
  if (GetDamageRegistry().GetDamagedNames().empty()) {
    snapshot_progress_.clear();
    return false;
  }
  bool has_progress = false;
  for (const auto& [id, replica] : directory_.GetReplicas()) {
    const ReplicaSnapshots& snapshots = replica.GetSnapshots();
    SnapshotProgress& progress = snapshot_progress_[id];
    if (snapshots.IsRepairApproved() && progress.snapshot_count != snapshots.GetSnapshotCount())
      progress = {.snapshot_count = snapshots.GetSnapshotCount()};
    has_progress |= snapshots.GetPartialBytes() > progress.max_partial_bytes;
    progress.max_partial_bytes = std::max(progress.max_partial_bytes, snapshots.GetPartialBytes());
  }
  return has_progress;
}

void FileRepairer::ApproveSnapshot(GroupId group) {
  if (HostedReplica* replica = directory_.FindReplica(group)) {
    replica->GetSnapshots().ApproveRepair();
  }
}

void FileRepairer::SetStateMismatched(GroupId group, bool is_mismatched) {
  constexpr uint32_t kStoredMismatchFeatureVersion = 6;
  if (HostedReplica* replica = directory_.FindReplica(group)) {
    replica->UpdateConsensus().SetStateMismatched(
        is_mismatched, host_.handler.GetFeatureVersion() >= kStoredMismatchFeatureVersion);
  }
}

std::vector<GroupId> FileRepairer::ListMismatchedGroups() const {
  std::vector<GroupId> groups;
  for (const auto& [id, replica] : directory_.GetReplicas()) {
    if (replica.GetState().conditions.is_state_mismatched) groups.push_back(id);
  }
  return groups;
}

void FileRepairer::PinStateAt(GroupId group, LogIndex index, NodeId requester,
                              ReplicaSnapshots::PinCallback done) {
  if (HostedReplica* replica = directory_.FindReplica(group)) {
    replica->GetSnapshots().PinStateAt(index, requester, std::move(done));
  }
}

// No snapshot covers the entries that are not applied, such as those of a group without a majority.
// This replica may have acknowledged them, and they are still in its cache.
bool FileRepairer::RewriteCachedEntries(const ReplicaState& state) {
  const EntryCache& cache = state.log.GetCache();
  const LogIndex base_index = state.log.GetBase().index;
  if (cache.GetFirstIndex() != base_index + 1 ||
      cache.GetBytesAfter(base_index) + host_.log->GetUnsyncedBytes(state.group) >
          kMaxLogEntryBytes) {
    return false;
  }
  RIDGEWAY_COVER("raft.cached_entries_rewritten");
  std::vector<LogEntry> entries;
  for (LogIndex index = base_index + 1; index <= cache.GetLastIndex(); ++index) {
    const EntryView& entry = cache.GetEntry(index);
    entries.push_back(
        {index, entry.term, static_cast<uint8_t>(entry.type), std::string(entry.data)});
  }
  host_.log->RewriteEntries(state.group, entries);
  return true;
}

}  // namespace ridgeway::raft
