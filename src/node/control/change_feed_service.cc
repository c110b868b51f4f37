#include "node/control/change_feed_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "protocol/change_cursor.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kMaxWaitTime = 1s;
// Its copies and its encryption take the event loop about 100 us.
constexpr size_t kMaxReplyBytes = 128 << 10;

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

}  // namespace

void ChangeFeedService::GetCursor(Duration timeout, Callback done) {
  const ShardId shard_count = dependencies_.copy.GetShardCount();
  if (const Status status = CheckFeatureVersion(dependencies_.copy.GetFeatureVersion(),
                                                kChangeFeedFeatureVersion, "the change feed");
      !status.ok()) {
    return done(status);
  }
  pb::ShardAdminRequest request;
  request.mutable_begin_cut()->set_shard_count(shard_count);
  request.mutable_begin_cut()->set_keeps_no_image(true);
  // With an owner, the cuts of all requests wait in one paced queue.
  request.mutable_begin_cut()->set_scan_owner("");
  auto on_reply = [cluster_id = dependencies_.cluster_id,
                   done = std::move(done)](const Result<pb::ShardAdminReply>& result) mutable {
    if (!result.ok()) return done(result.status());
    if (result->error() != 0) {
      return done(AddContext("cannot pin a consistent cut",
                             Status(static_cast<ErrorCode>(result->error()), result->message())));
    }
    Result<pb::ChangeCursor> cursor = CompleteChangeCursor(result->change_cursor(), cluster_id);
    if (!cursor.ok()) return done(cursor.status());
    pb::ControlReply reply;
    *reply.mutable_change_cursor() = *std::move(cursor);
    done(std::move(reply));
  };
  dependencies_.executor.CallShard(kFirstShard, request, timeout, std::move(on_reply));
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
