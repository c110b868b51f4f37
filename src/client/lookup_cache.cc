#include "client/lookup_cache.h"

#include <algorithm>

namespace ridgeway {

const LookupCache::Lease* LookupCache::FindLease(std::string_view path,
                                                 Duration max_staleness) const {
  const auto position = leases_.find(absl::string_view(path.data(), path.size()));
  if (position == leases_.end()) return nullptr;
  const Lease& lease = position->second;
  // The monotonic clock stops while the host is suspended, and the wall clock can be set back.
  const double age_s =
      ToSeconds(std::max(loop_.Now() - lease.requested_at.time,
                         Duration(loop_.GetWallTimeNs()) - lease.requested_at.wall_time));
  return age_s < ToSeconds(max_staleness) * lease.renewal_fraction ? &lease : nullptr;
}

void LookupCache::InsertLease(const std::string& path, std::optional<Entry> entry,
                              const LookupStart& requested_at) {
  if (requested_at.generation != generation_) return;
  auto [position, is_new] = leases_.try_emplace(path);
  if (!is_new && position->second.requested_at.time > requested_at.time) return;
  position->second = {std::move(entry), requested_at,
                      1.0F - static_cast<float>(loop_.GenerateRandom() % 200) / 1000};
  if (leases_.size() <= max_entry_count_) return;
  // The successor is an arbitrary victim that needs no bookkeeping.
  leases_.erase(++position == leases_.end() ? leases_.begin() : position);
}

void LookupCache::InvalidateTree(const std::string& path) {
  ++generation_;
  if (leases_.empty()) return;
  leases_.erase(path);
  constexpr char kAfterSlash = '/' + 1;
  leases_.erase(leases_.lower_bound(path + '/'), leases_.lower_bound(path + kAfterSlash));
  for (size_t end = path.find('/', 1); end != std::string::npos; end = path.find('/', end + 1)) {
    const auto ancestor = leases_.find(absl::string_view(path.data(), end));
    if (ancestor == leases_.end()) continue;
    const std::optional<Entry>& entry = ancestor->second.entry;
    if (!entry || !entry->is_directory()) leases_.erase(ancestor);
  }
}

}  // namespace ridgeway
