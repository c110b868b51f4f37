#include "raft/hosting/evidence_exchange.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"

namespace ridgeway::raft {

void EvidenceExchange::HandleDiskVersion(NodeId sender, const DiskVersion& disk_version) {
  host_.rollback_detector.RecordDiskVersion(sender, disk_version);
  const std::string evidence = host_.rollback_detector.TakeDueEvidence(sender, disk_version);
  if (evidence.empty()) return;
  host_.outbox.Add(sender, {.type = MessageType::kDiskEvidence, .payload = evidence});
}

bool EvidenceExchange::ConsumeEvidence(NodeId sender, const DiskVersion& disk_version,
                                       Message& message) {
  switch (message.type) {
    case MessageType::kDiskEvidence:
      CheckEvidence(sender, message.payload);
      if (host_.rollback_detector.IsHistoryDurable()) {
        host_.outbox.Add(sender,
                         {.type = MessageType::kDiskEvidenceReply, .payload = message.payload});
      }
      return true;
    case MessageType::kDiskEvidenceReply:
      host_.rollback_detector.DropEvidence(sender, disk_version, message.payload);
      return true;
    case MessageType::kRecoveryReply: {
      ByteReader reader(message.payload);
      CheckEvidence(sender, reader.ReadBytes());
      message.payload = reader.remaining();
      return !reader.ok();
    }
    case MessageType::kRollbackNotice:
      for (auto& [id, replica] : directory_.GetReplicas()) {
        if (ContainsNode(replica.GetState().GetVoters(), sender)) {
          replica.HandleMessage(sender, message);
        }
      }
      return true;
    case MessageType::kRemoval:
      return ShouldDelayRemoval(sender, message.group);  // The replica keeps asking.
    default:
      return false;
  }
}

void EvidenceExchange::CheckEvidence(NodeId witness, std::string_view evidence) {
  if (host_.rollback_detector.CheckEvidence(evidence)) {
    RIDGEWAY_COVER("raft.rollback_detected");
    spdlog::warn("event=old_disk_detected node={} witness={} action=[recovering every replica]",
                 host_.node, witness);
    for (auto& [id, replica] : directory_.GetReplicas()) {
      replica.UpdateConsensus().RestartRecovery();
    }
    if (host_.rollback_detector.HasResumedFromOldDisk()) {
      spdlog::error("event=resumed_from_old_disk node={} message=[acknowledged writes may be lost]",
                    host_.node);
    }
  }
  if (!evidence.empty() && host_.rollback_detector.HasResumedWithout(witness)) {
    host_.outbox.Add(witness, {.type = MessageType::kRollbackNotice});
  }
}

// A replica that has been out of contact may be about to get a kRollbackNotice.
bool EvidenceExchange::ShouldDelayRemoval(NodeId sender, GroupId group) {
  const HostedReplica* replica = directory_.FindReplica(group);
  if (replica == nullptr || replica->GetLeader() == sender) return false;
  const TimePoint now = host_.loop.Now();
  const auto first_removal = first_removal_times_.try_emplace(group, now).first;
  if (now < first_removal->second + host_.options.election_timeout) return true;
  first_removal_times_.erase(first_removal);
  return false;
}

}  // namespace ridgeway::raft
