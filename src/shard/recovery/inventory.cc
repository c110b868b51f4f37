#include "shard/recovery/inventory.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include "base/path.h"
#include "namespace/moved_entries.h"
#include "namespace/relative_paths.h"
#include "namespace/trash.h"
#include "protocol/frame.h"
#include "protocol/garbage_messages.h"
#include "shard/recovery/id_set.h"

namespace ridgeway {
namespace {

constexpr int kMaxListedItemCount = 1 << 16;  // Of the entries and locations in one inventory.
constexpr int kMinListedIdCount = 16;

void DescribeIfEmpty(const ShardImage& image, const pb::Partition& partition,
                     pb::ShardInventory& inventory) {
  bool is_empty = true;
  const pb::Route& route = partition.route();
  image.tree.Scan({partition.directory_key(), route.first_hash()}, route.last_hash(),
                  [&](const EntryKey&, const StoredEntry&) { return is_empty = false; });
  if (is_empty) (*inventory.add_empty_partitions() = route).clear_prefix();
}

void DescribePartition(const ShardImage& image, size_t index, pb::ShardInventory& inventory) {
  const pb::Partition partition = image.partitions.GetPartitionWithoutBoundaries(index);
  EntryLookup lookup;
  image.partitions.VisitBoundaries(index, [&](const pb::Boundary& boundary) {
    FindRelativePath(image.tree, image.hash_seed, partition.directory_key(),
                     boundary.relative_path(), lookup);
    pb::ShardInventory::DelegatedDirectory& directory = *inventory.add_delegated_directories();
    directory.set_id(boundary.directory_id());
    directory.set_directory_key(lookup.entry.children_key);
    directory.set_mtime_ns(lookup.entry.attributes.mtime_ns);
    directory.set_update_count(lookup.entry.attributes.version - 1);
    directory.set_attribute_block(lookup.entry.attributes.attribute_block);
  });
  DescribeIfEmpty(image, partition, inventory);
}

void DescribeTransactions(const pb::ShardMetadata& metadata, pb::ShardInventory& inventory) {
  for (const pb::Transaction& record : metadata.transactions()) {
    if (record.committed()) *inventory.add_committed_transactions() = record;
  }
  for (const pb::Intent& intent : metadata.intents()) {
    const bool adds_entries = intent.has_staged() || !intent.destination().entries().empty();
    if (!adds_entries || !HasAllChunks(intent)) continue;
    pb::ShardInventory::IncomingIntent& incoming = *inventory.add_incoming_intents();
    *incoming.mutable_transaction() = intent.transaction();
    incoming.set_intent_id(intent.id());
    if (intent.has_staged()) {
      *incoming.mutable_imported_partition() = intent.staged().prepared().route();
      incoming.set_export_effect_count(intent.staged().prepared().export_effect_count());
    } else {
      incoming.set_renamed_id(GetMovedEntry(intent.destination().entries()).attributes.id);
      incoming.set_destination_path(intent.destination().path());
    }
  }
}

// A repair repeats a found address in the log, and release 0.3.0 stops at an unknown field.
constexpr uint32_t kContentHashFeatureVersion = 7;

uint64_t HashContents(std::string_view relative_path, const Entry& entry) {
  std::string bytes;
  AppendReplyEntry(entry, bytes, /*version_base=*/0);
  bytes.append(relative_path.substr(FindLastSeparator(relative_path) + 1));
  return XXH3_64bits(bytes.data(), bytes.size());
}

void FindSearchedEntries(const ShardImage& image, const pb::InventoryRequest& request,
                         pb::ShardInventory& inventory) {
  const std::vector<EntryId> decoded = DecodeIdSet(request.searched_ids(), kMaxSearchedIdCount);
  const absl::flat_hash_set<EntryId> searched_ids(decoded.begin(), decoded.end());
  for (size_t index = 0; index < image.partitions.partition_count(); ++index) {
    const pb::Partition partition = image.partitions.GetPartitionWithoutBoundaries(index);
    VisitRelativePaths(image.tree, {partition.directory_key(), GetRange(partition.route())},
                       [&](std::string_view relative_path, const StoredEntry& entry) {
                         if (!searched_ids.contains(entry.attributes.id)) return;
                         pb::EntryAddress& address = *inventory.add_found_entries();
                         address.set_directory_id(partition.route().directory_id());
                         address.set_relative_path(std::string(relative_path));
                         address.set_id(entry.attributes.id);
                         address.set_version(entry.attributes.version);
                         if (image.metadata.feature_version() >= kContentHashFeatureVersion)
                           address.set_content_hash(HashContents(relative_path, entry.attributes));
                         if (entry.attributes.is_directory())
                           address.set_directory_key(entry.children_key);
                       });
  }
}

pb::GarbageRange MakeRange(DirectoryKey directory, HashRange hashes) {
  pb::GarbageRange range;
  range.set_directory_key(directory);
  range.set_first_hash(hashes.first);
  range.set_last_hash(hashes.last);
  return range;
}

// Visits the entries of `range` until `visit` returns false. Returns true if entries remain, and
// then narrows `range` to those.
bool ScanRange(const EntryTree& tree, pb::GarbageRange& range,
               absl::FunctionRef<bool(const EntryKey&, const StoredEntry&)> visit) {
  bool has_capacity = true;
  bool has_remainder = false;
  tree.Scan({range.directory_key(), range.first_hash()}, range.last_hash(),
            [&](const EntryKey& key, const StoredEntry& entry) {
              // A range cannot start between two names with one hash.
              has_remainder = !has_capacity && key.hash != range.first_hash();
              range.set_first_hash(key.hash);
              if (!has_remainder) has_capacity = visit(key, entry);
              return !has_remainder;
            });
  return has_remainder;
}

// Lists one page of the ids in `inventory.unscanned_ranges`.
void ListIds(const ShardImage& image, const pb::InventoryRequest& request,
             pb::ShardInventory& inventory) {
  const std::vector<EntryId> decoded = DecodeIdSet(request.removed_ids(), image.tree.entry_count());
  const absl::flat_hash_set<EntryId> removed_ids(decoded.begin(), decoded.end());
  std::map<EntryId, FragmentMap> dropped_ranges;
  for (const pb::Route& route : request.dropped_ranges()) {
    dropped_ranges[route.directory_id()].Assign({GetRange(route)});
  }
  // A small shard may be on a small node.
  const size_t max_item_count =
      std::clamp<size_t>(image.tree.entry_count() / 8, kMinListedIdCount, kMaxListedItemCount);
  std::vector<EntryId> kept_ids;
  std::vector<EntryId> erased_ids;
  auto& stack = *inventory.mutable_unscanned_ranges();
  for (size_t item_count = 0; item_count < max_item_count && !stack.empty();) {
    pb::IdScanRange scan = std::move(*stack.rbegin());
    stack.RemoveLast();
    const auto& dropped = dropped_ranges[scan.directory_id()].fragments();
    const auto add_entry = [&](const EntryKey& key, const StoredEntry& entry) {
      const bool is_removed = removed_ids.contains(entry.attributes.id);
      const bool is_erased =
          scan.is_erased() || std::ranges::any_of(dropped, [&](const Fragment& part) {
            return part.range.Contains(key.hash);
          });
      if (!is_removed && !(is_erased && entry.delegated)) {
        (is_erased ? erased_ids : kept_ids).push_back(entry.attributes.id);
      }
      if (entry.attributes.is_directory() && !entry.delegated) {
        pb::IdScanRange& children = *stack.Add();
        *children.mutable_range() = MakeRange(entry.children_key, {});
        children.set_is_erased(is_erased || is_removed);
        item_count += sizeof(pb::IdScanRange) / sizeof(EntryId);
      }
      return ++item_count < max_item_count;
    };
    if (ScanRange(image.tree, *scan.mutable_range(), add_entry)) stack.Add(std::move(scan));
  }
  inventory.set_ids(EncodeIdSet(std::move(kept_ids)));
  inventory.set_erased_ids(EncodeIdSet(std::move(erased_ids)));
}

pb::Partition DescribeGarbage(const EntryTree& tree, const pb::GarbageRange& garbage) {
  pb::Partition partition;
  partition.set_directory_key(garbage.directory_key());
  const HashRange range{garbage.first_hash(), garbage.last_hash()};
  SetFragment({range}, *partition.mutable_route());
  VisitRelativePaths(tree, {garbage.directory_key(), range},
                     [&](std::string_view relative_path, const StoredEntry& entry) {
                       if (!entry.delegated) return;
                       pb::Boundary& boundary = *partition.add_boundaries();
                       boundary.set_relative_path(std::string(relative_path));
                       boundary.set_directory_id(entry.attributes.id);
                     });
  return partition;
}

void ListFreedLocations(const ShardImage& image, uint64_t first_sequence,
                        pb::ShardInventory::FreedPage& page) {
  const pb::GarbageQueueState& state = image.metadata.space().garbage_queue();
  const GarbageQueue queue(state);
  page.set_forgotten_release_time_us(std::max(
      queue.GetForgottenReleaseTimeUs(), image.metadata.recovery().forgotten_release_time_us()));
  if (first_sequence == 0) *page.mutable_locations() = state.freed_locations();
  queue.Scan(first_sequence, state.header().deliverable_end(), image.tree,
             [&](uint64_t sequence, std::span<const Location> locations) {
               AppendLocations(locations, *page.mutable_locations());
               if (page.locations().objects_size() < kMaxListedItemCount) return true;
               page.set_next_sequence(sequence + locations.size());
               return false;
             });
}

void ListFiles(const EntryTree& tree, pb::ShardInventory::FilePage& page) {
  auto& stack = *page.mutable_unlisted_ranges();
  for (size_t item_count = 0; item_count < kMaxListedItemCount && !stack.empty();) {
    pb::GarbageRange range = *stack.rbegin();
    stack.RemoveLast();
    const auto add_entry = [&](const EntryKey&, const StoredEntry& entry) {
      item_count += 1 + entry.attributes.locations.size();
      AppendLocations(entry.attributes.locations, *page.mutable_locations());
      page.mutable_file_ids()->Resize(page.locations().objects_size(), entry.attributes.id);
      if (entry.attributes.is_directory() && !entry.delegated) {
        stack.Add(MakeRange(entry.children_key, {}));
      }
      return item_count < kMaxListedItemCount;
    };
    if (ScanRange(tree, range, add_entry)) stack.Add(std::move(range));
  }
}

}  // namespace

pb::ShardInventory CreateInventory(const ShardImage& image, const pb::InventoryRequest& request) {
  const pb::NamespaceState& name_space = image.metadata.space();
  pb::ShardInventory inventory;
  inventory.set_shard(image.shard);
  if (request.has_first_freed_sequence()) {
    ListFreedLocations(image, request.first_freed_sequence(), *inventory.mutable_freed_page());
    return inventory;
  }
  if (!request.listed_ranges().empty()) {
    *inventory.mutable_file_page()->mutable_unlisted_ranges() = request.listed_ranges();
    ListFiles(image.tree, *inventory.mutable_file_page());
    return inventory;
  }
  if (!request.scanned_ranges().empty()) {
    *inventory.mutable_unscanned_ranges() = request.scanned_ranges();
    ListIds(image, request, inventory);
    return inventory;
  }
  inventory.set_hash_seed(image.hash_seed);
  *inventory.mutable_recovery() = image.metadata.recovery();
  *inventory.mutable_space()->mutable_forwardings() = name_space.forwardings();
  inventory.mutable_space()->set_id_base(name_space.id_base());
  inventory.mutable_space()->set_version_clock(name_space.version_clock());
  *inventory.mutable_space()->mutable_garbage_queue()->mutable_header() =
      name_space.garbage_queue().header();
  inventory.set_entry_count(image.tree.entry_count());
  for (size_t index = 0; index < image.partitions.partition_count(); ++index) {
    DescribePartition(image, index, inventory);
  }
  if (name_space.last_trash_number() == 0) {
    pb::Partition& trash_root = *inventory.mutable_space()->add_partitions();
    trash_root = MakeTrashRoot(image.shard).ToProto(image.shard);
    DescribeIfEmpty(image, trash_root, inventory);
  }
  DescribeTransactions(image.metadata, inventory);
  if (!request.searched_ids().empty()) FindSearchedEntries(image, request, inventory);
  if (!request.includes_ids()) return inventory;
  for (const TreeImage::PartitionRoot& root : image.roots()) {
    pb::IdScanRange& scan = *inventory.add_unscanned_ranges();
    *scan.mutable_range() = MakeRange(root.children.directory, root.children.range);
    scan.set_directory_id(root.directory_id);
  }
  ListIds(image, request, inventory);
  if (inventory.recovery().is_offline()) {
    for (const pb::GarbageRange& garbage : name_space.migrated_garbage()) {
      *inventory.add_restorable_partitions() = DescribeGarbage(image.tree, garbage);
    }
  }
  return inventory;
}

}  // namespace ridgeway
