#include "node/client_history_check.h"

#include "base/coverage.h"
#include "node/control/frame_replies.h"
#include "protocol/request_id.h"
#include "raft/history.h"
#include "raft/incarnation.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxVerifiedEntryCount = 1024;
// A notice costs as much as a reply, and all clients of a shard need one after each leader change.
constexpr uint32_t kFramesPerNotice = 16;

}  // namespace

ClientHistoryCheck::ClientHistoryCheck(ClientPort& port, MapCopy& copy,
                                       const ForkDetector& fork_detector,
                                       const LocalReplicas& replicas)
    : port_(port), copy_(copy), fork_detector_(fork_detector), replicas_(replicas) {
  copy.SetForkState(*this);
}

bool ClientHistoryCheck::AdmitFrame(GroupId destination, RequiredEntry entry,
                                    const ClientOrigin& origin, std::string_view frame) {
  if (entry.term == 0) return true;
  if (destination == kNodeService) {
    if (!MapLacksEntry(entry)) return true;
    RIDGEWAY_COVER("fork.client_of_other_map");
    RefuseFrame(port_, destination, origin, frame,
                "its cluster map is from another history than the client's; see `ridgeway status`");
    return false;
  }
  if (!ReplicaLacksEntry(destination, entry)) {
    CorrectLocation(destination, entry, origin, frame);
    return true;
  }
  if (IsEmptyReplica(destination) && !HasMapConflict()) {
    RIDGEWAY_COVER("node.empty_replica_redirects");
    pb::RouteUpdate update;
    copy_.AddLocations(destination, update);
    const std::string routes = update.SerializeAsString();
    ReplyToEachRequest(port_, origin, frame,
                       {.disposition = Disposition::kNotLeader, .routes = routes});
    return false;
  }
  RIDGEWAY_COVER("fork.client_of_other_log");
  ReplyToEachRequest(port_, origin, frame,
                     {.disposition = Disposition::kNotLeader, .error = ErrorCode::kUnavailable});
  return false;
}

// Such as a learner that waits for its snapshot. It has no history, and so is no sign of a fork.
bool ClientHistoryCheck::IsEmptyReplica(ShardId shard) const {
  const auto member = replicas_.members().find(shard);
  return member != replicas_.members().end() &&
         member->second->group->GetHistory().back().term == 0;
}

// A retry may follow a timeout of the former leader. In the same term it more likely follows a
// queue, which a notice for each retry would lengthen. A write is redirected anyway.
void ClientHistoryCheck::CorrectLocation(ShardId shard, RequiredEntry entry,
                                         const ClientOrigin& origin, std::string_view frame) {
  ByteReader reader(frame);
  if (!IsRead(reader.ReadFixed<Operation>())) return;
  const bool is_sampled = ++frame_count_ % kFramesPerNotice == 0;
  if (!is_sampled && !IsRetryId(reader.ReadVarint())) return;
  const RequiredEntry recorded_entry = copy_.GetRequiredEntry(shard);
  if (recorded_entry <= entry || (!is_sampled && recorded_entry.term == entry.term) ||
      !replicas_.members().contains(shard) || HasMapConflict()) {
    return;
  }
  RIDGEWAY_COVER("node.sends_location_notice");
  pb::RouteUpdate update;
  copy_.AddLocations(shard, update);
  const std::string routes = update.SerializeAsString();
  SendReply(port_, origin, {.request_id = kLocationNoticeId, .routes = routes});
}

// A lower version may only lag. During a conflict it may also be from the rolled-back disks.
bool ClientHistoryCheck::MapLacksEntry(RequiredEntry entry) const {
  const ClusterMap& map = copy_.map();
  return ContradictsLineage(map, entry.index, entry.term) ||
         (entry.index > map.version() && HasMapConflict() &&
          raft::GetIncarnation(GetMapTerm(map, map.version())) <= raft::GetIncarnation(entry.term));
}

bool ClientHistoryCheck::HasReplacedEntry(ShardId shard, RequiredEntry entry) const {
  const auto member = replicas_.members().find(shard);
  if (member == replicas_.members().end()) return false;
  const raft::Group& group = *member->second->group;
  const std::vector<raft::LogPosition> history = group.GetHistory();
  return history.back().term == group.GetTerm() &&
         raft::LacksEntry(history, {entry.term, entry.index});
}

// A replica that only lags is refused too: it would queue a read, and answer it once it has a
// leader, which may be that of a fork.
bool ClientHistoryCheck::ReplicaLacksEntry(ShardId shard, RequiredEntry entry) {
  if (entry.term == 0 || verified_entries_.contains({shard, entry.term, entry.index})) return false;
  const auto member = replicas_.members().find(shard);
  // A relay chooses the replicas by its own map.
  if (member == replicas_.members().end())
    return HasMapConflict() && copy_.GetRequiredEntry(shard) != entry;
  const std::vector<raft::LogPosition> history = member->second->group->GetHistory();
  if (raft::LacksEntry(history, {entry.term, entry.index}) ||
      (history.back().term == entry.term && history.back().index < entry.index)) {
    return true;
  }
  if (verified_entries_.size() == kMaxVerifiedEntryCount) verified_entries_.clear();
  verified_entries_.emplace(shard, entry.term, entry.index);
  return false;
}

}  // namespace ridgeway
