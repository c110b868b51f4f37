#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "ridgeway/client.h"
#include "transfer/entry_record.h"

namespace ridgeway {

// Returns the directory whose fragments would share most of `records` evenly, if there is one.
std::optional<std::string> FindFanOutDirectory(const std::vector<EntryRecord>& records);

// Splits a directory over the shards just before an import fills it. The balancer cannot do this:
// sorted input has moved on to the next directory by the time that the load is measured. Splitting
// is only an optimization, so every failure is ignored. It needs the admin role, and is skipped
// while the balancer is off.
class DirectorySpreader {
 public:
  // `client` must outlive the spreader.
  explicit DirectorySpreader(Client& client) : client_(client) {}

  // The directories of `records` must exist.
  void SpreadDirectory(const std::vector<EntryRecord>& records);

  // For existing directories that will each add a partition to their shard, as with a quota or a
  // seal. Divides the directories that lead to many. The balancer has already divided the large
  // ones.
  void SpreadParentDirectories(const std::vector<std::string>& paths);

 private:
  void SplitIfSmall(const std::string& path);
  uint32_t ChooseFragmentCount();
  bool IsSmall(const std::string& path);

  Client& client_;
  absl::flat_hash_set<std::string> examined_directories_;
  bool is_enabled_ = true;
};

}  // namespace ridgeway
