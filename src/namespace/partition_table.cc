#include "namespace/partition_table.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/path.h"
#include "base/prefetch.h"
#include "protocol/quota_messages.h"

namespace ridgeway {
namespace {

// FindByKey may hash every ancestor of a path, so the cost of one hash must have a bound.
size_t HashPrefixKey(std::string_view prefix) {
  if (prefix.size() > kMaxPathBytes) return absl::Hash<size_t>()(prefix.size());
  return absl::Hash<absl::string_view>()({prefix.data(), prefix.size()});
}

}  // namespace

// Uses only the length and the last 8 bytes.
size_t PartitionTable::GetFilterIndex(std::string_view prefix) {
  uint64_t suffix = 0;
  if (prefix.size() >= sizeof(suffix)) {
    std::memcpy(&suffix, prefix.end() - sizeof(suffix), sizeof(suffix));
  }
  return (suffix + prefix.size()) * 0x9e3779b97f4a7c15 >> (64 - kFilterBitCount);
}

void PartitionTable::CountPartition(std::string_view prefix, int change) {
  if (IsTrashPath(prefix)) {
    trash_size_ += change;
    return;
  }
  const size_t filter_index = GetFilterIndex(prefix);
  filter_counts_[filter_index] += change;
  filter_[filter_index] = filter_counts_[filter_index] > 0;
}

Partition& PartitionTable::Insert(Partition partition) {
  RIDGEWAY_CHECK(FindFragments(partition.directory_id, partition.range).empty());
  auto& stored = by_directory_[{partition.directory_id, partition.range.first}];
  stored = std::make_unique<Partition>(std::move(partition));
  by_prefix_hash_[HashPrefixKey(stored->prefix)].push_back(
      {stored->range, stored->prefix, stored.get()});
  CountPartition(stored->prefix, 1);
  by_prefix_[{stored->prefix, stored->directory_id, stored->range.first}] = stored.get();
  if (!IsTrashPath(stored->prefix)) routed_partitions_[GetPartitionKey(*stored)] = stored.get();
  return *stored;
}

Partition PartitionTable::Extract(Partition& partition) {
  routed_partitions_.erase(GetPartitionKey(partition));
  by_prefix_.erase({partition.prefix, partition.directory_id, partition.range.first});
  const auto bucket = by_prefix_hash_.find(HashPrefixKey(partition.prefix));
  bucket->second.erase(std::ranges::find(bucket->second, &partition, &IndexEntry::partition));
  if (bucket->second.empty()) by_prefix_hash_.erase(bucket);
  CountPartition(partition.prefix, -1);
  return std::move(
      *by_directory_.extract({partition.directory_id, partition.range.first}).mapped());
}

Partition* PartitionTable::FindByKey(const RouteKey& key) const {
  if (IsTrashPath(key.directory)) [[unlikely]] {
    for (std::string_view prefix = key.directory; prefix != kTrashPath;
         prefix = GetParentPath(prefix)) {
      if (Partition* partition = FindByPrefix(prefix, key)) return partition;
    }
    return nullptr;
  }
  for (std::string_view prefix = key.directory;; prefix = GetParentPath(prefix)) {
    if (filter_[GetFilterIndex(prefix)]) {
      if (Partition* partition = FindByPrefix(prefix, key)) return partition;
    }
    if (IsRootPath(prefix)) return nullptr;
  }
}

// Only the fragments of `key.directory` itself depend on `key.hash`.
Partition* PartitionTable::FindBySibling(const RouteKey& key, Partition& sibling_owner) const {
  const bool may_have_fragments =
      IsTrashPath(key.directory) || filter_[GetFilterIndex(key.directory)];
  return may_have_fragments ? FindByKey(key) : &sibling_owner;
}

Partition* PartitionTable::FindFirstFragment(std::string_view prefix) const {
  const bool may_exist =
      IsTrashPath(prefix) ? prefix != kTrashPath : filter_[GetFilterIndex(prefix)];
  return may_exist ? FindByPrefix(prefix, {prefix, 0}) : nullptr;
}

Partition* PartitionTable::FindByPrefix(std::string_view prefix, const RouteKey& key) const {
  const auto bucket = by_prefix_hash_.find(HashPrefixKey(prefix));
  if (bucket == by_prefix_hash_.end()) return nullptr;
  const auto& entries = bucket->second;
  const bool needs_hash = entries.size() > 1 || !entries[0].range.IsFull();
  const NameHash hash = needs_hash ? GetFragmentHash(hash_seed_, key, prefix) : 0;
  for (const IndexEntry& entry : entries) {
    if (!entry.range.Contains(hash)) continue;
    PrefetchLine(entry.partition);
    PrefetchLine(&entry.partition->version);
    if (entry.prefix == prefix) return entry.partition;
  }
  return nullptr;
}

Partition* PartitionTable::FindByDirectory(EntryId directory_id, NameHash hash) const {
  auto found = by_directory_.upper_bound({directory_id, hash});
  if (found == by_directory_.begin()) return nullptr;
  Partition* partition = (--found)->second.get();
  return partition->directory_id == directory_id && partition->range.Contains(hash) ? partition
                                                                                    : nullptr;
}

const Partition* PartitionTable::FindRouted(PartitionKey key) const {
  const auto found = routed_partitions_.find(key);
  return found == routed_partitions_.end() ? nullptr : found->second;
}

std::vector<Partition*> PartitionTable::FindFragments(EntryId directory_id, HashRange range) const {
  std::vector<Partition*> fragments;
  for (auto iterator = by_directory_.lower_bound({directory_id, 0});
       iterator != by_directory_.end() && iterator->first.first == directory_id; ++iterator) {
    if (iterator->second->range.Overlaps(range)) fragments.push_back(iterator->second.get());
  }
  return fragments;
}

std::vector<Partition*> PartitionTable::FindBelow(std::string_view prefix) const {
  std::vector<Partition*> partitions;
  for (const auto& [key, partition] : by_directory_) {
    if (HasPathPrefix(partition->prefix, prefix) &&
        IsTrashPath(partition->prefix) == IsTrashPath(prefix)) {
      partitions.push_back(partition.get());
    }
  }
  return partitions;
}

std::vector<const Partition*> PartitionTable::ListAfter(PartitionKey last_key,
                                                        size_t max_count) const {
  std::vector<const Partition*> partitions;
  for (auto item = routed_partitions_.upper_bound(last_key);
       item != routed_partitions_.end() && partitions.size() < max_count; ++item) {
    partitions.push_back(item->second);
  }
  return partitions;
}

void PartitionTable::VisitBelow(std::string_view prefix,
                                absl::FunctionRef<void(Partition&)> visit) const {
  const auto visit_range = [&](std::string_view first, std::string_view end) {
    for (auto item = by_prefix_.lower_bound({first, 0, 0});
         item != by_prefix_.end() && item->second->prefix < end; ++item) {
      if (IsTrashPath(item->second->prefix) == IsTrashPath(prefix)) visit(*item->second);
    }
  };
  // "/a-b" sorts between "/a" and "/a/b". The character after '/' is '0'.
  const std::string path(IsRootPath(prefix) ? "" : prefix);
  visit_range(path, path + '\0');
  visit_range(path + '/', path + '0');
}

std::vector<const Partition*> PartitionTable::ListQuotas(std::string_view last_prefix) const {
  constexpr size_t kPageBytes = 16 << 10;
  std::vector<const Partition*> partitions;
  size_t page_bytes = 0;
  for (auto item = by_prefix_.upper_bound({last_prefix, UINT64_MAX, kMaxNameHash});
       item != by_prefix_.end() && page_bytes < kPageBytes; ++item) {
    const Partition& partition = *item->second;
    if (!partition.quota || !HasLimit(partition.quota->limits())) continue;
    partitions.push_back(&partition);
    page_bytes += partition.prefix.size() + sizeof(Quota);
  }
  return partitions;
}

}  // namespace ridgeway
