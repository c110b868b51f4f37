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
      if (replica.GetState().absent_voters.empty()) continue;
      spdlog::error(
          "event=resumed_from_old_disk node={} group={} message=[acknowledged writes may be lost]",
          host_.node, id);
    }
  }
  if (evidence.empty() || !host_.rollback_detector.HasBootedFromOldDisk()) return;
  for (const auto& [id, replica] : directory_.GetReplicas()) {
    if (!ContainsNode(replica.GetState().absent_voters, witness)) continue;
    host_.outbox.Add(witness, {.type = MessageType::kRollbackNotice, .group = id});
  }
}

}  // namespace ridgeway::raft
