#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "cli/session.h"
#include "protocol/audit.pb.h"
#include "ridgeway/async_client.h"

namespace ridgeway {

inline bool IsShardServing(const pb::GroupStatus& shard) {
  return shard.leader() != kNoNode && !shard.summary().is_offline();
}

// A consistent cut of the shards, and connections to the replicas that hold its parts. While
// WaitForReplies runs, it keeps the cut pinned on those replicas and detects their failures. For
// one thread.
class ClusterCut {
 public:
  struct Replica {
    ShardId shard = 0;
    NodeId node = 0;
    uint64_t cut_id = 0;
    Status failure;  // Set once the replica is unreachable or does not hold the cut.
    bool has_described_cut = false;
  };

  struct Shard {
    ShardId id = 0;
    bool is_skipped = false;
    std::vector<Replica> replicas;  // The leader is last. A skipped shard has none.
    std::vector<pb::Route> partitions;
    pb::IdUsage ids;
    bool has_quotas = false;
    uint64_t log_index = 0;  // Of the entry that pinned the cut.
  };

  using ReplyCallback = std::function<void(Result<pb::CutReply>)>;
  using AuditCallback = std::function<void(pb::ShardAudit)>;

  using ShardFilter = std::function<bool(const pb::GroupStatus&)>;

  // The replicas of each shard for which Begin waits up to the client's timeout.
  enum class AwaitedReplicas : uint8_t { kMajority, kAll };

  // Fails with unavailable unless every shard serves, and has a replica that holds the cut. With
  // `is_selected`, it skips the other shards, and also accepts a selected one that is offline.
  static Result<std::unique_ptr<ClusterCut>> Begin(
      Session& session, const ShardFilter& is_selected = nullptr,
      AwaitedReplicas awaited = AwaitedReplicas::kMajority);

  // Releases the cut on the replicas.
  ~ClusterCut();

  uint64_t cluster_id() const { return cluster_id_; }

  // By id, from kFirstShard.
  std::vector<Shard>& shards() { return shards_; }

  // Returns the error for a shard all of whose replicas have failed.
  static Status MakeUnreadableError(const Shard& shard);

  // Requires that `replica` has not failed. `done` runs inside WaitForReplies. If it receives an
  // error, Replica::failure is set.
  void SendRequest(Replica& replica, pb::CutRequest request, ReplyCallback done);

  // Like SendRequest, but reads all parts of the replica's audit. `done` runs only after a success.
  void RequestAudit(Replica& replica, AuditCallback done) {
    RequestAuditPart(replica, {}, std::move(done));
  }

  // Sets Replica::failure to corruption for each failed replica that lacks the cut although it has
  // applied its log entry.
  void DetectDivergedReplicas();

  // Returns when no request is pending. Callbacks may send further requests.
  void WaitForReplies();

 private:
  struct PendingRequest {
    Replica* replica;
    ReplyCallback done;
  };

  ClusterCut(std::unique_ptr<ClientContext> context, Duration timeout)
      : context_(std::move(context)), timeout_(timeout) {}

  static Result<std::unique_ptr<ClusterCut>> PinAndDescribe(Session& session,
                                                            const ShardFilter& is_selected,
                                                            AwaitedReplicas awaited);

  void AddShard(const pb::StatusReply& status, const pb::GroupStatus& group, uint64_t cut_id,
                const ClientConfig& config);
  Status Connect(const pb::StatusReply& status, NodeId node_id, ClientConfig config);
  void DescribeShards(AwaitedReplicas awaited);
  void StartMinorityTimeout(Shard& shard);
  bool IsMissingOnAnyReplica() const;
  Status CheckShardsAreReadable() const;
  void RequestAuditPart(Replica& replica, std::string received, AuditCallback done);
  void SendWithTimeout(Replica& replica, pb::CutRequest request, Duration timeout,
                       ReplyCallback done);
  void Transmit(Replica& replica, pb::CutRequest request, Duration timeout,
                ResultCallback<pb::ControlReply> done);
  void CompleteRequest(uint64_t request_id, Result<pb::CutReply> result);
  void FailReplica(Replica& replica, const Status& cause);
  void ScheduleKeepAlive(Replica& replica);

  std::unique_ptr<ClientContext> context_;
  const Duration timeout_;
  std::map<NodeId, std::unique_ptr<AsyncClient>> clients_;
  uint64_t cluster_id_ = 0;
  std::vector<Shard> shards_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  uint64_t last_request_id_ = 0;
};

}  // namespace ridgeway
