#include "shard/coordination/subtree_probe.h"

#include <utility>

namespace ridgeway {

std::set<ShardId> ListHintedShards(const EntrySlot& directory) {
  std::set<ShardId> shards;
  for (const Fragment& fragment :
       directory.parent.partition->GetBoundary(directory.path).hints.fragments()) {
    shards.insert(fragment.shard);
  }
  return shards;
}

SubtreeProbe::SubtreeProbe(const ShardContext& context, std::string_view prefix,
                           const std::set<ShardId>& shards, Duration timeout)
    : loop_(context.loop), prefix_(prefix), caller_(context) {
  pb::ShardRequest request;
  request.set_probe_prefix(prefix_);
  for (const ShardId shard : shards) {
    calls_.try_emplace(shard);
    caller_.Call(shard, request, timeout, [this, shard](const pb::ShardReply& reply) {
      Call& call = calls_.at(shard);
      call.reply = reply;
      if (call.done) DeliverReply(shard);
    });
  }
}

bool SubtreeProbe::HasCall(ShardId shard, std::string_view prefix) const {
  const auto call = calls_.find(shard);
  return prefix == prefix_ && call != calls_.end() && !call->second.done;
}

void SubtreeProbe::TakeReply(ShardId shard, ShardReplyCallback done) {
  Call& call = calls_.at(shard);
  call.done = std::move(done);
  if (call.reply) loop_.Defer(guard_.Wrap([this, shard] { DeliverReply(shard); }));
}

void SubtreeProbe::DeliverReply(ShardId shard) {
  Call call = std::move(calls_.extract(shard).mapped());
  call.done(call.reply.value());
}

}  // namespace ridgeway
