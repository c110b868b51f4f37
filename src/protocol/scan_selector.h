#pragma once

#include <string>
#include <string_view>

#include "protocol/page.h"
#include "protocol/scan.pb.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// A Bloom filter, for pb::ScanFilter::location_filter. An empty one accepts every location.
class LocationFilter {
 public:
  static constexpr size_t kMaxBytes = 256 << 10;

  // Stays empty if it would accept most locations anyway.
  explicit LocationFilter(size_t location_count);

  void AddLocation(const Location& location);
  const std::string& bytes() const { return bytes_; }

  static bool MayContain(std::string_view bytes, const Location& location);

 private:
  std::string bytes_;
};

inline void AddToWalkTotals(const Entry& entry, WalkTotals& totals) {
  ++(entry.is_directory() ? totals.directory_count : totals.file_count);
  totals.size_bytes += entry.size;
}

// Decides which entries a scan of a subtree returns. A replica applies it to a cut, and a command
// to the pages of a node of release 0.2.0, which ignores filters.
//
// A tree in the trash belongs to a subtree outside the trash by its original path.
class ScanSelector {
 public:
  enum class Relation : uint8_t { kUnrelated, kAncestor, kInside };

  // What the selection of a directory's children depends on. The views point into the selector.
  struct Scope {
    Relation relation = Relation::kUnrelated;  // kInside includes the subtree's root.
    // With kAncestor: the only child that leads to the subtree, or empty if any child may.
    std::string_view child_name;
    bool is_parent_of_root = false;
    size_t depth = 0;  // With kInside and a sum_depth: below the subtree's root.
    bool is_unfiltered = false;
    std::string_view unfiltered_name;  // Of a child.
  };

  // Both must outlive the selector. `subtree_path` is canonical.
  ScanSelector(std::string_view subtree_path, const pb::ScanFilter& filter)
      : subtree_path_(subtree_path), filter_(filter) {}

  Scope GetScope(std::string_view directory) const;

  // False if IsSelected is false for every name.
  bool MayBeSelected(const Scope& scope, const Entry& entry) const;

  // The subtree's root is always selected.
  bool IsSelected(const Scope& scope, std::string_view name, const Entry& entry) const;

 private:
  bool MatchesAttributes(const Entry& entry) const;

  const std::string_view subtree_path_;
  const pb::ScanFilter& filter_;
};

}  // namespace ridgeway
