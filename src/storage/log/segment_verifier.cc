#include "storage/log/segment_verifier.h"

#include "base/check.h"
#include "base/errors.h"
#include "storage/file_check.h"

namespace ridgeway::wal {

Result<bool> SegmentVerifier::VerifyNextRange() {
  if (!reader_) RIDGEWAY_RETURN_IF_ERROR(OpenReader());
  uint64_t& offset = location_.offset;
  for (const uint64_t limit = std::min(size_bytes_, offset + kFileCheckStepBytes);
       offset < limit;) {
    if (offset < end_offset_) {
      RIDGEWAY_ASSIGN_OR_RETURN(batch, reader_->ReadBatch(offset));
      offset += GetBatchBytes(manifest_, batch.header.payload_bytes);
    } else {
      // The unused blocks may hold anything, but a recovery must be able to read them.
      RIDGEWAY_RETURN_IF_ERROR(reader_->ReadHeader(offset).status());
      offset += manifest_.block_bytes;
    }
  }
  return offset < size_bytes_;
}

Status SegmentVerifier::OpenReader() {
  RIDGEWAY_ASSIGN_OR_RETURN(segment, OpenSegment(file_system_, location_));
  if (segment.size_bytes < size_bytes_) {
    return MakeCorruptionError(segment.GetLocation(segment.size_bytes), "the file is truncated");
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckIdentity(segment));
  reader_ = std::make_unique<SegmentReader>(manifest_, segment);
  return {};
}

// With another identity, commits go to an unlinked file, or a recovery takes the log for a copy.
Status SegmentVerifier::CheckIdentity(const Segment& segment) const {
  if (written_file_.expired()) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(identity, GetIdentityAfterWrite(*segment.file));
  if (identity == identity_) return {};
  return MakeCorruptionError(segment.GetLocation(0), "the file was replaced or overwritten");
}

}  // namespace ridgeway::wal
