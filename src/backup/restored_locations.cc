#include "backup/restored_locations.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "admin/cut/cut_walker.h"
#include "admin/garbage/shared_locations.h"
#include "base/attribute_block.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/trash_path.h"

namespace ridgeway {
namespace {

Status MakeOwnerError(const Location& location, std::string_view path) {
  return Status(ErrorCode::kExists,
                fmt::format("the backup's location {}:{} belongs to {}; with a second owner, the "
                            "garbage queue would free it while a file still has it",
                            location.server, location.object, DescribeOwner(path)));
}

uint64_t HashPath(std::string_view path) { return std::hash<std::string_view>()(path); }

uint64_t HashAttributes(uint64_t size, std::optional<int64_t> mtime_ns,
                        const std::vector<Location>& locations, std::string_view attribute_block) {
  AttributeFields fields = AttributeFields::ParseValid(attribute_block);
  fields.flags &= ~AttributeFields::kShared;  // A later clone marks the file.
  uint64_t hash = absl::HashOf(size, mtime_ns.value_or(0), fields.Encode());
  for (const Location& location : locations)
    hash = absl::HashOf(hash, location.server, location.object);
  return hash;
}

}  // namespace

Status WalkNamespace(
    Session& session, const RestoredLocations& locations, const std::string& destination,
    const TrashedTreeKeys& trashed_trees,
    absl::FunctionRef<Status(std::string_view path, const Entry&, bool is_in_tree)> visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client->ListTrash());
  std::set<std::string> tree_ids;
  for (const TrashedTree& tree : trees) {
    if (trashed_trees.contains({tree.path, tree.removed_at_ns})) tree_ids.insert(tree.id);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  const auto visit_entry = [&](std::string_view directory, std::string_view name,
                               const Entry& entry) {
    const std::string path = JoinPath(directory, name);
    const std::optional<TrashPath> trashed = ParseTrashPath(path);
    return visit(path, entry, trashed && tree_ids.contains(FormatTrashId(trashed->id)));
  };
  pb::ScanFilter filter;
  filter.set_location_filter(locations.MakeFilter());
  filter.set_unfiltered_path(destination);
  return WalkCut(*cut, visit_entry, std::move(filter));
}

void RestoredLocations::AddFile(const EntryRecord& record) {
  if (record.locations.empty()) return;
  path_hashes_.push_back(HashPath(record.path));
  const bool is_shared =
      AttributeFields::ParseValid(record.attribute_block).Has(AttributeFields::kShared);
  for (const Location& location : record.locations) {
    owners_.push_back({location.object, location.server, is_shared, path_hashes_.back()});
  }
}

void RestoredLocations::Sort() {
  std::ranges::sort(owners_);
  std::ranges::sort(path_hashes_);
  is_created_ = std::vector<std::atomic<bool>>(path_hashes_.size());
}

std::string RestoredLocations::MakeFilter() const {
  LocationFilter filter(owners_.size());
  for (const Owner& owner : owners_) filter.AddLocation({owner.server, owner.object});
  return filter.bytes();
}

size_t RestoredLocations::FindFileIndex(uint64_t path_hash) const {
  const auto position = std::ranges::lower_bound(path_hashes_, path_hash);
  const bool is_found = position != path_hashes_.end() && *position == path_hash;
  return is_found ? position - path_hashes_.begin() : path_hashes_.size();
}

void RestoredLocations::MarkCreated(const EntryRecord& record) {
  const size_t index = FindFileIndex(HashPath(record.path));
  if (index < is_created_.size()) is_created_[index] = true;
}

bool RestoredLocations::IsCreated(const Location& location) const {
  return HasOwner(location, [&](const Owner& owner) {
    return is_created_[FindFileIndex(owner.path_hash)].load();
  });
}

bool RestoredLocations::HasOwner(const Location& location,
                                 absl::FunctionRef<bool(const Owner&)> matches) const {
  for (auto owner = std::ranges::lower_bound(owners_, Owner{location.object, location.server});
       owner != owners_.end() && owner->object == location.object &&
       owner->server == location.server;
       ++owner) {
    if (matches(*owner)) return true;
  }
  return false;
}

Result<bool> RestoredLocations::ObserveNamespace(Session& session, const std::string& destination,
                                                 const TrashedTreeKeys& restored_trees) {
  bool has_restored_owner = false;
  const auto observe_entry = [&](std::string_view path, const Entry& entry, bool is_restored) {
    Status status = ObserveEntry(path, entry);
    if (status.ok() || !is_restored) return status;
    has_restored_owner = true;
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(
      WalkNamespace(session, *this, destination, restored_trees, observe_entry));
  return has_restored_owner;
}

void RestoredLocations::ObservePath(std::string_view path, const Entry& entry) {
  const uint64_t path_hash = HashPath(path);
  if (std::ranges::binary_search(path_hashes_, path_hash)) {
    observed_attribute_hashes_[path_hash] =
        HashAttributes(entry.size, entry.mtime_ns, entry.locations, entry.attribute_block);
  }
}

Status RestoredLocations::ObserveEntry(std::string_view path, const Entry& entry) {
  ObservePath(path, entry);
  for (const Location& location : entry.locations) {
    if (IsInConflict(location, path, entry)) return MakeOwnerError(location, path);
  }
  return Status();
}

bool RestoredLocations::IsOwner(const Location& location, std::string_view path) const {
  const uint64_t path_hash = HashPath(path);
  return HasOwner(location, [&](const Owner& owner) { return owner.path_hash == path_hash; });
}

bool RestoredLocations::IsInConflict(const Location& location, std::string_view path,
                                     const Entry& entry) const {
  return !entry.is_shared() &&
         HasOwner(location, [](const Owner& owner) { return !owner.is_shared; }) &&
         !IsOwner(location, path);
}

bool RestoredLocations::IsRestored(const Location& location) const {
  return HasOwner(location, [&](const Owner& owner) {
    return !observed_attribute_hashes_.contains(owner.path_hash);
  });
}

void RestoredLocations::MarkDuplicate(const EntryRecord& record) {
  duplicate_path_hashes_.insert(HashPath(record.path));
}

Result<bool> RestoredLocations::IsMissing(const EntryRecord& record) const {
  const uint64_t path_hash = HashPath(record.path);
  if (duplicate_path_hashes_.contains(path_hash)) {
    return Status(ErrorCode::kExists,
                  fmt::format("another file now has a location of {}", QuoteText(record.path)));
  }
  const auto observed = observed_attribute_hashes_.find(path_hash);
  if (observed == observed_attribute_hashes_.end()) return true;
  if (observed->second ==
      HashAttributes(record.size, record.mtime_ns, record.locations, record.attribute_block))
    return false;
  return Status(ErrorCode::kExists,
                fmt::format("{} already exists with other attributes", QuoteText(record.path)));
}

Result<std::optional<EntryRecord>> MissingEntrySource::ReadRecord() {
  while (true) {
    Result<std::optional<EntryRecord>> record = source_.ReadRecord();
    if (!record.ok() || !*record) return record;
    RIDGEWAY_ASSIGN_OR_RETURN(is_missing, locations_.IsMissing(**record));
    if (is_missing) return record;
  }
}

}  // namespace ridgeway
