#pragma once

#include "node/client_history_check.h"
#include "node/read_relay/batch_reply_port.h"
#include "node/read_relay/hot_shard_monitor.h"
#include "node/read_relay/read_relay.h"

namespace ridgeway {

// The parts of a node that spread the reads of hot shards. See docs/hot-reads.md.
class HotReads {
 public:
  HotReads(EventLoop& loop, BatchReplyPort& port, PeerMessenger& messenger, MapCopy& cluster,
           LocalReplicas& replicas, ClientHistoryCheck& history_check, uint64_t hash_seed,
           double hot_read_rate)
      : port_(port),
        replicas_(replicas),
        history_check_(history_check),
        relay_(loop, port, messenger, cluster, hash_seed, metrics_,
               GetRequestQueueBytes(replicas.memory_limit_bytes())),
        monitor_(loop, messenger, cluster, replicas, hot_read_rate) {}

  // For a client frame that a local replica serves.
  void ObserveFrame(ShardId shard, std::string_view frame, TimePoint arrival) {
    monitor_.ObserveFrame(shard, frame, arrival);
  }

  // For any other client frame. Returns false if it is not for a relay.
  bool RelayFrame(ShardId shard, const ClientOrigin& origin, std::string_view frame,
                  TimePoint arrival);

  void HandleMessage(NodeId sender, const Address& sender_address, std::string_view message);

  void OnLeadershipAcquired(ShardId shard) { monitor_.OnLeadershipAcquired(shard); }

  HotReadMetrics GetMetrics() const;

 private:
  BatchReplyPort& port_;
  LocalReplicas& replicas_;
  ClientHistoryCheck& history_check_;
  HotReadMetrics metrics_;
  ReadRelay relay_;
  HotShardMonitor monitor_;
};

}  // namespace ridgeway
