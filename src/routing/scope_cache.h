#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/name_hash.h"
#include "protocol/route.pb.h"

namespace ridgeway {

// A node's encoded scopes. A change of a route discards only those that have it.
class ScopeCache {
 public:
  struct Entry {
    HashRange range;  // Of the hashes for which it is the answer.
    bool permits_hints = false;
    bool is_too_large = false;  // The routes below the one hash of `range` exceed the limit.
    pb::RouteScope scope;
  };

  explicit ScopeCache(uint64_t hash_seed) : hash_seed_(hash_seed) {}

  // Each result is valid until the next change.
  const Entry* FindEntry(std::string_view directory, NameHash hash, bool permits_hints) const;
  const Entry& AddEntry(std::string_view directory, Entry entry);

  // For a change of the routes with the canonical `prefix`.
  void InvalidatePrefix(std::string_view prefix);

 private:
  uint64_t hash_seed_;
  std::map<std::string, std::vector<Entry>, std::less<>> entries_;  // By directory.
  size_t entry_count_ = 0;
};

}  // namespace ridgeway
