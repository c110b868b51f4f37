#pragma once

#include <set>

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Retires this shard's forwarding records. For each, it asks the record's target for the
// current routes, stores them as the hints of the parent's entry, and then drops the record. The
// root has no parent, so its records stay.
class HintUpdater {
 public:
  HintUpdater(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands), caller_(context) {}

  bool HasWork() const;

  // Starts on the next record, unless one has started recently and is still in progress.
  void Advance();

 private:
  std::optional<pb::Route> SelectForwarding() const;
  void OnLocated(const pb::Route& forwarding, const pb::ShardReply& reply);
  void Drop(const pb::Route& forwarding);
  void FinishAttempt(const pb::Route& forwarding);

  const ShardContext& context_;
  CommandRunner& commands_;
  ShardCaller caller_;
  std::set<EntryId> active_directory_ids_;
  TimePoint next_start_time_;
};

// The target's answer, after a read confirmation.
pb::ShardReply AnswerLocate(const Namespace& name_space, const pb::Route& forwarding);

}  // namespace ridgeway
