#include "node/control/quota_gateway.h"

#include "base/coverage.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "controller/call_reply.h"
#include "protocol/change_history.h"
#include "protocol/quota_messages.h"
#include "protocol/shard.pb.h"

namespace ridgeway {
namespace {

Status CheckQuotaRequest(const pb::QuotaRequest& request) {
  const std::string& path = request.path();
  if (path.size() > kMaxScanPathBytes) return MakePathLengthError(path, kMaxScanPathBytes);
  if (!IsCanonicalPath(path) || IsTrashPath(path)) {
    return MakeArgumentError("the path must be canonical and outside the trash");
  }
  if (request.stamp().shard() > kMaxShard) return MakeArgumentError("the stamp is malformed");
  if (request.has_set() && !HasLimit(request.set())) {
    return MakeArgumentError("a quota needs a limit of entries or of bytes");
  }
  return Status();
}

Result<pb::ControlReply> ToControlReply(const Result<pb::ShardReply>& reply) {
  if (!reply.ok()) return reply.status();
  if (reply->outcome() == pb::ShardReply::FAILED) {
    return Status(static_cast<ErrorCode>(reply->error()), reply->message());
  }
  if (reply->outcome() != pb::ShardReply::OK) {
    return Status(ErrorCode::kUnavailable,
                  reply->message().empty() ? "the directory is migrating" : reply->message());
  }
  pb::ControlReply result;
  if (reply->has_stamp()) {
    *result.mutable_stamp() = reply->stamp();
  } else {
    *result.mutable_quota() = reply->quota();
  }
  return result;
}

ShardId ChooseOtherShard(const ClusterView& cluster, std::string_view path, uint64_t random) {
  const ShardId shard_count = cluster.GetShardCount();
  if (shard_count <= 1) return kFirstShard;
  return kFirstShard + (FindQuotaShard(cluster, path) + random % (shard_count - 1)) % shard_count;
}

}  // namespace

ShardId FindQuotaShard(const ClusterView& cluster, std::string_view path) {
  const std::optional<pb::Route> route = cluster.FindRoute({path, 0});
  return route ? route->shard() : kFirstShard;
}

bool MayReadQuota(const Principal& principal, const pb::ControlRequest& request) {
  const pb::QuotaRequest& quota = request.quota();
  return request.has_quota() && quota.kind_case() == pb::QuotaRequest::KIND_NOT_SET &&
         quota.path().size() <= kMaxPathBytes && CheckQuotaRequest(quota).ok() &&
         principal.Permits(quota.path(), Access::kRead);
}

void QuotaGateway::ServeRequest(const pb::ControlRequest& control, Duration timeout,
                                Callback done) const {
  pb::QuotaRequest request = control.quota();
  request.clear_stamp();
  if (GetChangeKind(control) == ChangeKind::kQuota && control.stamp().id() != 0) {
    *request.mutable_stamp() = CompleteStamp(control);
  }
  if (const Status status = CheckQuotaRequest(request); !status.ok()) return done(status);
  const TimePoint deadline = loop.Now() + timeout;
  auto on_reply = [*this, request, deadline,
                   done = std::move(done)](Result<pb::ControlReply> reply) mutable {
    const bool is_change = request.has_set() || request.has_clears();
    if (is_change && reply.ok() && reply->has_quota() && reply->quota().path().empty()) {
      return ReadChangedQuota(request, deadline, std::move(done));
    }
    if (reply.code() != ErrorCode::kNoSpace || request.stamp().sequence() != 0)
      return done(std::move(reply));
    RIDGEWAY_COVER("quota.directory_migrated");
    auto retry = [*this, request, deadline, done = std::move(done)](const auto& migration) mutable {
      migration.ok() ? CallShard(request, deadline, std::move(done)) : done(migration.status());
    };
    executor.Migrate(request.path(),
                     ChooseOtherShard(cluster, request.path(), loop.GenerateRandom()), {},
                     deadline - loop.Now(), std::move(retry));
  };
  CallShard(request, deadline, std::move(on_reply));
}

void QuotaGateway::ReadChangedQuota(const pb::QuotaRequest& change, TimePoint deadline,
                                    Callback done) const {
  pb::QuotaRequest read;
  read.set_path(change.path());
  CallShard(read, deadline,
            [change, done = std::move(done)](Result<pb::ControlReply> reply) mutable {
              if (reply.code() == ErrorCode::kUnavailable ||
                  (reply.ok() && reply->quota().has_limits())) {
                return done(std::move(reply));
              }
              // The directory or its quota has gone since the change.
              pb::ControlReply result;
              pb::Quota& quota = *result.mutable_quota();
              if (change.has_set()) {
                quota.set_path(change.path());
                *quota.mutable_limits() = change.set();
              }
              done(std::move(result));
            });
}

void QuotaGateway::CallShard(const pb::QuotaRequest& request, TimePoint deadline,
                             Callback done) const {
  pb::ShardRequest call;
  // Only the shard that issued a stamp knows whether a copy with it was executed.
  const ShardId issuer = request.stamp().shard();
  *(issuer != 0 ? call.mutable_routed_quota() : call.mutable_quota()) = request;
  caller.Call(issuer != 0 ? issuer : FindQuotaShard(cluster, request.path()),
              call.SerializeAsString(), PeerPriority::kUrgent,
              std::max(deadline - loop.Now(), Duration::zero()),
              [done = std::move(done)](const Result<std::string_view>& bytes) mutable {
                done(ToControlReply(ParseCallReply<pb::ShardReply>(bytes)));
              });
}

}  // namespace ridgeway
