#include "namespace/quota_directories.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

// Beyond either limit, the least recently recorded directory is removed.
constexpr size_t kMaxPathCount = 2048;
constexpr size_t kMaxTotalPathBytes = 256 << 10;

}  // namespace

QuotaKey QuotaDirectories::RecordQuota(std::string_view directory, std::string_view quota_path) {
  if (quota_path.empty() || IsRootPath(quota_path)) return FindKey(directory);
  // The quota of a directory in between has been cleared.
  for (; directory.size() > quota_path.size(); directory = GetParentPath(directory)) {
    RemovePath(directory);
  }
  auto position = last_uses_.find(quota_path);
  if (position == last_uses_.end()) {
    position = last_uses_.emplace(quota_path, 0).first;
    path_bytes_ += quota_path.size();
  }
  position->second = ++use_count_;
  while (last_uses_.size() > kMaxPathCount || path_bytes_ > kMaxTotalPathBytes) {
    RemovePath(std::ranges::min_element(last_uses_, {}, [](const auto& item) {
                 return item.second;
               })->first);
  }
  return ComputeKey(quota_path);
}

QuotaKey QuotaDirectories::FindKey(std::string_view directory) const {
  for (; !last_uses_.empty() && directory.size() > 1; directory = GetParentPath(directory)) {
    if (last_uses_.contains(directory)) return ComputeKey(directory);
  }
  return 0;
}

std::string_view QuotaDirectories::FindPath(QuotaKey key) const {
  for (const auto& [path, last_use] : last_uses_) {
    if (ComputeKey(path) == key) return path;
  }
  return {};
}

std::vector<std::string> QuotaDirectories::ListPaths() const {
  std::vector<std::string> paths;
  paths.reserve(last_uses_.size());
  for (const auto& [path, last_use] : last_uses_) paths.push_back(path);
  return paths;
}

QuotaKey QuotaDirectories::ComputeKey(std::string_view quota_path) {
  return XXH3_64bits(quota_path.data(), quota_path.size()) | 1;
}

void QuotaDirectories::RemovePath(std::string_view quota_path) {
  const auto position = last_uses_.find(quota_path);
  if (position == last_uses_.end()) return;
  path_bytes_ -= quota_path.size();
  last_uses_.erase(position);
}

}  // namespace ridgeway
