#pragma once

#include <string>

#include "protocol/shard.pb.h"
#include "shard/state/log_entry.h"

namespace ridgeway {

inline std::string EncodeCommandEntry(const pb::ShardCommand& command) {
  std::string entry;
  AppendFixed(LogEntryKind::kCommand, entry);
  command.AppendToString(&entry);
  return entry;
}

}  // namespace ridgeway
