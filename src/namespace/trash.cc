#include "namespace/trash.h"

#include <fmt/format.h>

#include "base/check.h"
#include "namespace/quota.h"
#include "protocol/page.h"

namespace ridgeway {
namespace {

// As for any scan, these keep a page near 100 us and below kMaxReplyFrameBytes.
constexpr size_t kPageBytes = 24 << 10;
constexpr size_t kMaxVisitedDirectoryCount = 512;

EntryKey MakeKey(uint64_t hash_seed, DirectoryKey directory, std::string_view name) {
  return {directory, HashName(hash_seed, name), name};
}

// Appends the name of the only child of `directory` to `path`, and replaces `directory` with it.
bool EnterChild(const EntryTree& tree, StoredEntry& directory, std::string& path) {
  bool has_child = false;
  tree.Scan({directory.children_key}, kMaxNameHash,
            [&](const EntryKey& key, const StoredEntry& child) {
              path.append("/").append(key.name);
              directory = child;
              has_child = true;
              return false;
            });
  return has_child;
}

// Follows the chain from the directory /../trash-SHARD/NUMBER, and returns the path of its tree.
std::string FollowChain(const EntryTree& tree, StoredEntry directory, std::string path) {
  RIDGEWAY_CHECK(EnterChild(tree, directory, path));
  for (size_t depth = ParseTrashPath(path).value().tree_depth; depth > 0; --depth) {
    RIDGEWAY_CHECK(EnterChild(tree, directory, path));
  }
  return path;
}

}  // namespace

Partition MakeTrashRoot(ShardId shard) {
  const EntryId id = GetTrashRootId(shard);
  return {.prefix = FormatTrashRootPath(shard),
          .directory_id = id,
          .directory_key = id,
          .version = kTrashRootVersion};
}

void MoveEntryToTrash(Namespace& name_space, const EntrySlot& source, std::string_view trash_path,
                      int64_t removed_at_ns) {
  name_space.quota_directories().RecordQuota(
      GetParentPath(source.path),
      FindNearestQuotaPath(name_space.partitions(), *source.parent.partition));
  Partition& root = name_space.GetTrashRoot();
  if (source.is_delegated()) {
    root.AddBoundary(trash_path, source.parent.partition->GetBoundary(source.path));
  } else {
    name_space.DetachChildren(*source.parent.partition, source.entry.children_key);
  }
  name_space.EraseEntry(source);

  StoredEntry parent{.children_key = root.directory_key};
  std::string_view remainder = GetRelativePath(trash_path, root.prefix);
  for (std::string_view name = GetFirstComponent(remainder); name.size() < remainder.size();
       name = GetFirstComponent(remainder)) {
    remainder.remove_prefix(name.size() + 1);
    const EntryKey key = MakeKey(name_space.hash_seed(), parent.children_key, name);
    parent.children_key = name_space.AllocateId();
    parent.attributes = {.id = parent.children_key,
                         .type = EntryType::kDirectory,
                         .mtime_ns = removed_at_ns,
                         .version = 1};
    name_space.PutEntry(root, key, parent);
  }
  name_space.PutEntry(root, MakeKey(name_space.hash_seed(), parent.children_key, remainder),
                      source.entry);
  name_space.RecordTrashChange(trash_path);
}

void RemoveTrashChain(Namespace& name_space, std::string_view erased_path) {
  const std::optional<TrashPath> parsed = ParseTrashPath(erased_path);
  if (!parsed || !parsed->IsTreeRoot()) return;
  const std::string item_path = FormatTrashItemPath(parsed->id);
  EntrySlot item;
  name_space.FindEntry(item_path, item);
  name_space.store().Erase(item.key);
  name_space.store().AddGarbage(GarbageKind::kRemoved, {item.entry.children_key});
  name_space.RecordTrashChange(item_path);
}

bool FindTrashItem(const EntryTree& tree, uint64_t hash_seed, TrashId id, StoredEntry& item) {
  return tree.Find(MakeKey(hash_seed, GetTrashRootId(id.shard), fmt::to_string(id.number)), item);
}

std::string FindTrashedTreePath(const EntryTree& tree, TrashId id, const StoredEntry& item) {
  return FollowChain(tree, item, FormatTrashItemPath(id));
}

std::optional<std::string> FindTrashedTree(const Namespace& name_space, uint64_t number) {
  const TrashId id{number, name_space.shard()};
  StoredEntry item;
  if (!FindTrashItem(name_space.tree(), name_space.hash_seed(), id, item)) return std::nullopt;
  return FindTrashedTreePath(name_space.tree(), id, item);
}

bool IsTrashListing(const Request& request) {
  if (request.operation != Operation::kList) return false;
  const std::optional<TrashPath> parsed = ParseTrashPath(request.path);
  return parsed && parsed->tree_depth == 0;
}

void ListTrashPage(const Namespace& name_space, const Request& request, ShardId max_known_shard,
                   absl::FunctionRef<bool(std::string_view)> is_visible, std::string& page) {
  const EntryTree& tree = name_space.tree();
  size_t visited_count = 0;
  const auto append_tree = [&](const StoredEntry& item, std::string item_path) {
    const std::string path = FollowChain(tree, item, std::move(item_path));
    visited_count += std::ranges::count(path, '/');
    if (is_visible(GetOriginalPath(path))) AppendPageEntry(path, item.attributes, page, 0);
  };

  const TrashId id = ParseTrashPath(request.path).value().id;
  if (id.number != 0) {
    StoredEntry item;
    RIDGEWAY_CHECK(FindTrashItem(tree, name_space.hash_seed(), id, item));
    return append_tree(item, std::string(request.path));
  }
  AppendPageEntry(FormatTrashRootPath(max_known_shard),
                  {.id = GetTrashRootId(max_known_shard), .type = EntryType::kDirectory}, page);
  const ScanCursor& cursor = request.cursor;
  tree.Scan(
      {GetTrashRootId(id.shard), cursor.hash, cursor.name}, cursor.last_hash,
      [&](const EntryKey& key, const StoredEntry& item) {
        append_tree(item, JoinPath(request.path, key.name));
        if (page.size() < kPageBytes && visited_count < kMaxVisitedDirectoryCount) {
          return true;
        }
        AppendPageContinuation("", {key.directory, key.hash, key.name, cursor.last_hash}, page);
        return false;
      });
}

}  // namespace ridgeway
