#pragma once

#include <map>
#include <string>

#include "shard/coordination/conflict_queue.h"
#include "shard/coordination/emptiness_probe.h"
#include "shard/coordination/participant_monitor.h"
#include "shard/read_barrier.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {

// Reads the destination of a rename that needs a transaction, so that one that must fail takes no
// lock. An error is linearizable because the source was unchanged throughout that read.
class RenameProbe {
 public:
  // Gets the error of the rename, or kOk if it may succeed. Gets nothing if the source has changed
  // or the destination has not answered. With kOk, it also gets the restrictions that a directory
  // would inherit, unless the destination runs release 0.3.0, which does not report them.
  using Callback =
      absl::AnyInvocable<void(std::optional<ErrorCode>, std::optional<RestrictionList>)>;

  RenameProbe(const ShardContext& context, ReadBarrier& read_barrier, ConflictQueue& conflicts,
              ParticipantMonitor& participants)
      : context_(context),
        read_barrier_(read_barrier),
        conflicts_(conflicts),
        participants_(participants) {}

  // Returns false if `source` is a file, since OptimisticRenames checks its destination.
  bool IsEligible(const Request& request, const EntrySlot& source) const;

  // Requires IsEligible, and that no intent locks `source` or an ancestor.
  void StartProbe(const Request& request, const EntrySlot& source, Callback done);

  // Must be called when an applied write or prepare may change the entry `path`.
  void RecordChange(std::string_view path) {
    if (!probes_.empty()) InvalidateProbes(path);
  }

  // The destination's side, after a read barrier.
  void AnswerProbe(const pb::ShardRequest& request, TimePoint deadline, ShardReplyCallback respond);

 private:
  struct Probe {
    EntryId partition_directory_id = 0;
    uint64_t partition_version = 0;
    bool is_invalidated = false;
  };
  using ProbeMap = std::multimap<std::string, Probe, std::less<>>;  // By the source's path.

  void InvalidateProbes(std::string_view path);
  // Removes `probe`, and returns true if its source has been unchanged since its start.
  bool FinishProbe(ProbeMap::iterator probe);

  const ShardContext& context_;
  ReadBarrier& read_barrier_;
  ConflictQueue& conflicts_;
  ParticipantMonitor& participants_;
  ShardCaller caller_{context_};
  EmptinessProbe emptiness_probe_{context_};
  ProbeMap probes_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
