#include "transfer/directory_spreader.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/path.h"
#include "client/control.h"

namespace ridgeway {
namespace {

constexpr size_t kMinRecordCount = 32 << 10;
constexpr size_t kSampleCount = 256;
constexpr size_t kMaxChildSampleCount = kSampleCount / 8;
constexpr size_t kMaxExistingEntryCount = 64 << 10;  // Bounds what a split has to move.
constexpr int kMaxFragmentCount = 16;
constexpr uint64_t kMaxMeanPartitionCount = 128;  // For each shard.
constexpr Duration kRequestTimeout = 5s;

}  // namespace

std::optional<std::string> FindFanOutDirectory(const std::vector<EntryRecord>& records) {
  if (records.size() < kMinRecordCount) return std::nullopt;
  std::map<std::string_view, size_t> sample_counts;  // At or below each path.
  for (size_t index = 0; index < kSampleCount; ++index) {
    for (std::string_view path = records[index * records.size() / kSampleCount].path;
         !IsRootPath(path); path = GetParentPath(path)) {
      ++sample_counts[path];
    }
  }
  // A child stays in one fragment, so only small children are spread evenly.
  std::map<std::string_view, size_t> spread_counts;
  for (const auto& [path, count] : sample_counts) {
    if (count <= kMaxChildSampleCount) spread_counts[GetParentPath(path)] += count;
  }
  // In sorted order, an ancestor comes first.
  for (const auto& [path, count] : spread_counts) {
    if (count > kSampleCount / 3) return std::string(path);
  }
  return std::nullopt;
}

void DirectorySpreader::SpreadDirectory(const std::vector<EntryRecord>& records) {
  if (!is_enabled_) return;
  if (const std::optional<std::string> path = FindFanOutDirectory(records)) SplitIfSmall(*path);
}

void DirectorySpreader::SpreadParentDirectories(const std::vector<std::string>& paths) {
  constexpr size_t kMinChildCount = 128;
  std::set<std::string_view> counted_paths;
  std::map<std::string_view, size_t> child_counts;
  for (std::string_view path : paths) {
    for (; !IsRootPath(path) && counted_paths.insert(path).second; path = GetParentPath(path))
      ++child_counts[GetParentPath(path)];
  }
  for (const auto& [path, count] : child_counts) {
    if (count >= kMinChildCount) SplitIfSmall(std::string(path));
  }
}

void DirectorySpreader::SplitIfSmall(const std::string& path) {
  if (!is_enabled_ || !examined_directories_.insert(path).second) return;
  const uint32_t fragment_count = ChooseFragmentCount();
  is_enabled_ = fragment_count > 1;
  if (!is_enabled_ || !IsSmall(path)) return;
  pb::ControlRequest request;
  request.mutable_split()->set_path(path);
  request.mutable_split()->set_fragment_count(fragment_count);
  (void)SendControlRequest(client_, request, kRequestTimeout);
}

uint32_t DirectorySpreader::ChooseFragmentCount() {
  pb::ControlRequest request;
  request.mutable_status();
  const Result<pb::ControlReply> reply = SendControlRequest(client_, request, kRequestTimeout);
  if (!reply.ok() || !reply->status().balancer_enabled()) return 1;
  const auto& shards = reply->status().shards();
  uint64_t partition_count = 0;
  for (const pb::GroupStatus& shard : shards) partition_count += shard.summary().partition_count();
  if (partition_count > kMaxMeanPartitionCount * shards.size()) return 1;
  return std::min(shards.size(), kMaxFragmentCount);
}

bool DirectorySpreader::IsSmall(const std::string& path) {
  const std::unique_ptr<Scan> scan = client_.Walk(path);
  for (size_t entry_count = 0; entry_count <= kMaxExistingEntryCount;) {
    const Result<EntryPage> page = scan->ReadPage();
    if (!page.ok() || page->empty()) return page.ok();
    entry_count += page->size();
  }
  return false;
}

}  // namespace ridgeway
