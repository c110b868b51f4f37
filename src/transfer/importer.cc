#include "transfer/importer.h"

#include "admin/environment.h"
#include "admin/progress_bar.h"
#include "base/errors.h"
#include "ridgeway/client.h"
#include "transfer/batch_limiter.h"
#include "transfer/bounded_queue.h"
#include "transfer/deferred_updates.h"
#include "transfer/directory_creator.h"
#include "transfer/directory_spreader.h"
#include "transfer/file_importer.h"
#include "transfer/import_tracker.h"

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
  return record.path.size() + record.locations.size() * sizeof(Location) +
         record.attribute_block.size();
}

void RunParserStage(RecordSource& source, const ImportOptions& options, BoundedQueue<Chunk>& chunks,
                    ImportTracker& tracker) {
  Chunk chunk;
  size_t chunk_bytes = 0;
  while (std::optional<EntryRecord> record = tracker.ReadValidRecord(source)) {
    options.prepare_record(*record);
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
                  BatchLimiter& limiter, ImportTracker& tracker, ProgressBar& progress,
                  std::vector<EntryRecord>& deferred_records) {
  for (bool has_batch = true; has_batch;) {
    limiter.StartBatch();  // Before Pop, so that the batches start in the order of their lines.
    const std::optional<Batch> batch = batches.Pop();
    has_batch = batch.has_value();
    const auto started_at = GetEnvironment().Now();
    if (has_batch && !tracker.should_abort()) {
      for (const EntryRecord* record : ImportFiles(client, batch->files, options, tracker))
        deferred_records.push_back(*record);
      progress.AddEntries(batch->files.size());
    }
    limiter.FinishBatch(GetEnvironment().Now() - started_at);
  }
}

}  // namespace

Result<ImportSummary> ImportEntries(const ClientConfig& config, RecordSource& source,
                                    const ImportOptions& options) {
  ImportTracker tracker(options.keep_going);
  RIDGEWAY_ASSIGN_OR_RETURN(creator, DirectoryCreator::Open(config, source, options, tracker));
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
      [&] { RunParserStage(source, options, chunks, tracker); },
      [&] { RunDirectoryStage(*creator, spreader, chunks, batches, progress); }};
  std::vector<std::vector<EntryRecord>> deferred_by_client(clients.size());
  for (size_t index = 0; index < clients.size(); ++index) {
    stages.emplace_back([&, index] {
      RunFileStage(*clients[index], options, batches, limiter, tracker, progress,
                   deferred_by_client[index]);
    });
  }
  GetEnvironment().RunPipeline(stages);
  if (options.update) {
    std::vector<EntryRecord> deferred_records;
    for (std::vector<EntryRecord>& records : deferred_by_client)
      std::ranges::move(std::exchange(records, {}), std::back_inserter(deferred_records));
    ImportDeferredUpdates(*admin_client, std::move(deferred_records), options, tracker);
  }
  tracker.PrintWarnings();
  return ImportSummary{.status = tracker.GetStatus(),
                       .has_stopped_early = tracker.should_stop(),
                       .created_file_count = tracker.created_file_count,
                       .updated_file_count = tracker.updated_file_count,
                       .existing_file_count = tracker.existing_file_count,
                       .directory_count = tracker.directory_count,
                       .elapsed_s = progress.GetElapsedSeconds(),
                       .sealed_paths = creator->sealed_paths()};
}

}  // namespace ridgeway
