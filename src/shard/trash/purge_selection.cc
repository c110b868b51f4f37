#include "shard/trash/purge_selection.h"

#include <algorithm>
#include <map>
#include <optional>

namespace ridgeway {
namespace {

constexpr size_t kMaxVisitedCount = 4096;
// Trees are purged out of order only if they free this part of the needed bytes.
constexpr uint64_t kMinReliefDivisor = 4;

struct PurgeProblem {
  std::span<const TrashIndex* const> indexes;
  uint64_t needed_bytes = 0;
  PurgeHorizon horizon = PurgeHorizon::kPrompt;
  absl::FunctionRef<bool(TrashId)> can_purge;
};

// The parts of one tree in all indexes.
struct Candidate {
  TrashId id;
  NameHash credential_hash = 0;
  uint64_t freed_bytes = 0;
  int64_t creation_time_ns = INT64_MAX;
};

struct Selection {
  void AddCandidate(const Candidate& candidate) {
    candidates.push_back(candidate);
    freed_bytes += candidate.freed_bytes;
  }

  // Omits each tree without which the others free `needed_bytes`, smallest first.
  void OmitUnneededTrees(uint64_t needed_bytes) {
    std::ranges::stable_sort(candidates, {}, &Candidate::freed_bytes);
    auto first_needed = candidates.begin();
    for (; first_needed != candidates.end() &&
           freed_bytes - first_needed->freed_bytes >= needed_bytes;
         ++first_needed) {
      freed_bytes -= first_needed->freed_bytes;
    }
    candidates.erase(candidates.begin(), first_needed);
    std::ranges::sort(candidates, {}, &Candidate::id);
  }

  std::vector<Candidate> candidates;  // Oldest first.
  uint64_t freed_bytes = 0;
};

struct Cursor {
  const TrashIndex* index = nullptr;
  TrashIndex::TreeMap::const_iterator position;

  TrashId GetId() const { return position->first; }
};

TrashIndex::TreeMap::const_iterator FindNextTree(const TrashIndex& index, TrashId previous_id,
                                                 std::optional<NameHash> credential_hash) {
  if (!credential_hash) return index.trees().upper_bound(previous_id);
  const auto credential = index.credentials().find(*credential_hash);
  if (credential == index.credentials().end()) return index.trees().end();
  const auto id = credential->second.ids.upper_bound(previous_id);
  return id == credential->second.ids.end() ? index.trees().end() : index.trees().find(*id);
}

// Visits the trees of `credential_hash`, or all trees, oldest first, until `visit` returns false.
// Returns true if it stopped at kMaxVisitedCount instead.
bool VisitOldestTrees(const PurgeProblem& problem, std::optional<NameHash> credential_hash,
                      absl::FunctionRef<bool(const Candidate&)> visit) {
  std::vector<Cursor> cursors;
  cursors.reserve(problem.indexes.size());
  for (const TrashIndex* index : problem.indexes) {
    cursors.push_back({index, FindNextTree(*index, {}, credential_hash)});
  }
  for (size_t part_count = 0; part_count < kMaxVisitedCount;) {
    std::erase_if(cursors, [](const Cursor& cursor) {
      return cursor.position == cursor.index->trees().end();
    });
    if (cursors.empty()) return false;
    Candidate tree{std::ranges::min(cursors, {}, &Cursor::GetId).GetId()};
    for (Cursor& cursor : cursors) {
      const auto& [id, part] = *cursor.position;
      if (id != tree.id) continue;
      ++part_count;
      tree.credential_hash = part.credential_hash;
      tree.freed_bytes += cursor.index->GetFreedBytes(part.usage, problem.horizon);
      tree.creation_time_ns = std::min(tree.creation_time_ns, part.creation_time_ns);
      cursor.position = FindNextTree(*cursor.index, id, credential_hash);
    }
    if (!visit(tree)) return false;
  }
  return true;
}

Selection SelectOldestTrees(const PurgeProblem& problem) {
  Selection selection;
  VisitOldestTrees(problem, std::nullopt, [&](const Candidate& tree) {
    if (problem.can_purge(tree.id)) selection.AddCandidate(tree);
    return selection.freed_bytes < problem.needed_bytes;
  });
  selection.OmitUnneededTrees(problem.needed_bytes);
  return selection;
}

// Returns the trees to purge instead of `oldest`, if a loop of creates and removals by one
// credential would otherwise evict a tree of another.
std::optional<Selection> SelectTreesAboveShare(const PurgeProblem& problem,
                                               const Selection& oldest) {
  if (oldest.candidates.empty()) return std::nullopt;
  std::map<NameHash, uint64_t> bytes_by_credential;
  uint64_t total_bytes = 0;
  for (const TrashIndex* index : problem.indexes) {
    total_bytes += index->GetPurgeableBytes(problem.horizon);
    for (const auto& [hash, trash] : index->credentials()) {
      bytes_by_credential[hash] += index->GetFreedBytes(trash.usage, problem.horizon);
    }
  }
  const auto largest = std::ranges::max_element(bytes_by_credential, {},
                                                [](const auto& item) { return item.second; });
  const auto evicted =
      std::find_if(oldest.candidates.rbegin(), oldest.candidates.rend(),
                   [&](const Candidate& tree) { return tree.credential_hash != largest->first; });
  if (evicted == oldest.candidates.rend()) return std::nullopt;

  Selection selection;
  uint64_t newer_bytes = largest->second;
  const bool is_truncated = VisitOldestTrees(problem, largest->first, [&](const Candidate& tree) {
    newer_bytes -= tree.freed_bytes;
    if (newer_bytes <= total_bytes / 2) return false;
    // A tree that existed at the removal of `evicted` has taken no memory from it.
    const bool is_new = std::cmp_greater(tree.creation_time_ns / 1000, evicted->id.number);
    if ((is_new || tree.id < evicted->id) && problem.can_purge(tree.id))
      selection.AddCandidate(tree);
    return selection.freed_bytes < problem.needed_bytes;
  });
  const uint64_t min_bytes = is_truncated ? 0 : problem.needed_bytes / kMinReliefDivisor;
  if (selection.freed_bytes <= min_bytes) return std::nullopt;
  selection.OmitUnneededTrees(problem.needed_bytes);
  return selection;
}

}  // namespace

std::vector<TrashId> SelectTreesToPurge(std::span<const TrashIndex* const> indexes,
                                        uint64_t needed_bytes, PurgeHorizon horizon,
                                        absl::FunctionRef<bool(TrashId)> can_purge) {
  const PurgeProblem problem{indexes, needed_bytes, horizon, can_purge};
  const Selection oldest = SelectOldestTrees(problem);
  const Selection selection = SelectTreesAboveShare(problem, oldest).value_or(oldest);
  std::vector<TrashId> ids;
  ids.reserve(selection.candidates.size());
  for (const Candidate& candidate : selection.candidates) ids.push_back(candidate.id);
  return ids;
}

}  // namespace ridgeway
