#include "shard/state/intent_table.h"

#include <tuple>

#include "base/check.h"
#include "base/path.h"
#include "namespace/fragment_map.h"

namespace ridgeway {
namespace {

bool IsWithinScope(std::string_view lock_path, std::string_view path, LockScope scope) {
  if (lock_path.size() <= path.size()) return HasPathPrefix(path, lock_path);
  if (scope == LockScope::kPath || !HasPathPrefix(lock_path, path)) return false;
  return scope == LockScope::kSubtree || GetParentPath(lock_path).size() == path.size();
}

}  // namespace

bool IsOlder(const pb::TransactionId& left, const pb::TransactionId& right) {
  return std::tuple(left.issued_at_us(), left.coordinator(), left.number()) <
         std::tuple(right.issued_at_us(), right.coordinator(), right.number());
}

const pb::Intent& IntentTable::Add(pb::Intent intent) {
  pb::Intent& added = intents_[intent.id()];
  added = std::move(intent);
  if (added.has_source()) locks_.push_back({added.source().path(), &added});
  if (added.has_destination()) locks_.push_back({added.destination().path(), &added});
  if (added.has_subtree()) locks_.push_back({added.subtree().prefix(), &added});
  if (!added.subtree().new_prefix().empty()) {
    locks_.push_back({added.subtree().new_prefix(), &added});
  }
  if (added.has_staged()) import_ = &added;
  return added;
}

pb::Intent IntentTable::Remove(uint64_t id) {
  auto node = intents_.extract(id);
  RIDGEWAY_CHECK(!node.empty());
  std::erase_if(locks_, [&](const Lock& lock) { return lock.holder == &node.mapped(); });
  if (import_ == &node.mapped()) import_ = nullptr;
  return std::move(node.mapped());
}

std::vector<const pb::Intent*> IntentTable::FindByTransaction(
    const pb::TransactionId& transaction) const {
  std::vector<const pb::Intent*> found;
  for (const auto& [id, intent] : intents_) {
    if (IsSameTransaction(intent.transaction(), transaction)) found.push_back(&intent);
  }
  return found;
}

void IntentTable::VisitLocks(std::string_view path, LockScope scope,
                             absl::FunctionRef<void(const pb::Intent&)> visitor) const {
  for (const Lock& lock : locks_) {
    if (IsWithinScope(lock.path, path, scope)) visitor(*lock.holder);
  }
}

const pb::Intent* IntentTable::FindConflict(std::string_view path, LockScope scope,
                                            const pb::TransactionId& own) const {
  const pb::Intent* oldest = nullptr;
  VisitLocks(path, scope, [&](const pb::Intent& holder) {
    if (IsSameTransaction(holder.transaction(), own)) return;
    if (oldest == nullptr || IsOlder(holder.transaction(), oldest->transaction())) oldest = &holder;
  });
  return oldest;
}

const pb::Intent* IntentTable::FindPreparedImport(uint64_t hash_seed, const RouteKey& key) const {
  if (import_ == nullptr || !import_->staged().has_prepared()) return nullptr;
  const pb::Route& route = import_->staged().prepared().route();
  return HasPathPrefix(key.directory, route.prefix()) &&
                 GetRange(route).Contains(GetFragmentHash(hash_seed, key, route.prefix()))
             ? import_
             : nullptr;
}

}  // namespace ridgeway
