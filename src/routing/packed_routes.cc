#include "routing/packed_routes.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

#include "base/coding.h"
#include "base/path.h"

namespace ridgeway {
namespace {

// Each route starts with a varint of its shard and these flags. A field without its flag has the
// value that is usual for the next fragment of the same directory.
enum FieldFlag : uint8_t { kHasDirectoryId = 1, kHasFirstHash = 2, kHasLastHash = 4 };
constexpr int kFlagBitCount = 3;

// Precedes a directory's first fragment. The hash after its last one wraps around to 0.
constexpr CompactRoute kInitialRoute;

char* EncodeHash(NameHash hash, char* output) {
  std::memcpy(output, &hash, sizeof(hash));
  return output + sizeof(hash);
}

// Calls `visit` for each proper prefix of `path`, and returns the hash of the whole path.
template <typename Visitor>
PrefixHash VisitPrefixes(std::string_view path, Visitor visit) {
  PrefixHash hash = kRootPrefixHash;
  while (path.size() > 1) {
    const std::string_view name = GetFirstComponent(path.substr(1));
    visit(PathPrefix{hash, name});
    hash = XXH3_64bits_withSeed(name.data(), name.size(), hash);
    path.remove_prefix(name.size() + 1);
  }
  return hash;
}

}  // namespace

PathPrefixes SplitPrefixes(std::string_view path) {
  PathPrefixes prefixes;
  const PrefixHash hash =
      VisitPrefixes(path, [&](PathPrefix prefix) { prefixes.push_back(prefix); });
  prefixes.push_back({hash, {}});
  return prefixes;
}

PrefixHash HashPrefix(std::string_view path) {
  return VisitPrefixes(path, [](PathPrefix) {});
}

CompactRoute ToCompactRoute(const pb::Route& route) {
  return {.directory_id = route.directory_id(),
          .version = route.version(),
          .range = {route.first_hash(), route.last_hash()},
          .shard = route.shard()};
}

pb::Route ToRoute(std::string_view prefix, const CompactRoute& fragment) {
  pb::Route route;
  route.set_prefix(prefix.data(), prefix.size());
  route.set_directory_id(fragment.directory_id);
  route.set_first_hash(fragment.range.first);
  route.set_last_hash(fragment.range.last);
  route.set_shard(fragment.shard);
  route.set_version(fragment.version);
  return route;
}

bool IsValidRoute(const CompactRoute& route) {
  return route.range.first <= route.range.last && route.shard >= kFirstShard &&
         route.shard <= kMaxShard;
}

void AppendPackedRoutes(PrefixHash prefix_hash, std::span<const CompactRoute> fragments,
                        std::string& output) {
  AppendFixed(prefix_hash, output);
  AppendVarint(fragments.size(), output);
  const size_t offset = output.size();
  output.resize(offset + fragments.size() * (3 * kMaxVarintBytes + 2 * sizeof(NameHash)));
  char* end = output.data() + offset;
  const CompactRoute* previous = &kInitialRoute;
  for (const CompactRoute& route : fragments) {
    const int flags = (route.directory_id != previous->directory_id ? kHasDirectoryId : 0) |
                      (route.range.first != previous->range.last + 1 ? kHasFirstHash : 0) |
                      (route.range.last != kMaxNameHash ? kHasLastHash : 0);
    end = EncodeVarint(route.shard << kFlagBitCount | flags, end);
    end = EncodeVarint(route.version, end);
    if (flags & kHasDirectoryId) end = EncodeVarint(route.directory_id, end);
    if (flags & kHasFirstHash) end = EncodeHash(route.range.first, end);
    if (flags & kHasLastHash) end = EncodeHash(route.range.last, end);
    previous = &route;
  }
  output.resize(end - output.data());
}

bool DecodePackedRoutes(std::string_view input,
                        absl::FunctionRef<void(PrefixHash, const CompactRoute&)> visit) {
  ByteReader reader(input);
  while (!reader.empty()) {
    const auto prefix_hash = reader.ReadFixed<PrefixHash>();
    CompactRoute route = kInitialRoute;
    for (uint64_t route_count = reader.ReadVarint(); route_count > 0; --route_count) {
      const uint64_t header = reader.ReadBoundedVarint(UINT32_MAX);
      route.shard = header >> kFlagBitCount;
      route.version = reader.ReadVarint();
      if (header & kHasDirectoryId) route.directory_id = reader.ReadVarint();
      route.range = {(header & kHasFirstHash) ? reader.ReadFixed<NameHash>() : route.range.last + 1,
                     (header & kHasLastHash) ? reader.ReadFixed<NameHash>() : kMaxNameHash};
      if (!reader.ok() || !IsValidRoute(route)) return false;
      visit(prefix_hash, route);
    }
  }
  return reader.ok();
}

}  // namespace ridgeway
