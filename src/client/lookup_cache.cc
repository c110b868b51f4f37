#include "client/lookup_cache.h"

namespace ridgeway {

const LookupCache::Lease* LookupCache::FindLease(std::string_view path,
                                                 Duration max_staleness) const {
  const auto position = leases_.find(absl::string_view(path.data(), path.size()));
  if (position == leases_.end()) return nullptr;
  const Lease& lease = position->second;
  const double age_s = ToSeconds(loop_.Now() - lease.requested_at);
  return age_s < ToSeconds(max_staleness) * lease.renewal_fraction ? &lease : nullptr;
}

void LookupCache::InsertLease(const std::string& path, std::optional<Entry> entry,
                              TimePoint requested_at, uint64_t generation) {
  if (generation != generation_) return;
  auto [position, is_new] = leases_.try_emplace(path);
  if (!is_new && position->second.requested_at > requested_at) return;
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
}

}  // namespace ridgeway
