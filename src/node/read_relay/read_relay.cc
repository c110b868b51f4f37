#include "node/read_relay/read_relay.h"

#include "base/coverage.h"
#include "protocol/request_id.h"
#include "shard/serving/request_check.h"

namespace ridgeway {
namespace {

constexpr Duration kSweepInterval = 500ms;

}  // namespace

bool ReadRelay::HandleFrame(ShardId shard, const ClientOrigin& origin, std::string_view frame,
                            TimePoint arrival) {
  if (frame.size() > kMaxRequestFrameBytes || shard < kFirstShard ||
      shard > context_.cluster.map().GetShardCount() ||
      (origin.connection_id != 0 && port_.IsCongested(origin))) {
    return false;
  }
  ByteReader reader(frame);
  Request request;
  Status status = DecodeShardRequest(reader, /*is_write=*/false, request);
  if (!status.ok()) return false;
  // An idle client may have missed the shard's plan, so it sends a hedge to any node.
  if (!request.allows_relay) {
    const ReadPlan* const plan = context_.cluster.GetHotShards().FindPlan(shard);
    const bool has_relays = plan != nullptr && plan->targets.size() > plan->follower_count;
    if (!has_relays || !IsRetryId(request.request_id)) return false;
  }
  const TimePoint now = context_.loop.Now();
  RelayQueue& queue =
      GetQueue(shard, {request.operation != Operation::kLookup,
                       origin.GetForwardedVersion(context_.cluster.GetFeatureVersion())});
  const Duration delay = now - arrival + queue.GetBacklogDelay(now);
  if (!origin.bypasses_flood) admission_.ObserveFrame(frame, now, delay);
  const bool is_shed = queue.GetBacklogDelay(now) > GetMaxReadDelay(request);
  while (true) {
    if (status.ok()) status = CheckRequest(*origin.principal, request);
    if (!status.ok()) {
      replies_.Send(origin, request, {.error = status.code(), .payload = status.message()});
    } else if (IsTrashPath(request.path)) {
      // Only a replica can filter a listing of the trash by the client's grants.
      replies_.Send(origin, request, {.disposition = Disposition::kNotLeader});
    } else if (is_shed || queue.IsFull()) {
      RIDGEWAY_COVER("relay.read_refused");
      ++context_.metrics.dropped_read_count;
      replies_.Send(origin, request,
                    {.disposition = Disposition::kOverloaded,
                     .retry_after_us = admission_.GenerateRetryAfterUs()});
    } else {
      queue.AddRequest(origin, request);
    }
    if (reader.empty()) return true;
    status = DecodeShardRequest(reader, /*is_write=*/false, request);
  }
}

void ReadRelay::HandleBatchReply(NodeId replica, ShardId shard, uint64_t batch_id, BatchKind kind,
                                 std::string_view frame) {
  const auto queue = queues_.find({shard, kind});
  if (queue != queues_.end()) queue->second.HandleReply(replica, batch_id, frame);
}

RelayQueue& ReadRelay::GetQueue(ShardId shard, BatchKind kind) {
  if (!sweep_timer_.IsRunning()) ScheduleSweep();
  return queues_.try_emplace({shard, kind}, context_, shard, kind).first->second;
}

void ReadRelay::ScheduleSweep() {
  sweep_timer_.Start(kSweepInterval, [this] {
    for (auto queue = queues_.begin(); queue != queues_.end();) {
      queue = queue->second.Sweep() ? std::next(queue) : queues_.erase(queue);
    }
    if (!queues_.empty()) ScheduleSweep();
  });
}

}  // namespace ridgeway
