#pragma once

#include <string>

#include "shard/coordination/owner_locator.h"

namespace ridgeway {

// A call that times out gets a reply with the outcome CONFLICT.
using ShardReplyCallback = absl::AnyInvocable<void(const pb::ShardReply&)>;

// Calls from one shard to another, or to itself. Destroying it drops the pending callbacks.
class ShardCaller {
 public:
  using OwnerReplyCallback = absl::AnyInvocable<void(ShardId owner, const pb::ShardReply&)>;

  explicit ShardCaller(const ShardContext& context) : context_(context), locator_(context) {}

  void Call(ShardId shard, const pb::ShardRequest& request, Duration timeout,
            ShardReplyCallback done, PeerPriority priority = PeerPriority::kUrgent);

  // Best effort: a participant that misses this learns of the abort from its own status query.
  void SendAbort(ShardId shard, const pb::TransactionId& transaction);

  // Calls the shard that stores the entry `path`, following redirects.
  void CallOwner(const std::string& path, pb::ShardRequest request, Duration timeout,
                 OwnerReplyCallback done);

  // The same for the shard that owns `key`.
  void CallKeyOwner(const RouteKey& key, pb::ShardRequest request, Duration timeout,
                    OwnerReplyCallback done);

  // The route with which CallOwner starts.
  pb::Route FindFirstHop(const RouteKey& key) const { return locator_.FindFirstHop(key); }

 private:
  struct RoutedCall;

  void CallNextHop(std::unique_ptr<RoutedCall> call);

  const ShardContext& context_;
  OwnerLocator locator_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
