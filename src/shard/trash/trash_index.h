#pragma once

#include "base/trash_path.h"
#include "namespace/namespace.h"
#include "runtime/event_loop.h"
#include "shard/trash/trash_contents.h"

namespace ridgeway {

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
  TrashIndex(EventLoop& loop, Namespace& name_space) : loop_(loop), name_space_(name_space) {}

  // Starts to measure the trees that have changed, unless a measurement is running.
  void Refresh();

  // Call it when a snapshot has replaced the namespace.
  void Invalidate() { needs_rebuild_ = true; }

  const TrashContents& contents() const { return contents_; }
  const TrashContents::TreeMap& trees() const { return contents_.trees(); }
  const TrashUsage& total() const { return contents_.total(); }

  // Returns true if the locations of a purged tree keep their memory beyond `horizon`.
  bool KeepsLocations(PurgeHorizon horizon) const;

  // The memory that a purge of all trees frees within `horizon`.
  uint64_t GetPurgeableBytes(PurgeHorizon horizon = PurgeHorizon::kPrompt) const {
    return total().memory_bytes - (KeepsLocations(horizon) ? total().location_bytes : 0);
  }

  // The memory of the queued locations that collectors free within `horizon`.
  uint64_t GetDrainingBytes(PurgeHorizon horizon = PurgeHorizon::kPrompt) const;

  bool HasLongGarbageDelay() const;

 private:
  struct Measurement;

  void ObserveGarbageQueue();
  void ApplyMeasurement(Measurement& measurement);

  EventLoop& loop_;
  Namespace& name_space_;
  TrashContents contents_;
  bool needs_rebuild_ = false;
  bool is_measuring_ = false;
  uint64_t queued_location_count_ = 0;
  TimePoint collector_deadline_;
  bool is_queue_draining_ = false;
  CallbackGuard guard_;
};

}  // namespace ridgeway
