#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"
#include "raft/core/log_position.h"

namespace ridgeway::raft {

// Each comment names the fields that the type uses besides `group` and `term`. The numeric values
// are part of the wire format.
enum class MessageType : uint8_t {
  // `position` precedes the entries in `payload`; `commit_index`. Without entries it is a
  // heartbeat or a probe.
  kAppend = 0,
  // The log matches up to `position.index`, and durably up to `index`. If kRejected, `index` is
  // the rejected index and `position` a possible match.
  kAppendReply = 1,
  // `position` is the sender's last; `sequence` is the campaign's term; `nonce` names the campaign.
  // These four also have the sender's committed position. In a request, `payload` has its term
  // boundaries.
  kPreVote = 2,
  kPreVoteReply = 3,  // Echoes `nonce`.
  kVote = 4,          // `position`; `nonce`.
  kVoteReply = 5,     // Echoes `nonce`.
  kTimeoutNow = 6,
  // `nonce` names the replica object, and `sequence` is its read ticket.
  kReadRequest = 7,
  // Echoes both. `index` is the read index; `position` is the leader's last; `commit_index`.
  // After kRecovering, `payload` has the voters.
  kReadReply = 8,
  // `nonce` names the recovery. With kRecovering, the sender may have forgotten entries. This and
  // the reply have the sender's committed position.
  kRecoveryQuery = 9,
  // Echoes `nonce`. `position` and the nodes in `payload` are the sender's newest KnownPosition.
  // Between hosts, the payload of a kDiskEvidence precedes the nodes, with a length prefix.
  // The sender's term boundaries follow them. With kRecovering, it is an unverified copy.
  kRecoveryReply = 10,
  kMembershipQuery = 11,
  // `payload` is a committed MembershipRecord without the receiver. For release 0.2.0, `position`
  // is that of the entry or snapshot from which the sender has that membership.
  kRemoval = 12,
  // `nonce` names the transfer; `payload` is block `sequence`, of which 0 is the header. With
  // kReplyRequested, it is probe number `index`, and has no payload. `commit_index` is the size of
  // the state in memory, in bytes. With the header, `position` is the base of the leader's log,
  // which continues any state from there on. If it is 0, only this snapshot is known to suffice.
  kSnapshotBlock = 13,
  // Echoes `nonce` and `index`. The blocks up to `sequence` are stored, and `commit_index` blocks
  // have
  // arrived. `position.index` is the least interval between two blocks, in microseconds.
  kSnapshotReply = 14,
  // `nonce` names the leader's replica object, and `sequence` is its read round.
  kConfirmRequest = 15,
  kConfirmReply = 16,  // Echoes both. Only a replica that is not recovering sends it.
  // `nonce` and `sequence` are as in kReadRequest. `position` is the sender's last.
  kPositionRequest = 17,
  // Echoes `nonce` and `sequence`. `position` is the later of the sender's last and its vote floor.
  // After kNeedsEntries, `payload` may be an encoded kAppend. No recovering replica sends it.
  kPositionReply = 18,
  // For the node. `index`, `sequence` and `commit_index` are `growth_bytes`, `rename_bytes` and
  // `eventual_growth_bytes - growth_bytes` of a MemoryBudget. `position.index` is `write_bytes`,
  // and
  // `nonce` is `awaits_garbage_delay`.
  kMemoryReport = 19,
  kDiskEvidence = 20,       // For the node. `payload` is from RollbackDetector::EncodeEvidence.
  kDiskEvidenceReply = 21,  // Echoes `payload`, once the result of its check is durable.
  // For the node. The sender had resumed from a rolled-back disk without asking the receiver.
  kRollbackNotice = 22,
  // The sender has a damaged snapshot and no leader. `position` is the base of its log.
  kSnapshotRequest = 23,
  // For the node. `payload` is the encoding of the sender's SupersededBoots, and `nonce` its hash.
  kSupersededBoots = 24,
  kSupersededBootsReply = 25,  // Echoes `nonce`.
};

enum MessageFlag : uint16_t {
  kRejected = 1 << 0,
  kReplyRequested = 1 << 1,  // kAppend: reply without waiting for the disk.
  kRecovering = 1 << 2,      // The sender counts toward no quorum.
  kNeedsSnapshot = 1 << 3,   // kAppendReply: the sender's snapshot is damaged.
  kCanLead = 1 << 4,         // kAppendReply: the sender accepts a leader transfer.
  kTransfer = 1 << 5,        // kPreVote, kVote: the leader asked for this campaign.
  kDiverged = 1 << 6,        // kRecoveryReply: the two replicas have committed different entries.
  kLastBlock = 1 << 7,       // kSnapshotBlock: ends the transfer, and has no payload.
  kDatagram = 1 << 8,        // A datagram, if it fits. So is the reply to a message for reads.
  kSmallWindow = 1 << 9,     // kAppendReply: the sender has memory only for kSmallWindowBytes.
  kSyncRequested = 1 << 10,  // kAppend: has an entry with ProposalPriority::kUrgent.
  kNeedsEntries = 1 << 11,   // kPositionRequest: asks for the entries after `position`.
  kAppendBufferFull = 1 << 12,  // kAppendReply: the sender drops entries until its disk syncs.
  kDiskSlow = 1 << 13,          // kAppendReply: a transfer to the sender would take long.
  kDiskFull = 1 << 14,          // kAppendReply: see Conditions::is_disk_full.
  kDiskStalled = 1 << 15,       // kAppendReply.
  // kRecoveryReply: the sender has recovered, and has no forgotten terms left to skip.
  kHasCurrentTerm = kCanLead,
};

// Of unacknowledged appends.
inline constexpr size_t kSmallWindowBytes = 1 << 20;

constexpr uint16_t GetFlagIf(bool condition, MessageFlag flag) { return condition ? flag : 0; }

struct Message {
  MessageType type = MessageType::kAppend;
  uint16_t flags = 0;
  GroupId group = 0;
  uint64_t term = 0;
  LogPosition position;
  LogIndex index = 0;
  LogIndex commit_index = 0;
  uint64_t sequence = 0;
  uint64_t nonce = 0;
  std::string_view payload;

  bool HasFlag(MessageFlag flag) const { return (flags & flag) != 0; }
  uint16_t GetDatagramFlag() const { return flags & kDatagram; }

  // The last committed entry of the sender, in the types that have it.
  LogPosition GetCommittedPosition() const { return {.term = index, .index = commit_index}; }
  void SetCommittedPosition(LogPosition committed) {
    index = committed.term;
    commit_index = committed.index;
  }

  bool operator==(const Message&) const = default;
};

// The numeric values are part of the wire and storage formats.
enum class EntryType : uint8_t { kCommand = 0, kNoOp = 1, kMembership = 2 };

struct EntryView {
  uint64_t term = 0;
  EntryType type = EntryType::kCommand;
  std::string_view data;
};

void AppendMessage(const Message& message, std::string& output);
size_t GetMaxEncodedBytes(const Message& message);

// Fails `reader` if the message, or an entry of a kAppend, is malformed.
Message ReadMessage(ByteReader& reader);

void AppendEntry(const EntryView& entry, std::string& output);
EntryView ReadEntry(ByteReader& reader);

// Checks the type of `entry`, and the data of a membership entry.
bool IsValidEntry(const EntryView& entry);

}  // namespace ridgeway::raft
