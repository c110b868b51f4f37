#include "base/check.h"
#include "base/path.h"
#include "cli/backup/backup_reader.h"
#include "cli/backup/backup_writer.h"
#include "cli/backup/cluster_metadata.h"
#include "cli/commands/commands.h"
#include "cli/cut/cut_walker.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "cli/transfer/importer.h"
#include "protocol/frame.h"

namespace ridgeway {
namespace {

struct BackupArguments {
  std::string file_path;
  ImportOptions options;
  bool verify_only = false;
  bool merge = false;
};

struct EntryCounts {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;

  void AddEntry(EntryType type) { ++(type == EntryType::kFile ? file_count : directory_count); }
};

Status PrintSummary(const Session& session, std::string_view verb, const EntryCounts& counts,
                    uint64_t size_bytes, double elapsed_s) {
  return session.PrintResult(
      fmt::format(R"({{"entry_count": {}, "file_count": {}, "directory_count": {}, )"
                  R"("size_bytes": {}, "elapsed_s": {:.3f}}})",
                  counts.file_count + counts.directory_count, counts.file_count,
                  counts.directory_count, size_bytes, elapsed_s),
      fmt::format("{} {} files and {} directories ({}) in {:.1f} s\n", verb, counts.file_count,
                  counts.directory_count, FormatByteCount(size_bytes), elapsed_s));
}

Status RunBackup(Session& session, const BackupArguments& arguments) {
  if (arguments.file_path == "-") return session.ReportUsageError("backup needs a file name");
  RIDGEWAY_ASSIGN_OR_RETURN(writer, BackupWriter::Create(arguments.file_path));
  ProgressBar progress("backup", 0);
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  RIDGEWAY_ASSIGN_OR_RETURN(metadata, CollectClusterMetadata(session, *cut));
  RIDGEWAY_RETURN_IF_ERROR(writer->AddMetadata(metadata));
  EntryCounts counts;
  uint64_t long_path_count = 0;
  RIDGEWAY_RETURN_IF_ERROR(
      WalkCut(*cut, [&](std::string_view directory, std::string_view name, const Entry& entry) {
        counts.AddEntry(entry.type);
        progress.AddEntries(1);
        if (directory.size() + 1 + name.size() > kMaxScanPathBytes) ++long_path_count;
        return writer->AddEntry(directory, name, entry);
      }));
  cut.reset();
  RIDGEWAY_RETURN_IF_ERROR(writer->Publish());
  if (long_path_count > 0) {
    PrintMessage(fmt::format(
        "warning: directory renames have made {} paths longer than {} bytes; restore cannot create "
        "them, so rename their directories and take another backup",
        long_path_count, kMaxScanPathBytes));
  }
  return PrintSummary(session, "backed up", counts, writer->size_bytes(),
                      progress.GetElapsedSeconds());
}

Result<EntryCounts> VerifyBackup(const std::string& file_path) {
  RIDGEWAY_ASSIGN_OR_RETURN(reader, BackupReader::Open(file_path));
  ProgressBar progress("verify", reader->size_bytes());
  EntryCounts counts;
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(record, reader->ReadRecord());
    if (!record) return counts;
    counts.AddEntry(record->type);
    progress.AddEntries(1);
    progress.SetCompletedBytes(reader->consumed_bytes());
  }
}

Status CheckNamespaceIsEmpty(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(page, client->List("/", {.limit = 1})->ReadPage());
  if (page.empty()) return Status();
  return Status(
      ErrorCode::kNotEmpty,
      fmt::format("the cluster already has the entry {}; pass --merge to add the backup's "
                  "entries to it, or to resume an interrupted restore",
                  QuoteText("/" + page[0].name)));
}

Status RunRestore(Session& session, const BackupArguments& arguments) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  RIDGEWAY_ASSIGN_OR_RETURN(reader, BackupReader::Open(arguments.file_path));
  if (!arguments.verify_only && !arguments.merge) {
    RIDGEWAY_RETURN_IF_ERROR(CheckNamespaceIsEmpty(session));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(counts, VerifyBackup(arguments.file_path));
  if (!reader->metadata()) {
    PrintMessage(
        "warning: a backup of release 0.1.0 has no revocations; repeat each 'ridgeway credentials "
        "revoke' in a new cluster");
  }
  if (!arguments.verify_only) {
    RIDGEWAY_RETURN_IF_ERROR(
        RestoreClusterMetadata(session, reader->metadata().value_or(pb::BackupMetadata())));
    RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
    config.allow_long_paths = true;
    RIDGEWAY_ASSIGN_OR_RETURN(summary, ImportEntries(config, *reader, arguments.options));
    RIDGEWAY_RETURN_IF_ERROR(AddContext("the restore is incomplete", summary.status));
  }
  return PrintSummary(session, arguments.verify_only ? "verified" : "restored", counts,
                      reader->size_bytes(),
                      ToSeconds(std::chrono::steady_clock::now() - start_time));
}

}  // namespace

void AddBackupCommands(Command& root) {
  const auto arguments = std::make_shared<BackupArguments>();
  root.AddCommand("backup", "Write a consistent cut of the namespace to a file", arguments,
                  RunBackup)
      .AddText("file", arguments->file_path, "The file to create or replace", Presence::kRequired);
  root.AddCommand("restore", "Verify a backup and create its entries", arguments, RunRestore)
      .AddText("file", arguments->file_path, "A file that backup wrote", Presence::kRequired)
      .AddFlag("--verify-only", arguments->verify_only, "Only verify the file; needs no cluster")
      .AddFlag("--merge", arguments->merge, "Accept a cluster that has entries")
      .AddFlag("--keep-going", arguments->options.keep_going,
               "Report each entry that cannot be created, and continue")
      .AddInteger<uint32_t>("--threads", arguments->options.thread_count,
                            "The number of clients that create files", Presence::kOptional,
                            {1, 256});
}

}  // namespace ridgeway
