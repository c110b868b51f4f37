#include "shard/trash/purge_selection.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr size_t kMaxVisitedCount = 4096;

struct Candidate {
  TrashId id;
  uint64_t freed_bytes = 0;
};

struct Cursor {
  const TrashIndex* index = nullptr;
  TrashIndex::TreeMap::const_iterator position;

  TrashId GetId() const { return position->first; }
};

}  // namespace

std::vector<TrashId> SelectTreesToPurge(std::span<const TrashIndex* const> indexes,
                                        uint64_t needed_bytes, PurgeHorizon horizon,
                                        absl::FunctionRef<bool(TrashId)> can_purge) {
  std::vector<Cursor> cursors;
  for (const TrashIndex* index : indexes) {
    if (!index->trees().empty()) cursors.push_back({index, index->trees().begin()});
  }
  std::vector<Candidate> candidates;
  uint64_t total_bytes = 0;
  for (size_t count = 0; count < kMaxVisitedCount && !cursors.empty(); ++count) {
    const auto oldest = std::ranges::min_element(cursors, {}, &Cursor::GetId);
    const auto& [id, usage] = *oldest->position;
    const bool is_new_tree = candidates.empty() || candidates.back().id != id;
    if (is_new_tree && total_bytes >= needed_bytes) break;
    if (can_purge(id)) {
      if (is_new_tree) candidates.push_back({id});
      const uint64_t freed_bytes = oldest->index->GetFreedBytes(usage, horizon);
      candidates.back().freed_bytes += freed_bytes;
      total_bytes += freed_bytes;
    }
    if (++oldest->position == oldest->index->trees().end()) cursors.erase(oldest);
  }

  std::ranges::stable_sort(candidates, {}, &Candidate::freed_bytes);
  std::vector<TrashId> ids;
  for (const Candidate& candidate : candidates) {
    if (total_bytes - candidate.freed_bytes >= needed_bytes) {
      total_bytes -= candidate.freed_bytes;
    } else {
      ids.push_back(candidate.id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace ridgeway
