#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace ridgeway {

// Of ShardMetadata.quota_directories and SubtreeIntent.quota_path_bytes.
inline constexpr uint32_t kQuotaDirectoryFeatureVersion = 7;

// Identifies the directory of a quota by a hash of its path, which snapshots store. 0 means no
// quota.
using QuotaKey = uint64_t;

// The directories with a quota below which a shard has removed trees or released locations. It
// attributes the trash and the queued locations to a quota after their partitions have gone.
// Replicas may differ in it, so it must not decide the result of a log entry.
class QuotaDirectories {
 public:
  // Records that the nearest quota at or above `directory` is that of `quota_path`, unless that is
  // empty or the root, which would include all teams. Returns FindKey(directory).
  QuotaKey RecordQuota(std::string_view directory, std::string_view quota_path);

  // Returns the key of the nearest recorded directory at or above `directory`, or 0.
  QuotaKey FindKey(std::string_view directory) const;

  // Returns an empty path if `key` is not recorded.
  std::string_view FindPath(QuotaKey key) const;

  std::vector<std::string> ListPaths() const;

  static QuotaKey ComputeKey(std::string_view quota_path);

 private:
  void RemovePath(std::string_view quota_path);

  std::map<std::string, uint64_t, std::less<>> last_uses_;  // Values of `use_count_`, by path.
  uint64_t use_count_ = 0;
  size_t path_bytes_ = 0;
};

}  // namespace ridgeway
