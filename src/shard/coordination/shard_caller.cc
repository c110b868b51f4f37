#include "shard/coordination/shard_caller.h"

#include "shard/coordination/call_encoding.h"
#include "shard/coordination/history_check.h"

namespace ridgeway {
namespace {

constexpr Duration kAbortTimeout = 1s;

}  // namespace

struct ShardCaller::RoutedCall {
  std::string directory;
  NameHash hash = 0;
  pb::ShardRequest request;
  TimePoint deadline;
  OwnerReplyCallback done;
  pb::Route route;
  int hop_count = 0;
};

void ShardCaller::Call(ShardId shard, const pb::ShardRequest& request, Duration timeout,
                       ShardReplyCallback done, PeerPriority priority) {
  std::string encoded = SerializeWithFeatureVersion(request, context_.state);
  pb::ShardRequest history_field;  // The parser merges it too.
  *history_field.mutable_history() = DescribeCall(context_, shard);
  history_field.AppendToString(&encoded);
  context_.node.caller.Call(
      shard, std::move(encoded), priority, timeout,
      guard_.Wrap([this, done = std::move(done)](const Result<std::string_view>& bytes) mutable {
        pb::ShardReply reply;
        if (!bytes.ok() || !reply.ParseFromArray(bytes->data(), static_cast<int>(bytes->size()))) {
          reply.Clear();
          reply.set_outcome(pb::ShardReply::CONFLICT);
          reply.set_is_overloaded(true);
          reply.set_timed_out(true);
          reply.set_message("the other shard did not answer");
        }
        context_.raise_feature_version(reply.feature_version());
        done(reply);
      }));
}

void ShardCaller::SendAbort(ShardId shard, const pb::TransactionId& transaction) {
  pb::ShardRequest request;
  *request.mutable_command()->mutable_resolve()->mutable_transaction() = transaction;
  Call(shard, request, kAbortTimeout, [](const pb::ShardReply& /*reply*/) {});
}

void ShardCaller::CallOwner(const std::string& path, pb::ShardRequest request, Duration timeout,
                            OwnerReplyCallback done) {
  CallKeyOwner(GetEntryRouteKey(context_.node.hash_seed, path), std::move(request), timeout,
               std::move(done));
}

void ShardCaller::CallKeyOwner(const RouteKey& key, pb::ShardRequest request, Duration timeout,
                               OwnerReplyCallback done) {
  pb::Route route = FindFirstHop(key);
  CallNextHop(std::make_unique<RoutedCall>(
      RoutedCall{std::string(key.directory), key.hash, std::move(request),
                 context_.loop.Now() + timeout, std::move(done), std::move(route)}));
}

void ShardCaller::CallNextHop(std::unique_ptr<RoutedCall> call) {
  RoutedCall& current = *call;
  const RouteKey key{current.directory, current.hash};
  locator_.SetRouteHint(key, current.route, current.request);
  auto on_reply = [this, key, call = std::move(call)](const auto& reply) mutable {
    if (reply.outcome() != pb::ShardReply::NOT_OWNER ||
        ++call->hop_count == OwnerLocator::kMaxHopCount || context_.loop.Now() >= call->deadline) {
      return call->done(call->route.shard(), reply);
    }
    call->route = locator_.FollowRedirect(key, call->route, reply.routes());
    CallNextHop(std::move(call));
  };
  Call(current.route.shard(), current.request, current.deadline - context_.loop.Now(),
       std::move(on_reply));
}

}  // namespace ridgeway
