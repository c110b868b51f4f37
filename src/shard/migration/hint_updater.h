#pragma once

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Retires this shard's forwarding records, one at a time: it asks the record's target for the
// current routes, stores them as the hints of the parent's entry, and then drops the record. The
// root has no parent, so its records stay.
class HintUpdater {
 public:
  HintUpdater(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands), caller_(context) {}

  bool HasWork() const;

  // Starts on the next record, unless one is in progress.
  void Advance();

 private:
  std::optional<pb::Route> SelectForwarding() const;
  void OnLocated(const pb::Route& forwarding, const pb::ShardReply& reply);
  void Drop(const pb::Route& forwarding);

  const ShardContext& context_;
  CommandRunner& commands_;
  ShardCaller caller_;
  bool is_running_ = false;
};

// The target's answer, after a read confirmation.
pb::ShardReply AnswerLocate(const Namespace& name_space, const pb::Route& forwarding);

}  // namespace ridgeway
