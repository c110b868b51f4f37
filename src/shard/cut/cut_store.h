#pragma once

#include <map>
#include <memory>
#include <set>

#include "protocol/scan_activity.h"
#include "runtime/event_loop.h"
#include "shard/cut/scan_queue.h"
#include "shard/replica.h"
#include "shard/state/shard_image.h"

namespace ridgeway {

// See the fields of ReplicaContext. Scans are kept while all images fit `max_scan_image_bytes`.
struct CutLimits {
  uint64_t max_pinned_bytes = MemoryBudget::kUnlimitedBytes;
  uint64_t max_scan_image_bytes = MemoryBudget::kUnlimitedBytes;
  uint64_t max_image_bytes = MemoryBudget::kUnlimitedBytes;
};

// One replica's parts of consistent cuts, for backups, checks and scans. A pinned page is copied
// when it is next written, so a cut that nobody reads is dropped after a few seconds.
class CutStore {
 public:
  explicit CutStore(EventLoop& loop) : loop_(loop), scans_(loop) {}

  // Keeps nothing if the cut does not fit. One cut that is no scan always fits.
  void Pin(uint64_t cut_id, const ShardState& state, const CutLimits& limits = {});

  // Notes that the entry `log_index` asked for a pin. `cut_id` is 0 if it made none.
  void RecordPinResult(uint64_t log_index, uint64_t cut_id);

  // Call it after each measurement of the memory. Drops scans near the `limits`. Without scans,
  // drops the oldest cut above `limits.max_pinned_bytes`. Writes wait above that limit, so a leader
  // can keep the cut of a search of 'garbage disable' for a few seconds more.
  void DropLargeCuts(const CutLimits& limits, bool is_leader = false);

  // For a write that would otherwise wait for pinned pages. The cuts share their old pages, and
  // free them in the background, so there is no time to try one at a time.
  void DropAllScans();
  void DropAllScansAbove(uint64_t max_pinned_bytes);

  // Call it when a snapshot has replaced the state, all of which the cuts would keep.
  void DropAllCuts();

  pb::OpenCuts DescribeCuts() const;

  // Fails with unavailable if the replica has not applied the cut yet, and with not_found if it
  // has dropped the cut or has installed a later snapshot instead. `state` is the present state.
  void HandleRequest(const pb::CutRequest& request, const ShardState& state, CutCallback respond);

 private:
  // The last pb::ShardAudit or pb::ShardInventory of a cut.
  struct Report {
    std::string request;  // Serialized, with an offset of 0.
    MessageWithPartitions message;
  };

  struct Cut {
    Cut(EventLoop& loop, const ShardState& state);

    bool is_scan() const { return scan_owner.has_value(); }
    bool IsReadableBy(const pb::CutRequest& request) const;

    // Shared with running jobs. A scan has only the first; otherwise both are one object.
    std::shared_ptr<const TreeImage> tree_image;
    std::shared_ptr<const ShardImage> shard_image;
    uint64_t image_bytes = 0;
    std::shared_ptr<Report> report = std::make_shared<Report>();  // Its scan may outlast the cut.
    Timer expiry_timer;
    const EntryTree& live_tree;
    std::optional<std::string> scan_owner;  // See pb::SubtreeIntent.
    uint64_t scan_token = 0;
    bool is_disable_search = false;                  // It was pinned during kDisableSuspension.
    TimePoint first_excess_time = TimePoint::max();  // Of CutLimits::max_pinned_bytes.
    TimePoint first_request_time = TimePoint::max();
    TimePoint last_request_time = TimePoint::min();
    TimePoint last_read_time = TimePoint::min();  // Of a request other than a keep-alive.
  };

  using CutMap = std::map<uint64_t, Cut>;

  bool TryMakeRoom(const std::optional<std::string>& scan_owner);
  void PinScan(uint64_t cut_id, const ShardState& state, const pb::SubtreeIntent& intent,
               const CutLimits& limits);
  void PinWholeState(uint64_t cut_id, const ShardState& state, const CutLimits& limits);
  Cut& AddCut(uint64_t cut_id, const ShardState& state, std::shared_ptr<const TreeImage> image,
              uint64_t image_bytes);
  uint64_t SumImageBytes() const;
  uint64_t GetPinnedBytes() const;
  bool IsAbandoned(const Cut& cut) const;
  ScanActivity GetScanActivity(const Cut& cut) const;
  void ReleaseCut(uint64_t cut_id);
  void DropAbandonedScans();
  CutMap::iterator FindOldestScan();
  void DropOldestCutAboveLimit(bool is_leader);
  void DropCut(CutMap::iterator cut);
  void RecordMemoryShortage(uint64_t cut_id);
  void SetExpiry(uint64_t cut_id, Duration delay);
  Result<pb::CutReply> ComparePinResult(const pb::CutRequest& request) const;
  Status MakeMissingCutError(const pb::CutRequest& request, const ShardState& state) const;
  void ReadCut(const Cut& cut, const pb::CutRequest& request, CutCallback respond);
  pb::CutReply DescribeCut(const Cut& cut, const pb::CutRequest& request) const;
  void ReadReport(const Cut& cut, pb::CutRequest request, CutCallback respond);

  EventLoop& loop_;
  ScanQueue scans_;
  CutMap cuts_;
  std::map<uint64_t, uint64_t> pin_results_;  // The cut ids of the latest log indexes.
  std::set<uint64_t> memory_dropped_ids_;     // Of the latest calls of RecordMemoryShortage.
  std::map<uint64_t, TimePoint> scan_release_times_;  // By cut id, of the recent releases.
  TimePoint last_drop_time_ = TimePoint::min();
};

}  // namespace ridgeway
