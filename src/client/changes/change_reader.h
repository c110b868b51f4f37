#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/changes/change_merger.h"
#include "client/client_core.h"

namespace ridgeway {

// Fetches each shard's records from its replicas, and delivers them in batches. Between two calls
// it keeps the records and requests that it has, so a loop over ReadChanges fetches each record
// once.
//
// A call does not end at its first change. It first reads each shard up to the end that the shard
// reports in the current *survey*, so neither a backlog nor an expiry stays hidden behind the
// changes of another shard.
class ChangeReader : public std::enable_shared_from_this<ChangeReader> {
 public:
  ChangeReader(ClientCore& core, const pb::ChangeCursor& cursor)
      : core_(core), merger_(cursor), timer_(core.loop()) {}

  bool is_busy() const { return call_.has_value(); }

  // The cursor from which it can continue. Empty while it is busy, and after an error.
  const std::string& cursor() const { return cursor_; }

  // Requires that it is not busy, and that `options` are valid and canonical.
  void ReadChanges(ReadChangesOptions options, ResultCallback<ChangeBatch> done);

 private:
  struct PendingCall {
    ReadChangesOptions options;
    ResultCallback<ChangeBatch> done;
    AbandonmentFlag abandonment;
    std::vector<Change> changes;
    bool has_started = false;
    // After the wait, the call only reads up to each shard's Source::confirmed_end.
    bool is_finishing = false;
    bool has_progressed = false;  // Since the last CheckProgress.
  };

  struct Source {
    explicit Source(EventLoop& loop) : timer(loop) {}

    std::vector<Address> replicas;  // The leader was first. Empty if they must be located.
    size_t replica_index = 0;
    size_t failure_count = 0;  // Since the last records or empty reply.
    Status failure;            // cursor_expired outranks any other error.
    bool needs_records = false;
    uint64_t request_number = 0;  // Of the request in flight, or 0.
    TimePoint next_request_time;
    TimePoint request_time;
    bool is_long_poll = false;     // The last request may wait for a record.
    bool can_confirm_end = false;  // The last request was sent after the last StartFinishing.
    bool has_answered = false;     // With records or an empty reply, at any time.
    bool is_unreachable = false;   // Each replica has failed since the last such answer.
    std::optional<uint64_t> surveyed_end;
    std::optional<uint64_t> confirmed_end;
    Timer timer;
  };

  void Advance();
  void StartSurvey();
  void StartFinishing();
  void CheckProgress();
  bool HasEnoughChanges() const;
  bool MustWaitForShard(ShardId shard, const Source& source) const;
  bool HasReachedConfirmedEnds() const;
  void CompleteCall(const Status& status);

  void ScheduleRequest(ShardId shard);
  void SendRequest(ShardId shard);
  void HandleReply(Source& source, const pb::ReadChangesRequest& request,
                   pb::ReadChangesReply& reply);
  void HandleError(Source& source, const Status& error);

  ClientCore& core_;
  ChangeMerger merger_;
  std::map<ShardId, Source> sources_;
  std::optional<PendingCall> call_;
  std::string cursor_;
  Status final_error_;
  uint64_t last_request_number_ = 0;
  TimePoint next_survey_time_;
  Timer timer_;
};

}  // namespace ridgeway
