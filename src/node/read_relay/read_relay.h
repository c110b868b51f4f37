#pragma once

#include <map>

#include "node/read_relay/relay_queue.h"

namespace ridgeway {

// Serves reads of the shards of which the node has no replica, through batches to their replicas.
class ReadRelay {
 public:
  ReadRelay(EventLoop& loop, ClientPort& port, PeerMessenger& messenger, const MapCopy& cluster,
            uint64_t hash_seed, HotReadMetrics& metrics, size_t max_bytes_per_queue)
      : port_(port),
        replies_(loop, port, cluster),
        admission_(loop),
        context_{loop,       messenger, cluster,   replies_,
                 admission_, metrics,   hash_seed, max_bytes_per_queue},
        sweep_timer_(loop) {}

  // Returns false, and does nothing, unless `frame` starts with a read that allows a relay, or
  // with the retry of a read of a hot shard.
  bool HandleFrame(ShardId shard, const ClientOrigin& origin, std::string_view frame,
                   TimePoint arrival);

  void HandleBatchReply(NodeId replica, ShardId shard, uint64_t batch_id, BatchKind kind,
                        std::string_view frame);

 private:
  RelayQueue& GetQueue(ShardId shard, BatchKind kind);
  void ScheduleSweep();

  ClientPort& port_;
  ReplySender replies_;
  Admission admission_;
  RelayQueue::Context context_;
  std::map<std::pair<ShardId, BatchKind>, RelayQueue> queues_;
  Timer sweep_timer_;
};

}  // namespace ridgeway
