#pragma once

#include <string>
#include <vector>

#include "runtime/file_system.h"

namespace ridgeway::wal {

// An empty file whose name has the position of the log's last commit, and its own identity. It
// tells a restore from chown where File::IsMarkedByChangeTime: a copy that is written over the
// directory leaves the newer name in place, or else creates the file anew. Its methods block, and
// one thread at a time may call them.
class PositionFile {
 public:
  explicit PositionFile(FileSystem& file_system) : file_system_(file_system) {}

  enum class Evidence : uint8_t { kNone, kOriginal, kCopy };

  // Compares the existing files with a log that ends at `position`. Required first.
  Result<Evidence> CheckLog(uint64_t position);

  // Replaces the existing files. After a failure there is none, which is no evidence.
  void Create(uint64_t position);

  bool Exists() const { return !name_.empty(); }

  // Required after the sync of each commit, before it is reported as durable. Fails only if an
  // outdated file remains.
  Status RecordPosition(uint64_t position, bool syncs_directory);

 private:
  struct Identity {
    uint64_t hash = 0;
    bool is_restorable = false;  // A copy can have the same hash, so only a mismatch is evidence.
  };

  Result<Identity> ReadIdentity(const std::string& name, FileSystem::OpenMode mode);

  FileSystem& file_system_;
  std::vector<std::string> previous_names_;
  std::string name_;
  uint64_t identity_hash_ = 0;
};

}  // namespace ridgeway::wal
