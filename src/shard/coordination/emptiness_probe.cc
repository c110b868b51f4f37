#include "shard/coordination/emptiness_probe.h"

#include <set>

#include "shard/coordination/preparation.h"
#include "shard/coordination/subtree_probe.h"
#include "shard/state/conflict.h"

namespace ridgeway {

void EmptinessProbe::StartProbe(const EntrySlot& directory, Callback done) {
  const std::set<ShardId> shards = ListHintedShards(directory);
  if (shards.empty()) return done(/*has_entries=*/false);
  const auto probe = std::make_shared<Probe>(Probe{.path = std::string(directory.path),
                                                   .unasked_shards = {shards.begin(), shards.end()},
                                                   .done = std::move(done)});
  probe->request.mutable_locate()->set_directory_id(directory.entry.attributes.id);
  probe->request.mutable_locate()->set_last_hash(kMaxNameHash);
  std::swap(probe->unasked_shards.back(),
            probe->unasked_shards[context_.loop.GenerateRandom() % shards.size()]);
  AskShard(probe);
}

// One random shard usually has an entry. Otherwise the others are asked together.
void EmptinessProbe::AskShard(const std::shared_ptr<Probe>& probe) {
  const ShardId shard = probe->unasked_shards.back();
  probe->unasked_shards.pop_back();
  ++probe->pending_count;
  caller_.Call(shard, probe->request, GetPrepareTimeout(context_) / 2,
               [this, probe](const pb::ShardReply& reply) {
                 --probe->pending_count;
                 if (!probe->done) return;
                 const bool has_entries =
                     reply.has_entries() && reply.routes(0).prefix() == probe->path;
                 while (!has_entries && !probe->unasked_shards.empty()) AskShard(probe);
                 if (has_entries || probe->pending_count == 0) {
                   std::exchange(probe->done, nullptr)(has_entries);
                 }
               });
}

void DescribeEmptiness(const ShardState& state, pb::ShardReply& reply) {
  const Namespace& name_space = state.name_space;
  for (const pb::Route& route : reply.routes()) {
    // The directory may have been renamed or removed by a transaction that is not resolved here.
    if (FindLockConflict(state, route.prefix(), LockScope::kPath)) return;
    const Partition& partition =
        *name_space.partitions().FindByDirectory(route.directory_id(), route.first_hash());
    if (!name_space.store().IsEmpty({partition.directory_key, partition.range})) {
      return reply.set_has_entries(true);
    }
  }
}

}  // namespace ridgeway
