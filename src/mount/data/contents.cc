#include "mount/data/contents.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/errors.h"

namespace ridgeway::mount {
namespace {

// Objects that differ within this many bytes from their start are not copies.
constexpr uint64_t kComparedBytes = 65536;

}  // namespace

Contents::Contents(ObjectStore& store, uint64_t size, std::vector<Location> locations,
                   std::optional<Layout> layout)
    : store_(store),
      size_(size),
      locations_(std::move(locations)),
      layout_(layout),
      objects_(locations_.size()),
      is_concatenation_(locations_.size() < 2 || HasLayout(LayoutKind::kConcatenation)) {}

Status Contents::Read(uint64_t offset, std::span<char> buffer) {
  RIDGEWAY_CHECK(offset + buffer.size() <= size_);
  if (is_concatenation_ || !layout_) return ReadConcatenation(offset, buffer);
  return HasLayout(LayoutKind::kCopies) ? ReadAnyCopy(offset, buffer) : ReadStripes(offset, buffer);
}

uint64_t Contents::SkipHole(uint64_t offset) {
  if (!is_concatenation_) return offset;
  const Result<Part> part = FindPart(offset);
  return part.ok() ? part->offset + part->opened.object->SkipHole(offset - part->offset) : offset;
}

void Contents::OpenObjects() {
  for (size_t index = 0; index < locations_.size(); ++index) std::ignore = GetObject(index);
}

std::vector<uint64_t> Contents::GetPartSizes() {
  if (!is_concatenation_) return {};
  std::vector<uint64_t> sizes;
  for (size_t index = 0; index < locations_.size(); ++index) {
    const Result<OpenedObject> opened = GetObject(index);
    if (!opened.ok()) return {};  // The caller's copy reports the error, if it needs the object.
    sizes.push_back(opened->size);
  }
  if (std::reduce(sizes.begin(), sizes.end()) != size_) sizes.clear();
  return sizes;
}

Result<Contents::OpenedObject> Contents::GetObject(size_t index) {
  const std::lock_guard lock(mutex_);
  if (!objects_[index].object) {
    RIDGEWAY_ASSIGN_OR_RETURN(object, store_.OpenObject(locations_[index]));
    RIDGEWAY_ASSIGN_OR_RETURN(size, object->GetSize());
    objects_[index] = {std::move(object), size};
    has_open_objects_ = true;
  }
  return objects_[index];
}

// If the objects have too few bytes, any of them may be the short one. So only the first object's
// offset is known.
Result<Contents::Part> Contents::FindPart(uint64_t offset) {
  std::optional<Part> part;
  uint64_t part_offset = 0;
  for (size_t index = 0; index < locations_.size(); ++index) {
    RIDGEWAY_ASSIGN_OR_RETURN(opened, GetObject(index));
    if (!part && offset - part_offset < opened.size) part = Part{opened, part_offset};
    part_offset += opened.size;
    if (part_offset >= size_) has_all_bytes_ = true;
    if (part && (index == 0 || has_all_bytes_)) return *part;
  }
  return Status(ErrorCode::kIoError,
                fmt::format("the file's objects have {} bytes, expected {}", part_offset, size_));
}

// Succeeds if no object is a complete copy, and they are not all truncated copies either.
Status Contents::CheckConcatenation() {
  if (is_concatenation_) return {};
  std::string first_head;
  bool has_difference = false;
  bool has_complete_copy = false;
  for (size_t index = 0; index < locations_.size(); ++index) {
    RIDGEWAY_ASSIGN_OR_RETURN(opened, GetObject(index));
    has_complete_copy |= opened.size >= size_;
    if (has_difference) continue;
    std::string head(std::min(opened.size, kComparedBytes), '\0');
    RIDGEWAY_RETURN_IF_ERROR(opened.object->Read(0, head));
    has_difference = !head.starts_with(first_head) && !first_head.starts_with(head);
    if (first_head.empty()) first_head = std::move(head);
  }
  if (has_complete_copy || !has_difference) {
    return Status(ErrorCode::kIoError,
                  "the file's first object is short, and the others may be copies or its "
                  "continuation; give the file or the mount a layout");
  }
  is_concatenation_ = true;
  return {};
}

Status Contents::ReadConcatenation(uint64_t offset, std::span<char> buffer) {
  while (!buffer.empty()) {
    RIDGEWAY_ASSIGN_OR_RETURN(part, FindPart(offset));
    if (part.offset > 0) RIDGEWAY_RETURN_IF_ERROR(CheckConcatenation());
    const uint64_t object_offset = offset - part.offset;
    const size_t byte_count = std::min(buffer.size(), part.opened.size - object_offset);
    RIDGEWAY_RETURN_IF_ERROR(part.opened.object->Read(object_offset, buffer.first(byte_count)));
    offset += byte_count;
    buffer = buffer.subspan(byte_count);
  }
  return {};
}

Status Contents::ReadAnyCopy(uint64_t offset, std::span<char> buffer) {
  Status status;
  const size_t first_index = copy_index_;
  for (size_t attempt = 0; attempt < locations_.size(); ++attempt) {
    const size_t index = (first_index + attempt) % locations_.size();
    const Result<OpenedObject> opened = GetObject(index);
    status = opened.ok() ? opened->object->Read(offset, buffer) : opened.status();
    if (status.ok()) {
      copy_index_ = index;
      break;
    }
  }
  return AddContext("no copy can be read", status);
}

Status Contents::ReadStripes(uint64_t offset, std::span<char> buffer) {
  const uint64_t stripe_bytes = layout_->stripe_bytes;
  RIDGEWAY_CHECK(stripe_bytes > 0);
  while (!buffer.empty()) {
    const uint64_t stripe_index = offset / stripe_bytes;
    const uint64_t stripe_offset = offset % stripe_bytes;
    const size_t byte_count = std::min(buffer.size(), stripe_bytes - stripe_offset);
    RIDGEWAY_ASSIGN_OR_RETURN(opened, GetObject(stripe_index % locations_.size()));
    RIDGEWAY_RETURN_IF_ERROR(opened.object->Read(
        stripe_index / locations_.size() * stripe_bytes + stripe_offset, buffer.first(byte_count)));
    offset += byte_count;
    buffer = buffer.subspan(byte_count);
  }
  return {};
}

}  // namespace ridgeway::mount
