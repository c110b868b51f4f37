#include "mount/data/draft.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/errors.h"

namespace ridgeway::mount {
namespace {

constexpr uint64_t kCopyBlockBytes = 1 << 20;

// A merge makes the object of each byte this many times larger, so a byte is rarely copied.
constexpr uint64_t kMergeFactor = 8;
constexpr uint64_t kMaxMergedBytes = 64 << 20;
constexpr size_t kUnlimitedMergePartCount = 512;  // From here on, kMaxMergedBytes does not apply.

// After a change of the base, a merge repeats a copy. So it waits for this many parts, and for a
// staged object that is no larger than kCopyBlockBytes.
constexpr size_t kDeferredMergePartCount = 48;

// Copies the range from `start` to `end` to a range of `destination` that is still beyond its end.
Status CopyRange(ByteSource& source, uint64_t start, uint64_t end, StagedObject& destination,
                 uint64_t destination_offset) {
  if (start >= end) return {};
  std::string block;
  for (uint64_t offset = source.SkipHole(start); offset < end;
       offset = source.SkipHole(offset + block.size())) {
    block.resize(std::min(end - offset, kCopyBlockBytes));
    RIDGEWAY_RETURN_IF_ERROR(source.Read(offset, block));
    RIDGEWAY_RETURN_IF_ERROR(destination.Write(destination_offset + offset - start, block));
  }
  return destination.Resize(destination_offset + end - start);
}

Result<std::shared_ptr<StagedObject>> CreateObject(const Contents& base) {
  if (!base.locations().empty())
    RIDGEWAY_RETURN_IF_ERROR(base.store().CheckPresence(base.locations()));
  return base.store().CreateObject();
}

}  // namespace

size_t CountKeptParts(std::span<const uint64_t> part_sizes) {
  size_t kept_count = part_sizes.size();
  uint64_t total_bytes = 0;
  uint64_t largest_bytes = 0;
  for (size_t index = part_sizes.size(); index-- > 0;) {
    total_bytes += part_sizes[index];
    largest_bytes = std::max(largest_bytes, part_sizes[index]);
    if (total_bytes > kMaxMergedBytes && part_sizes.size() < kUnlimitedMergePartCount) break;
    if (largest_bytes <= total_bytes / kMergeFactor) kept_count = index;
  }
  return kept_count < kMaxLocationCount ? kept_count : 0;
}

Draft::Draft(std::shared_ptr<Contents> base)
    : base_(std::move(base)),
      kept_part_count_(base_->locations().size()),
      kept_bytes_(base_->size()),
      size_(kept_bytes_) {}

Status Draft::Read(uint64_t offset, std::span<char> buffer) {
  RIDGEWAY_CHECK(offset + buffer.size() <= size_);
  if (offset < kept_bytes_) {
    const size_t byte_count = std::min(buffer.size(), kept_bytes_ - offset);
    RIDGEWAY_RETURN_IF_ERROR(base_->Read(offset, buffer.first(byte_count)));
    offset += byte_count;
    buffer = buffer.subspan(byte_count);
  }
  return buffer.empty() ? Status() : staged_->Read(offset - kept_bytes_, buffer);
}

uint64_t Draft::SkipHole(uint64_t offset) {
  if (offset < kept_bytes_) return std::min(base_->SkipHole(offset), kept_bytes_);
  return staged_ ? kept_bytes_ + staged_->SkipHole(offset - kept_bytes_) : offset;
}

Status Draft::Write(uint64_t offset, std::string_view data) {
  // Writes at falling offsets would otherwise copy the staged object once for each part.
  RIDGEWAY_RETURN_IF_ERROR(StageFrom(staged_ && offset < kept_bytes_ ? 0 : offset, size_));
  const uint64_t staged_offset = offset - kept_bytes_;
  std::string former(std::min(data.size(), size_ - std::min(offset, size_)), '\0');
  RIDGEWAY_RETURN_IF_ERROR(staged_->Read(std::min(offset, size_) - kept_bytes_, former));
  Status status = staged_->Write(staged_offset, data);
  if (status.ok()) {
    size_ = std::max(size_, offset + data.size());
    return status;
  }
  // A part of the bytes may have been written. Those beyond the end would reappear in a later hole.
  // The restoration of the others can fail where the write did, so only its effect counts.
  const Result<uint64_t> staged_bytes = staged_->GetSize();
  bool is_restored = (staged_bytes.ok() && *staged_bytes == size_ - kept_bytes_) ||
                     staged_->Resize(size_ - kept_bytes_).ok();
  if (!former.empty()) {
    std::ignore = staged_->Write(staged_offset, former);
    std::string current(former.size(), '\0');
    is_restored &= staged_->Read(staged_offset, current).ok() && current == former;
  }
  return is_restored ? status : Status(ErrorCode::kCorruption, status.message());
}

Status Draft::Truncate(uint64_t size) {
  if (size == 0) {
    // A shell publishes this truncation before its first write, which then finds no locations.
    if (UsesBase()) RIDGEWAY_RETURN_IF_ERROR(base_->store().CheckPresence(base_->locations()));
    staged_ = nullptr;
    kept_part_count_ = 0;
    kept_bytes_ = 0;
    needs_copy_ = false;
  } else {
    RIDGEWAY_RETURN_IF_ERROR(StageFrom(size, std::min(size, size_)));
    RIDGEWAY_RETURN_IF_ERROR(staged_->Resize(size - kept_bytes_));
  }
  size_ = size;
  return {};
}

Status Draft::AppendTail(Draft& source, uint64_t start) {
  RIDGEWAY_RETURN_IF_ERROR(StageFrom(size_, size_));
  RIDGEWAY_RETURN_IF_ERROR(CopyRange(source, start, source.size_, *staged_, size_ - kept_bytes_));
  size_ += source.size_ - start;
  return {};
}

Status Draft::StageEmptyTail() {
  if (staged_) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(staged, CreateObject(*base_));
  staged_ = std::move(staged);
  return {};
}

void Draft::DropTail(uint64_t size) {
  RIDGEWAY_CHECK(size >= kept_bytes_ && size <= size_);
  size_ = size;
}

void Draft::ReplaceBase(std::shared_ptr<Contents> base) {
  if (is_detached_) return;
  RIDGEWAY_CHECK(base->size() == base_->size());
  base_ = std::move(base);
  kept_part_count_.reset();
}

Draft Draft::PrependBase(std::shared_ptr<Contents> base) const {
  RIDGEWAY_CHECK(!UsesBase());
  Draft result(std::move(base));
  result.staged_ = staged_;
  result.committed_object_ = committed_object_;
  result.kept_part_count_.reset();
  result.size_ += size_;
  return result;
}

Result<Draft> Draft::ExtractTail(uint64_t start) {
  Draft tail(std::make_shared<Contents>(base_->store(), 0, std::vector<Location>(), std::nullopt));
  if (committed_object_ && start == kept_bytes_) {
    tail.staged_ = staged_;
    tail.committed_object_ = committed_object_;
    tail.size_ = size_ - start;
  } else {
    RIDGEWAY_RETURN_IF_ERROR(tail.AppendTail(*this, start));
  }
  return tail;
}

Result<Draft::Committed> Draft::Commit(uint64_t cluster_id) {
  if (needs_copy_) RIDGEWAY_RETURN_IF_ERROR(Restage({}, size_));
  if (!kept_part_count_) RIDGEWAY_RETURN_IF_ERROR(AlignToBase());
  Committed committed{base_->locations()};
  committed.locations.resize(*kept_part_count_);
  if (size_ == kept_bytes_) return committed;
  if (!committed_object_) {
    RIDGEWAY_ASSIGN_OR_RETURN(object, staged_->Commit(cluster_id));
    committed_object_ = object;
  }
  committed.new_object = committed_object_;
  committed.locations.push_back(committed_object_->location);
  return committed;
}

// Finds the objects of a new base that have the kept bytes, or else copies these.
Status Draft::AlignToBase() {
  std::vector<uint64_t> sizes = kept_bytes_ > 0 ? base_->GetPartSizes() : std::vector<uint64_t>();
  size_t part_count = 0;
  uint64_t total = 0;
  while (total < kept_bytes_ && part_count < sizes.size()) total += sizes[part_count++];
  sizes.resize(total == kept_bytes_ ? part_count : 0);
  if (sizes.size() >= kMaxLocationCount ||
      (sizes.size() >= kDeferredMergePartCount && size_ - kept_bytes_ <= kCopyBlockBytes)) {
    sizes.resize(CountKeptParts(sizes));
  }
  if (std::reduce(sizes.begin(), sizes.end()) != kept_bytes_) return Restage(sizes, size_);
  kept_part_count_ = sizes.size();
  return {};
}

Status Draft::StageFrom(uint64_t offset, uint64_t end) {
  if (needs_copy_) return Restage({}, end);
  if (staged_ && offset >= kept_bytes_) return {};
  offset = std::min(offset, kept_bytes_);
  std::vector<uint64_t> sizes = offset > 0 ? base_->GetPartSizes() : std::vector<uint64_t>();
  size_t whole_part_count = 0;
  for (uint64_t total = 0; total < offset && whole_part_count < sizes.size(); ++whole_part_count) {
    total += sizes[whole_part_count];
    if (total > offset) break;
  }
  sizes.resize(CountKeptParts(std::span(sizes).first(whole_part_count)));
  return Restage(sizes, end);
}

Status Draft::Restage(std::span<const uint64_t> kept_sizes, uint64_t end) {
  const uint64_t start = std::reduce(kept_sizes.begin(), kept_sizes.end());
  RIDGEWAY_ASSIGN_OR_RETURN(staged, CreateObject(*base_));
  RIDGEWAY_RETURN_IF_ERROR(CopyRange(*this, start, end, *staged, 0));
  staged_ = std::move(staged);
  committed_object_.reset();
  needs_copy_ = false;
  kept_part_count_ = kept_sizes.size();
  kept_bytes_ = start;
  size_ = end;
  return {};
}

}  // namespace ridgeway::mount
