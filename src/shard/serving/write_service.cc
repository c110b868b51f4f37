#include "shard/serving/write_service.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/path.h"
#include "shard/state/log_compression.h"

namespace ridgeway {
namespace {

// One log entry is applied without a break, so its size bounds a slice: about 32 writes.
constexpr size_t kTargetBatchBytes = 4 << 10;
// About 8,000 writes, or a client's timeout of work. Beyond it a queue adds delay, duplicates and
// several copies of itself in buffers, and no throughput.
constexpr size_t kMaxUnappliedBytes = 1 << 20;
// The client of an older write has asked a follower, which redirects a fenced write too. Dropping
// it here costs a fifth of a reply, and so shortens the queue for the writes that this shard owns.
constexpr Duration kMaxFencedWriteDelay = 50ms;
// Behind a longer queue in the log, clients time out. Logging their retransmissions too would
// multiply the queue, and so sustain it.
constexpr Duration kMinBacklogDelay = 20ms;
constexpr size_t kMaxTransactionCount = 1024;
constexpr size_t kMaxWaitingBytes = 8 << 20;
constexpr Duration kMaxWaitTime = 400ms;
// The retry table keeps a client until its newest write is old, so that time must be plausible.
constexpr std::chrono::microseconds kMaxClockLead = 24h;

bool MayNeedTransaction(Operation operation) {
  return operation == Operation::kRmdir || operation == Operation::kRename ||
         operation == Operation::kRemoveTree;
}

bool HasLogSpace(SpaceLevel level, Operation operation) {
  if (level < SpaceLevel::kRemovalsOnly) return true;
  return level == SpaceLevel::kRemovalsOnly &&
         (operation == Operation::kDelete || operation == Operation::kRmdir ||
          operation == Operation::kRemoveTree || operation == Operation::kReleaseResults);
}

}  // namespace

// The age of the oldest unapplied write, when the newest batch began.
Duration WriteService::GetLogDelay() const {
  return proposed_.empty() ? Duration::zero() : batch_time_ - proposed_.front().proposed_at;
}

bool WriteService::IsOverloaded(const Request& request) const {
  return std::max<uint64_t>(context_.group.GetUnappliedBytes(), proposed_bytes_) >=
             kMaxUnappliedBytes ||
         (MayNeedTransaction(request.operation) &&
          context_.state.transactions.size() + renames_.open_count() >= kMaxTransactionCount);
}

void WriteService::ReleaseResults(const Request& request) {
  if (IsOverloaded(request) || !HasLogSpace(context_.node.space_level, request.operation)) return;
  releases_.AddRelease(request.write_id);
}

WriteResult WriteService::CheckSpace(std::string_view path) const {
  if (context_.node.space_level == SpaceLevel::kAllWrites || IsRootPath(path)) {
    return {Disposition::kRefused};
  }
  EntrySlot slot;
  context_.state.name_space.FindEntry(path, slot);
  // Any other answer must be linearizable, so it needs the create itself.
  if (!slot.parent.found() || slot.exists) return {Disposition::kRefused};
  RIDGEWAY_COVER("shard.create_refused_without_log_entry");
  return {.error = ErrorCode::kNoSpace};
}

void WriteService::Enqueue(const ClientOrigin& origin, std::string_view frame, TimePoint arrival,
                           Duration delay) {
  queue_delay_ = delay;
  const int64_t max_issued_at_us =
      context_.node.time.GetIssueTimeUs(arrival) + kMaxClockLead.count();
  for (ByteReader reader(frame); !reader.empty();) {
    std::string_view encoded = reader.remaining();
    if (!responder_.AcceptRequest(origin, /*is_write=*/true, reader, request_)) continue;
    if (request_.operation == Operation::kReleaseResults) {
      ReleaseResults(request_);
      continue;
    }
    encoded.remove_suffix(reader.remaining().size());
    const bool is_sampled =
        ++context_.metrics.write_count % ReplicaMetrics::kLatencySamplePeriod == 0;
    const Waiter waiter{origin,
                        {request_.write_id.client, request_.write_id.sequence},
                        request_.request_id,
                        is_sampled ? arrival : TimePoint()};
    if (delay > std::chrono::milliseconds(request_.timeout_ms)) continue;
    if (request_.operation == Operation::kCheckSpace) {
      Answer(waiter, CheckSpace(request_.path));
      continue;
    }
    if (request_.write_id.issued_at_us > max_issued_at_us) {
      Answer(waiter, {Disposition::kOverloaded});  // This node's issue clock may yet catch up.
      continue;
    }
    if (backlog_keys_.contains(waiter.key)) {
      RIDGEWAY_COVER("shard.retransmission_dropped");  // The earlier attempt will be answered.
    } else if (context_.state.IsFenced(request_)) {
      RIDGEWAY_COVER("shard.write_fenced_on_leader");
      // A frame of one request came in a datagram, whose timeout is short.
      if (delay < kMaxFencedWriteDelay || encoded.size() < frame.size()) {
        responder_.Send(origin, request_, {.disposition = Disposition::kNotOwner});
      }
    } else if (IsOverloaded(request_)) {
      Answer(waiter, {Disposition::kOverloaded});
    } else if (!HasLogSpace(context_.node.space_level, request_.operation)) {
      RIDGEWAY_COVER("shard.write_waits_for_log_space");
      Answer(waiter, kWaitForSpaceResult);
    } else if (request_.operation == Operation::kRename) {
      StartRename(waiter, encoded);
    } else {
      ProposeRequest(waiter, encoded);
    }
  }
}

bool WriteService::StartsSubtreeTransaction(const Request& request) const {
  if (!MayNeedTransaction(request.operation) || IsRootPath(request.path)) return false;
  EntrySlot slot;
  context_.state.name_space.FindEntry(request.path, slot);
  return slot.is_delegated();
}

// `encoded` is `request_`.
void WriteService::ProposeRequest(const Waiter& waiter, std::string_view encoded) {
  Propose(waiter, encoded, /*refuse_on_conflict=*/false);
  if (StartsSubtreeTransaction(request_)) FlushBatch(raft::ProposalPriority::kUrgent);
}

void WriteService::StartRename(const Waiter& waiter, std::string_view encoded) {
  if (conflicts_.IsBlocked(request_.path))
    return EnqueueWaiter(waiter, encoded, std::nullopt, request_.path);
  if (!renames_.IsEligible(request_)) return ProposeRequest(waiter, encoded);
  const WriteKey key = waiter.key;
  // A retransmission replaces the first attempt, with whose intent its own prepare would conflict.
  if (!preparing_.insert_or_assign(key, Attempt{waiter, std::string(encoded)}).second) return;
  renames_.Prepare(request_, [this, key](const PreparedDestination& destination) {
    const Attempt attempt = std::move(preparing_.extract(key).mapped());
    Propose(attempt.waiter, attempt.encoded, /*refuse_on_conflict=*/false, destination);
  });
}

void WriteService::Propose(const Waiter& waiter, std::string_view encoded, bool refuse_on_conflict,
                           const PreparedDestination& destination) {
  const bool has_destination = destination.transaction != 0;
  if (batch_.size() >= kTargetBatchBytes ||
      refuse_on_conflict != batch_header_.refuse_on_conflict ||
      has_destination != batch_header_.has_destinations) {
    FlushBatch();
  }
  if (batch_.empty()) {
    batch_time_ = context_.loop.Now();
    batch_header_ = {
        {context_.node.time.GetWallTime(batch_time_).count(),
         context_.node.space_level != SpaceLevel::kAllWrites},
        refuse_on_conflict,
        static_cast<uint32_t>(
            (queue_delay_ + (GetLogDelay() < kMinBacklogDelay ? 0ns : GetLogDelay())) / 1ms),
        has_destination,
        context_.node.max_retry_bytes};
    AppendFixed(LogEntryKind::kWriteBatch, batch_);
    batch_header_.AppendTo(batch_);
    context_.group.OpenProposalBatch();
  }
  batch_.append(encoded);
  proposed_bytes_ += encoded.size();
  if (has_destination) destination.AppendTo(batch_);
  proposed_.emplace_back(waiter).proposed_at = batch_time_;
  if (GetLogDelay() >= kMinBacklogDelay) backlog_keys_.insert(waiter.key);
}

void WriteService::FlushBatch(raft::ProposalPriority priority) {
  // A refused proposal means that the leadership is ending, and RejectAll follows.
  if (!batch_.empty()) {
    (void)context_.group.Propose(CompressLogEntry(batch_, compressed_batch_), priority);
  }
  batch_.clear();
}

void WriteService::OnWriteApplied(const Request& request, std::string_view encoded,
                                  const AppliedWrite& applied) {
  RIDGEWAY_CHECK(!proposed_.empty() && proposed_.front().request_id == request.request_id);
  const Waiter& waiter = proposed_.front();
  proposed_bytes_ -= encoded.size();
  if (!backlog_keys_.empty()) backlog_keys_.erase(waiter.key);
  if (applied.result) {
    const WriteResult& result = *applied.result;
    RecordLatency(waiter);
    responder_.Send(
        waiter.origin, request,
        {.disposition = result.disposition, .error = result.error, .entry = result.entry},
        applied.partition);
  } else if (applied.conflict) {
    RIDGEWAY_COVER("shard.write_waits_for_lock");
    EnqueueWaiter(waiter, encoded, applied.conflict, request.path);
  } else {
    in_transaction_[applied.transaction] = waiter;
  }
  proposed_.pop_front();
}

void WriteService::EnqueueWaiter(Waiter waiter, std::string_view encoded,
                                 std::optional<Conflict> conflict, std::string_view path) {
  if (waiting_bytes_ >= kMaxWaitingBytes) return Answer(waiter, {Disposition::kOverloaded});
  waiting_bytes_ += sizeof(Waiter) + encoded.size();
  if (waiter.wait_deadline == TimePoint()) {
    waiter.wait_deadline = context_.loop.Now() + kMaxWaitTime;
  }
  auto resume = [this, position = waiters_.insert(waiters_.end(), waiter),
                 encoded = std::string(encoded)](bool timed_out) {
    Propose(*position, encoded, /*refuse_on_conflict=*/timed_out);
    waiters_.erase(position);
    waiting_bytes_ -= sizeof(Waiter) + encoded.size();
  };
  if (conflict) {
    conflicts_.Wait(std::move(*conflict), waiter.wait_deadline, std::move(resume));
  } else {
    conflicts_.WaitForBarrier(path, waiter.wait_deadline, std::move(resume));
  }
}

void WriteService::OnTransactionDecided(uint64_t number, const WriteResult& result) {
  const auto node = in_transaction_.extract(number);
  if (!node) return;
  RecordLatency(node.mapped());
  Answer(node.mapped(), result);
}

void WriteService::RecordLatency(const Waiter& waiter) {
  if (waiter.sampled_arrival == TimePoint()) return;
  context_.metrics.write_latency.Record(context_.loop.Now() - waiter.sampled_arrival);
}

void WriteService::Answer(const Waiter& waiter, const WriteResult& result) {
  responder_.Send(
      waiter.origin, {.request_id = waiter.request_id},
      {.disposition = result.disposition, .error = result.error, .entry = result.entry});
}

void WriteService::RejectAll() {
  for (const Waiter& waiter : proposed_) Answer(waiter, {Disposition::kNotLeader});
  for (const Waiter& waiter : waiters_) Answer(waiter, {Disposition::kNotLeader});
  for (const auto& [number, waiter] : in_transaction_) Answer(waiter, {Disposition::kNotLeader});
  for (const auto& [key, attempt] : preparing_) Answer(attempt.waiter, {Disposition::kNotLeader});
}

}  // namespace ridgeway
