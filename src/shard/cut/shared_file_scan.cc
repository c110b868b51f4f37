#include "shard/cut/shared_file_scan.h"

#include <optional>
#include <utility>

#include "protocol/location_digest.h"
#include "protocol/scan_selector.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxVisitedCount = 256 << 10;
constexpr int kMaxDigestCount = 32 << 10;
// A page ends at a multiple of this hash, so that a position is no hash of a name.
constexpr NameHash kHashStep = 1 << 12;

}  // namespace

pb::CutReply ScanSharedFiles(const pb::SharedFileScan& scan, const EntryTree& tree) {
  pb::CutReply reply;
  size_t visited_count = 0;
  const auto is_full = [&] {
    return visited_count >= kMaxVisitedCount || reply.location_digests_size() >= kMaxDigestCount;
  };
  const auto needs_key = [&](const StoredEntry& entry) {
    visited_count += 1 + entry.attributes.locations.size() / 8;
    return is_full() || entry.attributes.is_shared();
  };
  std::optional<std::pair<DirectoryKey, NameHash>> last_step;
  const auto visit_entry = [&](const EntryKey& key, const StoredEntry& entry) {
    const std::pair step(key.directory, key.hash / kHashStep * kHashStep);
    if (last_step && step != *last_step) {
      reply.mutable_next_shared_files()->set_directory_key(step.first);
      reply.mutable_next_shared_files()->set_first_hash(step.second);
      return false;
    }
    if (is_full()) last_step = step;
    if (!entry.attributes.is_shared()) return true;
    for (const Location& location : entry.attributes.locations) {
      if (LocationFilter::MayContain(scan.location_filter(), location))
        reply.add_location_digests(ComputeLocationDigest(location));
    }
    return true;
  };
  tree.ScanAll(visit_entry, {scan.directory_key(), scan.first_hash()}, needs_key);
  return reply;
}

}  // namespace ridgeway
