#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <bitset>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "namespace/partition.h"
#include "protocol/frame.h"

namespace ridgeway {

using PartitionKey = std::pair<EntryId, NameHash>;

inline PartitionKey GetPartitionKey(const Partition& partition) {
  return {partition.directory_id, partition.range.first};
}

// The partitions that one shard owns, by directory and by prefix. A partition keeps its address
// until it is extracted; its prefix, directory id and range change only outside the table.
//
// A partition in the trash has no route, and is never split or migrated. So it does not count in
// size(), and is below kTrashPath but not below "/".
class PartitionTable {
 public:
  explicit PartitionTable(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  size_t size() const { return by_directory_.size() - trash_size_; }
  size_t trash_size() const { return trash_size_; }

  Partition& Insert(Partition partition);
  Partition Extract(Partition& partition);

  // Returns the partition with the longest prefix that serves `key`, or null.
  Partition* FindByKey(const RouteKey& key) const;

  // The same, given the result `sibling_owner` for another hash of `key.directory`.
  Partition* FindBySibling(const RouteKey& key, Partition& sibling_owner) const;

  // Returns the partition with exactly `prefix` that serves hash 0, or null. Visits no ancestor.
  Partition* FindFirstFragment(std::string_view prefix) const;

  Partition* FindByDirectory(EntryId directory_id, NameHash hash) const;

  // Returns the partition outside the trash that has exactly this `key`, or null.
  const Partition* FindRouted(PartitionKey key) const;

  // Each returns its partitions in (directory id, hash) order.
  std::vector<Partition*> FindFragments(EntryId directory_id, HashRange range) const;
  std::vector<Partition*> FindBelow(std::string_view prefix) const;  // `prefix` itself included.

  // Returns the first `max_count` partitions outside the trash whose keys are above `last_key`.
  // Every key is above the default PartitionKey.
  std::vector<const Partition*> ListAfter(PartitionKey last_key, size_t max_count) const;

  // Visits the result of FindBelow in the order of the prefixes, without a scan of the whole table.
  void VisitBelow(std::string_view prefix, absl::FunctionRef<void(Partition&)> visit) const;

  // Returns a page of the partitions with a limit whose prefixes sort after `last_prefix`.
  std::vector<const Partition*> ListQuotas(std::string_view last_prefix) const;

 private:
  static constexpr unsigned kFilterBitCount = 12;

  // Repeats what FindByKey compares, which saves it a dependent cache miss.
  struct IndexEntry {
    HashRange range;
    std::string_view prefix;
    Partition* partition = nullptr;
  };

  static size_t GetFilterIndex(std::string_view prefix);

  void CountPartition(std::string_view prefix, int change);
  Partition* FindByPrefix(std::string_view prefix, const RouteKey& key) const;

  uint64_t hash_seed_;
  size_t trash_size_ = 0;
  std::map<PartitionKey, std::unique_ptr<Partition>> by_directory_;
  absl::btree_map<PartitionKey, const Partition*> routed_partitions_;  // Those outside the trash.
  std::map<std::tuple<std::string_view, EntryId, NameHash>, Partition*> by_prefix_;
  absl::flat_hash_map<size_t, absl::InlinedVector<IndexEntry, 1>> by_prefix_hash_;
  // A filter of the prefixes outside the trash, with which FindByKey skips most ancestors unhashed,
  // and the number of partitions for each of its bits.
  std::bitset<1 << kFilterBitCount> filter_;
  std::array<uint16_t, 1 << kFilterBitCount> filter_counts_{};
};

}  // namespace ridgeway
