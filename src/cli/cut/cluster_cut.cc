#include "cli/cut/cluster_cut.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "cli/environment.h"
#include "cli/node_client.h"
#include "client/control.h"
#include "protocol/message_parts.h"

namespace ridgeway {
namespace {

constexpr Duration kBeginTimeout = 30s;
// Each attempt delays writes, so attempts are far apart compared with their duration.
constexpr Duration kMinBeginInterval = 100ms;
constexpr Duration kMaxBeginInterval = 2s;
// In a large cluster a coordinator's first attempts time out while it connects to every shard.
constexpr size_t kAttemptsPerCoordinator = 6;
// A shard with stalled disks keeps its leader, but counts as leaderless after this many attempts.
constexpr size_t kMaxSilentAttemptCount = 5;
constexpr Duration kKeepAliveInterval = 1s;
// A replica holds few cuts, and replaces those of killed commands after three missed keep-alives.
constexpr int kMaxPinCount = 6;
// Runs from the reply of a shard's majority. A replica that is cut off from its leader gets no cut.
constexpr Duration kMinorityTimeout = 1s;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kComparisonTimeout = 3s;
// An audit may take minutes. It is the keep-alive requests that detect a failed replica.
constexpr Duration kRequestTimeout = 1h;

struct PinnedCut {
  pb::StatusReply status;
  std::map<ShardId, uint64_t> cut_ids;  // Of the selected shards.
};

// If the coordinator does not answer, advances `attempt_index` to its last attempt.
Result<PinnedCut> TryPinCut(Session& session, const ClusterCut::ShardFilter& is_selected,
                            size_t& attempt_index,
                            std::map<ShardId, size_t>& silent_attempt_counts) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  if (status.shards().empty()) return Status(ErrorCode::kUnavailable, "the cluster has no shards");
  PinnedCut cut{std::move(status)};
  pb::ControlRequest request;
  pb::BeginCutRequest& begin = *request.mutable_relay()->mutable_request()->mutable_begin_cut();
  begin.set_shard_count(cut.status.shards_size());
  std::vector<ShardId> pinned_shards;
  for (pb::GroupStatus& shard : *cut.status.mutable_shards()) {
    if (is_selected && silent_attempt_counts[shard.id()] >= kMaxSilentAttemptCount)
      shard.clear_leader();
    if (is_selected && !is_selected(shard)) {
      begin.add_skipped_shards(shard.id());
    } else if (IsShardServing(shard)) {
      pinned_shards.push_back(shard.id());
    } else if (is_selected && shard.summary().is_offline()) {
      begin.add_skipped_shards(shard.id());
      cut.cut_ids[shard.id()] = 0;  // Its present state, which only a recovery changes.
    } else {
      return Status(
          ErrorCode::kUnavailable,
          fmt::format("shard {} {}", shard.id(),
                      shard.leader() == kNoNode ? "has no leader" : "is being recovered"));
    }
  }
  if (pinned_shards.empty()) {
    if (cut.cut_ids.empty()) return Status(ErrorCode::kUnavailable, "no shard has a leader");
    return cut;
  }
  request.mutable_relay()->set_shard(
      pinned_shards[attempt_index / kAttemptsPerCoordinator % pinned_shards.size()]);
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const Result<pb::ControlReply> reply =
      SendControlRequest(*client, request, session.GetTimeout(kBeginTimeout) / 3);
  if (!reply.ok()) {
    attempt_index += kAttemptsPerCoordinator - 1 - attempt_index % kAttemptsPerCoordinator;
    return reply.status();
  }
  const pb::ShardAdminReply& result = reply->relay();
  for (const ShardId shard : result.silent_shards()) ++silent_attempt_counts[shard];
  if (result.error() != 0) return Status(static_cast<ErrorCode>(result.error()), result.message());
  if (result.cut_ids_size() != std::ssize(pinned_shards)) {
    return Status(ErrorCode::kUnavailable, "a shard was added during the cut");
  }
  for (int index = 0; index < result.cut_ids_size(); ++index) {
    cut.cut_ids[pinned_shards[index]] = result.cut_ids(index);
  }
  return cut;
}

Result<PinnedCut> PinCut(Session& session, const ClusterCut::ShardFilter& is_selected) {
  const TimePoint deadline = GetEnvironment().Now() + session.GetTimeout(kBeginTimeout);
  Duration interval = kMinBeginInterval;
  std::map<ShardId, size_t> silent_attempt_counts;
  for (size_t attempt_index = 0;; ++attempt_index) {
    Result<PinnedCut> cut = TryPinCut(session, is_selected, attempt_index, silent_attempt_counts);
    if (cut.ok()) return cut;
    if (cut.code() != ErrorCode::kUnavailable || GetEnvironment().Now() + interval > deadline) {
      return AddContext("cannot pin a consistent cut", cut.status());
    }
    GetEnvironment().Sleep(interval);
    interval = std::min(2 * interval, kMaxBeginInterval);
  }
}

}  // namespace

Result<std::unique_ptr<ClusterCut>> ClusterCut::Begin(Session& session,
                                                      const ShardFilter& is_selected,
                                                      AwaitedReplicas awaited) {
  for (int attempt_count = 1;; ++attempt_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(cut, PinAndDescribe(session, is_selected, awaited));
    if (!cut->IsMissingOnAnyReplica() || attempt_count == kMaxPinCount) {
      RIDGEWAY_RETURN_IF_ERROR(cut->CheckShardsAreReadable());
      return std::move(cut);
    }
    cut.reset();
    GetEnvironment().Sleep(kKeepAliveInterval);
  }
}

bool ClusterCut::IsMissingOnAnyReplica() const {
  const auto get_code = [](const Replica& replica) { return replica.failure.code(); };
  return std::ranges::any_of(shards_, [&](const Shard& shard) {
    return std::ranges::count(shard.replicas, ErrorCode::kNotFound, get_code) > 0;
  });
}

Result<std::unique_ptr<ClusterCut>> ClusterCut::PinAndDescribe(Session& session,
                                                               const ShardFilter& is_selected,
                                                               AwaitedReplicas awaited) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  RIDGEWAY_ASSIGN_OR_RETURN(pinned, PinCut(session, is_selected));
  std::unique_ptr<ClusterCut> cut(new ClusterCut(std::move(context), config.timeout));
  cut->cluster_id_ = pinned.status.cluster_id();
  for (const pb::GroupStatus& shard : pinned.status.shards()) {
    if (pinned.cut_ids.contains(shard.id())) {
      cut->AddShard(pinned.status, shard, pinned.cut_ids[shard.id()], config);
    } else {
      cut->shards_.push_back({.id = shard.id(), .is_skipped = true});
    }
  }
  cut->DescribeShards(awaited);
  return cut;
}

ClusterCut::~ClusterCut() {
  pb::CutRequest request;
  request.set_release(true);
  for (Shard& shard : shards_) {
    for (Replica& replica : shard.replicas) {
      if (replica.failure.ok())
        SendWithTimeout(replica, request, kReleaseTimeout, [](const auto&) {});
    }
  }
  WaitForReplies();
}

void ClusterCut::AddShard(const pb::StatusReply& status, const pb::GroupStatus& group,
                          uint64_t cut_id, const ClientConfig& config) {
  Shard& shard = shards_.emplace_back(Shard{.id = group.id()});
  for (const NodeId node : group.replicas()) {
    if (cut_id == 0 && node != group.leader()) continue;  // A follower may lack the last repair.
    shard.replicas.push_back({shard.id, node, cut_id, Connect(status, node, config)});
  }
  std::stable_partition(shard.replicas.begin(), shard.replicas.end(),
                        [&](const Replica& candidate) { return candidate.node != group.leader(); });
}

Status ClusterCut::Connect(const pb::StatusReply& status, NodeId node_id, ClientConfig config) {
  if (clients_.contains(node_id)) return Status();
  const auto node = std::ranges::find(status.nodes(), node_id, &pb::NodeStatus::id);
  const pb::NodeStatus known = node == status.nodes().end() ? pb::NodeStatus() : *node;
  RIDGEWAY_ASSIGN_OR_RETURN(client, ConnectToNode(*context_, known, std::move(config)));
  clients_[node_id] = std::move(client);
  return Status();
}

void ClusterCut::DescribeShards(AwaitedReplicas awaited) {
  pb::CutRequest request;
  request.set_describe(true);
  for (Shard& shard : shards_) {
    for (Replica& replica : shard.replicas) {
      if (!replica.failure.ok()) continue;
      SendWithTimeout(replica, request, timeout_, [&](const Result<pb::CutReply>& reply) {
        if (!reply.ok()) return;
        shard.partitions.assign(reply->partitions().begin(), reply->partitions().end());
        shard.ids = reply->ids();
        shard.has_quotas = reply->has_quotas();
        shard.log_index = reply->log_index();
        ScheduleKeepAlive(replica);
        replica.has_described_cut = true;
        if (awaited == AwaitedReplicas::kMajority &&
            std::ranges::count_if(shard.replicas, &Replica::has_described_cut) ==
                std::ssize(shard.replicas) / 2 + 1) {
          StartMinorityTimeout(shard);
        }
      });
    }
  }
  WaitForReplies();
}

void ClusterCut::StartMinorityTimeout(Shard& shard) {
  context_->StartTimer(kMinorityTimeout, [this, &shard] {
    for (Replica& replica : shard.replicas) {
      if (replica.has_described_cut || !replica.failure.ok()) continue;
      FailReplica(replica, Status(ErrorCode::kUnavailable, "it did not report the cut in time"));
    }
  });
}

void ClusterCut::DetectDivergedReplicas() {
  std::map<Replica*, Status> failures;
  for (Shard& shard : shards_) {
    pb::CutRequest request;
    request.set_compare_log_index(shard.log_index);
    for (Replica& replica : shard.replicas) {
      if (replica.failure.ok() || !clients_.contains(replica.node)) continue;
      failures[&replica] = std::exchange(replica.failure, Status());
      SendWithTimeout(replica, request, kComparisonTimeout, [](const auto&) {});
    }
  }
  WaitForReplies();
  for (auto& [replica, failure] : failures) {
    if (replica->failure.code() != ErrorCode::kCorruption) replica->failure = std::move(failure);
  }
}

Status ClusterCut::CheckShardsAreReadable() const {
  for (const Shard& shard : shards_) {
    const auto is_readable = [](const Replica& replica) { return replica.failure.ok(); };
    if (!shard.is_skipped && std::ranges::none_of(shard.replicas, is_readable))
      return MakeUnreadableError(shard);
  }
  return Status();
}

Status ClusterCut::MakeUnreadableError(const Shard& shard) {
  std::string message = fmt::format("no replica of shard {} can serve the cut", shard.id);
  for (const Replica& replica : shard.replicas) {
    message += fmt::format("; node {}: {}", replica.node, replica.failure.message());
  }
  return Status(ErrorCode::kUnavailable, std::move(message));
}

void ClusterCut::SendRequest(Replica& replica, pb::CutRequest request, ReplyCallback done) {
  SendWithTimeout(replica, std::move(request), kRequestTimeout, std::move(done));
}

void ClusterCut::RequestAuditPart(Replica& replica, std::string received, AuditCallback done) {
  pb::CutRequest request;
  request.set_audit_offset(received.size());
  auto on_reply = [this, &replica, received = std::move(received),
                   done = std::move(done)](const Result<pb::CutReply>& reply) mutable {
    if (!reply.ok()) return;
    received.append(reply->audit_part().data());
    if (!IsLastPart(reply->audit_part())) {
      return RequestAuditPart(replica, std::move(received), std::move(done));
    }
    pb::ShardAudit audit;
    if (audit.ParseFromString(received) && audit.shard() == replica.shard) {
      return done(std::move(audit));
    }
    FailReplica(replica, Status(ErrorCode::kCorruption, "its audit is malformed"));
  };
  SendRequest(replica, std::move(request), std::move(on_reply));
}

void ClusterCut::WaitForReplies() {
  if (!pending_requests_.empty()) context_->Run();
}

void ClusterCut::SendWithTimeout(Replica& replica, pb::CutRequest request, Duration timeout,
                                 ReplyCallback done) {
  RIDGEWAY_CHECK(replica.failure.ok());
  const uint64_t request_id = ++last_request_id_;
  pending_requests_[request_id] = {&replica, std::move(done)};
  Transmit(replica, std::move(request), timeout,
           [this, request_id](Result<pb::ControlReply> reply) {
             CompleteRequest(request_id, std::move(*reply->mutable_cut()));
           });
}

// Calls `done` only after a success.
void ClusterCut::Transmit(Replica& replica, pb::CutRequest request, Duration timeout,
                          ResultCallback<pb::ControlReply> done) {
  request.set_shard(replica.shard);
  request.set_cut_id(replica.cut_id);
  pb::ControlRequest control;
  *control.mutable_cut() = std::move(request);
  SendControlRequest(*clients_.at(replica.node), control, timeout,
                     [this, &replica, done = std::move(done)](Result<pb::ControlReply> reply) {
                       if (!replica.failure.ok()) return;
                       reply.ok() ? done(std::move(reply)) : FailReplica(replica, reply.status());
                     });
}

void ClusterCut::CompleteRequest(uint64_t request_id, Result<pb::CutReply> result) {
  auto request = pending_requests_.extract(request_id);
  if (!request) return;  // A late reply from a replica that had failed, and is being compared.
  request.mapped().done(std::move(result));
  if (pending_requests_.empty()) context_->Stop();
}

void ClusterCut::FailReplica(Replica& replica, const Status& cause) {
  replica.failure = cause;
  std::vector<uint64_t> request_ids;
  for (const auto& [request_id, request] : pending_requests_) {
    if (request.replica == &replica) request_ids.push_back(request_id);
  }
  for (const uint64_t request_id : request_ids) CompleteRequest(request_id, cause);
}

void ClusterCut::ScheduleKeepAlive(Replica& replica) {
  context_->StartTimer(kKeepAliveInterval, [this, &replica] {
    pb::CutRequest request;
    request.set_keep_alive(true);
    Transmit(replica, request, timeout_,
             [this, &replica](const auto&) { ScheduleKeepAlive(replica); });
  });
}

}  // namespace ridgeway
