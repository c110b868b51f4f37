#include "raft/hosting/rollback_detector.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

#include "base/check.h"

namespace ridgeway::raft {
namespace {

constexpr uint8_t kFirstFormatVersion = 1;
constexpr uint8_t kHistoryFormatVersion = 2;
constexpr uint8_t kFormatVersion = 3;  // Adds the superseded boots.

// These three keep the metadata below kMaxLogMetadataBytes. Evidence of a boot that has left the
// history counts as a rollback.
constexpr size_t kMaxHistoryBootCount = 1024;
constexpr size_t kMaxPeerBootCount = 8;
constexpr size_t kMaxPeerCount = 4096;

// In a log that is not idle, a save shares the commit of other writes.
constexpr Duration kBusySaveInterval = 100ms;
constexpr Duration kIdleSaveInterval = 1s;
// Otherwise the saves would use the last space within minutes, and then end, as would elections.
constexpr Duration kFullDiskSaveInterval = 10min;
constexpr Duration kEvidenceSendInterval = 100ms;

constexpr uint64_t kNoncesPerMillisecond = 1 << 22;

NodeId ReadNodeId(ByteReader& reader) {
  return reader.ReadBoundedVarint(std::numeric_limits<NodeId>::max());
}

}  // namespace

void AppendDiskVersion(const DiskVersion& disk_version, std::string& output) {
  AppendFixed(disk_version.boot_nonce, output);
  AppendVarint(disk_version.position, output);
  AppendVarint(disk_version.data_position, output);
}

DiskVersion ReadDiskVersion(ByteReader& reader) {
  return {reader.ReadFixed<uint64_t>(), reader.ReadVarint(), reader.ReadVarint()};
}

void RollbackDetector::AppendBoot(const Boot& boot, std::string& output) {
  AppendFixed(boot.nonce, output);
  AppendVarint(boot.position, output);
}

std::string RollbackDetector::EncodeBoots(const std::vector<Boot>& boots) {
  std::string bytes;
  for (const Boot& boot : boots) AppendBoot(boot, bytes);
  return bytes;
}

// Malformed `bytes` give no boots.
std::vector<RollbackDetector::Boot> RollbackDetector::DecodeBoots(std::string_view bytes) {
  std::vector<Boot> boots;
  ByteReader reader(bytes);
  while (!reader.empty()) boots.push_back({reader.ReadFixed<uint64_t>(), reader.ReadVarint()});
  if (!reader.ok()) boots.clear();
  return boots;
}

Status RollbackDetector::Restore(const RecoveredLog& recovered) {
  const FileIdentity identity = log_.GetIdentity();
  identity_hash_ = XXH64(&identity.inode, sizeof(identity.inode), identity.birth_time_ns);
  const auto wall_time_ms = static_cast<uint64_t>(loop_.GetWallTimeNs() / 1'000'000);
  boot_nonce_ =
      wall_time_ms * kNoncesPerMillisecond + loop_.GenerateRandom() % kNoncesPerMillisecond;
  boot_count_ = recovered.boot_count;
  const bool is_copy = !recovered.is_new && !recovered.has_same_files;
  if (is_copy || recovered.may_lack_segments) epoch_boot_nonce_ = boot_nonce_;
  if (recovered.node_metadata.empty()) {
    // A copy of a log that never got its metadata must not pass for the original.
    first_epoch_ = is_copy || recovered.may_lack_segments ? 0 : GetEpoch();
    return Status();
  }
  ByteReader reader(recovered.node_metadata);
  const auto version = reader.ReadFixed<uint8_t>();
  first_epoch_ = reader.ReadFixed<uint64_t>();
  rollback_count_ = reader.ReadVarint() + (recovered.may_lack_segments ? 1 : 0);
  if (version == kFormatVersion || version == kHistoryFormatVersion) {
    if (version == kFormatVersion) superseded_boots_.MergeEncoding(reader.ReadBytes());
    RestoreBoots(reader, recovered);
    // The files may have been copied from a process that still runs.
    if (is_copy && !history_.empty()) superseded_boots_.AddBoot(node_, history_.back().nonce);
  } else if (version == kFirstFormatVersion) {
    RestoreFirstFormat(reader, recovered);
  } else {
    return Status(ErrorCode::kVersionMismatch, "the Raft node metadata has an unknown version");
  }
  if (!reader.ok()) return Status(ErrorCode::kCorruption, "the Raft node metadata is malformed");
  return Status();
}

// That format has no history, so all its boots count as one with the nonce 0, on every node.
void RollbackDetector::RestoreFirstFormat(ByteReader& reader, const RecoveredLog& recovered) {
  AddToHistory({.position = recovered.synced_position});
  while (!reader.empty()) {
    const NodeId peer = ReadNodeId(reader);
    reader.ReadFixed<uint64_t>();
    for (int field = 0; field < 3; ++field) reader.ReadVarint();
    peers_[peer].boots = {{.position = reader.ReadVarint()}};  // A peer's newest boot is its last.
  }
}

void RollbackDetector::RestoreBoots(ByteReader& reader, const RecoveredLog& recovered) {
  epoch_boot_nonce_ = std::max(epoch_boot_nonce_, reader.ReadFixed<uint64_t>());
  history_ = DecodeBoots(reader.ReadBytes());
  const auto last_nonce = reader.ReadFixed<uint64_t>();
  if (const uint64_t last_boot_count = reader.ReadVarint(); last_boot_count != 0) {
    // Each later boot has ended before its first commit, and so has written only its boot batch.
    const uint64_t later_boot_count = recovered.boot_count - 1 - last_boot_count;
    AddToHistory({last_nonce, recovered.synced_position - later_boot_count});
  }
  while (!reader.empty()) {
    const NodeId peer = ReadNodeId(reader);
    peers_[peer] = {DecodeBoots(reader.ReadBytes()), reader.ReadVarint()};
  }
}

void RollbackDetector::AddToHistory(const Boot& boot) {
  std::erase_if(history_, [&](const Boot& known) { return known.nonce == boot.nonce; });
  if (history_.size() >= kMaxHistoryBootCount) history_.erase(history_.begin());
  history_.push_back(boot);
}

RollbackDetector::Peer& RollbackDetector::FindOrAddPeer(NodeId peer) {
  if (peers_.size() >= kMaxPeerCount && !peers_.contains(peer)) peers_.erase(peers_.begin());
  return peers_[peer];
}

void RollbackDetector::Save() {
  std::string bytes;
  AppendFixed(kFormatVersion, bytes);
  AppendFixed(first_epoch_, bytes);
  AppendVarint(rollback_count_, bytes);
  AppendBytes(superseded_boots_.GetEncoding(), bytes);
  AppendFixed(has_detected_rollback_ ? boot_nonce_ : epoch_boot_nonce_, bytes);
  AppendBytes(EncodeBoots(history_), bytes);
  AppendFixed(boot_nonce_, bytes);
  AppendVarint(is_boot_recorded_ ? boot_count_ : 0, bytes);
  for (const auto& [peer, record] : peers_) {
    AppendVarint(peer, bytes);
    AppendBytes(EncodeBoots(record.boots), bytes);
    AppendVarint(record.absent_boot_nonce, bytes);
  }
  save_sequence_ = log_.SetNodeMetadata(bytes);
  // Otherwise the new metadata would count as durable before its sync.
  RIDGEWAY_CHECK(save_sequence_ > durable_sequence_);
  RIDGEWAY_CHECK(boot_sequence_ <= history_sequence_ && history_sequence_ <= save_sequence_);
  if (has_unsaved_boots_) known_boots_sequence_ = save_sequence_;
  has_unsaved_boots_ = has_unsaved_positions_ = false;
  save_time_ = loop_.Now();
}

void RollbackDetector::SaveIfDue(bool is_stopping) {
  Duration interval = log_.IsIdle() ? kIdleSaveInterval : kBusySaveInterval;
  if (log_.GetSpaceLevel() == SpaceLevel::kNoWrites) interval = kFullDiskSaveInterval;
  const bool is_periodic_save_due = has_unsaved_positions_ && durable_sequence_ >= save_sequence_ &&
                                    (is_stopping || loop_.Now() >= save_time_ + interval);
  if (has_unsaved_boots_ || is_periodic_save_due) Save();
}

void RollbackDetector::HandleDurable(GroupId group, LogSequence sequence) {
  if (group == kNodeService) {
    RIDGEWAY_CHECK(sequence >= durable_sequence_);
    durable_sequence_ = sequence;
  } else {
    data_position_ = log_.GetSyncedPosition();
  }
}

DiskVersion RollbackDetector::GetOwnDiskVersion() const {
  // Evidence of a boot that a crash has kept out of the history would look like a rollback.
  if (!is_boot_recorded_ || durable_sequence_ < boot_sequence_) return {boot_nonce_};
  return {boot_nonce_, log_.GetSyncedPosition(), data_position_};
}

void RollbackDetector::RecordDiskVersion(NodeId peer, const DiskVersion& disk_version) {
  if (!std::exchange(is_boot_recorded_, true)) {
    Save();
    boot_sequence_ = history_sequence_ = save_sequence_;
  }
  if (disk_version.position == 0) return;
  std::vector<Boot>& boots = FindOrAddPeer(peer).boots;
  const auto boot = std::ranges::find(boots, disk_version.boot_nonce, &Boot::nonce);
  if (boot == boots.end()) {
    // The first is the last boot that lasted long enough to check its predecessors.
    if (boots.size() >= kMaxPeerBootCount) boots.erase(boots.begin() + 1);
    boots.push_back({disk_version.boot_nonce, disk_version.position});
    has_unsaved_boots_ = true;
  } else if (disk_version.position > boot->position) {
    // A save advances this node's own position, so idle peers must not save for each other's saves.
    has_unsaved_positions_ |= disk_version.data_position > boot->position;
    boot->position = disk_version.position;
  }
}

std::string RollbackDetector::EncodeEvidence(NodeId peer, const DiskVersion& disk_version) const {
  std::string evidence;
  if (const auto record = peers_.find(peer); record != peers_.end()) {
    for (const Boot& boot : record->second.boots) {
      if (boot.nonce != disk_version.boot_nonce) AppendBoot(boot, evidence);
    }
  }
  return evidence;
}

std::string RollbackDetector::TakeDueEvidence(NodeId peer, const DiskVersion& disk_version) {
  std::string evidence = EncodeEvidence(peer, disk_version);
  if (evidence.empty() || loop_.Now() < peers_[peer].next_send_time) return {};
  peers_[peer].next_send_time = loop_.Now() + kEvidenceSendInterval;
  return evidence;
}

bool RollbackDetector::ShowsRollback(const Boot& witnessed) const {
  const auto known = std::ranges::find(history_, witnessed.nonce, &Boot::nonce);
  return witnessed.nonce != boot_nonce_ &&
         (known == history_.end() || known->position < witnessed.position);
}

bool RollbackDetector::ShowsRollback(std::string_view evidence) const {
  return std::ranges::any_of(DecodeBoots(evidence),
                             [this](const Boot& witnessed) { return ShowsRollback(witnessed); });
}

bool RollbackDetector::CheckEvidence(std::string_view evidence) {
  bool shows_rollback = false;
  for (const Boot& witnessed : DecodeBoots(evidence)) {
    if (!ShowsRollback(witnessed)) continue;
    shows_rollback = true;
    if (witnessed.nonce >= epoch_boot_nonce_) {
      lost_boot_nonce_ = std::min(lost_boot_nonce_, witnessed.nonce);
    }
  }
  return shows_rollback && RecordRollback();
}

bool RollbackDetector::RecordRollback() {
  if (std::exchange(has_detected_rollback_, true)) return false;
  ++rollback_count_;
  Save();
  history_sequence_ = save_sequence_;
  return true;
}

bool RollbackDetector::SupersedeBoots(std::string_view evidence) {
  bool has_changed = false;
  for (const Boot& witnessed : DecodeBoots(evidence)) {
    if (!ShowsRollback(witnessed)) continue;
    has_changed = true;
    superseded_boots_.AddBoot(node_, witnessed.nonce);
    superseded_nonces_.push_back(witnessed.nonce);
    // The recoveries of the new epoch cover all that the boot did.
    AddToHistory({witnessed.nonce, std::numeric_limits<uint64_t>::max()});
  }
  if (!has_changed) return false;
  // Only a new epoch makes it safe to accept the evidence of the superseded boots.
  RIDGEWAY_CHECK(has_detected_rollback_);
  Save();
  history_sequence_ = save_sequence_;
  return true;
}

bool RollbackDetector::HasSupersededBoots(std::string_view evidence) const {
  return !ShowsRollback(evidence) &&
         std::ranges::any_of(DecodeBoots(evidence), [this](const Boot& witnessed) {
           return std::ranges::count(superseded_nonces_, witnessed.nonce) > 0;
         });
}

bool RollbackDetector::MergeSupersededBoots(std::string_view encoding) {
  if (encoding == superseded_boots_.GetEncoding()) return false;
  const SupersededBoots previous_boots = superseded_boots_;
  if (!superseded_boots_.MergeEncoding(encoding)) return false;
  has_unsaved_boots_ = true;
  // This disk already has the boots that its own processes have superseded.
  const auto is_added = [&](uint64_t nonce) {
    return superseded_boots_.Contains(node_, nonce) && !previous_boots.Contains(node_, nonce);
  };
  return (is_added(boot_nonce_) || std::ranges::any_of(history_, is_added, &Boot::nonce)) &&
         RecordRollback();
}

void RollbackDetector::RecordAbsentPeer(NodeId peer) {
  if (std::exchange(FindOrAddPeer(peer).absent_boot_nonce, boot_nonce_) != boot_nonce_) Save();
}

bool RollbackDetector::HasResumedWithout(NodeId peer) const {
  const auto record = peers_.find(peer);
  if (record == peers_.end() || lost_boot_nonce_ == UINT64_MAX) return false;
  // This boot is the latest, even if the rollback has set the clock back.
  const uint64_t nonce = record->second.absent_boot_nonce;
  return nonce == boot_nonce_ || nonce > lost_boot_nonce_;
}

bool RollbackDetector::HasResumedFromOldDisk() const {
  return has_detected_rollback_ && std::ranges::any_of(peers_, [this](const auto& peer) {
           return HasResumedWithout(peer.first);
         });
}

void RollbackDetector::DropEvidence(NodeId peer, const DiskVersion& disk_version,
                                    std::string_view evidence) {
  const auto record = peers_.find(peer);
  if (record == peers_.end()) return;
  for (const Boot& checked : DecodeBoots(evidence)) {
    if (checked.nonce == disk_version.boot_nonce) continue;
    has_unsaved_positions_ |= std::erase(record->second.boots, checked) > 0;
  }
}

}  // namespace ridgeway::raft
