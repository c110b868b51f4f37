#include "shard/garbage/location_matcher.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coverage.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

constexpr size_t kPrefetchDistance = 16;

uint64_t HashLocation(const auto& location) {
  uint64_t hash = (location.object ^ location.object >> 32) * 0x9e3779b97f4a7c15 + location.server;
  hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
  return hash ^ hash >> 32;
}

constexpr auto kGetKey = [](const auto& item) { return std::pair(item.object, item.server); };

void SetBit(uint64_t index, std::string& bits) {
  if (bits.size() <= index / 8) bits.resize(index / 8 + 1);
  bits[index / 8] = static_cast<char>(bits[index / 8] | 1 << index % 8);
}

// Calls `visit` with each index of `items` and the item's hash, after a prefetch in `filter`.
void VisitHashes(const auto& items, const BlockedBloomFilter& filter, auto visit) {
  for (size_t index = 0; index < items.size(); ++index) {
    if (index + kPrefetchDistance < items.size())
      filter.Prefetch(HashLocation(items[index + kPrefetchDistance]));
    visit(index, HashLocation(items[index]));
  }
}

}  // namespace

LocationMatcher::LocationMatcher(size_t page_count, uint64_t location_count, uint64_t max_bytes)
    : filter_(std::min(location_count, max_bytes / kBytesPerLocation)),
      max_match_bytes_(max_bytes - std::min(max_bytes, filter_.GetBytes() * 33 / 32)),
      held_bits_(page_count) {}

void LocationMatcher::AddEntries(std::span<const Location> locations) {
  RIDGEWAY_CHECK(probe_count_ == 0);
  VisitHashes(locations, filter_, [this](size_t, uint64_t hash) { filter_.Add(hash); });
}

bool LocationMatcher::AddHolders(std::span<const Location> locations,
                                 std::optional<uint64_t> first_candidate_sequence) {
  for (size_t index = 0; index < locations.size(); ++index) {
    const PendingProbe probe{HashLocation(locations[index]), locations[index]};
    if (first_candidate_sequence) {
      if (!filter_.MayContain(probe.hash)) continue;
      candidate_matches_.push_back({*first_candidate_sequence + index, probe.location});
    }
    filter_.Prefetch(probe.hash);
    PendingProbe& slot = probes_[probe_count_ % probes_.size()];
    if (probe_count_++ >= probes_.size()) AddIfMatching(slot);
    slot = probe;
  }
  return GetMatchBytes() < max_match_bytes_;
}

void LocationMatcher::AddIfMatching(const PendingProbe& probe) {
  if (!filter_.MayContain(probe.hash)) return;
  // A reallocation would need the memory twice. Unused pages are not resident.
  if (matches_.empty()) matches_.reserve(max_match_bytes_ / sizeof(Match) + 2 * kMaxLocationCount);
  matches_.push_back({probe.location.object, probe.location.server});
}

uint64_t LocationMatcher::GetMatchBytes() const {
  return matches_.size() * (sizeof(Match) + BlockedBloomFilter::kBytesPerHash) +
         candidate_matches_.capacity() * sizeof(CandidateMatch);
}

bool LocationMatcher::BeginComparison(bool is_last) {
  const size_t pending_count = std::min<uint64_t>(std::exchange(probe_count_, 0), probes_.size());
  for (const PendingProbe& probe : std::span(probes_).first(pending_count)) AddIfMatching(probe);
  std::ranges::sort(matches_, {}, kGetKey);
  matches_.erase(std::ranges::unique(matches_, {}, kGetKey).begin(), matches_.end());
  // Many holders may have had the same locations.
  if (matches_.empty() || (!is_last && GetMatchBytes() < max_match_bytes_ / 2)) return false;
  if (!is_last) RIDGEWAY_COVER("overload.garbage_matches_fill_memory");
  match_filter_ = BlockedBloomFilter(matches_.size());
  VisitHashes(matches_, match_filter_, [this](size_t, uint64_t hash) { match_filter_.Add(hash); });
  return true;
}

LocationMatcher::Match* LocationMatcher::FindMatch(const Location& location) {
  const auto match = std::ranges::lower_bound(matches_, kGetKey(location), {}, kGetKey);
  return match != matches_.end() && kGetKey(*match) == kGetKey(location) ? &*match : nullptr;
}

void LocationMatcher::CompareEntries(size_t page_index, uint64_t first_offset,
                                     std::span<const Location> locations) {
  RIDGEWAY_CHECK(page_index < held_bits_.size() &&
                 first_offset + locations.size() <= kMaxGarbagePageSize);
  VisitHashes(locations, match_filter_, [&](size_t index, uint64_t hash) {
    Match* match = match_filter_.MayContain(hash) ? FindMatch(locations[index]) : nullptr;
    if (match == nullptr) return;
    match->holds_entry = true;
    SetBit(first_offset + index, held_bits_[page_index]);
  });
}

void LocationMatcher::FinishComparison() {
  for (const auto& [sequence, location] : std::exchange(candidate_matches_, {})) {
    const Match* match = FindMatch(location);
    RIDGEWAY_CHECK(match != nullptr);
    if (match->holds_entry) AddHeldCandidate(sequence);
  }
  matches_.clear();
  match_filter_ = BlockedBloomFilter();
}

void LocationMatcher::AddHeldCandidate(uint64_t sequence) {
  if (held_candidates_.empty() ||
      sequence >= held_candidates_.back().page().first() + kMaxGarbagePageSize) {
    held_candidates_.emplace_back().mutable_page()->set_first(sequence);
  }
  pb::QueueCandidates& candidates = held_candidates_.back();
  RIDGEWAY_CHECK(sequence >= candidates.page().end());
  candidates.mutable_page()->set_end(sequence + 1);
  SetBit(sequence - candidates.page().first(), *candidates.mutable_queued_bits());
}

}  // namespace ridgeway
