#pragma once

#include "raft/core/environment.h"
#include "raft/hosting/host_context.h"

namespace ridgeway::raft {

// The part of Environment that maps directly to the host's loop, outbox and shared log.
class ReplicaEnvironment : public Environment {
 public:
  ReplicaEnvironment(HostContext& host, GroupId id) : host_(host), id_(id) {}

  TimePoint Now() const final { return host_.loop.Now(); }
  Duration GetWallTime() const final { return Duration(host_.loop.GetWallTimeNs()); }
  uint64_t GenerateRandom() final { return host_.loop.GenerateRandom(); }
  void Send(NodeId peer, const Message& message) final { host_.outbox.Add(peer, message); }
  size_t CountGroupsLedWith(NodeId peer) const final { return host_.CountGroupsLedWith(peer); }

  LogSequence WriteEntry(LogIndex index, const EntryView& entry) final {
    return host_.log->Append(id_, index, entry.term, static_cast<uint8_t>(entry.type), entry.data);
  }

  LogSequence WriteHardState(const LogHardState& hard_state) final {
    return host_.log->SetHardState(id_, hard_state);
  }

  LogSequence WriteMetadata(const GroupMetadata& metadata) final {
    return host_.log->SetGroupMetadata(id_, EncodeGroupMetadata(metadata));
  }

  void WriteBase(LogPosition base, bool keeps_later_entries) final {
    if (keeps_later_entries) {
      host_.log->Compact(id_, base.index, base.term);
    } else {
      host_.log->Reset(id_, base.index, base.term);
    }
  }

  void SyncWritesNow() final { host_.log->CommitNow(); }

  uint64_t GetDiskEpoch() const final { return host_.rollback_detector.GetEpoch(); }
  bool IsEpochOfOtherFiles(uint64_t epoch) const final {
    return host_.rollback_detector.IsEpochOfOtherFiles(epoch);
  }
  void RecordAbsentVoter(NodeId voter) final { host_.rollback_detector.RecordAbsentPeer(voter); }

 protected:
  HostContext& GetHost() const { return host_; }

 private:
  HostContext& host_;
  const GroupId id_;
};

}  // namespace ridgeway::raft
