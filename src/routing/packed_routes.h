#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/name_hash.h"
#include "protocol/route.pb.h"

// Routes in which a hash stands for the prefix: about 18 bytes each on the wire. A collision yields
// a wrong hint, which costs a redirect and never an answer.
namespace ridgeway {

using PrefixHash = uint64_t;
inline constexpr PrefixHash kRootPrefixHash = 0;

// What a client keeps of a PrefixHash. With 100,000 routes, one in 700,000 other prefixes collides.
using PrefixKey = uint64_t;
inline constexpr int kPrefixKeyBitCount = 36;
constexpr PrefixKey GetPrefixKey(PrefixHash hash) {
  return hash & ((PrefixKey{1} << kPrefixKeyBitCount) - 1);
}

struct PathPrefix {
  // Returns the hash that selects among the fragments of this prefix.
  NameHash HashNextName(uint64_t hash_seed, NameHash whole_path_hash) const {
    return next_name.empty() ? whole_path_hash : HashName(hash_seed, next_name);
  }

  PrefixHash hash;
  std::string_view next_name;  // Empty for the whole path.
};
using PathPrefixes = absl::InlinedVector<PathPrefix, 16>;

// Returns every prefix of the canonical `path`, the shortest first. The hash function is part of
// the wire format.
PathPrefixes SplitPrefixes(std::string_view path);

// `path` must be canonical.
PrefixHash HashPrefix(std::string_view path);

// A pb::Route without its prefix.
struct CompactRoute {
  EntryId directory_id = kRootId;
  uint64_t version = 0;
  HashRange range;
  ShardId shard = kFirstShard;

  bool operator==(const CompactRoute&) const = default;
};

CompactRoute ToCompactRoute(const pb::Route& route);
pb::Route ToRoute(std::string_view prefix, const CompactRoute& fragment);

// Checks the range and the shard.
bool IsValidRoute(const CompactRoute& route);

// Appends the fragments of the directory `prefix_hash`.
void AppendPackedRoutes(PrefixHash prefix_hash, std::span<const CompactRoute> fragments,
                        std::string& output);

// Calls `visit` for each route. Stops and returns false at malformed input.
bool DecodePackedRoutes(std::string_view input,
                        absl::FunctionRef<void(PrefixHash, const CompactRoute&)> visit);

}  // namespace ridgeway
