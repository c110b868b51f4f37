#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "mount/data/contents.h"

namespace ridgeway::mount {

// Returns how many leading objects of a concatenation an append keeps. It merges the others into
// its new object. Python's count_kept_parts has the same rule.
size_t CountKeptParts(std::span<const uint64_t> part_sizes);

// A file's bytes with their unpublished changes: leading objects of a published version, and then
// one staged object. Copies share the staged object, so only one of them may be changed, while
// the others may still be read. The constructor and a copy do not block.
class Draft final : public ByteSource {
 public:
  struct Committed {
    std::vector<Location> locations;
    std::optional<PendingObject> new_object;  // No file has it yet.
  };

  explicit Draft(std::shared_ptr<Contents> base);

  uint64_t size() const { return size_; }
  Contents& base() const { return *base_; }
  bool UsesBase() const { return kept_bytes_ > 0; }
  bool HasOpenObjects() const {
    return staged_ || base_.use_count() > 1 || base_->HasOpenObjects();
  }
  bool HasSameObjects(const Draft& other) const {
    return base_ == other.base_ && staged_ == other.staged_;
  }

  // The range must end at or before size().
  Status Read(uint64_t offset, std::span<char> buffer) override;
  uint64_t SkipHole(uint64_t offset) override;

  // A failure changes nothing, unless it has the code corruption.
  Status Write(uint64_t offset, std::string_view data);
  Status Truncate(uint64_t size);

  // Appends the bytes of `source` from `start` on.
  Status AppendTail(Draft& source, uint64_t start);

  // Makes later appends independent of the base's objects, which they would otherwise merge.
  Status StageEmptyTail();

  // For a draft whose copy may have been committed, deleted or published. The next change or Commit
  // copies all bytes to a new object. ReplaceBase then has no effect, and GetOriginal is invalid.
  void DetachObjects() { is_detached_ = needs_copy_ = true; }
  bool is_detached() const { return is_detached_; }

  // These four do not block. The first returns the draft without its changes.
  Draft GetOriginal() const { return Draft(base_); }
  // Drops appended bytes. Only appends may follow, and no Commit.
  void DropTail(uint64_t size);
  // `base` must have the bytes of the former one.
  void ReplaceBase(std::shared_ptr<Contents> base);
  // Returns the bytes of `base`, followed by those of this draft, which must not use its own base.
  Draft PrependBase(std::shared_ptr<Contents> base) const;

  // Returns a draft without a base that has the bytes from `start` on. It shares the staged object
  // if that is committed and has exactly these bytes.
  Result<Draft> ExtractTail(uint64_t start);

  // Returns the durable objects whose concatenation the bytes are. No write or truncation may
  // follow. A later call, also after a change of the base, reuses the new object if it can.
  Result<Committed> Commit(uint64_t cluster_id);

 private:
  // Makes the staged object hold the bytes from `offset` on. It may omit those from `end` on.
  Status StageFrom(uint64_t offset, uint64_t end);
  // Keeps the leading objects that have `kept_sizes`, and copies the rest to a new staged object.
  Status Restage(std::span<const uint64_t> kept_sizes, uint64_t end);
  Status AlignToBase();

  std::shared_ptr<Contents> base_;
  std::shared_ptr<StagedObject> staged_;           // If it is null, `kept_bytes_` equals `size_`.
  std::optional<PendingObject> committed_object_;  // Of `staged_`.
  std::optional<size_t> kept_part_count_;          // Unknown after a change of the base.
  uint64_t kept_bytes_;
  uint64_t size_;
  bool is_detached_ = false;
  bool needs_copy_ = false;
};

}  // namespace ridgeway::mount
