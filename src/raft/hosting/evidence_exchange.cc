#include "raft/hosting/evidence_exchange.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"

namespace ridgeway::raft {

bool EvidenceExchange::HandleDiskVersion(NodeId sender, const DiskVersion& disk_version) {
  if (host_.rollback_detector.GetSupersededBoots().Contains(sender, disk_version.boot_nonce)) {
    RIDGEWAY_COVER("raft.packet_of_superseded_boot");
    host_.outbox.Add(sender, host_.outbox.CreateSupersededBootsMessage());
    return false;
  }
  host_.outbox.ValidateAcknowledgement(sender, disk_version.boot_nonce);
  host_.rollback_detector.RecordDiskVersion(sender, disk_version);
  const std::string evidence = host_.rollback_detector.TakeDueEvidence(sender, disk_version);
  if (!evidence.empty()) {
    host_.outbox.Add(sender, {.type = MessageType::kDiskEvidence, .payload = evidence});
  }
  return true;
}

bool EvidenceExchange::ConsumeEvidence(NodeId sender, const DiskVersion& disk_version,
                                       Message& message) {
  switch (message.type) {
    case MessageType::kDiskEvidence:
      if (AdoptEvidence(sender, message.payload) && host_.rollback_detector.IsHistoryDurable()) {
        host_.outbox.Add(sender,
                         {.type = MessageType::kDiskEvidenceReply, .payload = message.payload});
      }
      return true;
    case MessageType::kDiskEvidenceReply:
      host_.rollback_detector.DropEvidence(sender, disk_version, message.payload);
      return true;
    case MessageType::kSupersededBoots:
      HandleSupersededBoots(sender, message);
      return true;
    case MessageType::kSupersededBootsReply:
      host_.outbox.RecordAcknowledgement(sender, disk_version.boot_nonce, message.nonce);
      return true;
    case MessageType::kRecoveryQuery:
      // The sender counts the reply as that of a durable witness of its boot, and repeats the
      // query.
      return message.HasFlag(kRecovering) &&
             (disk_version.position == 0 || !host_.rollback_detector.AreBootsDurable());
    case MessageType::kRecoveryReply: {
      ByteReader reader(message.payload);
      if (!AdoptEvidence(sender, reader.ReadBytes())) return true;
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
  RollbackDetector& detector = host_.rollback_detector;
  const bool had_resumed = detector.HasResumedFromOldDisk();
  if (detector.CheckEvidence(evidence)) RecoverReplicas(witness);
  if (!had_resumed && detector.HasResumedFromOldDisk()) {
    spdlog::error("event=resumed_from_old_disk node={} message=[acknowledged writes may be lost]",
                  host_.node);
  }
}

void EvidenceExchange::RecoverReplicas(NodeId witness) {
  RIDGEWAY_COVER("raft.rollback_detected");
  // If the forgotten boot still runs, its peers stop this process in the meantime.
  superseding_time_ = host_.loop.Now() + host_.options.election_timeout;
  spdlog::warn("event=old_disk_detected node={} witness={} action=[recovering every replica]",
               host_.node, witness);
  for (auto& [id, replica] : directory_.GetReplicas()) replica.UpdateConsensus().RestartRecovery();
}

bool EvidenceExchange::AdoptEvidence(NodeId witness, std::string_view evidence) {
  CheckEvidence(witness, evidence);
  const bool is_delayed =
      host_.loop.Now() < superseding_time_ && host_.rollback_detector.ShowsRollback(evidence);
  if (!is_delayed && host_.rollback_detector.SupersedeBoots(evidence)) {
    // The peers that have replied so far may still count the superseded boots.
    for (auto& [id, replica] : directory_.GetReplicas()) {
      if (replica.GetState().is_recovering) replica.UpdateConsensus().RestartRecovery();
    }
  }
  if (!evidence.empty() && host_.rollback_detector.HasResumedWithout(witness)) {
    host_.outbox.Add(witness, {.type = MessageType::kRollbackNotice});
  }
  return !is_delayed;
}

void EvidenceExchange::HandleSupersededBoots(NodeId sender, const Message& message) {
  RollbackDetector& detector = host_.rollback_detector;
  const bool is_disk_stale = detector.MergeSupersededBoots(message.payload);
  if (detector.GetSupersededBoots().Contains(host_.node, detector.GetOwnDiskVersion().boot_nonce)) {
    return host_.Fail(
        Status(ErrorCode::kExists,
               fmt::format("another process has replaced this one as node {}, with a copy of this "
                           "data directory; to run both, move this directory aside",
                           host_.node)));
  }
  if (is_disk_stale) RecoverReplicas(sender);
  host_.outbox.Add(sender, {.type = MessageType::kSupersededBootsReply, .nonce = message.nonce});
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
