#include "admin/cut/cluster_cut.h"

#include <algorithm>

#include "admin/environment.h"
#include "admin/node_client.h"
#include "base/check.h"
#include "base/errors.h"
#include "client/control.h"
#include "protocol/message_parts.h"

namespace ridgeway {
namespace {

constexpr Duration kKeepAliveInterval = 1s;
constexpr Duration kKeepAliveTime = 2ms;
// A replica holds few cuts, and replaces those of killed commands after three missed keep-alives.
constexpr int kMaxPinCount = 6;
constexpr Duration kMaxRetryInterval = 500ms;
// Runs from the reply of a shard's majority. A replica that is cut off from its leader gets no cut.
constexpr Duration kMinorityTimeout = 1s;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kComparisonTimeout = 3s;
// An audit may take minutes. It is the keep-alive requests that detect a failed replica.
constexpr Duration kRequestTimeout = 1h;

}  // namespace

Result<std::unique_ptr<ClusterCut>> ClusterCut::Begin(Session& session,
                                                      const ShardFilter& is_selected,
                                                      AwaitedReplicas awaited) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  for (int attempt_count = 1;; ++attempt_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(pinned, PinAllShards(session, is_selected));
    RIDGEWAY_ASSIGN_OR_RETURN(cut, Open(config, std::move(pinned), awaited));
    if (!cut->IsMissingOnAnyReplica() || attempt_count == kMaxPinCount) {
      RIDGEWAY_RETURN_IF_ERROR(cut->CheckShardsAreReadable());
      return std::move(cut);
    }
    cut.reset();
    GetEnvironment().Sleep(kKeepAliveInterval);
  }
}

Result<std::unique_ptr<ClusterCut>> ClusterCut::BeginSubtree(Session& session,
                                                             const std::string& subtree_path,
                                                             bool includes_trash) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  const TimePoint deadline = GetEnvironment().Now() + config.timeout;
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(pinned, PinSubtree(session, subtree_path, includes_trash));
    RIDGEWAY_ASSIGN_OR_RETURN(cut, Open(config, std::move(pinned)));
    Status status = cut->CheckShardsAreReadable();
    if (status.ok()) return std::move(cut);
    if (GetEnvironment().Now() >= deadline) return status;
    cut.reset();
    GetEnvironment().Sleep(Duration(GetEnvironment().GenerateRandom() % kMaxRetryInterval.count()));
  }
}

bool ClusterCut::IsMissingOnAnyReplica() const {
  const auto get_code = [](const Replica& replica) { return replica.failure.code(); };
  return std::ranges::any_of(shards_, [&](const Shard& shard) {
    return std::ranges::count(shard.replicas, ErrorCode::kNotFound, get_code) > 0;
  });
}

Result<std::unique_ptr<ClusterCut>> ClusterCut::Open(const ClientConfig& config, PinnedCut pinned,
                                                     AwaitedReplicas awaited, Role role) {
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  std::unique_ptr<ClusterCut> cut(
      new ClusterCut(std::move(context), config.timeout, std::move(pinned), role));
  for (const auto& shard : cut->pinned_.shards.shards()) cut->AddShard(shard, config);
  cut->DescribeShards(awaited);
  return cut;
}

ClusterCut::~ClusterCut() { Release(); }

bool ClusterCut::DependsOnOneReplica() const {
  return std::ranges::any_of(shards_, [](const Shard& shard) {
    return shard.replicas.size() > 1 &&
           std::ranges::count_if(shard.replicas, &Status::ok, &Replica::failure) == 1;
  });
}

void ClusterCut::Release() {
  if (role_ == Role::kPartReader || std::exchange(is_released_, true)) return;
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

void ClusterCut::AddShard(const pb::BeginScanReply::Shard& pinned, const ClientConfig& config) {
  const pb::GroupLocation& location = pinned.location();
  Shard& shard = shards_.emplace_back(
      Shard{.id = location.group(), .is_skipped = location.replicas().empty()});
  for (const pb::ReplicaLocation& replica : location.replicas()) {
    shard.replicas.push_back({shard.id, replica.node(), pinned.cut_id(), Connect(replica, config)});
  }
  std::stable_partition(
      shard.replicas.begin(), shard.replicas.end(),
      [&](const Replica& candidate) { return candidate.node != location.leader(); });
}

Status ClusterCut::Connect(const pb::ReplicaLocation& replica, ClientConfig config) {
  if (clients_.contains(replica.node())) return Status();
  pb::NodeStatus node;
  node.set_address(replica.address());
  node.set_state(replica.address().empty() ? pb::NODE_STATE_DOWN : pb::NODE_STATE_UP);
  RIDGEWAY_ASSIGN_OR_RETURN(client, ConnectToNode(*context_, node, std::move(config)));
  clients_[replica.node()] = std::move(client);
  return Status();
}

void ClusterCut::DescribeShards(AwaitedReplicas awaited) {
  pb::CutRequest request;
  request.set_describe(true);
  request.set_lists_prefixes(role_ == Role::kPartReader);
  for (Shard& shard : shards_) {
    for (Replica& replica : shard.replicas) {
      if (!replica.failure.ok()) continue;
      SendWithTimeout(replica, request, timeout_, [&](const Result<pb::CutReply>& reply) {
        if (!reply.ok()) return;
        shard.partitions.assign(reply->partitions().begin(), reply->partitions().end());
        hash_seed_ = reply->hash_seed();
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
  while (!pending_requests_.empty()) WaitForReply();
}

void ClusterCut::WaitForReply() {
  RIDGEWAY_CHECK(!pending_requests_.empty());
  context_->Run();
}

void ClusterCut::KeepAlive() {
  const ClientContext::TimerId timer =
      context_->StartTimer(kKeepAliveTime, [this] { context_->Stop(); });
  context_->Run();
  context_->CancelTimer(timer);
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
  request.set_subtree_path(pinned_.subtree_path);
  request.set_scan_token(pinned_.scan_token);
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
  context_->Stop();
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
    if (is_released_) return;
    pb::CutRequest request;
    request.set_keep_alive(true);
    Transmit(replica, request, timeout_,
             [this, &replica](const auto&) { ScheduleKeepAlive(replica); });
  });
}

}  // namespace ridgeway
