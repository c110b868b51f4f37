#include "cli/transfer/importer.h"

#include <span>

#include "base/errors.h"
#include "base/path.h"
#include "cli/environment.h"
#include "cli/progress_bar.h"
#include "cli/transfer/batch_limiter.h"
#include "cli/transfer/bounded_queue.h"
#include "cli/transfer/directory_creator.h"
#include "cli/transfer/directory_spreader.h"
#include "cli/transfer/import_tracker.h"
#include "cli/transfer/rounded_ids.h"
#include "ridgeway/client.h"

// A pipeline of three stages: the calling thread parses chunks of records, one thread creates each
// chunk's directories, and a pool creates its files in batches.
namespace ridgeway {
namespace {

// A chunk costs one commit for each depth of its directories, so it is large.
constexpr size_t kMaxChunkRecordCount = 64 << 10;
constexpr size_t kMaxChunkBytes = 16 << 20;
constexpr size_t kMaxBatchRecordCount = 4096;
// A shard queues this much. With long paths, a larger batch would wait until its calls time out.
constexpr size_t kMaxBatchBytes = 1 << 20;

struct Chunk {
  std::vector<EntryRecord> records;
  uint64_t end_offset = 0;
};

struct Batch {
  std::shared_ptr<const Chunk> chunk;
  std::vector<const EntryRecord*> files;
};

size_t GetRecordBytes(const EntryRecord& record) {
  return record.path.size() + record.locations.size() * sizeof(Location);
}

Status CheckIdentical(const EntryRecord& record, const Entry& entry) {
  std::string difference;
  if (entry.is_directory()) {
    difference = "as a directory";
  } else if (!record.keeps_size && entry.size != record.size) {
    difference = fmt::format("with size {} instead of {}", entry.size, record.size);
  } else if (!record.keeps_locations && entry.locations != record.locations) {
    difference = "with other locations";
  } else if (record.mtime_ns && *record.mtime_ns != entry.mtime_ns) {
    difference = fmt::format("with mtime_ns {} instead of {}", entry.mtime_ns, *record.mtime_ns);
  } else {
    return Status();
  }
  if (record.if_version) {
    return Status(ErrorCode::kVersionMismatch,
                  fmt::format("{} has version {} instead of {}", QuoteText(record.path),
                              entry.version, *record.if_version));
  }
  if (record.has_empty_version) difference += ", and a line with an empty version changes no file";
  return Status(ErrorCode::kExists,
                fmt::format("{} already exists {}", QuoteText(record.path), difference));
}

std::vector<Result<Entry>> LookUpFiles(Client& client,
                                       std::span<const EntryRecord* const> records) {
  std::vector<std::string> paths;
  paths.reserve(records.size());
  for (const EntryRecord* record : records) paths.push_back(record->path);
  return client.LookupMany(std::move(paths));
}

void VerifyExistingFiles(Client& client, std::span<const EntryRecord* const> records,
                         ImportTracker& tracker) {
  const std::vector<Result<Entry>> entries = LookUpFiles(client, records);
  for (size_t index = 0; index < records.size(); ++index) {
    const Status status = entries[index].ok() ? CheckIdentical(*records[index], *entries[index])
                                              : entries[index].status();
    if (status.ok()) {
      ++tracker.existing_file_count;
    } else {
      tracker.AddRecordFailure(*records[index], status);
    }
  }
}

void CreateFiles(Client& client, std::span<const EntryRecord* const> records,
                 const ImportOptions& options, ImportTracker& tracker) {
  std::vector<NewFile> files;
  files.reserve(records.size());
  for (const EntryRecord* record : records) {
    files.push_back({record->path, {record->size, record->locations, record->mtime_ns}});
  }
  const std::vector<Result<Entry>> results = client.CreateMany(std::move(files));
  std::vector<const EntryRecord*> existing_records;
  uint64_t created_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    options.on_create_result(*records[index], results[index].code());
    if (results[index].ok()) {
      ++created_count;
    } else if (results[index].code() == ErrorCode::kExists) {
      existing_records.push_back(records[index]);
    } else {
      tracker.AddRecordFailure(*records[index], results[index].status());
    }
  }
  tracker.created_file_count += created_count;
  if (!existing_records.empty()) VerifyExistingFiles(client, existing_records, tracker);
}

// Returns the records that have no rounded object id, and reports the others.
std::vector<const EntryRecord*> RejectRoundedIds(Client& client,
                                                 std::span<const EntryRecord* const> records,
                                                 ImportTracker& tracker) {
  std::vector<const EntryRecord*> valid_records;
  std::vector<const EntryRecord*> unchecked_records;
  for (const EntryRecord* record : records) {
    (MayHaveRoundedId(record->locations) ? unchecked_records : valid_records).push_back(record);
  }
  if (unchecked_records.empty()) return valid_records;
  const std::vector<Result<Entry>> entries = LookUpFiles(client, unchecked_records);
  for (size_t index = 0; index < entries.size(); ++index) {
    const EntryRecord& record = *unchecked_records[index];
    const Status status = entries[index].ok()
                              ? CheckNoRoundedId(record.locations, entries[index]->locations)
                              : entries[index].status();
    if (status.ok() || (status.code() == ErrorCode::kNotFound && !record.if_version)) {
      valid_records.push_back(&record);
    } else {
      tracker.AddRecordFailure(record, status);
    }
  }
  return valid_records;
}

// A record with a version never creates a file, which would undo a concurrent delete.
void UpdateFiles(Client& client, std::span<const EntryRecord* const> all_records,
                 const ImportOptions& options, ImportTracker& tracker) {
  std::vector<const EntryRecord*> missing_records;
  std::vector<const EntryRecord*> records;
  for (const EntryRecord* record : RejectRoundedIds(client, all_records, tracker)) {
    (record->has_empty_version ? missing_records : records).push_back(record);
  }
  std::vector<FileUpdate> updates;
  updates.reserve(records.size());
  for (const EntryRecord* record : records) {
    updates.push_back(
        {record->path, {.mtime_ns = record->mtime_ns, .if_version = record->if_version}});
    if (!record->keeps_size) updates.back().options.size = record->size;
    if (!record->keeps_locations) updates.back().options.locations = record->locations;
  }
  const std::vector<Result<Entry>> results = client.UpdateMany(std::move(updates));
  std::vector<const EntryRecord*> changed_records;  // Perhaps by an earlier run of this import.
  uint64_t updated_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    if (results[index].ok()) {
      ++updated_count;
    } else if (results[index].code() == ErrorCode::kNotFound && !records[index]->if_version) {
      missing_records.push_back(records[index]);
    } else if (results[index].code() == ErrorCode::kVersionMismatch) {
      changed_records.push_back(records[index]);
    } else {
      tracker.AddRecordFailure(*records[index], results[index].status());
    }
  }
  tracker.updated_file_count += updated_count;
  if (!missing_records.empty()) CreateFiles(client, missing_records, options, tracker);
  if (!changed_records.empty()) VerifyExistingFiles(client, changed_records, tracker);
}

void RunParserStage(RecordSource& source, BoundedQueue<Chunk>& chunks, ImportTracker& tracker) {
  Chunk chunk;
  size_t chunk_bytes = 0;
  while (std::optional<EntryRecord> record = tracker.ReadValidRecord(source)) {
    chunk_bytes += GetRecordBytes(*record);
    chunk.records.push_back(std::move(*record));
    chunk.end_offset = source.consumed_bytes();
    if (chunk.records.size() == kMaxChunkRecordCount || chunk_bytes > kMaxChunkBytes) {
      chunk_bytes = 0;
      chunks.Push(std::exchange(chunk, {}));
      chunk.records.reserve(kMaxChunkRecordCount);
    }
  }
  if (!chunk.records.empty()) chunks.Push(std::move(chunk));
  chunks.Close();
}

void RunDirectoryStage(DirectoryCreator& creator, DirectorySpreader& spreader,
                       BoundedQueue<Chunk>& chunks, BoundedQueue<Batch>& batches,
                       ProgressBar& progress) {
  while (std::optional<Chunk> next_chunk = chunks.Pop()) {
    const auto chunk = std::make_shared<const Chunk>(std::move(*next_chunk));
    creator.CreateDirectories(chunk->records);
    spreader.SpreadDirectory(chunk->records);
    std::vector<const EntryRecord*> files;
    size_t batch_bytes = 0;
    for (const EntryRecord& record : chunk->records) {
      if (record.type == EntryType::kDirectory) {
        progress.AddEntries(1);
        continue;
      }
      files.push_back(&record);
      batch_bytes += GetRecordBytes(record);
      if (files.size() < kMaxBatchRecordCount && batch_bytes < kMaxBatchBytes) continue;
      batches.Push({chunk, std::exchange(files, {})});
      batch_bytes = 0;
    }
    if (!files.empty()) batches.Push({chunk, std::move(files)});
    progress.SetCompletedBytes(chunk->end_offset);
  }
  batches.Close();
}

void RunFileStage(Client& client, const ImportOptions& options, BoundedQueue<Batch>& batches,
                  BatchLimiter& limiter, ImportTracker& tracker, ProgressBar& progress) {
  for (bool has_batch = true; has_batch;) {
    limiter.StartBatch();  // Before Pop, so that the batches start in the order of their lines.
    const std::optional<Batch> batch = batches.Pop();
    has_batch = batch.has_value();
    const auto started_at = GetEnvironment().Now();
    if (has_batch && !tracker.should_abort()) {
      if (const Status status = options.check_before_batch(); !status.ok()) {
        tracker.AddRecordFailure(*batch->files.front(), status);
      } else {
        (options.update ? UpdateFiles : CreateFiles)(client, batch->files, options, tracker);
      }
      progress.AddEntries(batch->files.size());
    }
    limiter.FinishBatch(GetEnvironment().Now() - started_at);
  }
}

}  // namespace

Result<ImportSummary> ImportEntries(const ClientConfig& config, RecordSource& source,
                                    const ImportOptions& options) {
  ImportTracker tracker(options.keep_going);
  RIDGEWAY_ASSIGN_OR_RETURN(creator, DirectoryCreator::Open(config, source, tracker));
  RIDGEWAY_ASSIGN_OR_RETURN(admin_client, Client::Open(config));
  DirectorySpreader spreader(*admin_client);
  std::vector<std::unique_ptr<Client>> clients;
  while (clients.size() < options.thread_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config));
    clients.push_back(std::move(client));
  }

  ProgressBar progress(options.progress_label, source.size_bytes());
  BoundedQueue<Chunk> chunks(2);
  BoundedQueue<Batch> batches(4 * kMaxChunkRecordCount / kMaxBatchRecordCount);
  BatchLimiter limiter(clients.size(), config.timeout);
  std::vector<std::function<void()>> stages = {
      [&] { RunParserStage(source, chunks, tracker); },
      [&] { RunDirectoryStage(*creator, spreader, chunks, batches, progress); }};
  for (const auto& client : clients) {
    stages.emplace_back(
        [&] { RunFileStage(*client, options, batches, limiter, tracker, progress); });
  }
  GetEnvironment().RunPipeline(stages);
  tracker.PrintWarnings();
  return ImportSummary{.status = tracker.GetStatus(),
                       .has_stopped_early = tracker.should_stop(),
                       .created_file_count = tracker.created_file_count,
                       .updated_file_count = tracker.updated_file_count,
                       .existing_file_count = tracker.existing_file_count,
                       .directory_count = tracker.directory_count,
                       .elapsed_s = progress.GetElapsedSeconds()};
}

}  // namespace ridgeway
