#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/status.h"

// Blocking file access. After start-up it is called only from EventLoop::RunInBackground. A full
// disk is no_space, a missing file not_found, and any other failure io_error.
namespace ridgeway {

// Differs between a file and any copy of it. See also File::MarkAsOriginal.
struct FileIdentity {
  uint64_t inode = 0;
  int64_t birth_time_ns = 0;  // Plus a value that stands for the mark.

  bool operator==(const FileIdentity&) const = default;
};

struct FileTimes {
  int64_t birth_time_ns = 0;  // 0 if the file system reports none.
  int64_t modification_time_ns = 0;
};

class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `byte_count` bytes only at the end of the file.
  virtual Result<std::string> Read(uint64_t offset, size_t byte_count) = 0;

  // Writes all of `data`. Until Sync, a power loss may keep any subset of the written blocks.
  virtual Status Write(uint64_t offset, std::string_view data) = 0;

  // A hint, before any other call: bypass the page cache, until a write's offset or size is not a
  // multiple of 4,096. It makes a small write with its Sync about 20% cheaper in CPU and 10% faster
  // (journal/design/file-io.md). Off by default, because every read then goes to the disk. Implies
  // DisableCopyOnWrite.
  virtual void PreferDirectIo() {}

  // A hint for an empty file. On btrfs, an overwrite then needs no free space.
  virtual void DisableCopyOnWrite() {}

  // May change the identity, once, so that it changes again if a copy is written over this file.
  virtual void MarkAsOriginal() {}

  // True if chown and chmod also remove the mark. MarkAsOriginal then has no effect: each write
  // sets the mark, which adds 0 to the birth time.
  virtual bool IsMarkedByChangeTime() { return false; }

  // Differs from that of an earlier file with the same inode number. Empty if it is unavailable.
  virtual std::string GetPersistentHandle() { return {}; }

  // Extends the file to `size_bytes` with zeros that occupy disk space.
  virtual Status Allocate(uint64_t size_bytes) = 0;

  virtual Status Sync() = 0;
  virtual Status Truncate(uint64_t size_bytes) = 0;
  virtual Result<uint64_t> GetSize() = 0;
  virtual Result<FileIdentity> GetIdentity() = 0;
  virtual Result<FileTimes> GetTimes() = 0;
};

// One flat directory: a node's data directory. Creation, renaming and removal are durable only
// after SyncDirectory. A file that is removed or replaced keeps its contents while it is open.
// Thread-safe.
class FileSystem {
 public:
  enum class OpenMode : uint8_t { kExisting, kCreateOrTruncate };

  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> Open(const std::string& name, OpenMode mode) = 0;

  // Atomically replaces `new_name`.
  virtual Status Rename(const std::string& old_name, const std::string& new_name) = 0;

  virtual Status Remove(const std::string& name) = 0;

  // Returns the names in sorted order.
  virtual Result<std::vector<std::string>> ListFiles() = 0;

  virtual Status SyncDirectory() = 0;
  virtual Result<uint64_t> GetFreeBytes() = 0;

  // UINT64_MAX if the file system states no limit.
  virtual uint64_t GetFreeInodeCount() = 0;

  // Starts Write and Sync for a range inside the present size of `file`, without blocking. Only the
  // event loop calls it, with one write in flight. `done` runs on the loop. If the write needs the
  // blocking calls, it returns false and drops `done`, or `done` gets unavailable.
  using WriteCallback = absl::AnyInvocable<void(const Status&)>;
  virtual bool StartDurableWrite(File& file, uint64_t offset, std::string_view data,
                                 WriteCallback done) = 0;

  // An advisory lock that the nodes with a data directory on one storage device share. It expires
  // unless its holder repeats TryLockDevice within a second. Neither method blocks, and only the
  // event loop calls them. TryLockDevice returns false only if another node holds the lock.
  virtual bool TryLockDevice() = 0;
  virtual void UnlockDevice() = 0;
};

}  // namespace ridgeway
