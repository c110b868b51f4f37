#pragma once

#include "routing/packed_routes.h"

// Routes without their directory id and version, and with a PrefixKey for the prefix: about 4 bytes
// each on the wire. They suffice to choose a shard. A shard corrects one in its reply to any
// request but a lookup, and wherever it is wrong.
namespace ridgeway {

// The directory id of such a route. Its version is 0.
inline constexpr EntryId kHintDirectoryId = 0;

inline bool IsHint(const CompactRoute& route) { return route.directory_id == kHintDirectoryId; }

struct DirectoryRoutes {
  PrefixHash prefix_hash = 0;
  std::span<const CompactRoute> fragments;
};

std::string EncodeRouteHints(std::vector<DirectoryRoutes> directories);

// Calls `visit` for each route, with the PrefixKey as the hash. Stops and returns false at
// malformed input.
bool DecodeRouteHints(std::string_view input,
                      absl::FunctionRef<void(PrefixHash, const CompactRoute&)> visit);

// The same for each directory.
bool DecodeHintedDirectories(
    std::string_view input,
    absl::FunctionRef<void(PrefixHash, std::span<const CompactRoute>)> visit);

}  // namespace ridgeway
