#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <absl/types/span.h>

#include <map>
#include <string_view>
#include <vector>

#include "protocol/frame.h"
#include "protocol/transaction.pb.h"

namespace ridgeway {

pb::TransactionId MakeTransactionId(uint32_t coordinator, uint64_t number,
                                    int64_t issued_at_us = 0);

// Which locks concern an operation on a path. A lock covers its path and all that is below it.
enum class LockScope : uint8_t {
  kPath,      // Locks that cover the path.
  kChildren,  // Also locks on its children.
  kSubtree,   // Also all locks below it.
};

LockScope GetReadScope(Operation operation);

// For a `lock_path` that sorts after `path`, and a `scope` other than kPath.
bool IsBelowWithinScope(std::string_view lock_path, std::string_view path, LockScope scope);

// The views point into `intent`.
absl::InlinedVector<std::string_view, 2> GetLockPaths(const pb::Intent& intent);

inline bool IsSameTransaction(const pb::TransactionId& left, const pb::TransactionId& right) {
  return left.number() == right.number() && left.coordinator() == right.coordinator();
}

// The total order of wait-die.
bool IsOlder(const pb::TransactionId& left, const pb::TransactionId& right);

// The entries that an import or a rename's stream has staged. Empty for any other intent.
inline const pb::ImportIntent& GetStaging(const pb::Intent& intent) {
  return intent.has_destination() ? intent.destination().staged() : intent.staged();
}

// False for an import or a rename's stream that still expects an ImportChunk.
inline bool HasAllChunks(const pb::Intent& intent) {
  if (intent.has_staged()) return intent.staged().has_prepared();
  return GetStaging(intent).chunk_count() >= intent.destination().stream().chunk_count();
}

// The unresolved intents of one shard, and the path locks that they hold.
class IntentTable {
 public:
  const std::map<uint64_t, pb::Intent>& intents() const { return intents_; }
  bool has_locks() const { return !locks_.empty(); }
  bool Contains(uint64_t id) const { return intents_.contains(id); }

  // Imports hold no lock. At most one of them is not inline, and `import` returns it, or null.
  const std::vector<const pb::Intent*>& imports() const { return imports_; }
  const pb::Intent* import() const;

  // Returns GetStaging of the intent `id`, for its chunks to modify, or null if it has none.
  pb::ImportIntent* FindStaging(uint64_t id);

  const pb::Intent& Add(pb::Intent intent);
  pb::Intent Remove(uint64_t id);

  std::vector<const pb::Intent*> FindByTransaction(const pb::TransactionId& transaction) const;

  // Visits the holder and the path of each lock within `scope` of `path`.
  void VisitLocks(std::string_view path, LockScope scope,
                  absl::FunctionRef<void(const pb::Intent&, std::string_view)> visitor) const;

  // Returns the oldest holder of a lock within `scope` of `path`, ignoring the transaction `own`
  // and those of `ignored_coordinators`.
  const pb::Intent* FindConflict(std::string_view path, LockScope scope,
                                 const pb::TransactionId& own,
                                 absl::Span<const uint32_t> ignored_coordinators = {}) const;

  // Returns an import that is prepared and will serve `key` once it commits.
  const pb::Intent* FindPreparedImport(uint64_t hash_seed, const RouteKey& key) const;

 private:
  // Ordered by the key, then by the holder's id.
  template <typename Key>
  using Index = absl::btree_map<std::pair<Key, uint64_t>, const pb::Intent*>;

  std::map<uint64_t, pb::Intent> intents_;
  Index<std::string_view> locks_;                        // Each path points into its holder.
  Index<std::pair<uint64_t, uint64_t>> by_transaction_;  // By coordinator and number.
  std::vector<const pb::Intent*> imports_;               // By id.
};

}  // namespace ridgeway
