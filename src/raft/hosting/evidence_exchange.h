#pragma once

#include <map>

#include "raft/hosting/replica_directory.h"

namespace ridgeway::raft {

// Sends each peer the evidence about its disk until the peer has checked it, and acts on the
// evidence about the local disk. See RollbackDetector.
class EvidenceExchange {
 public:
  EvidenceExchange(HostContext& host, ReplicaDirectory& directory)
      : host_(host), directory_(directory) {}

  // Required for each packet, before its messages. Returns false if the packet must be dropped.
  bool HandleDiskVersion(NodeId sender, const DiskVersion& disk_version);

  // Handles the evidence in `message`, if there is any, and removes it. Returns true if nothing
  // remains for a replica.
  bool ConsumeEvidence(NodeId sender, const DiskVersion& disk_version, Message& message);

  // See Host::CheckDiskEvidence.
  void CheckEvidence(NodeId witness, std::string_view evidence);

 private:
  // Returns false if the message with `evidence` must be dropped. Its sender repeats it.
  bool AdoptEvidence(NodeId witness, std::string_view evidence);
  void RecoverReplicas(NodeId witness);
  void HandleSupersededBoots(NodeId sender, const Message& message);
  bool ShouldDelayRemoval(NodeId sender, GroupId group);

  HostContext& host_;
  ReplicaDirectory& directory_;
  std::map<GroupId, TimePoint> first_removal_times_;
  TimePoint superseding_time_;  // Before it, no evidence supersedes a boot.
};

}  // namespace ridgeway::raft
