#include "client/changes/change_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "protocol/change_cursor.h"

namespace ridgeway {
namespace {

// A replica that is cut off notices that only at the start of a request.
constexpr Duration kRequestWaitTime = 500ms;
constexpr Duration kRequestTimeout = 1500ms;
// Between two requests to a shard that has no backlog. It bounds the requests to 20,000 a second.
constexpr Duration kMinRequestInterval = 10ms;
constexpr Duration kRequestIntervalPerShard = 50us;
constexpr Duration kRetryInterval = 20ms;
// Calls within this interval share a survey, which costs one request for each shard.
constexpr Duration kMinSurveyInterval = 100ms;
// After this time without a reply, a shard that has answered before no longer delays a batch.
constexpr Duration kSurveyReplyTimeout = 250ms;

}  // namespace

void ChangeReader::ReadChanges(ReadChangesOptions options, ResultCallback<ChangeBatch> done) {
  RIDGEWAY_CHECK(!call_);
  cursor_.clear();
  call_ = {std::move(options), std::move(done), OperationScope::GetFlag()};
  timer_.Start(0ns, [this] {
    call_->has_started = true;
    if (call_->options.timeout == 0ns) return StartFinishing();
    timer_.Start(call_->options.timeout, [this] { StartFinishing(); });
    if (core_.loop().Now() >= next_survey_time_) StartSurvey();
    for (const auto& [shard, source] : sources_) ScheduleRequest(shard);
    Advance();
  });
}

// Replaces only long polls, so that a request to a silent replica still reaches its timeout.
void ChangeReader::StartSurvey() {
  next_survey_time_ = core_.loop().Now() + kMinSurveyInterval;
  for (auto& [shard, source] : sources_) {
    source.surveyed_end.reset();
    if (source.is_long_poll) source.request_number = 0;
  }
}

// A request that is in flight began too early to confirm an end. As in StartSurvey, only a long
// poll is replaced: short calls would otherwise drop each reply and timeout of a slower shard.
void ChangeReader::StartFinishing() {
  call_->is_finishing = true;
  timer_.Start(core_.dispatcher().timeout(), [this] { CheckProgress(); });
  for (auto& [shard, source] : sources_) {
    source.confirmed_end.reset();
    source.can_confirm_end = false;
    if (source.is_long_poll) source.request_number = 0;
    source.timer.Cancel();
    if (source.failure.ok()) source.next_request_time = {};
    ScheduleRequest(shard);
  }
  Advance();
}

void ChangeReader::CheckProgress() {
  const bool has_enough_changes = HasEnoughChanges();
  for (const auto& [shard, source] : sources_) {
    if (source.failure.ok()) continue;
    if (has_enough_changes && source.failure.code() != ErrorCode::kCursorExpired) continue;
    return CompleteCall(AddContext(fmt::format("shard {}", shard), source.failure));
  }
  if (has_enough_changes) return CompleteCall({});
  if (!std::exchange(call_->has_progressed, false))
    return CompleteCall(Status(ErrorCode::kUnavailable, "timed out"));
  timer_.Start(core_.dispatcher().timeout(), [this] { CheckProgress(); });
}

// A reply that arrived between two calls must not complete a call before its start, which restarts
// the sources that went idle meanwhile.
void ChangeReader::Advance() {
  if (!call_ || !call_->has_started) return;
  if (IsAbandoned(call_->abandonment))
    return CompleteCall(Status(ErrorCode::kOutcomeUnknown, std::string(kAbandonmentCause)));
  const ReadChangesOptions& options = call_->options;
  if (final_error_.ok())
    final_error_ = merger_.MergeChanges(options.path, options.limit, call_->changes);
  if (!final_error_.ok()) return CompleteCall(final_error_);
  for (const ShardId shard : merger_.TakeDrainedShards()) {
    sources_.try_emplace(shard, core_.loop()).first->second.needs_records = true;
    ScheduleRequest(shard);
  }
  const auto must_wait = [this](const auto& item) {
    return MustWaitForShard(item.first, item.second);
  };
  if ((HasEnoughChanges() && std::ranges::none_of(sources_, must_wait)) ||
      (call_->is_finishing && HasReachedConfirmedEnds())) {
    CompleteCall({});
  }
}

bool ChangeReader::HasEnoughChanges() const {
  return call_->changes.size() >= (call_->options.timeout == 0ns ? call_->options.limit : 1);
}

// A cursor holds no failures, and its next call may get a new reader. So a reader settles whether
// each shard has expired before its first batch, and before the batch after a replica's refusal.
bool ChangeReader::MustWaitForShard(ShardId shard, const Source& source) const {
  if (source.failure.code() == ErrorCode::kCursorExpired) return true;
  if (source.is_unreachable) return false;
  if (!source.has_answered) return true;
  // Records that remain in the merger wait for the next call or for another shard.
  if (call_->changes.size() >= call_->options.limit || !source.needs_records) return false;
  if (source.request_number != 0 && core_.loop().Now() >= source.request_time + kSurveyReplyTimeout)
    return false;
  return !source.surveyed_end || merger_.GetSequence(shard) < *source.surveyed_end;
}

bool ChangeReader::HasReachedConfirmedEnds() const {
  return std::ranges::all_of(sources_, [this](const auto& item) {
    const auto& [shard, source] = item;
    return source.confirmed_end && merger_.GetSequence(shard) >= *source.confirmed_end;
  });
}

void ChangeReader::CompleteCall(const Status& status) {
  const auto self = shared_from_this();  // The callback may start a call that drops this reader.
  timer_.Cancel();
  PendingCall call = *std::exchange(call_, std::nullopt);
  const OperationScope scope(std::move(call.abandonment));
  if (!status.ok()) return call.done(AddContext("read_changes", status));
  cursor_ = FormatChangeCursor(merger_.GetCursor());
  call.done(ChangeBatch{std::move(call.changes), cursor_});
}

// The start of a call schedules all requests, and would replace an earlier long poll.
void ChangeReader::ScheduleRequest(ShardId shard) {
  if (!call_ || !call_->has_started) return;
  Source& source = sources_.at(shard);
  if (!source.needs_records || source.request_number != 0 || source.timer.IsRunning()) return;
  const TimePoint now = core_.loop().Now();
  if (now >= source.next_request_time) return SendRequest(shard);
  source.timer.Start(source.next_request_time - now, [this, shard] { ScheduleRequest(shard); });
}

void ChangeReader::SendRequest(ShardId shard) {
  Source& source = sources_.at(shard);
  pb::ControlRequest control;
  pb::ReadChangesRequest& request = *control.mutable_read_changes();
  request.set_cluster_id(merger_.cluster_id());
  request.set_shard(shard);
  request.set_epoch(merger_.epoch());
  request.set_sequence(merger_.GetSequence(shard));
  if (const auto hash = merger_.GetHistoryHash(shard)) request.set_history_hash(*hash);
  source.is_long_poll = !call_->is_finishing && source.surveyed_end && !source.replicas.empty();
  request.set_wait_ms(source.is_long_poll ? kRequestWaitTime / 1ms : 0);
  source.can_confirm_end = call_->is_finishing && !source.confirmed_end;
  request.set_needs_confirmation(source.can_confirm_end);
  request.set_only_locates(source.replicas.empty());
  source.request_number = ++last_request_number_;
  source.request_time = core_.loop().Now();
  source.next_request_time =
      core_.loop().Now() +
      std::max<Duration>(kMinRequestInterval, std::ssize(sources_) * kRequestIntervalPerShard);
  ControlCaller& caller = core_.dispatcher().control();
  if (!source.replicas.empty()) {
    const Address& replica = source.replicas[source.replica_index % source.replicas.size()];
    caller.AddNode(replica);
    caller.PreferNode(replica);
  }
  caller.SendRequest(control, kRequestTimeout,
                     [weak_self = weak_from_this(), request,
                      request_number = source.request_number](Result<pb::ControlReply> reply) {
                       const std::shared_ptr<ChangeReader> self = weak_self.lock();
                       if (self == nullptr) return;
                       Source& source = self->sources_.at(request.shard());
                       if (source.request_number != request_number) return;
                       source.request_number = 0;
                       reply.ok() ? self->HandleReply(source, request, *reply->mutable_changes())
                                  : self->HandleError(source, reply.status());
                       if (self->final_error_.ok()) self->ScheduleRequest(request.shard());
                       self->Advance();
                     });
}

void ChangeReader::HandleReply(Source& source, const pb::ReadChangesRequest& request,
                               pb::ReadChangesReply& reply) {
  if (reply.has_location() && !request.only_locates()) {
    // The replica has moved, or the request was retried at another node.
    return HandleError(source, Status(ErrorCode::kUnavailable, "a replica does not answer"));
  }
  if (reply.has_location()) {
    for (const pb::ReplicaLocation& replica : reply.location().replicas()) {
      const Result<Address> address = Address::Parse(replica.address());
      if (!address.ok()) continue;
      const bool is_leader = replica.node() == reply.location().leader();
      source.replicas.insert(is_leader ? source.replicas.begin() : source.replicas.end(), *address);
    }
    source.replica_index = 0;
    if (source.replicas.empty()) source.is_unreachable = true;
    if (source.failure.ok() && !source.replicas.empty()) source.next_request_time = {};
    return;
  }
  source.failure = {};
  source.failure_count = 0;
  source.has_answered = true;
  source.is_unreachable = false;
  if (!source.surveyed_end) source.surveyed_end = reply.end_sequence();
  if (source.can_confirm_end) source.confirmed_end = reply.end_sequence();
  if (reply.has_history_hash()) merger_.SetHistoryHash(request.shard(), reply.history_hash());
  if (reply.records().empty()) return;
  if (call_) call_->has_progressed = true;
  if (request.sequence() + reply.record_count() < reply.end_sequence())
    source.next_request_time = {};
  source.needs_records = false;
  merger_.AddRecords(request.shard(), std::move(*reply.mutable_records()));
}

// A replica that has restarted or is new may lack records that another one still has.
void ChangeReader::HandleError(Source& source, const Status& error) {
  const bool is_expired = error.code() == ErrorCode::kCursorExpired;
  if (is_expired ? source.replicas.empty() : error.code() != ErrorCode::kUnavailable) {
    final_error_ = error;
    return;
  }
  if (source.failure.code() != ErrorCode::kCursorExpired) source.failure = error;
  source.next_request_time = core_.loop().Now() + kRetryInterval;
  if (!source.replicas.empty()) {
    ++source.replica_index;
    if (++source.failure_count % source.replicas.size() != 0) return;
  }
  // Between two calls, a request also times out because a blocking client's loop does not run.
  if (call_ && call_->has_started) source.is_unreachable = true;
  if (source.replicas.empty()) return;
  // The second round has new locations.
  if (source.failure.code() == ErrorCode::kCursorExpired &&
      source.failure_count > source.replicas.size()) {
    final_error_ = source.failure;
  }
  source.replicas.clear();
}

}  // namespace ridgeway
