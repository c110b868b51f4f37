#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <vector>

#include "controller/partition_executor.h"
#include "node/cluster_map/map_copy.h"
#include "node/local_replicas.h"
#include "protocol/control.pb.h"

namespace ridgeway {

// Serves the control requests of the change feed. A read that waits polls its replica, so applying
// an entry never involves a reader.
class ChangeFeedService {
 public:
  using Callback = absl::AnyInvocable<void(const Result<pb::ControlReply>&)>;

  struct Dependencies {
    const MapCopy& copy;
    PartitionExecutor& executor;
    const LocalReplicas& replicas;
    uint64_t cluster_id = 0;
  };

  ChangeFeedService(EventLoop& loop, const Dependencies& dependencies)
      : loop_(loop), dependencies_(dependencies), poll_timer_(loop) {}

  // The requests that arrive during one cut share the next, since the shards pace the cuts.
  void GetCursor(Duration timeout, Callback done);
  void ReadChanges(const pb::ReadChangesRequest& request, Duration timeout, Callback done);

 private:
  struct Read {
    pb::ReadChangesRequest request;
    TimePoint wait_end;
    TimePoint deadline;
    Callback done;
    // The replica that had each entry which was committed before the request.
    const Replica* confirmed_replica = nullptr;
  };

  void BeginCursorCut();
  Result<pb::ControlReply> LocateShard(ShardId shard) const;

  // Returns nothing while `read` must wait.
  std::optional<Result<pb::ControlReply>> TryAnswer(const Read& read) const;
  void CompleteIfReady(uint64_t read_id);
  void PollReads();

  EventLoop& loop_;
  const Dependencies dependencies_;
  std::vector<Callback> waiting_cursor_requests_;  // For the next cut.
  Duration cursor_timeout_{};                      // The longest of theirs.
  bool has_cursor_cut_ = false;
  std::map<uint64_t, Read> reads_;
  uint64_t last_read_id_ = 0;
  Timer poll_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
