#include "node/read_relay/hot_reads.h"

#include "node/control/frame_replies.h"

namespace ridgeway {

bool HotReads::RelayFrame(ShardId shard, const ClientOrigin& origin, std::string_view frame,
                          TimePoint arrival) {
  if (!relay_.HandleFrame(shard, origin, frame, arrival)) return false;
  monitor_.ObserveFrame(shard, frame, arrival);
  return true;
}

void HotReads::HandleMessage(NodeId sender, const Address& sender_address,
                             std::string_view message) {
  ByteReader reader(message);
  const auto type = reader.ReadFixed<HotReadMessage>();
  if (type != HotReadMessage::kBatch && type != HotReadMessage::kBatchReply) {
    return monitor_.HandleMessage(sender, type, reader);
  }
  const auto shard = static_cast<ShardId>(reader.ReadBoundedVarint(kMaxShard));
  const uint64_t batch_id = reader.ReadVarint();
  const BatchKind kind = BatchKind::Decode(reader);
  std::string_view frame = reader.remaining();
  if (frame.empty()) return;
  if (type == HotReadMessage::kBatchReply) {
    return relay_.HandleBatchReply(sender, shard, batch_id, kind, frame);
  }
  // The relay would pass a refusal on. It sends fewer batches to a silent replica.
  if (history_check_.ReplicaLacksEntry(shard, RemoveFramePrefix(frame)) || frame.empty()) return;
  const ClientOrigin origin = port_.CreateOrigin({sender, shard, batch_id, kind}, sender_address);
  if (Replica* replica = replicas_.FindReplica(shard))
    return replica->HandleReadBatch(origin, frame, kind.is_scan);
  ReplyToEachRequest(port_, origin, frame, {.disposition = Disposition::kNotLeader});
}

HotReadMetrics HotReads::GetMetrics() const {
  HotReadMetrics metrics = metrics_;
  metrics.published_plan_count = monitor_.GetPublishedPlanCount();
  metrics.hot_shard_count = monitor_.CountHotShards();
  return metrics;
}

}  // namespace ridgeway
