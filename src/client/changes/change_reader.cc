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

}  // namespace

void ChangeReader::ReadChanges(ReadChangesOptions options, ResultCallback<ChangeBatch> done) {
  RIDGEWAY_CHECK(!call_);
  cursor_.clear();
  call_ = {std::move(options), std::move(done), OperationScope::GetFlag()};
  timer_.Start(0ns, [this] {
    call_->has_started = true;
    if (call_->options.timeout == 0ns) return StartFinishing();
    timer_.Start(call_->options.timeout, [this] { StartFinishing(); });
    for (const auto& [shard, source] : sources_) ScheduleRequest(shard);
    Advance();
  });
}

// A request that is in flight began too early to confirm an end, or would wait.
void ChangeReader::StartFinishing() {
  call_->is_finishing = true;
  timer_.Start(core_.dispatcher().timeout(), [this] { CheckProgress(); });
  for (auto& [shard, source] : sources_) {
    source.confirmed_end.reset();
    source.request_number = 0;
    source.timer.Cancel();
    if (source.failure.ok()) source.next_request_time = {};
    ScheduleRequest(shard);
  }
  Advance();
}

void ChangeReader::CheckProgress() {
  for (const auto& [shard, source] : sources_) {
    if (source.failure.ok()) continue;
    return CompleteCall(AddContext(fmt::format("shard {}", shard), source.failure));
  }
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
  const size_t min_change_count = options.timeout == 0ns ? options.limit : 1;
  if (call_->changes.size() >= min_change_count ||
      (call_->is_finishing && HasReachedConfirmedEnds())) {
    CompleteCall({});
  }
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

void ChangeReader::ScheduleRequest(ShardId shard) {
  Source& source = sources_.at(shard);
  if (!call_ || !source.needs_records || source.request_number != 0 || source.timer.IsRunning())
    return;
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
  request.set_wait_ms(call_->is_finishing ? 0 : kRequestWaitTime / 1ms);
  request.set_needs_confirmation(call_->is_finishing && !source.confirmed_end);
  request.set_only_locates(source.replicas.empty());
  source.request_number = ++last_request_number_;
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
    if (source.failure.ok() && !source.replicas.empty()) source.next_request_time = {};
    return;
  }
  source.failure = {};
  source.failure_count = 0;
  if (request.needs_confirmation()) source.confirmed_end = reply.end_sequence();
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
  if (source.replicas.empty()) return;
  ++source.replica_index;
  if (++source.failure_count % source.replicas.size() != 0) return;
  // The second round has new locations.
  if (source.failure.code() == ErrorCode::kCursorExpired &&
      source.failure_count > source.replicas.size()) {
    final_error_ = source.failure;
  }
  source.replicas.clear();
}

}  // namespace ridgeway
