#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "base/trash_path.h"
#include "namespace/namespace.h"
#include "runtime/event_loop.h"

namespace ridgeway {

struct TrashUsage {
  uint64_t entry_count = 0;
  uint64_t memory_bytes = 0;    // An estimate.
  uint64_t location_bytes = 0;  // A part of `memory_bytes`.

  TrashUsage& operator+=(const TrashUsage& other);
  TrashUsage& operator-=(const TrashUsage& other);
};

// One replica's part of a tree.
struct TrashTreePart {
  TrashUsage usage;
  int64_t creation_time_ns = INT64_MAX;  // The earliest `mtime_ns` of its directories.
  NameHash credential_hash = 0;          // Of the name of the credential that removed the tree.
};

// The trees that one credential has removed.
struct CredentialTrash {
  absl::btree_set<TrashId> ids;
  TrashUsage usage;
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
  using TreeMap = absl::btree_map<TrashId, TrashTreePart>;
  using CredentialMap = std::map<NameHash, CredentialTrash>;

  TrashIndex(EventLoop& loop, Namespace& name_space) : loop_(loop), name_space_(name_space) {}

  // Starts to measure the trees that have changed, unless a measurement is running.
  void Refresh();

  // Call it when a snapshot has replaced the namespace.
  void Invalidate() { needs_rebuild_ = true; }

  const TreeMap& trees() const { return contents_.trees; }
  const CredentialMap& credentials() const { return contents_.credentials; }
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
    CredentialMap credentials;
    TrashUsage total;

    void AddPart(TrashId id, const TrashTreePart& part);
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
