#include "node/control/garbage_gateway.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "base/errors.h"
#include "controller/call_reply.h"
#include "protocol/garbage_messages.h"
#include "protocol/location_digest.h"
#include "shard/coordination/history_check.h"

namespace ridgeway {
namespace {

// A probe and a read fit into one attempt of the client.
constexpr Duration kShardTimeout = 800ms;

// Of the wait for a verification, likewise.
constexpr Duration kMaxVerificationWait = 1500ms;
// With less time than this, a client's retry could end in a timeout instead of an empty batch.
constexpr Duration kMinRetryTime = 2s;

constexpr size_t kMaxRequestBytes = 8 << 10;

// About 1 MiB.
constexpr uint32_t kMaxBatchLocationCount = 100'000;

// A read asks few shards at first, since one has enough during a backlog.
constexpr uint32_t kMinWindowSize = 2;
constexpr uint32_t kMaxWindowSize = 128;

void RestrictReply(pb::GarbageReply& reply) {
  for (const Location& location : ToLocations(reply.locations()))
    reply.add_location_digests(ComputeLocationDigest(location));
  reply.clear_locations();
  reply.mutable_header()->clear_suspensions();
  reply.mutable_header()->clear_suspension_starts();
}

void CallShard(const GarbageGateway& gateway, const pb::GarbageRequest& request,
               absl::AnyInvocable<void(pb::GarbageReply)> done) {
  pb::ShardRequest call;
  *call.mutable_garbage() = request;
  *call.mutable_history() = DescribeCall(gateway.cluster, request.shard());
  auto on_reply = [shard = request.shard(), is_restricted = request.is_restricted(),
                   done = std::move(done)](const Result<std::string_view>& bytes) mutable {
    Result<pb::GarbageReply> result = ParseCallReply<pb::GarbageReply>(bytes);
    pb::GarbageReply reply;
    if (result.ok()) {
      reply = *std::move(result);
    } else {
      reply.set_error(static_cast<uint32_t>(result.code()));
      reply.set_message(result.status().message());
    }
    reply.set_shard(shard);
    if (is_restricted) RestrictReply(reply);
    done(std::move(reply));
  };
  const bool returns_page = request.read_limit() > 0 || request.has_list_from() ||
                            request.has_list_candidates_from() || request.has_list_freed();
  gateway.caller.Call(request.shard(), call.SerializeAsString(),
                      returns_page ? PeerPriority::kBulk : PeerPriority::kUrgent, kShardTimeout,
                      std::move(on_reply));
}

void CallShards(const GarbageGateway& gateway, const std::vector<pb::GarbageRequest>& requests,
                GarbageGateway::Callback done) {
  if (requests.empty()) return done(pb::ControlReply());
  struct Progress {
    pb::ControlReply reply;
    size_t pending_count;
    GarbageGateway::Callback done;
  };
  const auto progress = std::make_shared<Progress>(Progress{{}, requests.size(), std::move(done)});
  for (const pb::GarbageRequest& request : requests) {
    pb::GarbageReply* slot = progress->reply.mutable_garbage()->add_replies();
    CallShard(gateway, request, [progress, slot](pb::GarbageReply reply) {
      *slot = std::move(reply);
      if (--progress->pending_count == 0) progress->done(std::move(progress->reply));
    });
  }
}

GarbageGateway::Callback RequireAllReplies(GarbageGateway::Callback done) {
  return [done = std::move(done)](const Result<pb::ControlReply>& result) mutable {
    if (!result.ok()) return done(result);
    for (const pb::GarbageReply& reply : result->garbage().replies()) {
      if (reply.error() != 0) return done(GetReplyStatus(reply));
    }
    done(pb::ControlReply());
  };
}

Status MakeUnknownShardError(ShardId shard) {
  return Status(ErrorCode::kUnavailable, fmt::format("this node does not know shard {}", shard));
}

// `done` gets the coordinator's reply after at most `wait_time`, or the reason why there is none.
void AwaitVerification(const GarbageGateway& gateway, Duration wait_time,
                       absl::AnyInvocable<void(const Result<pb::VerificationReply>&)> done) {
  pb::ShardRequest call;
  call.mutable_verification()->set_wait_ms(wait_time / 1ms);
  *call.mutable_history() = DescribeCall(gateway.cluster, kFirstShard);
  auto on_reply = [done = std::move(done)](const Result<std::string_view>& bytes) mutable {
    const Result<pb::ShardReply> reply = ParseCallReply<pb::ShardReply>(bytes);
    if (reply.ok() && reply->outcome() == pb::ShardReply::OK) return done(reply->verification());
    done(Status(ErrorCode::kUnavailable,
                fmt::format("the due locations are not verified yet: {}",
                            reply.ok() ? reply->message() : reply.status().message())));
  };
  gateway.caller.Call(kFirstShard, call.SerializeAsString(), PeerPriority::kUrgent,
                      wait_time + kShardTimeout, std::move(on_reply));
}

// One request of a client.
struct BatchRequest {
  uint32_t limit = 0;
  TimePoint wait_deadline;  // For a verification.
  TimePoint deadline;       // The client's.
  GarbageGateway::Callback done;
};

// Probes each shard first, and reserves its part of the limit, so that no read is discarded.
class BatchReader : public std::enable_shared_from_this<BatchReader> {
 public:
  BatchReader(const GarbageGateway& gateway, BatchRequest request)
      : gateway_(gateway),
        request_(std::move(request)),
        first_index_(gateway.loop.GenerateRandom() % gateway.shard_count),
        unreserved_count_(request_.limit) {
    reply_.mutable_garbage_batch()->mutable_receipt()->set_cluster_id(gateway.cluster_id);
  }

  void Advance() {
    if (is_finished_) return;
    for (; unreserved_count_ > 0 && probed_count_ < gateway_.shard_count &&
           open_probe_count_ + open_read_count_ < window_size_;
         ++probed_count_) {
      ProbeShard(kFirstShard + (first_index_ + probed_count_) % gateway_.shard_count);
    }
    if (open_read_count_ > 0 || (open_probe_count_ > 0 && unreserved_count_ > 0)) return;
    is_finished_ = true;
    const bool is_empty = reply_.garbage_batch().receipt().ranges().empty();
    if (is_empty && !failure_.ok()) return request_.done(failure_);
    if (is_empty && needs_verification_) {
      return AwaitVerification(
          gateway_, std::max<Duration>(request_.wait_deadline - gateway_.loop.Now(), 0ns),
          std::bind_front(&BatchReader::OnVerificationReply, shared_from_this()));
    }
    // A batch that is never acknowledged must hold back no later location.
    if (needs_verification_) AwaitVerification(gateway_, 0ns, [](const auto&) {});
    request_.done(std::move(reply_));
  }

 private:
  void OnVerificationReply(const Result<pb::VerificationReply>& reply) {
    if (!reply.ok()) return request_.done(reply.status());
    if (reply->is_suspended()) return request_.done(std::move(reply_));
    const TimePoint now = gateway_.loop.Now();
    if (!reply->is_pending() && now < request_.wait_deadline)
      return std::make_shared<BatchReader>(gateway_, std::move(request_))->Advance();
    if (now + std::max<Duration>(reply->expected_wait_ms() * 1ms, kMinRetryTime) >
        request_.deadline) {
      return request_.done(std::move(reply_));
    }
    request_.done(Status(ErrorCode::kUnavailable, "the due locations are being verified"));
  }

  void SendRead(ShardId shard, uint32_t limit,
                absl::AnyInvocable<void(const pb::GarbageReply&)> handler) {
    pb::GarbageRequest request;
    request.set_shard(shard);
    request.set_read_limit(limit);
    CallShard(gateway_, request,
              [self = shared_from_this(),
               handler = std::move(handler)](const pb::GarbageReply& reply) mutable {
                if (reply.error() != 0) self->failure_ = GetReplyStatus(reply);
                handler(reply);
                self->Advance();
              });
  }

  void ProbeShard(ShardId shard) {
    ++open_probe_count_;
    SendRead(shard, 0, [this](const pb::GarbageReply& reply) {
      --open_probe_count_;
      if (reply.max_known_shard() > gateway_.shard_count) {
        failure_ = MakeUnknownShardError(reply.max_known_shard());
      }
      needs_verification_ |= reply.needs_verification();
      window_size_ = std::min(window_size_ + 2, kMaxWindowSize);
      const uint32_t count = std::min(reply.deliverable_count(), unreserved_count_);
      if (count > 0) ReadShard(reply.shard(), count);
    });
  }

  void ReadShard(ShardId shard, uint32_t count) {
    ++open_read_count_;
    unreserved_count_ -= count;
    SendRead(shard, count, [this, count](const pb::GarbageReply& reply) {
      --open_read_count_;
      unreserved_count_ += count - reply.locations().objects_size();
      if (reply.ranges().empty()) {
        // The reservation may have excluded a shard that has locations.
        if (failure_.ok())
          failure_ = Status(ErrorCode::kUnavailable, "another reader acknowledged the locations");
        return;
      }
      pb::GarbageBatch& batch = *reply_.mutable_garbage_batch();
      batch.mutable_locations()->MergeFrom(reply.locations());
      pb::GarbageReceipt::ShardRange& shard_range = *batch.mutable_receipt()->add_ranges();
      shard_range.set_shard(reply.shard());
      pb::SequenceRange& range = *shard_range.mutable_range();
      range.set_first(reply.ranges().begin()->first());
      range.set_end(reply.ranges().rbegin()->end());
    });
  }

  const GarbageGateway gateway_;
  BatchRequest request_;
  const uint32_t first_index_;
  uint32_t unreserved_count_;
  uint32_t window_size_ = kMinWindowSize;
  uint32_t probed_count_ = 0;
  uint32_t open_probe_count_ = 0;
  uint32_t open_read_count_ = 0;
  pb::ControlReply reply_;
  Status failure_;
  bool needs_verification_ = false;
  bool is_finished_ = false;
};

}  // namespace

std::optional<pb::ControlRequest> AuthorizeGarbageRequest(const Principal& principal,
                                                          const pb::GarbageRequest& request) {
  const bool is_status = request.kind_case() == pb::GarbageRequest::KIND_NOT_SET;
  const bool is_listing =
      request.has_list_from() || request.has_list_candidates_from() || request.has_list_freed();
  if (!request.is_restricted() || !(is_status || (is_listing && request.shard() != 0)) ||
      std::ranges::count(principal.grants, Access::kWrite, &Grant::access) == 0) {
    return std::nullopt;
  }
  pb::ControlRequest authorized;
  *authorized.mutable_garbage() = request;
  authorized.mutable_garbage()->clear_stamp();
  return authorized;
}

void GarbageGateway::ForwardRequest(const pb::GarbageRequest& request, Callback done) const {
  if (request.ByteSizeLong() > kMaxRequestBytes) {
    return done(MakeArgumentError("the request has {} bytes; the limit is {}",
                                  request.ByteSizeLong(), kMaxRequestBytes));
  }
  if (request.max_shard_count() != 0 && shard_count > request.max_shard_count()) {
    return done(
        Status(ErrorCode::kVersionMismatch, "a shard was added after the request was sent"));
  }
  const ShardId first = std::max(request.shard(), kFirstShard);
  if (first > shard_count) return done(MakeUnknownShardError(first));
  std::vector<pb::GarbageRequest> requests;
  for (ShardId shard = first; shard <= (request.shard() == 0 ? shard_count : first); ++shard) {
    requests.emplace_back(request).set_shard(shard);
  }
  CallShards(*this, requests,
             [shard_count = shard_count,
              done = std::move(done)](const Result<pb::ControlReply>& result) mutable {
               for (const pb::GarbageReply& reply : result->garbage().replies()) {
                 if (reply.max_known_shard() > shard_count)
                   return done(MakeUnknownShardError(reply.max_known_shard()));
               }
               done(result);
             });
}

void GarbageGateway::ReadBatch(uint32_t limit, Duration timeout, Callback done) const {
  if (limit == 0) return done(MakeArgumentError("limit is 0; it must be positive"));
  if (shard_count == 0) return done(MakeUnknownShardError(kFirstShard));
  const TimePoint now = loop.Now();
  BatchRequest request{.limit = std::min(limit, kMaxBatchLocationCount),
                       .wait_deadline = now + std::min(timeout * 2 / 3, kMaxVerificationWait),
                       .deadline = now + timeout,
                       .done = std::move(done)};
  std::make_shared<BatchReader>(*this, std::move(request))->Advance();
}

void GarbageGateway::AcknowledgeBatch(const pb::GarbageReceipt& receipt, Callback done) const {
  std::vector<pb::GarbageRequest> requests;
  for (const pb::GarbageReceipt::ShardRange& shard_range : receipt.ranges()) {
    const ShardId shard = shard_range.shard();
    if (receipt.cluster_id() != cluster_id || shard < kFirstShard || requests.size() == kMaxShard) {
      return done(MakeArgumentError("the batch was not read from this cluster"));
    }
    if (shard > shard_count) return done(MakeUnknownShardError(shard));
    pb::GarbageRequest& request = requests.emplace_back();
    request.set_shard(shard);
    *request.mutable_command()->mutable_acknowledge() = shard_range.range();
  }
  CallShards(*this, requests, RequireAllReplies(std::move(done)));
}

void GarbageGateway::ConfirmShardCount(Callback done) const {
  ForwardRequest({}, RequireAllReplies(std::move(done)));
}

}  // namespace ridgeway
