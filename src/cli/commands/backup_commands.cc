#include <fmt/ranges.h>

#include <algorithm>

#include "admin/cut/cut_retry.h"
#include "admin/cut/cut_walker.h"
#include "admin/environment.h"
#include "admin/garbage/backlog_search.h"
#include "admin/garbage/freed_data_check.h"
#include "admin/output.h"
#include "admin/progress_bar.h"
#include "admin/revocation_check.h"
#include "admin/running_majority.h"
#include "admin/wait.h"
#include "backup/backup_directory.h"
#include "backup/backup_quotas.h"
#include "backup/backup_reader.h"
#include "backup/backup_writer.h"
#include "backup/cluster_metadata.h"
#include "backup/restore.h"
#include "base/check.h"
#include "base/feature_version.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "protocol/frame.h"
#include "shard/cut/scan_cuts.h"

namespace ridgeway {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 16;
constexpr Duration kJoinTimeout = 60s;

struct BackupArguments {
  std::string file_path;
  bool skips_unavailable = false;
  bool writes_parts = false;
  bool joins = false;
  std::optional<uint32_t> thread_count;
  RestoreRequest restore;
};

Status PrintSummary(const Session& session, std::string_view verb, const EntryCounts& counts,
                    uint64_t size_bytes, double elapsed_s, std::string_view change_cursor = {}) {
  const std::string cursor_json =
      change_cursor.empty() ? "" : fmt::format(R"(, "change_cursor": "{}")", change_cursor);
  const std::string trash_text =
      counts.trash_file_count == 0
          ? ""
          : fmt::format(", and {} files in the trash", counts.trash_file_count);
  return session.PrintResult(
      fmt::format(R"({{"entry_count": {}, "file_count": {}, "directory_count": {}, )"
                  R"("trash_file_count": {}, "size_bytes": {}, "elapsed_s": {:.3f}{}}})",
                  counts.file_count + counts.directory_count, counts.file_count,
                  counts.directory_count, counts.trash_file_count, size_bytes, elapsed_s,
                  cursor_json),
      fmt::format("{} {} files and {} directories{} ({}) in {:.1f} s\n", verb, counts.file_count,
                  counts.directory_count, trash_text, FormatByteCount(size_bytes), elapsed_s));
}

Result<std::unique_ptr<ClusterCut>> BeginBackupCut(Session& session, bool skips_unavailable) {
  if (skips_unavailable) {
    // An election is no reason to skip a shard.
    const auto is_serving = [&] {
      const Result<pb::StatusReply> status = session.GetClusterStatus();
      return status.ok() && status->serving();
    };
    WaitUntil(is_serving, /*timeout=*/2s);
    return ClusterCut::Begin(session, IsShardServing);
  }
  Result<std::unique_ptr<ClusterCut>> cut = ClusterCut::Begin(session);
  if (cut.code() != ErrorCode::kUnavailable) return cut;
  return Status(cut.code(), cut.status().message() +
                                "; --skip-unavailable leaves out the shards that do not serve");
}

// Sets `positions` to the state of the garbage queues before the cut, with every shard of the cut.
Result<std::unique_ptr<ClusterCut>> BeginCutAfterPositions(Session& session, bool skips_unavailable,
                                                           pb::GarbagePositions& positions) {
  constexpr int kMaxAttemptCount = 10;
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session));
  bool has_failed_search = false;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    // A shard that has not answered is skipped, or causes another attempt with its reply.
    const pb::GarbageSettings settings = GetNewestSettings(queues);
    const bool omits_shard =
        skips_unavailable && std::ranges::any_of(queues, &pb::GarbageReply::error);
    const bool may_omit_backlog = omits_shard && settings.version() > 0 && !settings.enabled();
    if (!has_failed_search && (may_omit_backlog || NeedsBacklogSearch(queues))) {
      Result<std::unique_ptr<ClusterCut>> cut =
          omits_shard ? Status(ErrorCode::kUnavailable, "a shard does not report its garbage queue")
                      : BeginCutWithoutQueuedLocations(session, positions);
      if (cut.ok()) return cut;
      has_failed_search = true;
      // Such a backup is better than none, and is right unless a location had two owners.
      PrintMessage(fmt::format(
          "warning: the garbage queue is off, and its backlog may free the data of a file of this "
          "backup; run 'ridgeway admin check' before you remove files: {}",
          cut.status().message()));
    }
    positions = MakeGarbagePositions(queues);
    RIDGEWAY_ASSIGN_OR_RETURN(cut, BeginBackupCut(session, skips_unavailable));
    std::set<ShardId> skipped_shards;
    // A backup without a time is better than none. A restore treats its age as unknown.
    bool is_complete = positions.wall_time_us() != 0 || attempt_count >= kMaxAttemptCount / 2;
    for (const ClusterCut::Shard& shard : cut->shards()) {
      if (shard.is_skipped) skipped_shards.insert(shard.id);
      is_complete &= shard.is_skipped || positions.next_sequences().contains(shard.id);
    }
    if (is_complete || IsBugInjected("restore_accepts_freed_data")) return std::move(cut);
    cut.reset();
    // The nodes compare their clocks once a second.
    if (attempt_count > 0) GetEnvironment().Sleep(1s);
    RIDGEWAY_ASSIGN_OR_RETURN(later_queues, DescribeGarbageQueues(session, skipped_shards));
    queues = std::move(later_queues);
  }
  return Status(ErrorCode::kUnavailable, "not every shard reports its garbage queue");
}

Status WalkAvailableShards(ClusterCut& cut, const pb::BackupMetadata& metadata, CutVisitor visit) {
  if (metadata.skipped_shards().empty()) return WalkCut(cut, visit);
  RIDGEWAY_ASSIGN_OR_RETURN(incomplete_paths, WalkPartialCut(cut, visit));
  PrintMessage(fmt::format("warning: the backup skips shards {}, and lacks entries in and below:",
                           fmt::join(metadata.skipped_shards(), ", ")));
  for (const std::string& path : incomplete_paths) PrintMessage("  " + QuoteText(path));
  return Status();
}

// The old file may have the last copy of a skipped shard's entries.
Status CheckNoShardIsDropped(const std::string& file_path, const pb::BackupMetadata& metadata) {
  const Result<std::unique_ptr<BackupReader>> reader = BackupReader::Open(file_path);
  if (!reader.ok()) return Status();
  const pb::BackupMetadata old_metadata = (*reader)->metadata().value_or(pb::BackupMetadata());
  if (std::ranges::includes(old_metadata.skipped_shards(), metadata.skipped_shards()))
    return Status();
  return Status(ErrorCode::kExists,
                fmt::format("a backup that skips shards {} would replace the more complete backup "
                            "{}; pass another file",
                            fmt::join(metadata.skipped_shards(), ", "), QuoteText(file_path)));
}

// Only the loss of every shard's majority is final; an election is no reason to give up.
Status CheckAnyShardCanServe(Session& session) {
  const auto can_serve = [&] {
    const Result<pb::StatusReply> status = session.GetClusterStatus();
    return !status.ok() || status->shards().empty() ||
           std::ranges::any_of(status->shards(), [&](const pb::GroupStatus& shard) {
             return shard.leader() != kNoNode || HasRunningMajority(*status, shard);
           });
  };
  if (WaitUntil(can_serve, /*timeout=*/2s)) return Status();
  return Status(ErrorCode::kUnavailable,
                "no shard has a running majority, so there is nothing to back up; start the nodes "
                "that are down, or run 'ridgeway admin recover-shard' without a backup");
}

// Begins the cut, and gives `writer` the metadata and the quotas.
Result<std::unique_ptr<ClusterCut>> BeginBackup(Session& session, const BackupArguments& arguments,
                                                BackupWriter& writer,
                                                pb::BackupMetadata& metadata) {
  if (arguments.skips_unavailable) RIDGEWAY_RETURN_IF_ERROR(CheckAnyShardCanServe(session));
  // Without the controller, this takes longer than an unused cut stays pinned.
  RIDGEWAY_ASSIGN_OR_RETURN(security, FetchNewestSecurityState(session));
  pb::GarbagePositions garbage_positions;
  RIDGEWAY_ASSIGN_OR_RETURN(
      cut, BeginCutAfterPositions(session, arguments.skips_unavailable, garbage_positions));
  metadata = CollectClusterMetadata(security, *cut);
  *metadata.mutable_garbage() = std::move(garbage_positions);
  RIDGEWAY_RETURN_IF_ERROR(writer.AddMetadata(metadata));
  RIDGEWAY_RETURN_IF_ERROR(WriteQuotas(*cut, writer));
  return std::move(cut);
}

Result<BackupSummary> WriteBackupFile(Session& session, const BackupArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(writer, BackupWriter::Create(arguments.file_path));
  ProgressBar progress("backup", 0);
  pb::BackupMetadata metadata;
  RIDGEWAY_ASSIGN_OR_RETURN(cut, BeginBackup(session, arguments, *writer, metadata));
  RIDGEWAY_RETURN_IF_ERROR(CheckNoShardIsDropped(arguments.file_path, metadata));
  EntryCounts counts;
  RIDGEWAY_RETURN_IF_ERROR(WalkAvailableShards(
      *cut, metadata, [&](std::string_view directory, std::string_view name, const Entry& entry) {
        counts.AddChild(directory, name, entry.type);
        progress.AddEntries(1);
        return writer->AddEntry(directory, name, entry);
      }));
  cut.reset();
  RIDGEWAY_RETURN_IF_ERROR(writer->Publish());
  return BackupSummary{counts, writer->size_bytes(), metadata.change_cursor()};
}

Result<BackupSummary> WriteBackupParts(Session& session, const BackupArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  const size_t thread_count =
      arguments.thread_count.value_or(std::min(CountCores(), kMaxDefaultThreadCount));
  if (arguments.joins)
    return JoinBackup(config, arguments.file_path, thread_count, session.GetTimeout(kJoinTimeout));
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
  RIDGEWAY_RETURN_IF_ERROR(
      CheckFeatureVersion(cluster.feature_version(), kScanCutFeatureVersion, "a backup in parts"));
  RIDGEWAY_ASSIGN_OR_RETURN(directory, BackupDirectory::Create(arguments.file_path));
  pb::BackupMetadata metadata;
  RIDGEWAY_ASSIGN_OR_RETURN(cut, BeginBackup(session, arguments, directory->manifest(), metadata));
  Result<BackupSummary> summary = directory->WriteParts(config, *cut, thread_count);
  if (summary.ok()) summary->change_cursor = metadata.change_cursor();
  return summary;
}

Status RunBackup(Session& session, const BackupArguments& arguments) {
  if (arguments.file_path == "-") return session.ReportUsageError("backup needs a file name");
  const bool has_parts = arguments.writes_parts || arguments.joins;
  if ((arguments.writes_parts && arguments.joins) || (has_parts && arguments.skips_unavailable))
    return session.ReportUsageError("pass only one of --parts, --join and --skip-unavailable");
  if (arguments.thread_count && !has_parts)
    return session.ReportUsageError("--threads needs --parts or --join");
  const TimePoint start_time = GetEnvironment().Now();
  Result<BackupSummary> summary = BackupSummary();
  RIDGEWAY_RETURN_IF_ERROR(RetryIfReplicasMove(session, [&] {
    return (summary = (has_parts ? WriteBackupParts : WriteBackupFile)(session, arguments))
        .status();
  }));
  if (summary->counts.long_path_count > 0) {
    PrintMessage(fmt::format(
        "warning: directory renames have made {} paths longer than {} bytes; restore cannot create "
        "them, so rename their directories and take another backup",
        summary->counts.long_path_count, kMaxScanPathBytes));
  }
  return PrintSummary(session, arguments.joins ? "contributed" : "backed up", summary->counts,
                      summary->size_bytes, ToSeconds(GetEnvironment().Now() - start_time),
                      summary->change_cursor);
}

Status ParseStep(const std::string& text, RestoreStep& step) {
  step.kind = text == "prepare"  ? RestoreStep::Kind::kPrepare
              : text == "finish" ? RestoreStep::Kind::kFinish
                                 : RestoreStep::Kind::kFiles;
  if (step.kind != RestoreStep::Kind::kFiles) return Status();
  return AddContext("a step is prepare, INDEX/COUNT or finish", ParsePart(text, step.share));
}

Status RunRestore(Session& session, const BackupArguments& arguments) {
  const RestoreRequest& request = arguments.restore;
  if (request.destination && !request.path) return session.ReportUsageError("--to needs --path");
  if (request.step.kind != RestoreStep::Kind::kAll && (request.path || request.verify_only))
    return session.ReportUsageError("--step takes neither --path nor --verify-only");
  const TimePoint start_time = GetEnvironment().Now();
  RIDGEWAY_ASSIGN_OR_RETURN(reader, BackupReader::Open(arguments.file_path));
  RIDGEWAY_ASSIGN_OR_RETURN(counts, RestoreBackup(session, *reader, request));
  return PrintSummary(
      session, request.verify_only ? "verified" : "restored", counts,
      reader->parts() != nullptr ? reader->parts()->size_bytes() : reader->size_bytes(),
      ToSeconds(GetEnvironment().Now() - start_time));
}

}  // namespace

void AddBackupCommands(Command& root) {
  const auto arguments = std::make_shared<BackupArguments>();
  root.AddCommand("backup", "Write a consistent cut of the namespace to a file", arguments,
                  RunBackup)
      .AddText("file", arguments->file_path,
               "The file to create or replace, or the directory of the parts", Presence::kRequired)
      .AddFlag("--parts", arguments->writes_parts,
               "Write a new directory with a part for each shard, in parallel")
      .AddFlag("--join", arguments->joins,
               "Write parts of the backup that another host runs in the directory")
      .AddInteger<uint32_t>("--threads", arguments->thread_count,
                            "The number of parts that this host writes at a time",
                            Presence::kOptional, {1, 256})
      .AddFlag("--skip-unavailable", arguments->skips_unavailable,
               "Leave out the shards that do not serve");
  root.AddCommand("restore", "Verify a backup and create its entries", arguments, RunRestore)
      .AddText("file", arguments->file_path, "A file or directory that backup wrote",
               Presence::kRequired)
      .AddParsed(
          "--step", "STEP",
          [&step = arguments->restore.step](const std::string& text) {
            return ParseStep(text, step);
          },
          "For several hosts: prepare, then INDEX/COUNT on each, then finish")
      .AddFlag("--verify-only", arguments->restore.verify_only,
               "Only verify the file; needs no cluster")
      .AddFlag("--merge", arguments->restore.merge, "Accept a destination that has entries")
      .AddText("--path", arguments->restore.path,
               "Restore only this file or directory of the backup")
      .AddText("--to", arguments->restore.destination, "The path that it gets; default: the same")
      .AddFlag("--accept-freed-data", arguments->restore.accepts_freed_data,
               "Accept a backup whose files' data a garbage collector may have freed")
      .AddFlag("--keep-going", arguments->restore.import.keep_going,
               "Report each entry that cannot be created, and continue")
      .AddInteger<uint32_t>("--threads", arguments->restore.import.thread_count,
                            "The number of clients that create files", Presence::kOptional,
                            {1, 256});
}

}  // namespace ridgeway
