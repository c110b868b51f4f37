#include "node/control/change_feed_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "protocol/change_cursor.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxWaitTime = 1s;
// Its copies and its encryption take the event loop about 100 us.
constexpr size_t kMaxReplyBytes = 128 << 10;
constexpr size_t kMaxWaitingCursorRequestCount = 4096;

Status MakeExpiryError(const pb::ReadChangesRequest& request, const ChangeBuffer& changes) {
  return Status(ErrorCode::kCursorExpired,
                changes.epoch() != request.epoch()
                    ? "the change feed was disabled after the cursor was taken, or the cluster "
                      "continues from an older copy"
                    : fmt::format("shard {} no longer has the changes after the cursor: later ones "
                                  "have overwritten them, or it was restarted, recovered or "
                                  "restored from an older copy",
                                  request.shard()));
}

Result<pb::ControlReply> MakeCursorReply(const Result<pb::ShardAdminReply>& cut,
                                         uint64_t cluster_id) {
  if (!cut.ok()) return cut.status();
  if (cut->error() != 0) {
    return AddContext("cannot pin a consistent cut",
                      Status(static_cast<ErrorCode>(cut->error()), cut->message()));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(cursor, CompleteChangeCursor(cut->change_cursor(), cluster_id));
  pb::ControlReply reply;
  *reply.mutable_change_cursor() = std::move(cursor);
  return reply;
}

}  // namespace

void ChangeFeedService::GetCursor(Duration timeout, Callback done) {
  if (const Status status = CheckFeatureVersion(dependencies_.copy.GetFeatureVersion(),
                                                kChangeFeedFeatureVersion, "the change feed");
      !status.ok()) {
    return done(status);
  }
  if (waiting_cursor_requests_.size() >= kMaxWaitingCursorRequestCount)
    return done(Status(ErrorCode::kUnavailable, "too many requests wait for a cursor"));
  waiting_cursor_requests_.push_back(std::move(done));
  cursor_timeout_ = std::max(cursor_timeout_, timeout);
  BeginCursorCut();
}

void ChangeFeedService::BeginCursorCut() {
  if (has_cursor_cut_ || waiting_cursor_requests_.empty()) return;
  has_cursor_cut_ = true;
  pb::ShardAdminRequest request;
  request.mutable_begin_cut()->set_shard_count(dependencies_.copy.GetShardCount());
  request.mutable_begin_cut()->set_keeps_no_image(true);
  // With an owner, the cuts of all nodes wait in one paced queue.
  request.mutable_begin_cut()->set_scan_owner("");
  auto on_reply = [this, callbacks = std::exchange(waiting_cursor_requests_, {})](
                      const Result<pb::ShardAdminReply>& cut) mutable {
    const Result<pb::ControlReply> reply = MakeCursorReply(cut, dependencies_.cluster_id);
    for (Callback& done : callbacks) done(reply);
    has_cursor_cut_ = false;
    BeginCursorCut();
  };
  dependencies_.executor.CallShard(kFirstShard, request, std::exchange(cursor_timeout_, {}),
                                   guard_.Wrap(std::move(on_reply)));
}

void ChangeFeedService::ReadChanges(const pb::ReadChangesRequest& request, Duration timeout,
                                    Callback done) {
  if (request.cluster_id() != dependencies_.cluster_id)
    return done(Status(ErrorCode::kCursorExpired, "the cursor is from another cluster"));
  if (request.only_locates()) return done(LocateShard(request.shard()));
  const TimePoint now = loop_.Now();
  Read read{request, now + std::min<Duration>(request.wait_ms() * 1ms, kMaxWaitTime),
            now + std::min(timeout, 2 * kMaxWaitTime), std::move(done)};
  if (const auto answer = TryAnswer(read)) return read.done(*answer);
  const uint64_t read_id = ++last_read_id_;
  reads_.emplace(read_id, std::move(read));
  if (!poll_timer_.IsRunning()) poll_timer_.Start(kPollInterval, [this] { PollReads(); });
  Replica* const replica = dependencies_.replicas.FindReplica(request.shard());
  replica->ConfirmRead(guard_.Wrap([this, read_id, replica](bool is_confirmed) {
    const auto read = reads_.find(read_id);
    if (read == reads_.end()) return;
    if (is_confirmed) {
      read->second.confirmed_replica = replica;
    } else {
      read->second.deadline = loop_.Now();
    }
    CompleteIfReady(read_id);
  }));
}

Result<pb::ControlReply> ChangeFeedService::LocateShard(ShardId shard) const {
  pb::RouteUpdate update;
  if (shard >= kFirstShard && shard <= dependencies_.copy.GetShardCount())
    dependencies_.copy.AddLocations(shard, update);
  if (update.groups().empty())
    return Status(ErrorCode::kUnavailable, fmt::format("this node does not know shard {}", shard));
  pb::ControlReply reply;
  *reply.mutable_changes()->mutable_location() = update.groups(0);
  return reply;
}

// Any replica's records are committed. But only a confirmed one knows that it lacks none.
std::optional<Result<pb::ControlReply>> ChangeFeedService::TryAnswer(const Read& read) const {
  const pb::ReadChangesRequest& request = read.request;
  const Replica* const replica = dependencies_.replicas.FindReplica(request.shard());
  if (replica == nullptr) return LocateShard(request.shard());
  const ChangeBuffer& changes = replica->state().changes;
  const bool is_confirmed = read.confirmed_replica == replica;
  const bool has_position =
      changes.epoch() == request.epoch() && changes.HasRecordsFrom(request.sequence());
  const std::optional<uint64_t> history_hash =
      has_position ? changes.ComputeHistoryHash(request.sequence()) : std::nullopt;
  const bool is_valid =
      has_position && (!request.has_history_hash() || history_hash == request.history_hash());
  if (is_confirmed && !is_valid) return MakeExpiryError(request, changes);
  const bool has_records = is_valid && request.sequence() < changes.next_sequence();
  if (is_confirmed ? has_records || loop_.Now() >= read.wait_end
                   : has_records && !request.needs_confirmation()) {
    pb::ControlReply reply;
    *reply.mutable_changes() = changes.ReadRecords(request.sequence(), kMaxReplyBytes);
    if (history_hash) reply.mutable_changes()->set_history_hash(*history_hash);
    return reply;
  }
  if (loop_.Now() < read.deadline) return std::nullopt;
  return Status(ErrorCode::kUnavailable,
                fmt::format("its replica of shard {} cannot reach a leader", request.shard()));
}

void ChangeFeedService::CompleteIfReady(uint64_t read_id) {
  if (const auto answer = TryAnswer(reads_.at(read_id)))
    reads_.extract(read_id).mapped().done(*answer);
}

void ChangeFeedService::PollReads() {
  for (auto read = reads_.begin(); read != reads_.end();) CompleteIfReady(read++->first);
  if (!reads_.empty()) poll_timer_.Start(kPollInterval, [this] { PollReads(); });
}

}  // namespace ridgeway
