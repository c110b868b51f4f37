#include "shard/trash/purge_selection.h"

#include <algorithm>
#include <optional>
#include <set>

namespace ridgeway {
namespace {

constexpr size_t kMaxVisitedCount = 4096;
// Among holders within this factor of the largest one, the age decides. With a factor of 1, a
// mistaken removal of a large tree would be purged before all old trees of a smaller holder.
constexpr uint64_t kShareFactor = 2;
// The search for an owner's largest tree covers this many of its latest ones.
constexpr size_t kRecentTreeCount = 16;
// Trees that free less than this fraction of a margin do not restore it.
constexpr uint64_t kMinMarginDivisor = 8;

struct Candidate {
  TrashId id;
  uint64_t freed_bytes = 0;
};

// The memory of a quota or a credential, less that of its visited trees.
struct Share {
  uint64_t held_bytes = 0;
  uint64_t min_bytes = 0;  // Below this it is spared, until the next pass.
  uint64_t max_tree_bytes = 0;

  void Deduct(uint64_t byte_count) { held_bytes -= std::min(held_bytes, byte_count); }
  bool IsSpared() const { return held_bytes < min_bytes; }
};

struct OwnerCursor {
  TrashOwner owner;
  Share share;
  Share* quota_share = nullptr;
  std::optional<TrashId> next_id;  // Of its oldest tree that is not visited.

  bool IsSpared() const { return share.IsSpared() || quota_share->IsSpared(); }
};

class TreeSelector {
 public:
  TreeSelector(std::span<const PurgeSource> sources, PurgeUrgency urgency)
      : sources_(sources), urgency_(urgency) {
    for (const PurgeSource& source : sources_) {
      for (const auto& [owner, trees] : source.contents->owners()) {
        OwnerCursor& cursor = cursors_[owner];
        cursor.owner = owner;
        cursor.quota_share = &quota_shares_[owner.quota];
        cursor.share.held_bytes += trees.memory_bytes;
        cursor.quota_share->held_bytes += trees.memory_bytes;
        const TrashId oldest_id = *trees.ids.begin();
        cursor.next_id = std::min(cursor.next_id.value_or(oldest_id), oldest_id);
      }
    }
    for (const PurgeSource& source : sources_) MeasureTrees(*source.contents);
    for (const PurgeSource& source : sources_) {
      if (source.garbage == nullptr) continue;
      for (const auto& [quota, garbage_bytes] : source.garbage->ListQuotaBytes()) {
        quota_shares_[quota].held_bytes += garbage_bytes;
      }
    }
  }

  // Returns the next tree in the order of the purges, or nothing after the last one.
  std::optional<Candidate> VisitNextTree() {
    while (!queue_.empty() || StartPass()) {
      const auto [id, owner] = queue_.extract(queue_.begin()).value();
      OwnerCursor& cursor = cursors_.at(owner);
      if (cursor.IsSpared()) continue;
      const Candidate tree = AdvanceCursor(cursor, id);
      if (cursor.next_id) queue_.emplace(*cursor.next_id, owner);
      // Two replicas may disagree about the quota of a tree.
      if (visited_ids_.insert(id).second) return tree;
    }
    return std::nullopt;
  }

 private:
  void MeasureTrees(const TrashContents& contents) {
    trash_bytes_ += contents.total().memory_bytes;
    for (const auto& [owner, trees] : contents.owners()) {
      OwnerCursor& cursor = cursors_.at(owner);
      auto id = trees.ids.rbegin();
      for (size_t count = std::min(trees.ids.size(), kRecentTreeCount); count > 0; --count, ++id) {
        const uint64_t tree_bytes = SumTreeBytes(*id);
        for (Share* share : {&cursor.share, cursor.quota_share}) {
          share->max_tree_bytes = std::max(share->max_tree_bytes, tree_bytes);
        }
      }
    }
  }

  uint64_t SumTreeBytes(TrashId id) const {
    uint64_t tree_bytes = 0;
    for (const PurgeSource& source : sources_) {
      const TrashContents::TreeMap& trees = source.contents->trees();
      if (const auto tree = trees.find(id); tree != trees.end()) {
        tree_bytes += tree->second.usage.memory_bytes;
      }
    }
    return tree_bytes;
  }

  // What `share` counts in the search for the largest one. A share that is mostly one tree may be a
  // mistaken removal, so it spares no older tree of others unless it is most of the trash.
  uint64_t GetRankedBytes(const Share& share) const {
    const bool is_one_removal = share.held_bytes < kShareFactor * share.max_tree_bytes;
    const bool dominates_trash =
        share.max_tree_bytes > kShareFactor * (trash_bytes_ - share.max_tree_bytes);
    return is_one_removal && !dominates_trash ? 0 : share.held_bytes;
  }

  // Compares the remaining shares. Returns false if every owner with a tree is spared.
  bool StartPass() {
    uint64_t max_quota_bytes = 0;
    for (const auto& [quota, share] : quota_shares_) {
      if (quota != 0 && urgency_ == PurgeUrgency::kMargin) {
        max_quota_bytes = std::max(max_quota_bytes, GetRankedBytes(share));
      }
    }
    std::map<QuotaKey, uint64_t> max_credential_bytes;
    for (const auto& [owner, cursor] : cursors_) {
      if (!cursor.next_id) continue;
      max_quota_bytes = std::max(max_quota_bytes, GetRankedBytes(*cursor.quota_share));
      uint64_t& max_bytes = max_credential_bytes[owner.quota];
      max_bytes = std::max(max_bytes, GetRankedBytes(cursor.share));
    }
    for (auto& [owner, cursor] : cursors_) {
      if (!cursor.next_id) continue;
      cursor.quota_share->min_bytes = max_quota_bytes / kShareFactor;
      cursor.share.min_bytes = max_credential_bytes[owner.quota] / kShareFactor;
      if (!cursor.IsSpared()) queue_.emplace(*cursor.next_id, owner);
    }
    return !queue_.empty();
  }

  // Moves `cursor` past its next tree `id`, and returns that.
  Candidate AdvanceCursor(OwnerCursor& cursor, TrashId id) const {
    Candidate candidate{id};
    cursor.next_id.reset();
    for (const PurgeSource& source : sources_) {
      const TrashContents& contents = *source.contents;
      if (const auto tree = contents.trees().find(id); tree != contents.trees().end()) {
        const TrashUsage& usage = tree->second.usage;
        candidate.freed_bytes +=
            usage.memory_bytes - (source.keeps_locations ? usage.location_bytes : 0);
        cursor.share.Deduct(usage.memory_bytes);
      }
      const auto owned = contents.owners().find(cursor.owner);
      if (owned == contents.owners().end()) continue;
      if (const auto next = owned->second.ids.upper_bound(id); next != owned->second.ids.end()) {
        cursor.next_id = std::min(cursor.next_id.value_or(*next), *next);
      }
    }
    cursor.quota_share->Deduct(candidate.freed_bytes);
    return candidate;
  }

  const std::span<const PurgeSource> sources_;
  const PurgeUrgency urgency_;
  uint64_t trash_bytes_ = 0;
  std::map<QuotaKey, Share> quota_shares_;
  std::map<TrashOwner, OwnerCursor> cursors_;
  std::set<std::pair<TrashId, TrashOwner>> queue_;  // The next tree of each owner in this pass.
  std::set<TrashId> visited_ids_;
};

}  // namespace

std::vector<TrashId> SelectTreesToPurge(std::span<const PurgeSource> sources, uint64_t needed_bytes,
                                        PurgeUrgency urgency,
                                        absl::FunctionRef<bool(TrashId)> can_purge) {
  TreeSelector selector(sources, urgency);
  std::vector<Candidate> candidates;
  uint64_t total_bytes = 0;
  for (size_t count = 0; count < kMaxVisitedCount && total_bytes < needed_bytes; ++count) {
    const std::optional<Candidate> tree = selector.VisitNextTree();
    if (!tree) {
      if (urgency == PurgeUrgency::kMargin && total_bytes < needed_bytes / kMinMarginDivisor) {
        return {};
      }
      break;
    }
    if (!can_purge(tree->id)) continue;
    candidates.push_back(*tree);
    total_bytes += tree->freed_bytes;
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
