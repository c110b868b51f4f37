#include "shard/garbage/garbage_service.h"

#include <algorithm>

#include "base/attribute_block.h"
#include "base/check.h"
#include "base/coverage.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "protocol/garbage_messages.h"
#include "shard/garbage/queue_pages.h"
#include "shard/known_shards.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

constexpr uint32_t kGarbageFenceFeatureVersion = 6;
constexpr Duration kVoterTimeout = 250ms;
constexpr Duration kVoterPollInterval = 1ms;
// After this starvation of a reader, the status asks restores and imports to pause.
constexpr Duration kMaxStarvationTime = 3s;
// A command that waits reads the status again within this time.
constexpr Duration kCommandPollTimeout = 1s;
constexpr Duration kStarvationWarningTime = 1min;

uint64_t GetSize(const pb::SequenceRange& range) { return range.end() - range.first(); }

bool StoresFences(const ShardState& state) {
  return state.feature_version >= kGarbageFenceFeatureVersion;
}

Status CheckCommand(const pb::GarbageCommand& command) {
  if (command.has_add_timestamp() || command.has_raise_deliverable_end() ||
      command.has_date_unrecorded_locations() || command.has_begin_verification() ||
      command.has_finish_verification() || command.has_queue_candidates()) {
    return MakeArgumentError("only a shard's leader proposes this garbage command");
  }
  if (command.configure().delay_s() > kMaxGarbageDelaySeconds) {
    return MakeArgumentError("the delay is {} s; the limit is {} s", command.configure().delay_s(),
                             kMaxGarbageDelaySeconds);
  }
  const auto get_cost = [](const pb::SequenceRange& range) {
    return std::clamp<uint64_t>(GetSize(range), 1, UINT32_MAX);
  };
  uint64_t sequence_count = command.has_acknowledge() ? get_cost(command.acknowledge()) : 0;
  if (command.has_sweep()) sequence_count += get_cost(command.sweep().range());
  for (const pb::SequenceRange& range : command.cancel().ranges())
    sequence_count += get_cost(range);
  if (sequence_count > kMaxGarbagePageSize ||
      command.cancel().ranges_size() > kMaxGarbageRangeCount) {
    return MakeArgumentError("the request exceeds the limit of {} locations in {} ranges",
                             kMaxGarbagePageSize, kMaxGarbageRangeCount);
  }
  return {};
}

pb::GarbageReply MakeErrorReply(uint32_t error, const std::string& message) {
  pb::GarbageReply reply;
  reply.set_error(error);
  reply.set_message(message);
  return reply;
}

pb::GarbageReply MakeNoTimeBoundsReply() {
  return MakeErrorReply(
      static_cast<uint32_t>(ErrorCode::kUnavailable),
      "the leader cannot measure the garbage delay: no other host's clock answers");
}

void SendReply(const pb::GarbageReply& reply, raft::CallCallback& respond) {
  respond(std::string_view(reply.SerializeAsString()));
}

}  // namespace

void GarbageService::HandleRequest(const pb::GarbageRequest& request, raft::CallCallback respond) {
  if (request.has_command()) return RunCommand(request, std::move(respond));
  read_barrier_.Wait(
      guard_.Wrap([this, request, respond = std::move(respond)](bool confirmed) mutable {
        if (!confirmed) return respond(Status(ErrorCode::kUnavailable, "the leader changed"));
        HandleConfirmedRead(request, std::move(respond));
      }));
}

void GarbageService::RunCommand(const pb::GarbageRequest& request, raft::CallCallback respond) {
  const pb::GarbageCommand& command = request.command();
  if (const Status status = CheckCommand(command); !status.ok()) {
    return SendReply(MakeErrorReply(static_cast<uint32_t>(status.code()), status.message()),
                     respond);
  }
  // The restore of release 0.2.0 has no fence. It ends its suspension before it creates files, so a
  // sweep could free their locations.
  if (command.suspend().starts_with(kRestorePrefix) && request.fence_id() == 0 &&
      context_.state.name_space.store().candidate_queue().location_count() > 0) {
    return SendReply(MakeErrorReply(static_cast<uint32_t>(ErrorCode::kPermissionDenied),
                                    "shared files have released locations, which a restore of "
                                    "release 0.2.0 cannot protect; upgrade the command"),
                     respond);
  }
  // No shard has a candidate below that version.
  if (command.has_sweep() && context_.state.feature_version < kAttributeFeatureVersion)
    return SendReply(DescribeQueue(), respond);
  if (command.has_inherit() && context_.state.feature_version < kVerifiedGarbageFeatureVersion)
    return SendReply(DescribeQueue(), respond);
  pb::ShardCommand entry;
  *entry.mutable_garbage() = command;
  if (request.has_stamp()) *entry.mutable_stamp() = request.stamp();
  entry.mutable_garbage()->set_records_freed_locations(command.has_acknowledge());
  const bool stores_fence = command.has_suspend() && StoresFences(context_.state);
  entry.mutable_garbage()->set_fence_id(stores_fence ? request.fence_id() : 0);
  if (command.has_acknowledge()) {
    // The delay may have been raised since the delivery.
    const std::chrono::seconds min_age(
        command.acknowledge().end() <= GetDueEnd() ? queue().header().settings().delay_s() : 0);
    entry.mutable_garbage()->set_release_time_us(
        context_.node.time.GetIssueTimeUs(context_.loop.Now()) - min_age / 1us);
  }
  commands_.Run(entry, [this, needs_status = !command.has_acknowledge(),
                        respond = std::move(respond)](const pb::ShardReply& result) mutable {
    demand_.RecordSuspensions(context_.loop.Now(), queue().header());
    pb::GarbageReply reply = needs_status && result.error() == 0
                                 ? DescribeQueue()
                                 : MakeErrorReply(result.error(), result.message());
    reply.set_swept_count(result.id());
    SendReply(reply, respond);
  });
}

void GarbageService::HandleConfirmedRead(const pb::GarbageRequest& request,
                                         raft::CallCallback respond) {
  UpdateReplicatedEnd();
  if (request.has_list_from()) {
    pb::GarbageReply page = ReadPage(
        FindPage(request.list_from(), queue().header().next_sequence()), kMaxGarbagePageSize);
    *page.mutable_timestamps() = queue().header().timestamps();
    return SendReply(page, respond);
  }
  if (request.has_list_candidates_from()) {
    const Namespace& name_space = context_.state.name_space;
    const CandidateQueue& candidates = name_space.store().candidate_queue();
    const pb::SequenceRange page = FindQueuePage(
        candidates, name_space.tree(), request.list_candidates_from(), candidates.next_sequence());
    return SendReply(ReadQueuePage(candidates, name_space.tree(), page, kMaxGarbagePageSize),
                     respond);
  }
  if (request.has_list_freed()) {
    pb::GarbageReply reply;
    *reply.mutable_locations() = queue().SaveState().freed_locations();
    return SendReply(reply, respond);
  }
  if (!request.has_read_limit()) {
    const pb::GarbageReply status = DescribeQueue();
    if (status.needs_verification() && !queue().is_suspended() && !request.is_restricted())
      command_wait_end_ = context_.loop.Now() + kCommandPollTimeout;
    return SendReply(status, respond);
  }
  if (LacksTimeBounds()) return SendReply(MakeNoTimeBoundsReply(), respond);
  if (request.read_limit() == 0) return StartProbe(std::move(respond));

  const pb::GarbageReply reply = ReadPage(FindDeliverablePage(), request.read_limit());
  if (!reply.ranges().empty()) cursor_ = reply.ranges().rbegin()->end();
  RIDGEWAY_CHECK(reply.ranges().empty() || cursor_ <= GetVerifiedEnd());
  if (cursor_ > delivered_end_) demand_.RecordDelivery(context_.loop.Now());
  delivered_end_ = std::max(delivered_end_, cursor_);
  // New locations must not keep an unacknowledged batch waiting for ever.
  if (GetSize(FindPage(cursor_, GetReadableEnd())) == 0) cursor_ = 0;
  SendReply(reply, respond);
}

void GarbageService::StartProbe(raft::CallCallback respond) {
  if (context_.state.feature_version >= kVerifiedGarbageFeatureVersion)
    demand_.RecordProbe(context_.loop.Now(), GetDeliveryPosition(), GetDueEnd());
  const bool is_page_full =
      GetSize(FindPage(delivered_end_, GetReadableEnd())) == kMaxGarbagePageSize;
  auto wait = [this, is_page_full, respond = std::move(respond)](const pb::ShardReply&) mutable {
    probes_.emplace_back(is_page_full ? 0 : queue().header().deliverable_end(), std::move(respond));
    // The applied index includes the command only after this callback.
    timer_.Start(0ns, [this] { AnswerProbes(); });
  };
  const uint64_t due_end = std::min(GetDueEnd(), GetVerifiedEnd());
  if (due_end <= queue().header().deliverable_end() || queue().is_suspended() || is_page_full ||
      IsVoterOverdue()) {
    return wait({});
  }
  pb::ShardCommand command;
  command.mutable_garbage()->set_raise_deliverable_end(due_end);
  commands_.Run(command, std::move(wait));
}

uint64_t GarbageService::GetDueEnd() const { return ComputeDueEnd(context_); }

uint64_t GarbageService::GetReadableEnd() const {
  const uint64_t end = std::min(replicated_end_, GetVerifiedEnd());
  return IsBugInjected("backlog_keeps_old_garbage_delay") ? end : std::min(end, GetDueEnd());
}

uint64_t GarbageService::GetVerifiedEnd() const {
  return context_.state.feature_version >= kVerifiedGarbageFeatureVersion
             ? queue().header().verified_end()
             : queue().header().next_sequence();
}

bool GarbageService::LacksTimeBounds() const {
  const pb::GarbageQueueHeader& header = queue().header();
  return header.location_count() > 0 && header.settings().delay_s() > 0 &&
         !queue().is_suspended() && !context_.node.time.GetWallTimeBounds(context_.loop.Now());
}

void GarbageService::AnswerProbes() {
  UpdateReplicatedEnd();
  while (!probes_.empty() && (probes_.front().first <= replicated_end_ || IsVoterOverdue())) {
    if (IsVoterOverdue()) RIDGEWAY_COVER("garbage.delivery_waits_for_voter");
    raft::CallCallback respond = std::move(probes_.front().second);
    probes_.pop_front();
    pb::GarbageReply reply = LacksTimeBounds() ? MakeNoTimeBoundsReply() : pb::GarbageReply();
    reply.set_max_known_shard(FindMaxKnownShard(context_));
    reply.set_deliverable_count(GetSize(FindDeliverablePage()));
    // Also if a verification has ended during the probe, which the gateway then repeats.
    reply.set_needs_verification(context_.state.feature_version >= kVerifiedGarbageFeatureVersion &&
                                 !queue().is_suspended() && !IsVoterOverdue() &&
                                 GetSize(FindPage(GetReadableEnd(), GetDueEnd())) > 0);
    SendReply(reply, respond);
  }
  if (!probes_.empty()) timer_.Start(kVoterPollInterval, [this] { AnswerProbes(); });
}

DeliveryDemand::Position GarbageService::GetDeliveryPosition() const {
  const uint64_t end = queue().header().next_sequence();
  const pb::SequenceRange page = FindPage(delivered_end_, end);
  return {.undelivered_first = GetSize(page) > 0 ? page.first() : end,
          .suspension_count = queue().header().suspension_count()};
}

// No pause of the suspensions helps a reader that waits for a voter or for the clocks.
Duration GarbageService::GetStarvationTime() const {
  const DeliveryDemand::Position position = GetDeliveryPosition();
  if (IsVoterOverdue() || position.undelivered_first >= GetDueEnd()) return {};
  return demand_.GetStarvationTime(context_.loop.Now(), position);
}

bool GarbageService::IsDeliverySuspended() const {
  return queue().is_suspended() || GetStarvationTime() >= kStarvationWarningTime;
}

void GarbageService::UpdateReplicatedEnd() {
  const uint64_t deliverable_end = queue().header().deliverable_end();
  while (replicated_end_ < deliverable_end) {
    if (!pending_) {
      pending_ = {deliverable_end, context_.group.GetAppliedIndex(),
                  context_.loop.Now() + kVoterTimeout};
    }
    if (context_.group.GetIndexOnAllVoters() < pending_->index &&
        !IsBugInjected("garbage_ignores_lagging_voter")) {
      return;
    }
    replicated_end_ = pending_->end;
    pending_.reset();
  }
}

pb::SequenceRange GarbageService::FindPage(uint64_t first, uint64_t end) const {
  return FindQueuePage(queue(), context_.state.name_space.tree(), first, end);
}

pb::SequenceRange GarbageService::FindDeliverablePage() const {
  if (queue().is_suspended() && !IsBugInjected("garbage_ignores_suspension")) return {};
  const uint64_t end = GetReadableEnd();
  pb::SequenceRange page = FindPage(cursor_, end);
  if (GetSize(page) == 0) page = FindPage(0, end);
  if (page.first() < delivered_end_) page.set_end(std::min(page.end(), delivered_end_));
  return page;
}

pb::GarbageReply GarbageService::ReadPage(const pb::SequenceRange& page, size_t limit) const {
  return ReadQueuePage(queue(), context_.state.name_space.tree(), page, limit);
}

pb::GarbageReply GarbageService::DescribeQueue() const {
  const Namespace& name_space = context_.state.name_space;
  pb::GarbageReply reply;
  *reply.mutable_header() = queue().header();
  reply.mutable_header()->clear_timestamps();
  if (reply.header().settings().has_unsearched_version()) {
    reply.set_unsearched_version(reply.header().settings().unsearched_version());
    reply.mutable_header()->mutable_settings()->clear_unsearched_version();
  }
  reply.set_has_unqueued_trees(name_space.store().HasReleasedGarbage());
  reply.set_candidate_count(name_space.store().candidate_queue().location_count());
  reply.set_next_candidate_sequence(name_space.store().candidate_queue().next_sequence());
  // A recovery may have lost the write that marked a file which is now on another shard.
  reply.set_may_have_shared_files(name_space.tree().may_have_shared_files() ||
                                  context_.state.WasRecovered());
  reply.set_feature_version(context_.state.feature_version);
  const int64_t forgotten_time_us = std::max(queue().GetForgottenReleaseTimeUs(),
                                             context_.state.recovery.forgotten_release_time_us());
  if (forgotten_time_us != 0) {
    const int64_t now_us = context_.node.time.GetIssueTimeUs(context_.loop.Now());
    reply.set_forgotten_release_age_us(now_us - std::min(now_us, forgotten_time_us));
  }
  reply.set_has_partitions(name_space.partitions().size() > 0 || name_space.HasTrash());
  reply.set_max_known_shard(FindMaxKnownShard(context_));
  reply.set_incarnation(context_.state.recovery.incarnation());
  if (context_.node.time.IsSynchronized()) {
    reply.set_wall_time_us(context_.node.time.GetWallTime(context_.loop.Now()) / 1us);
  }
  reply.set_is_waiting_for_voter(IsVoterOverdue());
  reply.set_needs_verification(demand_.ExpectsResumption(context_.loop.Now(), queue().header()) &&
                               GetStarvationTime() >= kMaxStarvationTime);
  reply.set_stores_fences(StoresFences(context_.state));
  reply.set_applied_index(context_.group.GetAppliedIndex());
  reply.set_index_on_all_voters(context_.group.GetIndexOnAllVoters());
  return reply;
}

}  // namespace ridgeway
