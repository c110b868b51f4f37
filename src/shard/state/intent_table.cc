#include "shard/state/intent_table.h"

#include <absl/algorithm/container.h>

#include <tuple>

#include "base/check.h"
#include "base/path.h"
#include "namespace/fragment_map.h"

namespace ridgeway {
namespace {

std::pair<uint64_t, uint64_t> GetTransactionKey(const pb::TransactionId& transaction) {
  return {transaction.coordinator(), transaction.number()};
}

}  // namespace

absl::InlinedVector<std::string_view, 2> GetLockPaths(const pb::Intent& intent) {
  if (intent.has_source()) return {intent.source().path()};
  if (intent.has_destination()) return {intent.destination().path()};
  if (!intent.has_subtree()) return {};
  if (intent.subtree().new_prefix().empty()) return {intent.subtree().prefix()};
  return {intent.subtree().prefix(), intent.subtree().new_prefix()};
}

LockScope GetReadScope(Operation operation) {
  if (operation == Operation::kLookup) return LockScope::kPath;
  return operation == Operation::kList ? LockScope::kChildren : LockScope::kSubtree;
}

bool IsBelowWithinScope(std::string_view lock_path, std::string_view path, LockScope scope) {
  return scope == LockScope::kSubtree ? HasPathPrefix(lock_path, path)
                                      : GetParentPath(lock_path) == path;
}

pb::TransactionId MakeTransactionId(uint32_t coordinator, uint64_t number, int64_t issued_at_us) {
  pb::TransactionId id;
  id.set_coordinator(coordinator);
  id.set_number(number);
  id.set_issued_at_us(issued_at_us);
  return id;
}

bool IsOlder(const pb::TransactionId& left, const pb::TransactionId& right) {
  return std::tuple(left.issued_at_us(), left.coordinator(), left.number()) <
         std::tuple(right.issued_at_us(), right.coordinator(), right.number());
}

const pb::Intent& IntentTable::Add(pb::Intent intent) {
  pb::Intent& added = intents_[intent.id()];
  added = std::move(intent);
  for (const std::string_view path : GetLockPaths(added)) locks_[{path, added.id()}] = &added;
  by_transaction_[{GetTransactionKey(added.transaction()), added.id()}] = &added;
  if (added.has_staged()) imports_.push_back(&added);
  return added;
}

pb::ImportIntent* IntentTable::FindStaging(uint64_t id) {
  const auto found = intents_.find(id);
  if (found == intents_.end()) return nullptr;
  pb::Intent& intent = found->second;
  if (intent.destination().has_staged()) return intent.mutable_destination()->mutable_staged();
  return intent.has_staged() ? intent.mutable_staged() : nullptr;
}

pb::Intent IntentTable::Remove(uint64_t id) {
  auto node = intents_.extract(id);
  RIDGEWAY_CHECK(!node.empty());
  for (const std::string_view path : GetLockPaths(node.mapped())) locks_.erase({path, id});
  by_transaction_.erase({GetTransactionKey(node.mapped().transaction()), id});
  std::erase(imports_, &node.mapped());
  return std::move(node.mapped());
}

std::vector<const pb::Intent*> IntentTable::FindByTransaction(
    const pb::TransactionId& transaction) const {
  std::vector<const pb::Intent*> found;
  const auto key = GetTransactionKey(transaction);
  for (auto iterator = by_transaction_.lower_bound({key, 0});
       iterator != by_transaction_.end() && iterator->first.first == key; ++iterator) {
    found.push_back(iterator->second);
  }
  return found;
}

void IntentTable::VisitLocks(
    std::string_view path, LockScope scope,
    absl::FunctionRef<void(const pb::Intent&, std::string_view)> visitor) const {
  for (auto lock = locks_.upper_bound({path, UINT64_MAX}); lock != locks_.begin();) {
    const std::string_view lock_path = (--lock)->first.first;
    if (HasPathPrefix(path, lock_path)) {
      visitor(*lock->second, lock_path);
      continue;
    }
    // An ancestor that sorts before `lock_path` is also a prefix of it, in bytes.
    std::string_view ancestor = GetParentPath(path);
    while (!IsRootPath(ancestor) && !lock_path.starts_with(ancestor)) {
      ancestor = GetParentPath(ancestor);
    }
    lock = locks_.upper_bound({ancestor, UINT64_MAX});
  }
  if (scope == LockScope::kPath) return;
  for (auto lock = locks_.upper_bound({path, UINT64_MAX});
       lock != locks_.end() && lock->first.first.starts_with(path); ++lock) {
    if (IsBelowWithinScope(lock->first.first, path, scope)) {
      visitor(*lock->second, lock->first.first);
    }
  }
}

const pb::Intent* IntentTable::FindConflict(std::string_view path, LockScope scope,
                                            const pb::TransactionId& own,
                                            absl::Span<const uint32_t> ignored_coordinators) const {
  const pb::Intent* oldest = nullptr;
  VisitLocks(path, scope, [&](const pb::Intent& holder, std::string_view) {
    if (IsSameTransaction(holder.transaction(), own)) return;
    if (absl::c_linear_search(ignored_coordinators, holder.transaction().coordinator())) return;
    if (oldest == nullptr || IsOlder(holder.transaction(), oldest->transaction())) oldest = &holder;
  });
  return oldest;
}

const pb::Intent* IntentTable::FindPreparedImport(uint64_t hash_seed, const RouteKey& key) const {
  for (const pb::Intent* import : imports_) {
    const pb::Route& route = import->staged().prepared().route();
    if (import->staged().has_prepared() && HasPathPrefix(key.directory, route.prefix()) &&
        GetRange(route).Contains(GetFragmentHash(hash_seed, key, route.prefix()))) {
      return import;
    }
  }
  return nullptr;
}

const pb::Intent* IntentTable::import() const {
  for (const pb::Intent* import : imports_) {
    if (!import->staged().has_inline_entries()) return import;
  }
  return nullptr;
}

}  // namespace ridgeway
