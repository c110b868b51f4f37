#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/route.pb.h"
#include "routing/fragment_list.h"

namespace ridgeway {

// Of the packed routes below the directory: 1,200 whole directories, or 2,700 fragments.
inline constexpr size_t kMaxScopeBytes = 19'000;
inline constexpr int kMaxScopeShardCount = 256;

// Cuts the boundaries below one hash range of a directory into pb::RouteScopes, and caches their
// encodings.
class ScopeEncoder {
 public:
  struct Boundary {
    NameHash child_hash = 0;  // Of the directory's child that is the boundary or leads to it.
    PrefixHash prefix_hash = 0;
    std::span<const CompactRoute> fragments;  // Must outlive the encoder.
  };

  // Every scope includes `enclosing`, whose child hashes are ignored. `descendants` are all
  // those within `bounds`, which may be empty.
  ScopeEncoder(std::string_view directory, HashRange bounds, std::vector<Boundary> enclosing,
               std::vector<Boundary> descendants);

  HashRange GetBounds() const { return bounds_; }

  // Returns the range of the scope that holds `hash`, or nullopt if the routes of that one child
  // exceed kMaxScopeBytes.
  std::optional<HashRange> FindRange(NameHash hash) const;

  // Without a range, the scope has only the enclosing routes.
  const pb::RouteScope& GetScope(std::optional<HashRange> range) const;

 private:
  void CutRanges();

  // Returns the first and the past-the-end index in `descendants_`.
  std::pair<size_t, size_t> FindDescendants(HashRange range) const;

  PrefixHash prefix_hash_;
  HashRange bounds_;
  std::vector<Boundary> enclosing_;
  std::vector<Boundary> descendants_;  // By child hash.
  std::vector<HashRange> ranges_;      // Of the scopes, in order.
  mutable std::map<std::pair<NameHash, NameHash>, pb::RouteScope> scopes_;
};

}  // namespace ridgeway
