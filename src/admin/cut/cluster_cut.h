#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "admin/cut/pinned_cut.h"
#include "base/ids.h"
#include "protocol/audit.pb.h"
#include "ridgeway/async_client.h"

namespace ridgeway {

// A consistent cut of the shards, and connections to the replicas that hold its parts. While
// WaitForReplies runs, it keeps the cut pinned on those replicas and detects their failures. For
// one thread at a time.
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

  // The replicas of each shard for which Begin waits up to the client's timeout.
  enum class AwaitedReplicas : uint8_t { kMajority, kAll };

  // A part reader shares the cut with its owner, and gets the prefixes of the partitions.
  enum class Role : uint8_t { kOwner, kPartReader };

  // See PinAllShards and PinSubtree. Both also fail with unavailable if no replica of a shard holds
  // the cut.
  static Result<std::unique_ptr<ClusterCut>> Begin(
      Session& session, const ShardFilter& is_selected = nullptr,
      AwaitedReplicas awaited = AwaitedReplicas::kMajority);
  static Result<std::unique_ptr<ClusterCut>> BeginSubtree(Session& session,
                                                          const std::string& subtree_path,
                                                          bool includes_trash);

  // Connects to the replicas of `pinned`. Follow it with CheckShardsAreReadable.
  static Result<std::unique_ptr<ClusterCut>> Open(
      const ClientConfig& config, PinnedCut pinned,
      AwaitedReplicas awaited = AwaitedReplicas::kMajority, Role role = Role::kOwner);

  ~ClusterCut();  // Calls Release.

  // The owner releases the cut on the replicas. No request may follow.
  void Release();

  // Returns true if all replicas of a shard but one have failed.
  bool DependsOnOneReplica() const;

  const PinnedCut& pinned() const { return pinned_; }
  uint64_t cluster_id() const { return pinned_.cluster_id; }
  uint64_t hash_seed() const { return hash_seed_; }  // 0 from a node of release 0.2.0.

  // By id. A cut of all shards has each from kFirstShard.
  std::vector<Shard>& shards() { return shards_; }

  Status CheckShardsAreReadable() const;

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

  // Returns when a request has ended. Requires a pending one.
  void WaitForReply();

  // Keeps the cut pinned while nothing waits for replies. Call it about twice a second.
  void KeepAlive();

 private:
  struct PendingRequest {
    Replica* replica;
    ReplyCallback done;
  };

  ClusterCut(std::unique_ptr<ClientContext> context, Duration timeout, PinnedCut pinned, Role role)
      : context_(std::move(context)), timeout_(timeout), pinned_(std::move(pinned)), role_(role) {}

  void AddShard(const pb::BeginScanReply::Shard& pinned, const ClientConfig& config);
  Status Connect(const pb::ReplicaLocation& replica, ClientConfig config);
  void DescribeShards(AwaitedReplicas awaited);
  void StartMinorityTimeout(Shard& shard);
  bool IsMissingOnAnyReplica() const;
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
  const PinnedCut pinned_;
  const Role role_;
  std::map<NodeId, std::unique_ptr<AsyncClient>> clients_;
  uint64_t hash_seed_ = 0;
  std::vector<Shard> shards_;
  std::map<uint64_t, PendingRequest> pending_requests_;
  uint64_t last_request_id_ = 0;
  bool is_released_ = false;
};

}  // namespace ridgeway
