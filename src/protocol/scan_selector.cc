#include "protocol/scan_selector.h"

#include <algorithm>
#include <cstring>

#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway {
namespace {

// Gives about 0.5% of false positives.
constexpr size_t kFilterBytesPerLocation = 2;
constexpr size_t kMaxFilteredLocationCount = 2 * LocationFilter::kMaxBytes;

struct FilterProbe {
  size_t offset = 0;  // Of a 64-bit word.
  uint64_t mask = 0;
};

// A part of the protocol. Requires at least one word.
FilterProbe GetProbe(const Location& location, size_t filter_bytes) {
  uint64_t hash = (location.object + location.server * 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ hash >> 32) * 0x94d049bb133111eb;
  FilterProbe probe{.offset = ((hash >> 32) * (filter_bytes / sizeof(uint64_t)) >> 32) *
                              sizeof(uint64_t)};
  for (int shift = 8; shift < 32; shift += 6) probe.mask |= uint64_t{1} << (hash >> shift & 63);
  return probe;
}

uint64_t LoadWord(std::string_view bytes, size_t offset) {
  uint64_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof(word));
  return word;
}

}  // namespace

LocationFilter::LocationFilter(size_t location_count) {
  if (location_count > kMaxFilteredLocationCount) return;
  const size_t word_count = location_count * kFilterBytesPerLocation / sizeof(uint64_t) + 64;
  bytes_.resize(std::min(word_count * sizeof(uint64_t), kMaxBytes));
}

void LocationFilter::AddLocation(const Location& location) {
  if (bytes_.empty()) return;
  const auto [offset, mask] = GetProbe(location, bytes_.size());
  const uint64_t word = LoadWord(bytes_, offset) | mask;
  std::memcpy(&bytes_[offset], &word, sizeof(word));
}

bool LocationFilter::MayContain(std::string_view bytes, const Location& location) {
  if (bytes.size() < sizeof(uint64_t)) return true;
  const auto [offset, mask] = GetProbe(location, bytes.size());
  return (LoadWord(bytes, offset) & mask) == mask;
}

ScanSelector::Scope ScanSelector::GetScope(std::string_view directory) const {
  Scope scope;
  if (const std::string& path = filter_.unfiltered_path(); !path.empty()) {
    scope.is_unfiltered = HasPathPrefix(directory, path);
    if (directory == GetParentPath(path)) scope.unfiltered_name = GetBaseName(path);
  }
  if (IsTrashPath(subtree_path_)) {
    if (!IsTrashPath(directory)) return scope;
  } else if (IsTrashPath(directory) && !IsRootPath(subtree_path_)) {
    const std::optional<TrashPath> parsed = ParseTrashPath(directory);
    if (!parsed) return scope;
    if (parsed->tree_depth == 0) return {.relation = Relation::kAncestor};
    directory = GetOriginalPath(directory);
  }
  if (HasPathPrefix(directory, subtree_path_)) {
    scope.relation = Relation::kInside;
    if (filter_.has_sum_depth() && directory.size() > subtree_path_.size()) {
      scope.depth = 1 + std::ranges::count(GetRelativePath(directory, subtree_path_), '/');
    }
  } else if (HasPathPrefix(subtree_path_, directory)) {
    scope.relation = Relation::kAncestor;
    scope.child_name = GetFirstComponent(GetRelativePath(subtree_path_, directory));
    scope.is_parent_of_root = directory == GetParentPath(subtree_path_);
  }
  return scope;
}

bool ScanSelector::MatchesAttributes(const Entry& entry) const {
  if (entry.is_directory() ? filter_.omits_directories() : filter_.omits_files()) return false;
  if (filter_.omits_unshared_entries() && !entry.is_shared()) return false;
  const auto is_in_filter = [&](const Location& location) {
    return LocationFilter::MayContain(filter_.location_filter(), location);
  };
  return (!filter_.has_server() ||
          std::ranges::count(entry.locations, filter_.server(), &Location::server) > 0) &&
         (filter_.location_filter().empty() || std::ranges::any_of(entry.locations, is_in_filter));
}

bool ScanSelector::MayBeSelected(const Scope& scope, const Entry& entry) const {
  if (scope.relation != Relation::kInside) return scope.is_parent_of_root;
  if (filter_.has_sum_depth()) return entry.is_directory() && scope.depth < filter_.sum_depth();
  return scope.is_unfiltered || !scope.unfiltered_name.empty() || MatchesAttributes(entry);
}

bool ScanSelector::IsSelected(const Scope& scope, std::string_view name, const Entry& entry) const {
  if (scope.relation != Relation::kInside)
    return scope.is_parent_of_root && name == scope.child_name;
  if (filter_.has_sum_depth()) return MayBeSelected(scope, entry);
  return scope.is_unfiltered || name == scope.unfiltered_name ||
         (MatchesAttributes(entry) && name.find(filter_.name_substring()) != std::string::npos);
}

}  // namespace ridgeway
