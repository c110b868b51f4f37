#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "mount/data/object_store.h"

namespace ridgeway::mount {

// The bytes of one version of a file. It opens each object at its first use, and keeps it open.
// Thread-safe. The constructor does not block.
class Contents final : public ByteSource {
 public:
  // Without a `layout`, a read fails if copies and a concatenation could give different bytes.
  Contents(ObjectStore& store, uint64_t size, std::vector<Location> locations,
           std::optional<Layout> layout);

  ObjectStore& store() const { return store_; }
  uint64_t size() const { return size_; }
  const std::vector<Location>& locations() const { return locations_; }

  // The range must end at or before size().
  Status Read(uint64_t offset, std::span<char> buffer) override;
  uint64_t SkipHole(uint64_t offset) override;

  // Opens all objects that exist, so that they can be read after their deletion.
  void OpenObjects();
  bool HasOpenObjects() const { return has_open_objects_; }  // Does not block.

  // Returns the size of each object if the contents are exactly their concatenation, so that a
  // further location would append its bytes. Otherwise the result is empty.
  std::vector<uint64_t> GetPartSizes();

 private:
  struct OpenedObject {
    std::shared_ptr<Object> object;
    uint64_t size = 0;
  };

  // An object of the concatenation, and the offset in the file of its first byte.
  struct Part {
    OpenedObject opened;
    uint64_t offset = 0;
  };

  bool HasLayout(LayoutKind kind) const { return layout_ && layout_->kind == kind; }
  Result<OpenedObject> GetObject(size_t index);
  Result<Part> FindPart(uint64_t offset);
  Status CheckConcatenation();
  Status ReadConcatenation(uint64_t offset, std::span<char> buffer);
  Status ReadAnyCopy(uint64_t offset, std::span<char> buffer);
  Status ReadStripes(uint64_t offset, std::span<char> buffer);

  ObjectStore& store_;
  const uint64_t size_;
  const std::vector<Location> locations_;
  const std::optional<Layout> layout_;
  std::mutex mutex_;
  std::vector<OpenedObject> objects_;
  std::atomic<size_t> copy_index_ = 0;  // Of the last copy that could be read.
  std::atomic<bool> has_open_objects_ = false;
  std::atomic<bool> has_all_bytes_ = false;  // The objects' total is known to reach `size_`.
  std::atomic<bool> is_concatenation_;
};

}  // namespace ridgeway::mount
