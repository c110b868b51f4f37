#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

// An encoded set of entry ids. The ids are ordered by their allocating shard and then by its
// counter, and each run of consecutive ones takes two varints. The functions accept any bytes.
namespace ridgeway {

std::string EncodeIdSet(std::vector<EntryId> ids);

// Encodes ids that arrive in any order, without holding 8 bytes for each of them.
class IdSetBuilder {
 public:
  void Add(EntryId id);
  std::string Finish();

 private:
  void MergePendingIds();

  std::string set_;
  std::vector<EntryId> pending_ids_;
};

// Returns the first `max_count` ids of `set`.
std::vector<EntryId> DecodeIdSet(std::string_view set, size_t max_count);

std::string UniteIdSets(std::string_view left_set, std::string_view right_set);
std::string IntersectIdSets(std::string_view left_set, std::string_view right_set);
std::string SubtractIdSets(std::string_view set, std::string_view excluded_set);

}  // namespace ridgeway
