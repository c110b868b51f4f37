#pragma once

#include <absl/container/btree_map.h>

#include "base/trash_path.h"
#include "namespace/namespace.h"
#include "runtime/event_loop.h"

namespace ridgeway {

struct TrashUsage {
  uint64_t entry_count = 0;
  uint64_t memory_bytes = 0;    // An estimate.
  uint64_t location_bytes = 0;  // A part of `memory_bytes`.
};

inline constexpr Duration kMaxPromptDelay = 5s;

// A purged tree's locations keep their memory until they leave the garbage queue.
enum class PurgeHorizon : uint8_t {
  kPrompt,  // The few seconds for which a write can wait.
  kAfterCollection,
};

// Returns the memory that the removal of the directory `path` to the trash adds.
uint64_t EstimateRemovalBytes(std::string_view path);

// The trees in the trash of which one replica stores entries, oldest first, with the size of its
// part of each. It is not replicated: a background walk measures each tree once.
class TrashIndex {
 public:
  using TreeMap = absl::btree_map<TrashId, TrashUsage>;

  TrashIndex(EventLoop& loop, Namespace& name_space) : loop_(loop), name_space_(name_space) {}

  // Starts to measure the trees that have changed, unless a measurement is running.
  void Refresh();

  // Call it when a snapshot has replaced the namespace.
  void Invalidate() { needs_rebuild_ = true; }

  const TreeMap& trees() const { return contents_.trees; }
  const TrashUsage& total() const { return contents_.total; }

  // The memory that a purge of `usage`, or of all trees, frees within `horizon`.
  uint64_t GetFreedBytes(const TrashUsage& usage, PurgeHorizon horizon) const;
  uint64_t GetPurgeableBytes(PurgeHorizon horizon = PurgeHorizon::kPrompt) const {
    return GetFreedBytes(total(), horizon);
  }

  // The memory of the queued locations that collectors free within `horizon`.
  uint64_t GetDrainingBytes(PurgeHorizon horizon = PurgeHorizon::kPrompt) const;

  bool HasLongGarbageDelay() const;

 private:
  struct Contents {
    TreeMap trees;
    TrashUsage total;

    void AddUsage(TrashId id, TrashUsage usage);
    void RemoveTree(TrashId id);
  };
  struct Measurement;

  void ObserveGarbageQueue();
  void ApplyMeasurement(Measurement& measurement);

  EventLoop& loop_;
  Namespace& name_space_;
  Contents contents_;
  bool needs_rebuild_ = false;
  bool is_measuring_ = false;
  uint64_t queued_location_count_ = 0;
  TimePoint collector_deadline_;
  bool is_queue_draining_ = false;
  CallbackGuard guard_;
};

}  // namespace ridgeway
