#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/file_system.h"
#include "simulation/environment/random.h"

namespace ridgeway::simulation {

// One file: what reads see, and what is on stable storage.
class Inode {
 public:
  const std::string& GetContents() const { return contents_; }

  void Write(uint64_t offset, std::string_view data);
  void Truncate(uint64_t size_bytes);
  void Sync();

  // As a failed sync on Linux: the unsynced writes stay readable, and no later Sync stores them.
  void FailSync();

  // Flips one bit on stable storage and in the cache.
  void FlipBit(uint64_t offset, int bit_index);

  // Keeps a random subset of the unsynced blocks, and only the start of some of them.
  void LosePower(Random& random, size_t block_bytes);

 private:
  struct Change {
    uint64_t offset;  // The new size, for a truncation.
    std::string data;
    bool is_truncation;
  };

  std::string contents_;
  std::string synced_contents_;
  std::vector<Change> unsynced_changes_;
  bool has_failed_sync_ = false;
};

// The whole state of a disk, as a value.
struct DiskImage {
  using Directory = std::map<std::string, uint64_t>;  // From name to inode number.

  // A creation has only `added_name`, a removal only `removed_name`, and a rename both.
  struct DirectoryChange {
    std::string removed_name;
    std::string added_name;
    uint64_t inode_number = 0;
  };

  void ChangeDirectory(DirectoryChange change);
  void SyncDirectory();

  // Keeps a random subset of the unsynced directory changes and blocks.
  void LosePower(Random& random, size_t block_bytes);

  bool IsLinked(uint64_t inode_number) const;

  Directory directory;
  Directory synced_directory;
  std::vector<DirectoryChange> unsynced_changes;
  std::map<uint64_t, Inode> inodes;
};

}  // namespace ridgeway::simulation
