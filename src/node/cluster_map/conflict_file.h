#pragma once

#include <string>
#include <vector>

#include "protocol/node.pb.h"
#include "runtime/event_loop.h"
#include "runtime/file_system.h"

namespace ridgeway {

// Keeps one lineage message of each peer whose cluster map or log conflicts, so that the conflict
// outlasts a restart. The file exists only during a conflict. See docs/formats.md.
class ConflictFile {
 public:
  ConflictFile(EventLoop& loop, FileSystem& file_system) : loop_(loop), file_system_(file_system) {}

  // Blocks. Returns no messages if the file is missing or unreadable.
  std::vector<pb::LineageMessage> Load();

  // Writes in the background, unless the file has the peers of `messages` already, with the same
  // `may_expire`. The next call repeats a write that has failed.
  void Store(const std::vector<pb::LineageMessage>& messages);

 private:
  EventLoop& loop_;
  FileSystem& file_system_;
  std::vector<std::string> keys_;  // Of the load, or of the last write that has started.
  bool has_failed_ = false;
  bool needs_retry_ = false;
  CallbackGuard guard_;
};

}  // namespace ridgeway
