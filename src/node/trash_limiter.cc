#include "node/trash_limiter.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "controller/call_reply.h"
#include "protocol/garbage_messages.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

// A trash below this fraction of the memory limit relieves no shortage.
constexpr double kMinPurgeFraction = 0.005;
// The part of the memory limit by which a snapshot may exceed the capacity if no purge prevents it.
constexpr double kSnapshotReserveFraction = 0.07;
// The same for the locations that wait for a long garbage delay, and trees that wait for a leader.
constexpr double kGarbageReserveFraction = 0.04;

// In one round, which bounds its time on the event loop.
constexpr size_t kMaxSelectedCount = 1024;
constexpr Duration kCallTimeout = 1s;
constexpr Duration kFailureLifetime = 2s;
// A tree with a part on an unavailable shard cannot be purged, and must not shield the later ones.
constexpr Duration kPurgeTimeout = 3s;
constexpr Duration kPurgeRetryInterval = 30s;
// After this many samples (10 s) of a shortage without a purge, nothing waits for one any longer.
constexpr size_t kMaxStalledSampleCount = 80;
constexpr Duration kConfirmationLifetime = 1s;
constexpr std::string_view kShortageReason = "a node is short of memory";

}  // namespace

struct TrashLimiter::ReplicaSurvey {
  std::vector<const Replica*> current_replicas;
  uint64_t state_bytes = 0;
  uint64_t transient_bytes = 0;  // Of lagging states, and of locations that are being collected.
  uint64_t purgeable_bytes = 0;
  uint64_t delayed_trash_bytes =
      0;  // Of trashed locations that a purge would queue for a long delay.
  uint64_t delayed_garbage_bytes = 0;   // Of such locations that are queued.
  uint64_t leaderless_trash_bytes = 0;  // Purgeable once their shards have leaders.
  bool is_loading = false;
  bool is_reclaiming = false;
  bool has_unmeasured_trash = false;
  std::optional<RefusedSnapshot> refused_snapshot;  // The smallest one.
};

void TrashLimiter::EnforceLimits(const std::vector<raft::GroupStatus>& groups, int64_t free_bytes) {
  const auto has_expired = [now = loop_.Now()](const auto& item) { return item.second <= now; };
  std::erase_if(current_shards_, has_expired);
  std::erase_if(failed_shards_, has_expired);
  std::erase_if(selection_times_, [now = loop_.Now()](const auto& item) {
    return item.second + kPurgeRetryInterval <= now;
  });
  for (const auto& [id, member] : replicas_.members()) {
    const Replica* replica = member->replica.get();
    if (replica == nullptr) continue;
    replica->trash_index().Refresh();
    ObserveIncarnation(*replica);
    const std::optional<uint64_t> max_state_bytes =
        std::exchange(member->context->requested_state_bytes, std::nullopt);
    if (!member->group->IsLeader() || !replica->state().name_space.HasTrash()) continue;
    SelectExpiredTrees(*replica);
    SelectByPartitionCount(*replica);
    if (max_state_bytes) SelectByRequestedSize(*replica, *max_state_bytes);
  }
  RelieveShortage(SurveyReplicas(groups), free_bytes);
  if (IsBugInjected("trash_purged_with_free_memory") && memory_limit_bytes_ != 0) {
    std::vector<const Replica*> replicas;
    uint64_t trash_bytes = 0;
    for (const auto& [id, member] : replicas_.members()) {
      if (member->replica == nullptr) continue;
      replicas.push_back(member->replica.get());
      trash_bytes += member->replica->trash_index().total().memory_bytes;
    }
    const uint64_t max_bytes =
        std::cmp_less(free_bytes, memory_limit_bytes_ / 100) ? 0 : memory_limit_bytes_ / 10;
    if (trash_bytes > max_bytes) {
      SelectByMemory(replicas, trash_bytes - max_bytes, kShortageReason, PurgeUrgency::kBlocked,
                     PurgeHorizon::kAfterCollection);
    }
  }
  for (auto& [shard, request] : std::exchange(unsent_requests_, {})) {
    SendRequest(shard, std::move(request));
  }
}

uint64_t TrashLimiter::GetMaxStateBytes() const {
  return may_exceed_capacity_ ? UINT64_MAX : shortages_.GetCapacityBytes();
}

uint64_t TrashLimiter::GetExemptGarbageBytes() const {
  return std::min(delayed_garbage_bytes_, GetGarbageReserveBytes());
}

uint64_t TrashLimiter::GetExemptBytes() const {
  return std::min(delayed_garbage_bytes_ + leaderless_trash_bytes_, GetGarbageReserveBytes());
}

TrashLimiter::ReplicaSurvey TrashLimiter::SurveyReplicas(
    const std::vector<raft::GroupStatus>& groups) const {
  ReplicaSurvey survey;
  for (const raft::GroupStatus& group : groups) {
    const Replica* replica = replicas_.FindReplica(group.group);
    if (replica == nullptr) continue;
    const uint64_t state_bytes = replica->state().GetBytes();
    survey.state_bytes += state_bytes;
    // Without a leader, nothing shows to what size a suspended replay leads.
    survey.is_loading |=
        group.is_loading || (group.leader == kNoNode && group.applied_index < group.commit_index);
    const TrashIndex& trash = replica->trash_index();
    survey.has_unmeasured_trash |= trash.trees().empty() && replica->state().name_space.HasTrash();
    if (trash.HasLongGarbageDelay()) {
      survey.delayed_garbage_bytes += trash.GetDrainingBytes(PurgeHorizon::kAfterCollection);
    }
    if (group.refused_state_bytes > state_bytes) {
      const uint64_t growth_bytes = group.refused_state_bytes - state_bytes;
      if (survey.refused_snapshot && survey.refused_snapshot->growth_bytes <= growth_bytes)
        continue;
      survey.refused_snapshot = {group.group, group.refused_state_bytes, growth_bytes};
    } else if (group.leader != kNoNode) {
      survey.purgeable_bytes += trash.GetPurgeableBytes();
      if (trash.HasLongGarbageDelay()) survey.delayed_trash_bytes += trash.total().location_bytes;
      survey.is_reclaiming |= replica->state().name_space.store().HasGarbage();
      if (current_shards_.contains(group.group)) {
        survey.current_replicas.push_back(replica);
        survey.transient_bytes += trash.GetDrainingBytes();
      } else {
        survey.transient_bytes += state_bytes;
      }
    } else {
      survey.leaderless_trash_bytes += trash.GetPurgeableBytes();
    }
  }
  return survey;
}

void TrashLimiter::RelieveShortage(const ReplicaSurvey& survey, int64_t free_bytes) {
  const std::optional<RefusedSnapshot>& snapshot = survey.refused_snapshot;
  const uint64_t required_bytes = survey.state_bytes + (snapshot ? snapshot->growth_bytes : 0);
  const uint64_t needed_bytes = shortages_.AddSample(
      {static_cast<int64_t>(survey.state_bytes), free_bytes, static_cast<int64_t>(required_bytes)});
  const uint64_t previous_exempt_bytes = GetExemptGarbageBytes();
  delayed_garbage_bytes_ = survey.delayed_garbage_bytes;
  leaderless_trash_bytes_ = survey.is_loading ? 0 : survey.leaderless_trash_bytes;
  const uint64_t exemptible_bytes =
      std::min(survey.delayed_trash_bytes, GetGarbageReserveBytes() - GetExemptGarbageBytes());
  const bool expects_purge =
      !std::exchange(spares_trees_, false) && needed_bytes > GetExemptGarbageBytes();
  const bool is_stalled = DetectStalledPurges(survey.purgeable_bytes, expects_purge);
  if (!is_stalled && survey.purgeable_bytes + exemptible_bytes >= GetMinPurgeBytes()) {
    purgeable_bytes_ = survey.purgeable_bytes + exemptible_bytes;
  } else if (!survey.is_reclaiming && GetExemptGarbageBytes() <= previous_exempt_bytes) {
    // Creates wait until the size of the trash is known.
    purgeable_bytes_ = survey.has_unmeasured_trash && !is_stalled ? GetMinPurgeBytes() : 0;
  }
  if (!snapshot) may_exceed_capacity_ = false;
  if (shortages_.is_near_shortage() && (survey.purgeable_bytes > 0 || snapshot)) ConfirmReplicas();

  if (needed_bytes <= survey.transient_bytes || survey.is_loading || survey.is_reclaiming) return;
  const uint64_t lasting_bytes = needed_bytes - survey.transient_bytes;
  const uint64_t urgent_bytes = lasting_bytes - std::min(lasting_bytes, GetExemptGarbageBytes());
  const bool has_margin =
      !snapshot &&
      std::cmp_greater(free_bytes + static_cast<int64_t>(GetExemptBytes()), GetMinPurgeBytes());
  const PurgeUrgency urgency = has_margin ? PurgeUrgency::kMargin : PurgeUrgency::kBlocked;
  if (urgent_bytes > exemptible_bytes && survey.purgeable_bytes >= GetMinPurgeBytes()) {
    SelectByMemory(survey.current_replicas, urgent_bytes - exemptible_bytes, kShortageReason,
                   urgency);
    if (!is_stalled) return;
  } else {
    SelectForCollection(survey.current_replicas, lasting_bytes, urgency);
  }
  if (snapshot) RequestSmallerSnapshot(*snapshot, lasting_bytes);
}

// A tree with its entry or another part on a shard without a leader cannot be purged.
bool TrashLimiter::DetectStalledPurges(uint64_t trash_bytes, bool has_shortage) {
  const bool has_shrunk = trash_bytes < std::exchange(previous_trash_bytes_, trash_bytes);
  stalled_sample_count_ = has_shortage && !has_shrunk ? stalled_sample_count_ + 1 : 0;
  return stalled_sample_count_ > kMaxStalledSampleCount;
}

// The purge frees little memory promptly, but without it the delay of the locations would never
// start.
void TrashLimiter::SelectForCollection(const std::vector<const Replica*>& replicas,
                                       uint64_t needed_bytes, PurgeUrgency urgency) {
  constexpr PurgeHorizon kHorizon = PurgeHorizon::kAfterCollection;
  uint64_t purgeable_bytes = 0;
  uint64_t queued_bytes = 0;
  for (const Replica* replica : replicas) {
    const TrashIndex& index = replica->trash_index();
    purgeable_bytes += index.GetPurgeableBytes(kHorizon);
    queued_bytes += index.GetDrainingBytes(kHorizon) - index.GetDrainingBytes();
  }
  if (purgeable_bytes < GetMinPurgeBytes() || needed_bytes <= queued_bytes) return;
  SelectByMemory(replicas, needed_bytes - queued_bytes, kShortageReason, urgency, kHorizon);
}

void TrashLimiter::ConfirmReplicas() {
  const TimePoint expiry_time = loop_.Now() + kConfirmationLifetime;
  for (const auto& [id, member] : replicas_.members()) {
    if (member->replica == nullptr) continue;
    member->replica->ConfirmRead(guard_.Wrap([this, shard = id, expiry_time](bool is_confirmed) {
      if (is_confirmed) current_shards_[shard] = expiry_time;
    }));
  }
}

// This node has no part of the trash that the snapshot would bring, so the leader selects the
// trees.
void TrashLimiter::RequestSmallerSnapshot(const RefusedSnapshot& snapshot, uint64_t excess_bytes) {
  pb::PurgeTrashRequest request;
  request.set_max_state_bytes(snapshot.state_bytes - std::min(snapshot.state_bytes, excess_bytes));
  const auto reserve_bytes = static_cast<uint64_t>(kSnapshotReserveFraction * memory_limit_bytes_);
  request.set_min_trash_bytes(
      std::max(excess_bytes - std::min(excess_bytes, reserve_bytes), GetMinPurgeBytes()));
  SendRequest(snapshot.shard, std::move(request), [this](const pb::ShardReply& reply) {
    may_exceed_capacity_ = reply.outcome() == pb::ShardReply::FAILED;
  });
}

void TrashLimiter::ObserveIncarnation(const Replica& replica) {
  const uint64_t incarnation = replica.state().recovery.incarnation();
  if (incarnation == 0) return;
  auto& recovery = recoveries_[replica.state().shard()];
  if (recovery.first != incarnation) recovery = {incarnation, loop_.Now()};
}

// The watermark trails the issue time by five minutes, in which a jump of most clocks can be
// undone.
void TrashLimiter::SelectExpiredTrees(const Replica& replica) {
  std::optional<TimeBounds> bounds = time_.GetWallTimeBounds(loop_.Now());
  if (!bounds) return;
  // A recovery restarts the retention through the timestamps, which the last host does not use.
  if (const auto found = recoveries_.find(replica.state().shard()); found != recoveries_.end()) {
    bounds->steady_duration = std::min(bounds->steady_duration, loop_.Now() - found->second.second);
  }
  const int64_t end_us = std::min<int64_t>(
      replica.state().retries.watermark_us() - kTrashRetention / 1us,
      FindExpiredEnd(replica.state().name_space.trash_timestamps(), /*issue_time_us=*/0,
                     (bounds->GetExpiryTime(kTrashRetention) - kTrashRetention) / 1us));
  size_t selected_count = 0;
  for (const auto& [id, tree] : replica.trash_index().trees()) {
    if (std::cmp_greater_equal(id.number, end_us) || selected_count == kMaxSelectedCount) break;
    if (id.shard != replica.state().shard()) continue;
    RIDGEWAY_COVER("trash.expired");
    SelectTree(id, "it was in the trash for 24 hours");
    ++selected_count;
  }
}

void TrashLimiter::SelectByPartitionCount(const Replica& replica) {
  const PartitionTable& partitions = replica.state().name_space.partitions();
  const size_t partition_count = partitions.trash_size() - 1;  // Without /../trash-SHARD.
  if (partition_count <= kMaxTrashPartitionCount) return;
  TrashContents counts;  // Each partition counts as one byte.
  for (const Partition* partition : partitions.FindBelow(kTrashPath)) {
    const TrashId id = ParseTrashPath(partition->prefix).value().id;
    if (id.number == 0) continue;
    counts.AddPart(
        id, FindTrashOwner(replica.state().name_space.quota_directories(), partition->prefix),
        {.memory_bytes = 1});
  }
  const PurgeSource source{&counts};
  for (const TrashId id :
       SelectTreesToPurge({&source, 1}, partition_count - kMaxTrashPartitionCount,
                          PurgeUrgency::kBlocked, [](TrashId) { return true; })) {
    SelectTree(id, "the trash had too many partitions on one shard");
  }
}

void TrashLimiter::SelectByRequestedSize(const Replica& replica, uint64_t max_state_bytes) {
  const ShardState& state = replica.state();
  max_state_bytes += replica.trash_index().GetDrainingBytes();
  if (state.GetBytes() <= max_state_bytes || state.name_space.store().HasGarbage()) return;
  SelectByMemory({&replica}, state.GetBytes() - max_state_bytes,
                 "a node is short of memory for a replica of the shard", PurgeUrgency::kBlocked);
}

void TrashLimiter::SelectByMemory(const std::vector<const Replica*>& replicas,
                                  uint64_t needed_bytes, std::string_view reason,
                                  PurgeUrgency urgency, PurgeHorizon horizon) {
  std::vector<PurgeSource> sources;
  sources.reserve(replicas.size());
  for (const Replica* replica : replicas) {
    const TrashIndex& index = replica->trash_index();
    sources.push_back(
        {&index.contents(), index.KeepsLocations(horizon), &replica->state().garbage_attribution});
  }
  const auto has_leader = [this](TrashId id) { return !failed_shards_.contains(id.shard); };
  const auto can_purge = [&, now = loop_.Now()](TrashId id) {
    const auto selection = selection_times_.find(id);
    return has_leader(id) &&
           (selection == selection_times_.end() || now < selection->second + kPurgeTimeout);
  };
  std::vector<TrashId> ids = SelectTreesToPurge(sources, needed_bytes, urgency, can_purge);
  if (ids.empty()) ids = SelectTreesToPurge(sources, needed_bytes, urgency, has_leader);
  spares_trees_ = ids.empty() && urgency == PurgeUrgency::kMargin &&
                  !SelectTreesToPurge(sources, 1, PurgeUrgency::kBlocked, can_purge).empty();
  if (!ids.empty()) selection_times_.try_emplace(ids.front(), loop_.Now());
  for (const TrashId id : ids) {
    RIDGEWAY_COVER("trash.over_memory_limit");
    SelectTree(id, reason);
  }
}

// A request has one reason. The trees with another wait for a later round.
void TrashLimiter::SelectTree(TrashId id, std::string_view reason) {
  pb::PurgeTrashRequest& request = unsent_requests_[id.shard];
  if (request.numbers().empty()) {
    request.set_reason(std::string(reason));
  } else if (request.reason() != reason || *request.numbers().rbegin() == id.number) {
    return;
  }
  request.add_numbers(id.number);
}

void TrashLimiter::SendRequest(ShardId shard, pb::PurgeTrashRequest request,
                               std::function<void(const pb::ShardReply&)> on_reply) {
  if (!called_shards_.insert(shard).second) return;
  request.set_expiry_time_us(time_.GetIssueTimeUs(loop_.Now() + kCallTimeout + kMaxClockSkew));
  pb::ShardRequest call;
  *call.mutable_purge_trash() = std::move(request);
  replicas_.caller().Call(
      shard, call.SerializeAsString(), PeerPriority::kUrgent, kCallTimeout,
      guard_.Wrap(
          [this, shard, on_reply = std::move(on_reply)](const Result<std::string_view>& bytes) {
            called_shards_.erase(shard);
            const Result<pb::ShardReply> reply = ParseCallReply<pb::ShardReply>(bytes);
            if (!reply.ok() || reply->outcome() != pb::ShardReply::OK) {
              failed_shards_[shard] = loop_.Now() + kFailureLifetime;
            }
            if (reply.ok() && on_reply) on_reply(*reply);
          }));
}

uint64_t TrashLimiter::GetGarbageReserveBytes() const {
  return static_cast<uint64_t>(kGarbageReserveFraction * memory_limit_bytes_);
}

uint64_t TrashLimiter::GetMinPurgeBytes() const {
  return static_cast<uint64_t>(kMinPurgeFraction * memory_limit_bytes_) + 1;
}

}  // namespace ridgeway
