#pragma once

#include <sys/statvfs.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "ridgeway/entry.h"
#include "ridgeway/status.h"

// Every method of the directory `data` may block, destructors included, so only workers call them.
namespace ridgeway::mount {

// Bytes that several threads may read at once.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Fills all of `buffer`, or fails.
  virtual Status Read(uint64_t offset, std::span<char> buffer) = 0;

  // Returns an offset of at least `offset`, such that all bytes between the two are zero.
  virtual uint64_t SkipHole(uint64_t offset) = 0;
};

class Object : public ByteSource {
 public:
  virtual Result<uint64_t> GetSize() = 0;
};

// An object at its location that has a staging entry, by which a collector can find it.
struct PendingObject {
  Location location;
  uint64_t cluster_id = 0;  // Of the namespace in which a file may have it.
};

// A new object, which is in the store's staging area until Commit. The destructor removes it from
// there.
class StagedObject : public Object {
 public:
  virtual Status Write(uint64_t offset, std::string_view data) = 0;
  virtual Status Resize(uint64_t size) = 0;

  // Makes the object durable and immutable, at a location that no other object has or had. Fails
  // if the object has been removed from the staging area.
  virtual Result<PendingObject> Commit(uint64_t cluster_id) = 0;
};

// Maps a location to immutable bytes. Thread-safe. A failure has the code io_error or no_space.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Result<std::shared_ptr<Object>> OpenObject(const Location& location) = 0;
  virtual Result<std::shared_ptr<StagedObject>> CreateObject() = 0;
  // Precedes a change of a file that has `locations`. Fails if the store looks new, as it does
  // before its file system is mounted. CreateObject then does not create it either.
  virtual Status CheckPresence(std::span<const Location> /*locations*/) { return {}; }
  // These remove the staging entry. ConfirmObject follows the publication, and fails if a collector
  // has removed the entry first, and so may free the object.
  virtual Status ConfirmObject(const PendingObject& object) = 0;
  virtual Status DeleteObject(const PendingObject& object) = 0;
  virtual Result<struct statvfs> GetSpace() = 0;
};

}  // namespace ridgeway::mount
