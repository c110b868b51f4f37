#include "storage/log/segment_packer.h"

#include "base/check.h"
#include "base/coverage.h"
#include "base/errors.h"
#include "storage/atomic_file.h"

namespace ridgeway::wal {

SegmentPacker::SegmentPacker(FileSystem& file_system, const Manifest& manifest, const Index& index,
                             const Segment& source, size_t batch_bytes)
    : file_system_(file_system),
      manifest_(manifest),
      source_(source),
      batch_bytes_(batch_bytes),
      first_live_offsets_(index.GetFirstLiveOffsets(source.generation)),
      packed_{.generation = source.generation, .pack_count = source.pack_count + 1} {}

Status SegmentPacker::PackNextBatch() {
  Status status = output_ ? Status() : OpenFiles();
  if (status.ok()) status = WriteMergedBatch();
  if (status.ok() && IsComplete()) status = PublishFile(file_system_, *output_, packed_.GetName());
  if (!status.ok()) std::ignore = Abandon();
  if (IsComplete()) CloseFiles();
  return status;
}

Status SegmentPacker::Abandon() {
  CloseFiles();
  return file_system_.Remove(GetTemporaryName());
}

// The last close of a removed file frees its blocks, which must not happen on the event loop.
void SegmentPacker::CloseFiles() {
  reader_.reset();
  output_.reset();
}

Status SegmentPacker::OpenFiles() {
  RIDGEWAY_ASSIGN_OR_RETURN(source, OpenSegment(file_system_, source_.GetLocation(0)));
  reader_ = std::make_unique<SegmentReader>(manifest_, source);
  RIDGEWAY_ASSIGN_OR_RETURN(
      output, file_system_.Open(GetTemporaryName(), FileSystem::OpenMode::kCreateOrTruncate));
  output_ = std::move(output);
  output_->PreferDirectIo();
  return {};
}

Status SegmentPacker::WriteMergedBatch() {
  std::string records;
  BatchHeader last_header;
  uint64_t commit_count = 0;
  while (!IsComplete() && records.size() < batch_bytes_) {
    RIDGEWAY_ASSIGN_OR_RETURN(batch, reader_->ReadBatch(source_offset_));
    CopyLiveRecords(batch, records);
    last_header = batch.header;
    commit_count += batch.commit_count;
    source_offset_ += GetBatchBytes(manifest_, batch.header.payload_bytes);
  }
  std::string merged(kBatchHeaderBytes, '\0');
  AppendPackedPayload(commit_count, records, merged);
  FinishBatch(manifest_, packed_.GetLocation(packed_.end_offset), last_header, merged);
  RIDGEWAY_RETURN_IF_ERROR(output_->Write(packed_.end_offset, merged));
  merged_batches_.push_back({source_offset_, packed_.GetLocation(packed_.end_offset)});
  packed_.size_bytes = packed_.end_offset += merged.size();
  return {};
}

// An omitted entry may have truncated entries of an earlier segment, so kDiscardEntries does that.
void SegmentPacker::CopyLiveRecords(const Batch& batch, std::string& output) {
  Record record;
  for (ByteReader reader(batch.records); DecodeRecord(reader, record);) {
    const auto first_live = first_live_offsets_.find(record.group);
    if (record.kind != RecordKind::kEntry ||
        (first_live != first_live_offsets_.end() && first_live->second <= batch.location.offset)) {
      AppendRecord(record, output);
    } else if (discarded_groups_.insert(record.group).second) {
      RIDGEWAY_COVER("log.discarded_entries_omitted");
      AppendRecord({RecordKind::kDiscardEntries, record.group}, output);
    }
  }
}

std::string SegmentPacker::GetTemporaryName() const {
  return packed_.GetName() + kTemporaryFileSuffix;
}

}  // namespace ridgeway::wal
