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

inline constexpr size_t kMaxScopeRouteCount = 1024;
inline constexpr int kMaxScopeShardCount = 256;

// Cuts the boundaries below one directory into pb::RouteScopes, and caches their encodings.
class ScopeEncoder {
 public:
  struct Boundary {
    NameHash child_hash = 0;  // Of the directory's child that is the boundary or leads to it.
    PrefixHash prefix_hash = 0;
    std::span<const CompactRoute> fragments;  // Must outlive the encoder.
  };

  // Every scope includes `enclosing`, whose child hashes are ignored.
  ScopeEncoder(std::string_view directory, std::vector<Boundary> enclosing,
               std::vector<Boundary> descendants);

  // Returns the widest aligned range around `hash` that has at most kMaxScopeRouteCount routes.
  std::optional<HashRange> FindRange(NameHash hash) const;

  // Without a range, the scope has only the enclosing routes.
  const pb::RouteScope& GetScope(std::optional<HashRange> range) const;

 private:
  // Returns the first and the past-the-end index in `descendants_`.
  std::pair<size_t, size_t> FindDescendants(HashRange range) const;

  PrefixHash prefix_hash_;
  std::vector<Boundary> enclosing_;
  std::vector<Boundary> descendants_;  // By child hash.
  std::vector<size_t> route_offsets_;  // The number of routes before each descendant and the end.
  mutable std::map<std::pair<NameHash, NameHash>, pb::RouteScope> scopes_;
};

}  // namespace ridgeway
