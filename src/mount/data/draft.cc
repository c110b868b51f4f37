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
  if (Status status = staged_->Write(offset - kept_bytes_, data); !status.ok()) {
    // A partial write beyond the end would reappear in a later hole.
    RIDGEWAY_RETURN_IF_ERROR(staged_->Resize(size_ - kept_bytes_));
    return status;
  }
  size_ = std::max(size_, offset + data.size());
  return {};
}

Status Draft::Truncate(uint64_t size) {
  if (size == 0) {
    staged_ = nullptr;
    kept_part_count_ = kept_bytes_ = 0;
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

Result<Draft::Committed> Draft::Commit(uint64_t cluster_id) {
  Committed committed{base_->locations()};
  committed.locations.resize(kept_part_count_);
  if (size_ > kept_bytes_) {
    RIDGEWAY_ASSIGN_OR_RETURN(object, staged_->Commit(cluster_id));
    committed.locations.push_back(committed.new_object.emplace(object).location);
  }
  return committed;
}

Status Draft::StageFrom(uint64_t offset, uint64_t end) {
  if (staged_ && offset >= kept_bytes_) return {};
  offset = std::min(offset, kept_bytes_);
  std::vector<uint64_t> sizes = offset > 0 ? base_->GetPartSizes() : std::vector<uint64_t>();
  size_t whole_part_count = 0;
  for (uint64_t total = 0; total < offset && whole_part_count < sizes.size(); ++whole_part_count) {
    total += sizes[whole_part_count];
    if (total > offset) break;
  }
  sizes.resize(CountKeptParts(std::span(sizes).first(whole_part_count)));
  const uint64_t start = std::reduce(sizes.begin(), sizes.end());
  RIDGEWAY_ASSIGN_OR_RETURN(staged, base_->store().CreateObject());
  RIDGEWAY_RETURN_IF_ERROR(CopyRange(*this, start, end, *staged, 0));
  staged_ = std::move(staged);
  kept_part_count_ = sizes.size();
  kept_bytes_ = start;
  size_ = end;
  return {};
}

}  // namespace ridgeway::mount
