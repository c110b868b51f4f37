// The members of CutStore that admit and drop cuts. Those that read them are in cut_requests.cc.

#include "shard/cut/cut_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "shard/cut/audit.h"
#include "shard/cut/scan_cuts.h"
#include "shard/recovery/suspension.h"

namespace ridgeway {
namespace {

// Scans, which any reader can start, have their own limit, so that they displace no backup.
constexpr size_t kMaxCutCount = 4;
constexpr size_t kMaxPinResultCount = 64;
constexpr Duration kUnusedTimeout = 10s;
// A running backup or check sends a keep-alive request every second.
constexpr Duration kAbandonedCutAge = 3s;
constexpr Duration kRunningScanAge = 10s;
// The reports in one status differ in age by less than these, if the nodes send them on request or
// through the controller.
constexpr Duration kMaxDirectReportSkew = 1s;
constexpr Duration kMaxRelayedReportSkew = 5s;
// Writes wait meanwhile, so this is half their default timeout.
constexpr Duration kMaxSearchExcessTime = 5s;
// Another thread frees the pages of a dropped cut.
constexpr Duration kPageReleaseDelay = 100ms;

// Above this size the oldest scan is dropped, which often spares the newer ones.
uint64_t GetMaxScanPinnedBytes(const CutLimits& limits) { return limits.max_pinned_bytes / 8 * 7; }

}  // namespace

CutStore::Cut::Cut(EventLoop& loop, const ShardState& state)
    : expiry_timer(loop), live_tree(state.name_space.tree()) {}

void CutStore::Pin(uint64_t cut_id, const ShardState& state, const CutLimits& limits) {
  const auto intent = state.intents.intents().find(cut_id);
  if (intent == state.intents.intents().end() || !intent->second.subtree().has_scan_owner()) {
    if (TryMakeRoom(std::nullopt)) PinWholeState(cut_id, state, limits);
  } else if (TryMakeRoom(intent->second.subtree().scan_owner())) {
    PinScan(cut_id, state, intent->second.subtree(), limits);
  }
}

// Aborted attempts and killed commands leave cuts behind. The cut of a running command stays.
bool CutStore::TryMakeRoom(const std::optional<std::string>& scan_owner) {
  while (true) {
    size_t count = 0;
    size_t owner_count = 0;
    auto oldest = cuts_.end();
    for (auto item = cuts_.begin(); item != cuts_.end(); ++item) {
      if (item->second.scan_owner.has_value() != scan_owner.has_value()) continue;
      if (item->second.scan_owner == scan_owner) ++owner_count;
      if (count++ == 0 || item->second.last_request_time < oldest->second.last_request_time)
        oldest = item;
    }
    if (scan_owner ? HasScanSlot(owner_count, count) : count < kMaxCutCount) return true;
    if (!IsAbandoned(oldest->second)) return false;
    cuts_.erase(oldest);
  }
}

void CutStore::PinScan(uint64_t cut_id, const ShardState& state, const pb::SubtreeIntent& intent,
                       const CutLimits& limits) {
  auto image = std::make_shared<const TreeImage>(
      state.name_space, ListSubtreePartitions(state.name_space, intent.prefix()));
  const uint64_t image_bytes = image->GetRootBytes();
  const auto fits = [&] {
    return SumImageBytes() + image_bytes <= limits.max_scan_image_bytes &&
           state.name_space.tree().GetPinnedBytes() <= GetMaxScanPinnedBytes(limits);
  };
  if (!fits()) DropAbandonedScans();
  if (!fits()) {
    RIDGEWAY_COVER("scan.refused_for_memory");
    return RecordMemoryShortage(cut_id);
  }
  Cut& cut = AddCut(cut_id, state, std::move(image), image_bytes);
  cut.scan_owner = intent.scan_owner();
  cut.scan_token = intent.scan_token();
}

void CutStore::PinWholeState(uint64_t cut_id, const ShardState& state, const CutLimits& limits) {
  const auto image = std::make_shared<ShardImage>(state);
  const uint64_t image_bytes = image->GetMemoryBytes();
  const auto fits = [&] { return SumImageBytes() + image_bytes <= limits.max_image_bytes; };
  if (!fits()) DropAllScans();
  if (!fits() && !cuts_.empty() && !state.recovery.is_offline())
    return RecordMemoryShortage(cut_id);
  Cut& cut = AddCut(cut_id, state, image, image_bytes);
  cut.shard_image = image;
  cut.is_disable_search =
      std::ranges::count(state.name_space.store().garbage_queue().header().suspensions(),
                         kDisableSuspension) > 0;
  // An audit runs later on the same executor, so it never reads `retries`.
  loop_.RunInBackground(
      BackgroundExecutor::kScan,
      [image] { image->metadata_digest = ComputeMetadataDigest(*image); },
      [image] { image->retries = {}; });
}

CutStore::Cut& CutStore::AddCut(uint64_t cut_id, const ShardState& state,
                                std::shared_ptr<const TreeImage> image, uint64_t image_bytes) {
  Cut& cut = cuts_.try_emplace(cut_id, loop_, state).first->second;
  cut.tree_image = std::move(image);
  cut.image_bytes = image_bytes;
  SetExpiry(cut_id, kUnusedTimeout);
  return cut;
}

void CutStore::RecordPinResult(uint64_t log_index, uint64_t cut_id) {
  pin_results_[log_index] = cut_id;
  if (pin_results_.size() > kMaxPinResultCount) pin_results_.erase(pin_results_.begin());
}

uint64_t CutStore::SumImageBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [cut_id, cut] : cuts_) {
    total_bytes += cut.image_bytes + cut.report->message.GetMemoryBytes();
  }
  return total_bytes;
}

uint64_t CutStore::GetPinnedBytes() const {
  return cuts_.empty() ? 0 : cuts_.begin()->second.live_tree.GetPinnedBytes();
}

bool CutStore::IsAbandoned(const Cut& cut) const {
  return cut.last_request_time <= loop_.Now() - kAbandonedCutAge;
}

CutStore::CutMap::iterator CutStore::FindOldestScan() {
  return std::ranges::find_if(cuts_, [](const auto& item) { return item.second.is_scan(); });
}

void CutStore::DropLargeCuts(const CutLimits& limits, bool is_leader) {
  const auto has_large_images = [&] {
    return FindOldestScan() != cuts_.end() && SumImageBytes() > limits.max_scan_image_bytes;
  };
  DropAllScansAbove(limits.max_pinned_bytes);
  if (has_large_images() || GetPinnedBytes() > GetMaxScanPinnedBytes(limits)) DropAbandonedScans();
  while (has_large_images()) DropCut(FindOldestScan());
  if (last_drop_time_ > loop_.Now() - kPageReleaseDelay) return;
  if (const auto scan = FindOldestScan(); scan != cuts_.end()) {
    if (GetPinnedBytes() > GetMaxScanPinnedBytes(limits)) DropCut(scan);
  } else if (GetPinnedBytes() > limits.max_pinned_bytes) {
    DropOldestCutAboveLimit(is_leader);
  }
}

void CutStore::DropOldestCutAboveLimit(bool is_leader) {
  Cut& cut = cuts_.begin()->second;
  cut.first_excess_time = std::min(cut.first_excess_time, loop_.Now());
  if (is_leader && cut.is_disable_search &&
      loop_.Now() - cut.first_excess_time < kMaxSearchExcessTime) {
    return;
  }
  DropCut(cuts_.begin());
}

void CutStore::DropAbandonedScans() {
  for (auto next = cuts_.begin(); next != cuts_.end();) {
    if (const auto cut = next++; cut->second.is_scan() && IsAbandoned(cut->second)) DropCut(cut);
  }
}

void CutStore::DropAllScans() {
  for (auto scan = FindOldestScan(); scan != cuts_.end(); scan = FindOldestScan()) DropCut(scan);
}

void CutStore::DropAllScansAbove(uint64_t max_pinned_bytes) {
  if (GetPinnedBytes() > max_pinned_bytes) DropAllScans();
}

void CutStore::DropAllCuts() {
  while (!cuts_.empty()) DropCut(cuts_.begin());
}

void CutStore::DropCut(CutMap::iterator cut) {
  const std::shared_ptr<const TreeImage> image = cut->second.tree_image;
  spdlog::warn("event=cut_dropped shard={} cut={} reason=[the node is short of memory]",
               image->shard, cut->first);
  const Status error = MakeCutMemoryError(image->shard, cut->first);
  RecordMemoryShortage(cut->first);
  last_drop_time_ = loop_.Now();
  cuts_.erase(cut);
  scans_.CancelJobs(*image, error);
}

void CutStore::RecordMemoryShortage(uint64_t cut_id) {
  memory_dropped_ids_.insert(cut_id);
  if (memory_dropped_ids_.size() > 4 * (kMaxCutCount + kMaxScanCutCount))
    memory_dropped_ids_.erase(memory_dropped_ids_.begin());
}

void CutStore::SetExpiry(uint64_t cut_id, Duration delay) {
  cuts_.at(cut_id).expiry_timer.Start(delay, [this, cut_id] { cuts_.erase(cut_id); });
}

void CutStore::ReleaseCut(uint64_t cut_id) {
  const auto cut = cuts_.extract(cut_id);
  if (!cut || !cut.mapped().is_scan()) return;
  const TimePoint now = loop_.Now();
  std::erase_if(scan_release_times_,
                [&](const auto& item) { return item.second <= now - kMaxRelayedReportSkew; });
  scan_release_times_[cut_id] = now;
}

ScanActivity CutStore::GetScanActivity(const Cut& cut) const {
  const TimePoint now = loop_.Now();
  if (cut.first_request_time > now - kMaxDirectReportSkew ||
      cut.last_request_time <= now - kRunningScanAge) {
    return ScanActivity::kTransient;
  }
  if (cut.first_request_time > now - kMaxRelayedReportSkew) return ScanActivity::kYoung;
  return cut.last_read_time > now - kRunningScanAge ? ScanActivity::kReading : ScanActivity::kIdle;
}

pb::OpenCuts CutStore::DescribeCuts() const {
  pb::OpenCuts description;
  description.set_cut_count(cuts_.size());
  description.set_image_bytes(SumImageBytes());
  description.set_pinned_bytes(GetPinnedBytes());
  std::map<std::string_view, size_t> scan_counts;
  size_t max_scan_count = 0;
  for (const auto& [cut_id, cut] : cuts_) {
    description.set_shard(cut.tree_image->shard);
    if (!cut.scan_owner) continue;
    description.set_scan_count(description.scan_count() + 1);
    if (cut.last_request_time > loop_.Now() - kRunningScanAge - kMaxRelayedReportSkew)
      description.add_running_scan_ids(EncodeRunningScan(cut_id, GetScanActivity(cut)));
    if (++scan_counts[*cut.scan_owner] <= max_scan_count) continue;
    ++max_scan_count;
    description.set_main_scan_owner(*cut.scan_owner);
  }
  for (const auto& [cut_id, release_time] : scan_release_times_) {
    if (release_time > loop_.Now() - kMaxRelayedReportSkew)
      description.add_running_scan_ids(EncodeRunningScan(cut_id, ScanActivity::kTransient));
  }
  return description;
}

}  // namespace ridgeway
