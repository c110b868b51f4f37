#pragma once

#include <map>

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Aborts the intents of a silent coordinator that bind this shard to nothing: an import that has
// not voted, and the pin of a cut, whose coordinator verifies it afterwards.
class IntentExpiry {
 public:
  IntentExpiry(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands) {}

  // Call this periodically while the shard has intents.
  void AbortExpiredIntents();

 private:
  using Progress = std::pair<uint64_t, uint64_t>;  // An intent's id and its chunk count.

  const ShardContext& context_;
  CommandRunner& commands_;
  std::map<Progress, TimePoint> expiry_times_;
};

}  // namespace ridgeway
