#pragma once

#include <span>

#include "protocol/frame.h"
#include "routing/prefix_table.h"

namespace ridgeway {

// The route that a key selects. The default is the root's first owner, from which redirects lead to
// every partition.
struct RouteChoice {
  PrefixHash prefix_hash = kRootPrefixHash;
  NameHash hash = 0;  // The hash that selected the fragment.
  CompactRoute route;
};

// Finds the route of a key by longest prefix, then by the hash of the next component.
//
// Each Prefetch step reads what the previous one loaded. The steps are optional: a caller with many
// searches runs each step for all of them, so that their cache misses overlap. The table must not
// change during a search.
class RouteSearch {
 public:
  RouteSearch(const PrefixTable& table, uint64_t hash_seed, const RouteKey& key);

  void PrefetchDirectory();
  void PrefetchFragments();
  RouteChoice FindRoute();

 private:
  RouteChoice FindLongestPrefix();

  // Moves to the longest remaining prefix that is in the table. Returns false if there is none.
  bool FindNextDirectory();

  // The fragments around the one that would hold `hash_` if all had the same width.
  std::span<const CompactRoute> GetLikelyFragments() const;

  const PrefixTable& table_;
  const uint64_t hash_seed_;
  const NameHash key_hash_;
  ShardId trash_shard_ = kControllerGroup;  // Of a key in the trash.
  const PathPrefixes prefixes_;
  size_t remaining_count_;  // Of the shortest prefixes, which have not been looked up yet.
  const FragmentList* fragments_ = nullptr;  // Of prefixes_[remaining_count_].
  const HintTable::Piece* hints_ = nullptr;  // Instead of `fragments_`.
  NameHash hash_ = 0;                        // Selects among either.
};

}  // namespace ridgeway
