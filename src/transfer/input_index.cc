#include "transfer/input_index.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "admin/progress_bar.h"
#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "protocol/scan_selector.h"

namespace ridgeway {
namespace {

constexpr auto kSortKey = [](const Location& location) {
  return std::pair(location.object, location.server);
};

}  // namespace

EntryKind GetEntryKind(const Entry& entry) {
  if (entry.is_directory()) return EntryKind::kDirectory;
  return entry.is_symlink() ? EntryKind::kSymlink : EntryKind::kFile;
}

EntryKind GetEntryKind(const EntryRecord& record) {
  if (record.type == EntryType::kDirectory) return EntryKind::kDirectory;
  return AttributeFields::ParseValid(record.attribute_block).Has(AttributeFields::kLinkTarget)
             ? EntryKind::kSymlink
             : EntryKind::kFile;
}

std::pair<size_t, size_t> FindLocationRange(const std::deque<Location>& locations,
                                            const Location& location) {
  const auto range = std::ranges::equal_range(locations, kSortKey(location), {}, kSortKey);
  return {range.begin() - locations.begin(), range.size()};
}

InputIndex InputIndex::Build(RecordSource& source, std::optional<std::string_view> root_path) {
  InputIndex index;
  ProgressBar progress("read", source.size_bytes());
  while (true) {
    const Result<std::optional<EntryRecord>> record = source.ReadRecord();
    if (!record.ok()) {
      if (index.status_.ok()) index.status_ = record.status();
      continue;
    }
    if (!*record) break;
    ++index.record_count_;
    index.has_shared_files_ |=
        AttributeFields::ParseValid((*record)->attribute_block).Has(AttributeFields::kShared);
    index.AddLocations(**record);
    if (root_path) index.AddPath(**record, *root_path);
    progress.AddEntries(1);
    progress.SetCompletedBytes(source.consumed_bytes());
  }
  for (auto* locations : {&index.locations_, &index.versioned_locations_, &index.first_locations_})
    std::ranges::sort(*locations, {}, kSortKey);
  return index;
}

void InputIndex::AddLocations(const EntryRecord& record) {
  if (record.locations.empty()) return;
  std::ranges::copy(record.locations, std::back_inserter(locations_));
  if (record.if_version)
    std::ranges::copy(record.locations, std::back_inserter(versioned_locations_));
  if (IsTrashPath(record.path)) {
    trash_paths_.insert(ComputeDigest(record.path));
    return;
  }
  if (IsRootPath(record.path)) return;
  const std::string_view parent = GetParentPath(record.path);
  if (!common_directory_) common_directory_ = parent;
  while (!HasPathPrefix(parent, *common_directory_))
    common_directory_ = std::string(GetParentPath(*common_directory_));
}

std::string_view InputIndex::common_directory() const {
  return common_directory_ ? std::string_view(*common_directory_) : "/";
}

InputIndex::PathDigest InputIndex::ComputeDigest(std::string_view path) {
  return std::bit_cast<PathDigest>(XXH3_128bits(path.data(), path.size()));
}

void InputIndex::AddPath(const EntryRecord& record, std::string_view root_path) {
  if (!record.locations.empty() && HasPathPrefix(record.path, root_path))
    first_locations_.push_back(record.locations.front());
  EntryKind kind = GetEntryKind(record);
  for (std::string_view path = record.path; HasPathPrefix(path, root_path);
       path = GetParentPath(path), kind = EntryKind::kDirectory) {
    const auto [position, is_new] = kinds_.emplace(ComputeDigest(path), kind);
    if (position->second != kind && status_.ok()) {
      status_ = MakeArgumentError("line {}: an earlier line gives {} another type",
                                  record.line_number, QuoteExcerpt(path));
    }
    if (!is_new) return;
  }
}

bool InputIndex::HasLocation(const Location& location) const {
  if (IsBugInjected("mirror_frees_renamed_file")) return false;
  return std::ranges::binary_search(locations_, kSortKey(location), {}, kSortKey);
}

bool InputIndex::HasLocationWithoutVersion(const Location& location) const {
  return FindLocationRange(locations_, location).second >
         FindLocationRange(versioned_locations_, location).second;
}

std::optional<size_t> InputIndex::FindLocationIndex(const Location& location) const {
  const auto position = std::ranges::lower_bound(locations_, kSortKey(location), {}, kSortKey);
  if (position == locations_.end() || *position != location) return std::nullopt;
  return position - locations_.begin();
}

uint64_t InputIndex::HashLocations() const {
  uint64_t hash = 0;
  for (const Location& location : locations_)
    hash = XXH3_64bits_withSeed(&location.object, sizeof(location.object), hash + location.server);
  return hash;
}

std::string InputIndex::MakeLocationFilter() const {
  LocationFilter filter(locations_.size());
  for (const Location& location : locations_) filter.AddLocation(location);
  return filter.bytes();
}

std::vector<Location> InputIndex::FindLocations(std::span<const Location> locations) const {
  std::vector<Location> found;
  for (const Location& location : locations) {
    if (HasLocation(location)) found.push_back(location);
  }
  return found;
}

std::optional<EntryKind> InputIndex::FindKind(std::string_view path) const {
  const auto position = kinds_.find(ComputeDigest(path));
  return position == kinds_.end() ? std::nullopt : std::optional(position->second);
}

}  // namespace ridgeway
