#include "shard/state/shard_state.h"

#include "base/injected_bug.h"
#include "base/path.h"

namespace ridgeway {

bool ShardState::CanImport(bool merges_into_parent) const {
  constexpr size_t kMaxImportCount = 64;
  const size_t import_count = intents.imports().size();
  const bool may_have_stale_entries =
      (intents.import() != nullptr || name_space.store().HasMigratedGarbage()) &&
      !IsBugInjected("import_ignores_stale_entries");
  return !may_have_stale_entries && import_count < kMaxImportCount &&
         (merges_into_parent ||
          name_space.partitions().size() + import_count < kMaxPartitionsPerShard);
}

pb::Transaction& ShardState::BeginTransaction(int64_t issued_at_us) {
  pb::Transaction& transaction = transactions[++last_transaction_number];
  *transaction.mutable_id() = MakeTransactionId(shard(), last_transaction_number, issued_at_us);
  return transaction;
}

const pb::Intent& ShardState::AddIntent(pb::Intent intent) {
  intent.set_id(++last_intent_id);
  if (IsBugInjected("garbage_setting_overtakes_purge")) intent.clear_queues_garbage();
  // The client may get its answer, and the settings may change, before this shard commits.
  if (intent.has_queues_garbage()) {
    intent.set_queues_garbage(name_space.store().garbage_queue().is_enabled());
  }
  return intents.Add(std::move(intent));
}

Partition* ShardState::FindExportedPartition(uint64_t number) const {
  const auto found = transactions.find(number);
  if (found == transactions.end()) return nullptr;
  const pb::Route& route = found->second.migration();
  Partition* partition =
      name_space.partitions().FindByDirectory(route.directory_id(), route.first_hash());
  return partition != nullptr && partition->outgoing.transaction == number ? partition : nullptr;
}

bool ShardState::IsFenced(const Request& write) const {
  return fences.Covers(name_space.hash_seed(), write) &&
         (retries.IsUnseen(write.write_id) || IsBugInjected("fence_ignores_retry_table"));
}

bool ShardState::HasIntentOn(const Partition& partition, uint64_t max_id) const {
  bool found = false;
  intents.VisitLocks(
      partition.prefix, LockScope::kSubtree, [&](const pb::Intent& intent, std::string_view) {
        if (intent.id() > max_id) return;
        if (intent.has_subtree()) {
          found |= HasPathPrefix(partition.prefix, intent.subtree().prefix());
          // Only the pin of a scan also depends on the partition that contains its prefix.
          found |= intent.subtree().has_scan_owner() &&
                   name_space.partitions().FindByKey({intent.subtree().prefix(), 0}) == &partition;
          return;
        }
        const auto& path =
            intent.has_source() ? intent.source().path() : intent.destination().path();
        found |= name_space.partitions().FindByKey(
                     GetEntryRouteKey(name_space.hash_seed(), path)) == &partition;
      });
  return found;
}

}  // namespace ridgeway
