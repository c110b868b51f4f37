#include "storage/log/recovery.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "base/check.h"
#include "base/errors.h"
#include "storage/log/checkpoint_search.h"
#include "storage/log/entry_collector.h"
#include "storage/log/reader.h"

namespace ridgeway::wal {
namespace {

class Recovery {
 public:
  Recovery(FileSystem& file_system, const SharedLogOptions& options, const Manifest& new_manifest,
           ReserveFile& reserve_file, RecoveredLog& recovered)
      : file_system_(file_system),
        options_(options),
        new_manifest_(new_manifest),
        reserve_file_(reserve_file),
        recovered_(recovered),
        entries_(options.omitted_entry_type) {}

  Result<LogState> Run() {
    recovered_ = {};
    RIDGEWAY_RETURN_IF_ERROR(OpenSegments());
    RIDGEWAY_RETURN_IF_ERROR(ReopenOrCreate());
    return TakeState();
  }

  // For a directory into which files of another log were copied. Each ignores the packed segments
  // that the salt cannot read; the replay still fails if it needs one of them.
  Result<LogState> RunWithOwnSegments(const Manifest& manifest) {
    RIDGEWAY_RETURN_IF_ERROR(OpenOwnSegments(manifest));
    RIDGEWAY_RETURN_IF_ERROR(Reopen(manifest));
    return TakeState();
  }
  Result<LogState> RunWithCheckpoint(const Checkpoint& checkpoint) {
    RIDGEWAY_RETURN_IF_ERROR(OpenOwnSegments({checkpoint.salt, checkpoint.block_bytes}));
    RIDGEWAY_RETURN_IF_ERROR(ReopenFromCheckpoint(
        checkpoint, Status(ErrorCode::kCorruption, "it does not match the log")));
    return TakeState();
  }

 private:
  LogState TakeState() {
    if (state_.position_file) state_.position_file->Create(state_.position);
    const Segment& current = segments_.back();
    // A crash may have lost the block. The boot batch is a synced batch of the successor.
    if (segments_.size() > 1 && segments_.end()[-2].file != nullptr)
      std::ignore = WriteEndBlock(state_.manifest, segments_.end()[-2]);
    for (Segment& segment : segments_) {
      if (&segment != &current) segment.file.reset();
    }
    return std::move(state_);
  }

  Status OpenOwnSegments(const Manifest& manifest) {
    recovered_ = {};
    RIDGEWAY_RETURN_IF_ERROR(OpenSegments());
    for (Segment& segment : std::exchange(segments_, {})) {
      if (segment.pack_count > 0) {
        RIDGEWAY_ASSIGN_OR_RETURN(opened, OpenSegment(file_system_, segment.GetLocation(0)));
        RIDGEWAY_ASSIGN_OR_RETURN(header, SegmentReader(manifest, opened).ReadHeader(0));
        if (!header) continue;
      }
      segments_.push_back(std::move(segment));
    }
    return {};
  }

  Status OpenSegments() {
    const auto names = file_system_.ListFiles();
    if (!names.ok()) return names.status();
    for (const std::string& name : *names) {
      const auto location = ParseSegmentName(name);
      if (!location) continue;
      auto segment = OpenSegment(file_system_, *location);
      if (!segment.ok()) return segment.status();
      if (segment->pack_count > 0) segment->file.reset();  // There may be thousands.
      segments_.push_back(std::move(*segment));
    }
    std::ranges::sort(segments_, {}, [](const Segment& segment) {
      return std::pair(segment.generation, segment.pack_count);
    });
    return {};
  }

  Status ReopenOrCreate() {
    const Result<Manifest> manifest = ReadManifest(file_system_);
    if (manifest.ok()) return Reopen(*manifest);
    const bool is_missing = manifest.code() == ErrorCode::kNotFound;
    if (!is_missing && manifest.code() != ErrorCode::kCorruption) return manifest.status();
    // The manifest comes last, so an interrupted creation leaves at most the one-block boot batch.
    const bool has_commits = std::ranges::any_of(segments_, [&](const Segment& segment) {
      return segment.generation != kFirstGeneration ||
             segment.size_bytes > new_manifest_.block_bytes;
    });
    return is_missing && !has_commits ? Create() : ReopenWithoutManifest(manifest.status());
  }

  Status Create() {
    state_.manifest = new_manifest_;
    auto segment =
        OpenSegment(file_system_, {kFirstGeneration}, FileSystem::OpenMode::kCreateOrTruncate);
    if (!segment.ok()) return segment.status();
    segments_ = {std::move(*segment)};
    recovered_.is_new = true;
    RIDGEWAY_RETURN_IF_ERROR(CheckPositionFile());
    RIDGEWAY_RETURN_IF_ERROR(WriteBootBatch());
    RIDGEWAY_RETURN_IF_ERROR(file_system_.SyncDirectory());
    return WriteManifest(file_system_, state_.manifest);
  }

  Status Reopen(const Manifest& manifest) {
    state_.manifest = manifest;
    RIDGEWAY_RETURN_IF_ERROR(ReplayLog());
    return WriteBootBatch();
  }

  Status ReopenWithoutManifest(const Status& read_status) {
    const Result<Checkpoint> checkpoint = FindAnyCheckpoint(file_system_);
    if (!checkpoint.ok() && checkpoint.code() != ErrorCode::kNotFound) return checkpoint.status();
    if (!checkpoint.ok() || !IsValidBlockSize(checkpoint->block_bytes)) {
      return Status(ErrorCode::kCorruption, fmt::format("no copy of {} is usable: {}",
                                                        kManifestName, read_status.message()));
    }
    return ReopenFromCheckpoint(*checkpoint, read_status);
  }

  Status ReopenFromCheckpoint(const Checkpoint& checkpoint, const Status& cause) {
    state_.manifest = {checkpoint.salt, checkpoint.block_bytes};
    RIDGEWAY_RETURN_IF_ERROR(ReplayLog());
    recovered_.may_lack_segments = true;
    RIDGEWAY_RETURN_IF_ERROR(WriteBootBatch());
    state_.manifest.started_generation = segments_.back().generation;
    RIDGEWAY_RETURN_IF_ERROR(WriteManifest(file_system_, state_.manifest));
    spdlog::warn("event=file_repaired file={} cause=[{}]", kManifestName, cause.ToString());
    return {};
  }

  // Afterwards, all that it has read is durable.
  Status ReplayLog() {
    SeparatePackedSources();
    RIDGEWAY_RETURN_IF_ERROR(SeparateSpares());
    RIDGEWAY_RETURN_IF_ERROR(SeparateObsoleteSegments());
    for (Segment& segment : segments_) RIDGEWAY_RETURN_IF_ERROR(ReplaySegment(segment));
    RIDGEWAY_RETURN_IF_ERROR(LoadGroups());
    RIDGEWAY_RETURN_IF_ERROR(CheckPositionFile());
    RIDGEWAY_ASSIGN_OR_RETURN(lacks_successor, HasEndBlock(state_.manifest, segments_.back()));
    if (lacks_successor) recovered_.has_same_files = false;
    RIDGEWAY_RETURN_IF_ERROR(RewriteLastBatch());
    // After a process crash, what was just read may exist only in the page cache.
    RIDGEWAY_RETURN_IF_ERROR(segments_.back().file->Sync());
    for (Segment& spare : state_.files.spares) {
      RIDGEWAY_RETURN_IF_ERROR(spare.file->Sync());
      RIDGEWAY_RETURN_IF_ERROR(MarkSegmentAsOriginal(spare));
    }
    return file_system_.SyncDirectory();
  }

  Status CheckPositionFile() {
    if (!segments_.back().file->IsMarkedByChangeTime()) return {};
    state_.position_file = std::make_unique<PositionFile>(file_system_);
    RIDGEWAY_ASSIGN_OR_RETURN(evidence, state_.position_file->CheckLog(state_.position));
    if (evidence == PositionFile::Evidence::kNone) {
      // The next write marks the segment. After a crash, this position still shows the copy.
      if (!recovered_.has_same_files && !recovered_.is_new)
        state_.position_file->Create(UINT64_MAX);
      return {};
    }
    recovered_.has_same_files = false;
    if (evidence == PositionFile::Evidence::kCopy || recovered_.is_new) return {};
    // The newest segment may lack a complete batch, and so a checkpoint.
    Segment& segment = segments_[segments_.size() - (segments_.back().end_offset == 0 ? 2 : 1)];
    if (segment.file != nullptr) RIDGEWAY_RETURN_IF_ERROR(MarkSegmentAsOriginal(segment));
    CompareIdentity(segment);
    return {};
  }

  // Stands for `identity` in the boot batch of a log that may lack segments.
  static FileIdentity InvertIdentity(FileIdentity identity) {
    identity.inode = ~identity.inode;
    return identity;
  }

  void CompareIdentity(const Segment& segment) {
    const FileIdentity& stored = state_.index.GetCheckpoint().segment_identity;
    recovered_.may_lack_segments = stored == InvertIdentity(segment.identity);
    recovered_.has_same_files = stored == segment.identity || recovered_.may_lack_segments;
  }

  // A failed sync leaves its pages readable and clean, so no later sync would write them.
  Status RewriteLastBatch() {
    if (last_location_.generation != segments_.back().generation) return {};
    FinishBatch(state_.manifest, last_location_, last_header_, last_batch_);
    return WriteToCurrentSegment(last_location_.offset, last_batch_);
  }

  // Repeats the write at once, before another program can take the released space.
  Status WriteToCurrentSegment(uint64_t offset, std::string_view batch) {
    File& file = *segments_.back().file;
    Status status = file.Write(offset, batch);
    while (status.code() == ErrorCode::kNoSpace && reserve_file_.ReleaseForRecovery(batch.size())) {
      status = file.Write(offset, batch);
    }
    return status;
  }

  void MarkObsolete(size_t segment_index) {
    const auto segment = segments_.begin() + static_cast<ptrdiff_t>(segment_index);
    state_.files.obsolete.emplace_back(std::move(*segment)).file.reset();
    segments_.erase(segment);
  }

  // A crash may leave a segment beside the result of packing it.
  void SeparatePackedSources() {
    for (size_t index = segments_.size(); index > 1; --index) {
      if (segments_[index - 2].generation == segments_[index - 1].generation)
        MarkObsolete(index - 2);
    }
  }

  // A spare has no batch of its own generation.
  Status SeparateSpares() {
    std::deque<Segment>& spares = state_.files.spares;
    while (!segments_.empty()) {
      const Segment& segment = segments_.back();
      // Only a segment that has a successor with a synced batch is packed.
      if (segment.pack_count > 0) {
        return MakeCorruptionError({segment.generation + 1}, "the segment is missing or damaged");
      }
      const auto header = SegmentReader(state_.manifest, segment).ReadHeader(0);
      if (!header.ok()) return header.status();
      if (header->has_value()) break;
      spares.push_front(segment);
      segments_.pop_back();
    }
    // The first one may instead be the newest segment, with a damaged first header.
    if (!spares.empty()) RIDGEWAY_RETURN_IF_ERROR(FindOldestGeneration(spares.front()).status());
    const Generation started_generation = state_.manifest.started_generation;
    if (segments_.empty() || segments_.back().generation < started_generation) {
      return MakeCorruptionError({started_generation, 0}, "the segment is missing or damaged");
    }
    return {};
  }

  // Returns the oldest generation that the last batch of `segment` needs, or 0 if it has no batch.
  Result<Generation> FindOldestGeneration(const Segment& segment) const {
    Generation oldest_generation = 0;
    const auto record_generation = [&](const Batch& batch) {
      oldest_generation = batch.header.oldest_generation;
      return Status();
    };
    RIDGEWAY_RETURN_IF_ERROR(
        ScanSegment(file_system_, state_.manifest, segment, record_generation).status());
    return oldest_generation;
  }

  Status SeparateObsoleteSegments() {
    auto oldest = FindOldestGeneration(segments_.back());
    if (oldest.ok() && *oldest == 0) {
      // The first batch of the newest segment is incomplete.
      const Generation newest = segments_.back().generation;
      if (segments_.size() == 1 || newest == state_.manifest.started_generation) {
        return MakeCorruptionError({newest, 0}, "the first batch is damaged");
      }
      oldest = FindOldestGeneration(segments_[segments_.size() - 2]);
    }
    if (!oldest.ok()) return oldest.status();
    while (segments_.size() > 1 && segments_.front().generation < *oldest) MarkObsolete(0);
    if (segments_.front().generation == *oldest) return {};
    return MakeCorruptionError({*oldest, 0}, "the oldest segment in use is missing");
  }

  Status ReplayBatch(const Batch& batch) {
    const uint64_t expected_position = state_.position + batch.commit_count;
    if (state_.position != 0 && batch.header.position != expected_position) {
      return MakeCorruptionError(
          batch.location,
          fmt::format("position is {}, expected {}", batch.header.position, expected_position));
    }
    state_.position = batch.header.position;
    if (!state_.index.ApplyBatch(batch.location, batch.records)) {
      return MakeCorruptionError(batch.location, "malformed record");
    }
    entries_.AddBatch(batch.records, state_.index);
    if (batch.location.generation == segments_.back().generation) {
      last_location_ = batch.location;
      last_header_ = batch.header;
      last_batch_.assign(kBatchHeaderBytes, '\0').append(batch.records);
    }
    return {};
  }

  Status ReplaySegment(Segment& segment) {
    const auto end_offset = ScanSegment(file_system_, state_.manifest, segment,
                                        [&](const Batch& batch) { return ReplayBatch(batch); });
    if (!end_offset.ok()) return end_offset.status();
    segment.end_offset = *end_offset;
    if (*end_offset == 0) return CheckEmptySegment(segment);
    const Checkpoint& checkpoint = state_.index.GetCheckpoint();
    if (segment.pack_count == 0 && segment.size_bytes < checkpoint.prewritten_bytes) {
      return MakeCorruptionError({segment.generation, segment.size_bytes}, "the file is truncated");
    }
    CompareIdentity(segment);
    return {};
  }

  // Only the newest segment can lack a complete batch, and its first header must follow the others.
  Status CheckEmptySegment(const Segment& segment) const {
    Status error =
        MakeCorruptionError(segment.GetLocation(0), "a synced batch is missing or damaged");
    if (&segment != &segments_.back()) return error;
    const auto header = SegmentReader(state_.manifest, segment).ReadHeader(0);
    if (!header.ok()) return header.status();
    return header->value_or(BatchHeader()).position == state_.position + 1 ? Status() : error;
  }

  Status LoadGroups() {
    recovered_.node_metadata = state_.index.GetNodeMetadata();
    for (const auto& [id, group] : state_.index.GetGroups()) {
      RecoveredGroup& output = recovered_.groups[id];
      output = {group.hard_state, group.metadata, group.base_index, group.base_term};
      if (group.extents.empty()) continue;
      if (group.extents.front().first_index != group.base_index + 1) {
        return MakeCorruptionError(
            group.extents.front().location,
            fmt::format("entry {} of group {} is missing", group.base_index + 1, id));
      }
      entries_.MoveEntries(id, output);
      RIDGEWAY_CHECK(group.base_index + output.entries.size() == group.GetLastIndex());
    }
    return {};
  }

  // Overwrites the header of a torn batch, if there is one, so that batch can never reappear.
  Status WriteBootBatch() {
    Segment& segment = segments_.back();
    const Checkpoint& previous = state_.index.GetCheckpoint();
    const BatchLocation location{segment.generation, segment.end_offset};
    recovered_.boot_count = previous.boot_count + 1;
    recovered_.synced_position = state_.position;

    RIDGEWAY_RETURN_IF_ERROR(MarkSegmentAsOriginal(segment));
    Checkpoint checkpoint{.boot_count = recovered_.boot_count,
                          .log_identity = segment.identity,
                          .segment_identity = segment.identity,
                          .prewritten_bytes = segment.size_bytes,
                          .salt = state_.manifest.salt,
                          .block_bytes = state_.manifest.block_bytes,
                          .owner = options_.owner};
    if (recovered_.has_same_files) {
      checkpoint.log_identity = previous.log_identity;
      if (recovered_.may_lack_segments)
        checkpoint.segment_identity = InvertIdentity(segment.identity);
    } else if (!recovered_.is_new) {
      // A copy that was written over the original has its inode, and is a new log all the same.
      checkpoint.log_identity.inode ^= new_manifest_.salt;
      // The first commit adopts the copy, together with the caller's record of it.
      checkpoint.segment_identity = {};
    }
    std::string payload;
    AppendCheckpoint(checkpoint, payload);
    if (location.offset == 0) state_.index.AppendState(payload);
    std::string batch = std::string(kBatchHeaderBytes, '\0') + payload;
    FinishBatch(state_.manifest, location, {++state_.position, segments_.front().generation},
                batch);
    RIDGEWAY_RETURN_IF_ERROR(WriteToCurrentSegment(location.offset, batch));
    RIDGEWAY_RETURN_IF_ERROR(segment.file->Sync());
    RIDGEWAY_CHECK(state_.index.ApplyBatch(location, payload));
    segment.end_offset += batch.size();
    segment.size_bytes = std::max(segment.size_bytes, segment.end_offset);
    return {};
  }

  FileSystem& file_system_;
  const SharedLogOptions& options_;
  const Manifest new_manifest_;
  ReserveFile& reserve_file_;
  RecoveredLog& recovered_;
  LogState state_;
  EntryCollector entries_;
  std::deque<Segment>& segments_ = state_.files.in_use;

  // The last batch of the newest segment, as FinishBatch takes it.
  BatchLocation last_location_;
  BatchHeader last_header_;
  std::string last_batch_;
};

}  // namespace

Result<LogState> RecoverLog(FileSystem& file_system, const SharedLogOptions& options,
                            const Manifest& new_manifest, ReserveFile& reserve_file,
                            RecoveredLog& recovered) {
  const auto create_recovery = [&] {
    return Recovery(file_system, options, new_manifest, reserve_file, recovered);
  };
  Result<LogState> first_result = create_recovery().Run();
  if (first_result.code() != ErrorCode::kCorruption) return first_result;

  // The caller discards a corrupt log, so first try each other way to read it.
  std::set<uint64_t> tried_salts;
  if (const Result<Manifest> manifest = ReadManifest(file_system); manifest.ok()) {
    tried_salts.insert(manifest->salt);
    Result<LogState> result = create_recovery().RunWithOwnSegments(*manifest);
    if (result.code() != ErrorCode::kCorruption) return result;
  }
  const auto is_candidate = [&](const Checkpoint& checkpoint) {
    return IsValidBlockSize(checkpoint.block_bytes) && checkpoint.owner == options.owner &&
           !tried_salts.contains(checkpoint.salt);
  };
  while (true) {
    const Result<Checkpoint> checkpoint = FindCheckpoint(file_system, is_candidate);
    if (checkpoint.code() == ErrorCode::kNotFound) return first_result;
    if (!checkpoint.ok()) return checkpoint.status();
    tried_salts.insert(checkpoint->salt);
    Result<LogState> result = create_recovery().RunWithCheckpoint(*checkpoint);
    if (result.code() != ErrorCode::kCorruption) return result;
  }
}

}  // namespace ridgeway::wal
