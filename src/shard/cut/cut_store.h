#pragma once

#include <map>
#include <memory>
#include <set>

#include "runtime/event_loop.h"
#include "shard/cut/scan_queue.h"
#include "shard/replica.h"
#include "shard/state/shard_image.h"

namespace ridgeway {

// One replica's parts of consistent cuts, for backups, checks and scans. A pinned page is copied
// when it is next written, so a cut that nobody reads is dropped after a few seconds.
class CutStore {
 public:
  explicit CutStore(EventLoop& loop) : loop_(loop), scans_(loop) {}

  void Pin(uint64_t cut_id, const ShardState& state);

  // Notes that the entry `log_index` asked for a pin. `cut_id` is 0 if it made none.
  void RecordPinResult(uint64_t log_index, uint64_t cut_id);

  // Drops the oldest cut of a scan, or else the oldest one, which pins the most, if the tree's
  // copies pin over `max_bytes`. Its pages may be freed in the background, so the next cut waits
  // for the next call.
  void DropLargeCuts(uint64_t max_bytes);

  // Call it when a snapshot has replaced the state, all of which the cuts would keep.
  void DropAllCuts();

  // Fails with unavailable if the replica has not applied the cut yet, and with not_found if it
  // has dropped the cut or has installed a later snapshot instead. `state` is the present state.
  void HandleRequest(const pb::CutRequest& request, const ShardState& state, CutCallback respond);

 private:
  // The last pb::ShardAudit or pb::ShardInventory of a cut.
  struct Report {
    std::string request;  // Serialized, with an offset of 0.
    std::string message;  // Serialized.
  };

  struct Cut {
    Cut(EventLoop& loop, const ShardState& state);

    std::shared_ptr<const ShardImage> image;  // Shared with a running audit.
    Namespace name_space;
    std::shared_ptr<Report> report = std::make_shared<Report>();  // Its scan may outlast the cut.
    Timer expiry_timer;
    const EntryTree& live_tree;
    std::optional<std::string> scan_owner;  // See pb::SubtreeIntent.
    TimePoint last_request_time = TimePoint::min();
  };

  Result<pb::CutReply> ComparePinResult(const pb::CutRequest& request) const;
  bool TryMakeRoom(const std::optional<std::string>& scan_owner);
  void DropOldestCut();
  void SetExpiry(uint64_t cut_id, Duration delay);
  pb::CutReply DescribeCut(const Cut& cut, const pb::CutRequest& request) const;
  void ReadReport(const Cut& cut, pb::CutRequest request, CutCallback respond);

  EventLoop& loop_;
  ScanQueue scans_;
  std::map<uint64_t, Cut> cuts_;
  std::map<uint64_t, uint64_t> pin_results_;  // The cut ids of the latest log indexes.
  std::set<uint64_t> memory_dropped_ids_;     // Of the latest calls of DropOldestCut.
};

}  // namespace ridgeway
