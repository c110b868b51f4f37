#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "ridgeway/status.h"

namespace ridgeway::raft {

// Numbers a group's read confirmation rounds on one replica, in increasing order from 1.
using ReadTicket = uint64_t;

// An immutable view of a state machine. Used on a background thread; destroyed on the event loop.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  // Replaces `block` with the next block, and returns false after the last one. The event loop
  // encrypts a block in one slice, so a block should have at most about 128 KiB.
  virtual Result<bool> ReadBlock(std::string& block) = 0;

  // Returns a value that is equal on all replicas at one log index. No ReadBlock may precede or
  // follow it. The default hashes the blocks.
  virtual uint64_t ComputeDigest();

  // Runs on the event loop, while the state machine exists. Returns true if the view keeps more
  // memory from being freed than the node can spare.
  virtual bool ExceedsMemoryLimit() const { return false; }

  // The same for half as much memory.
  virtual bool ApproachesMemoryLimit() const { return false; }
};

// Why a state machine should get no further command for now.
enum class MemoryShortage : uint8_t {
  kNone,
  kTransient,     // It ends without any command, when a view of the state is released.
  kStateSize,     // The state has outgrown the node.
  kLimitReached,  // Further growth would also take the node above its memory limit.
};

// Builds a state beside the live one, from the blocks of a SnapshotSource in their order.
class SnapshotLoader {
 public:
  virtual ~SnapshotLoader() = default;

  // Runs on any one thread at a time. Fails with corruption on a malformed block, which makes the
  // replica replace its snapshot, and with version_mismatch on a block of a later release.
  virtual Status AddBlock(std::string_view block) = 0;

  // Runs on the event loop, before the first block. Frees the live state, which is older than the
  // snapshot and gets no command or read confirmation before Install. A small state may stay.
  virtual void DropLiveState() {}

  // Runs on any thread. The first block waits while the dropped state still takes memory.
  virtual bool IsFreeingState() const { return false; }

  // Runs on the event loop and replaces the live state.
  virtual Status Install() = 0;
};

// The replicated state of one group. Its initial state must be the same on every replica. All calls
// come from the event loop, never from inside a Group method, and may call Group methods.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command. Deterministic; never waits. Raft's own entries leave gaps in
  // `index`.
  virtual void Apply(LogIndex index, std::string_view command) = 0;

  // Takes constant time.
  virtual MemoryShortage GetMemoryShortage() const { return MemoryShortage::kNone; }

  // Captures the state after the last Apply, in time that does not grow with the state.
  virtual std::unique_ptr<SnapshotSource> PinSnapshot() = 0;

  // The approximate size of a snapshot of the present state, for which the disk keeps space. Takes
  // constant time. A state of a few MiB needs no estimate.
  virtual uint64_t EstimateSnapshotBytes() const { return 0; }

  virtual std::unique_ptr<SnapshotLoader> CreateLoader() = 0;

  // This replica leads, and has applied every entry of earlier terms.
  virtual void OnLeadershipStarted() = 0;

  // Ends each OnLeadershipStarted. Proposals that were not applied yet may still commit.
  virtual void OnLeadershipEnded() = 0;

  // The group is about to send its proposals. See Group::OpenProposalBatch.
  virtual void OnProposalsDue() {}

  // The applied state now serves linearizable reads for every ticket up to `ticket` that has not
  // failed.
  virtual void OnReadsConfirmed(ReadTicket ticket) = 0;

  // The leader is unresponsive. The applied state and `unapplied_commands`, which need not be
  // committed, include all that was committed before the tickets up to `ticket` were requested. So
  // the applied state serves those of their reads whose answers these commands cannot change. The
  // tickets are still confirmed or failed later.
  virtual void OnLogConfirmed(ReadTicket /*ticket*/,
                              std::span<const std::string_view> /*unapplied_commands*/) {}

  // Every unconfirmed ticket up to `ticket` has failed: the leader changed or is unreachable.
  virtual void OnReadsFailed(ReadTicket ticket) = 0;
};

}  // namespace ridgeway::raft
