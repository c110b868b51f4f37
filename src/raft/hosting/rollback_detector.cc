#include "raft/hosting/rollback_detector.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

namespace ridgeway::raft {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxBootCount = 4;
constexpr size_t kMaxPeerCount = 4096;  // Keeps the metadata below kMaxLogMetadataBytes.
constexpr Duration kSaveInterval = 1s;

// Saving advances this node's own position, so idle peers must not save for each other's saves.
constexpr uint64_t kMaxUnsavedCommitCount = 8;

}  // namespace

void AppendDiskVersion(const DiskVersion& disk_version, std::string& output) {
  AppendFixed(disk_version.boot_nonce, output);
  for (const uint64_t field : {disk_version.boot_count, disk_version.rollback_count,
                               disk_version.boot_position, disk_version.position}) {
    AppendVarint(field, output);
  }
}

DiskVersion ReadDiskVersion(ByteReader& reader) {
  return {reader.ReadFixed<uint64_t>(), reader.ReadVarint(), reader.ReadVarint(),
          reader.ReadVarint(), reader.ReadVarint()};
}

Status RollbackDetector::Restore(const RecoveredLog& recovered) {
  const FileIdentity identity = log_.GetIdentity();
  identity_hash_ = XXH64(&identity.inode, sizeof(identity.inode), identity.birth_time_ns);
  boot_disk_version_ = {.boot_nonce = loop_.GenerateRandom(),
                        .boot_count = recovered.boot_count,
                        .boot_position = recovered.synced_position};
  if (recovered.node_metadata.empty()) {
    is_save_urgent_ = true;
    // A copy of a log that never got its metadata must not pass for the original.
    first_epoch_ = recovered.is_new || recovered.has_same_files ? GetEpoch() : 0;
    return Status();
  }
  ByteReader reader(recovered.node_metadata);
  if (reader.ReadFixed<uint8_t>() != kFormatVersion) {
    return Status(ErrorCode::kVersionMismatch, "the Raft node metadata has an unknown version");
  }
  first_epoch_ = reader.ReadFixed<uint64_t>();
  boot_disk_version_.rollback_count = rollback_count_ = reader.ReadVarint();
  while (!reader.empty()) {
    const NodeId peer = reader.ReadBoundedVarint(std::numeric_limits<NodeId>::max());
    peers_[peer].boots.push_back(ReadDiskVersion(reader));
  }
  if (!reader.ok()) return Status(ErrorCode::kCorruption, "the Raft node metadata is malformed");
  return Status();
}

DiskVersion RollbackDetector::GetOwnDiskVersion() const {
  DiskVersion disk_version = boot_disk_version_;
  disk_version.position = log_.GetSyncedPosition();
  return disk_version;
}

uint64_t RollbackDetector::GetEpoch() const { return identity_hash_ + rollback_count_; }

bool RollbackDetector::RecordOwnRollback() {
  if (rollback_count_ != boot_disk_version_.rollback_count) return false;
  ++rollback_count_;
  Save();
  return true;
}

void RollbackDetector::RecordDiskVersion(NodeId peer, const DiskVersion& disk_version) {
  if (peers_.size() >= kMaxPeerCount && !peers_.contains(peer)) peers_.erase(peers_.begin());
  Peer& record = peers_[peer];
  const auto boot =
      std::ranges::find(record.boots, disk_version.boot_nonce, &DiskVersion::boot_nonce);
  if (boot == record.boots.end()) {
    if (record.boots.size() >= kMaxBootCount) record.boots.erase(record.boots.begin());
    record.boots.push_back(disk_version);
    is_save_urgent_ = true;
  } else if (disk_version.position > boot->position) {
    record.unsaved_commit_count += disk_version.position - boot->position;
    has_unsaved_positions_ |= record.unsaved_commit_count > kMaxUnsavedCommitCount;
    boot->position = disk_version.position;
  }
}

bool RollbackDetector::HasRolledBack(NodeId peer, const DiskVersion& disk_version) const {
  const auto record = peers_.find(peer);
  if (record == peers_.end()) return false;
  // Evidence from before a rollback that the peer has already recorded is spent.
  return std::ranges::any_of(record->second.boots, [&](const DiskVersion& boot) {
    return boot.boot_nonce != disk_version.boot_nonce &&
           boot.rollback_count >= disk_version.rollback_count &&
           (boot.boot_count >= disk_version.boot_count ||
            boot.position > disk_version.boot_position);
  });
}

void RollbackDetector::SaveIfDue() {
  const bool is_periodic_save_due = has_unsaved_positions_ &&
                                    loop_.Now() >= save_time_ + kSaveInterval &&
                                    log_.GetUnsyncedBytes(kNodeService) == 0;
  if (is_save_urgent_ || is_periodic_save_due) Save();
}

void RollbackDetector::Save() {
  std::string bytes;
  AppendFixed(kFormatVersion, bytes);
  AppendFixed(first_epoch_, bytes);
  AppendVarint(rollback_count_, bytes);
  for (auto& [peer, record] : peers_) {
    record.unsaved_commit_count = 0;
    for (const DiskVersion& boot : record.boots) {
      AppendVarint(peer, bytes);
      AppendDiskVersion(boot, bytes);
    }
  }
  log_.SetNodeMetadata(bytes);
  is_save_urgent_ = has_unsaved_positions_ = false;
  save_time_ = loop_.Now();
}

}  // namespace ridgeway::raft
