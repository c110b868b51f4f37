#include "shard/garbage/location_matcher.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

static_assert(LocationMatcher::kMaxPageCount * kMaxGarbagePageSize <= uint64_t{1} << 32);

// With 16 to 32 bits for each location, at most 0.5% of the others pass the filter.
constexpr size_t kMaxLocationsPerWord = 4;

uint64_t HashLocation(uint64_t object, uint32_t server) {
  uint64_t hash = (object ^ object >> 32) * 0x9e3779b97f4a7c15 + server;
  hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93;
  return hash ^ hash >> 32;
}

uint64_t GetFilterMask(uint64_t hash) {
  uint64_t mask = 0;
  for (int shift = 40; shift < 64; shift += 6) mask |= uint64_t{1} << (hash >> shift & 63);
  return mask;
}

constexpr auto kGetKey = [](const auto& item) { return std::pair(item.object, item.server); };

}  // namespace

LocationMatcher::LocationMatcher(size_t page_count, size_t max_location_count)
    : held_bits_(page_count) {
  RIDGEWAY_CHECK(page_count <= kMaxPageCount);
  entries_.reserve(max_location_count);
}

void LocationMatcher::AddEntry(size_t page_index, uint64_t offset, const Location& location) {
  RIDGEWAY_CHECK(filter_.empty() && page_index < held_bits_.size() && offset < kMaxGarbagePageSize);
  entries_.push_back({location.object, location.server,
                      static_cast<uint32_t>(page_index * kMaxGarbagePageSize + offset)});
}

void LocationMatcher::BuildIndex() {
  std::ranges::sort(entries_, {}, kGetKey);
  filter_.resize(std::bit_ceil(entries_.size() / kMaxLocationsPerWord + 1));
  for (const QueueEntry& entry : entries_) {
    const uint64_t hash = HashLocation(entry.object, entry.server);
    filter_[hash & (filter_.size() - 1)] |= GetFilterMask(hash);
  }
}

bool LocationMatcher::MarkHeld(std::span<const Location> locations) {
  bool has_match = false;
  for (const Location& location : locations) {
    const uint64_t hash = HashLocation(location.object, location.server);
    if ((GetFilterMask(hash) & ~filter_[hash & (filter_.size() - 1)]) != 0) continue;
    for (const QueueEntry& entry :
         std::ranges::equal_range(entries_, kGetKey(location), {}, kGetKey)) {
      has_match = true;
      std::string& bits = held_bits_[entry.position / kMaxGarbagePageSize];
      const size_t offset = entry.position % kMaxGarbagePageSize;
      if (bits.size() <= offset / 8) bits.resize(offset / 8 + 1);
      const auto byte = static_cast<uint8_t>(bits[offset / 8]);
      // An earlier holder has marked all entries of the location.
      if ((byte >> offset % 8 & 1) != 0) break;
      bits[offset / 8] = static_cast<char>(byte | 1 << offset % 8);
    }
  }
  return has_match;
}

}  // namespace ridgeway
