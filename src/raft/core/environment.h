#pragma once

#include "base/time.h"
#include "raft/core/group_metadata.h"
#include "raft/core/message.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// Everything that leaves the consensus core of one replica. No method calls back into the core.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimePoint Now() const = 0;
  virtual Duration GetWallTime() const = 0;
  virtual uint64_t GenerateRandom() = 0;

  virtual void Send(NodeId peer, const Message& message) = 0;

  // Counts the groups that this node leads, and in which `peer` is a voter.
  virtual size_t CountGroupsLedWith(NodeId peer) const = 0;

  // Writes become durable in order, which Consensus::HandleDurable reports.
  virtual LogSequence WriteEntry(LogIndex index, const EntryView& entry) = 0;
  virtual LogSequence WriteHardState(const LogHardState& hard_state) = 0;
  virtual LogSequence WriteMetadata(const GroupMetadata& metadata) = 0;
  virtual void WriteBase(LogPosition base, bool keeps_later_entries) = 0;

  // Makes the earlier writes durable without waiting for further ones.
  virtual void SyncWritesNow() = 0;

  // Reads entries that have left the cache, for Replicator::SendLoadedEntries.
  virtual void LoadEntries(NodeId peer, LogIndex first_index, LogIndex last_index) = 0;

  // Streams the applied state to `peer`, and then calls Replicator::FinishSnapshot.
  virtual void SendSnapshot(NodeId peer) = 0;

  // Changes whenever the disk is found to be a copy or an old version.
  virtual uint64_t GetDiskEpoch() const = 0;

  // True if the log's files have been copied since `epoch`.
  virtual bool IsEpochOfOtherFiles(uint64_t epoch) const = 0;

  // The replica trusts its disk without a reply from `voter`.
  virtual void RecordAbsentVoter(NodeId voter) = 0;
};

}  // namespace ridgeway::raft
