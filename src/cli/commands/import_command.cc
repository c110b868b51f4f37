#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "cli/garbage/restore_guard.h"
#include "cli/output.h"
#include "cli/transfer/entry_json.h"
#include "cli/transfer/import_source.h"
#include "cli/transfer/import_tracker.h"
#include "cli/transfer/importer.h"
#include "cli/transfer/mirror.h"

namespace ridgeway {
namespace {

struct ImportArguments {
  std::string file_path;
  ParseOptions parse_options;
  ImportOptions options;
  std::optional<std::string> mirror_path;
  std::optional<uint64_t> max_removal_count;
  bool dry_run = false;
  bool allows_empty = false;
};

// A program that fails before its first record leaves no other sign in a pipe. Call this after
// `source` has been read without an error.
Status CheckInputIsNotEmpty(const ImportSource& source, const ImportArguments& arguments) {
  if (source.has_format() || arguments.allows_empty) return Status();
  return MakeArgumentError(
      "the input {} is empty, so the program that wrote it may have failed; if it is complete, "
      "pass --allow-empty",
      QuoteText(arguments.file_path));
}

Status PrintRecords(RecordSource& source, bool keep_going) {
  ImportTracker tracker(keep_going);
  std::string line;
  while (const std::optional<EntryRecord> record = tracker.ReadValidRecord(source)) {
    line.clear();
    AppendRecordJson(*record, line);
    line += '\n';
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(line));
  }
  return tracker.GetStatus();
}

Status CheckMirrorInput(const InputIndex& input, const ImportArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("--mirror needs a complete input, and has changed nothing", input.status()));
  if (input.has_paths() || arguments.allows_empty) return Status();
  return MakeArgumentError(
      "the input has no path at or below {}, so --mirror would remove all that is there; if that "
      "is intended, pass --allow-empty",
      QuoteText(*arguments.mirror_path));
}

// A mirror creates files whose locations may be queued, or belong to files outside its input. So
// it runs under the guard of a restore. The input has no age, so freed data cannot be detected.
Status RunUnderGarbageGuard(Session& session, const std::string& root_path, ImportOptions options,
                            absl::FunctionRef<Status(const ImportOptions&)> write_entries) {
  const pb::BackupMetadata no_metadata;
  RestoreGuard guard(session, no_metadata, /*is_same_cluster=*/true, /*accepts_freed_data=*/true);
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("--mirror needs the admin role and every shard to suspend the garbage delivery",
                 guard.ObserveQueues(/*restores_settings=*/false)));
  options.acquire_fence = std::bind_front(&RestoreGuard::AcquireFence, &guard);
  options.on_create_result = [&](const EntryRecord&, ErrorCode code) {
    if (code == ErrorCode::kOutcomeUnknown) guard.RecordUnknownOutcome();
  };
  const auto is_in_input = [&](const Location& location) {
    return options.input->HasLocation(location);
  };
  return guard.RunUnderSuspension("mirror " + root_path, /*expects_sharing=*/false,
                                  {is_in_input, options.input->MakeLocationFilter()}, is_in_input,
                                  [&] { return write_entries(options); });
}

// For --update and --mirror, which must know the whole input before their first write.
Result<ImportSummary> UpdateEntries(Session& session, const ClientConfig& config,
                                    ImportSource& source, const ImportArguments& arguments,
                                    uint64_t& removed_count) {
  RIDGEWAY_ASSIGN_OR_RETURN(root_path, NormalizePath(arguments.mirror_path.value_or("/")));
  RIDGEWAY_ASSIGN_OR_RETURN(first_pass, source.Reopen());
  const InputIndex input = InputIndex::Build(
      *first_pass,
      arguments.mirror_path ? std::optional<std::string_view>(root_path) : std::nullopt);
  ImportOptions options = arguments.options;
  options.update = true;
  options.input = &input;
  if (!arguments.mirror_path) return ImportEntries(config, source, options);

  RIDGEWAY_RETURN_IF_ERROR(CheckMirrorInput(input, arguments));
  RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config));
  RIDGEWAY_ASSIGN_OR_RETURN(conflicts,
                            PlanMirror(*client, root_path, input, arguments.max_removal_count));
  options.removes_absent_attributes = true;
  std::optional<ImportSummary> summary;
  const auto write_entries = [&](const ImportOptions& guarded_options) -> Status {
    RIDGEWAY_RETURN_IF_ERROR(RenameConflictingEntries(*client, conflicts));
    RIDGEWAY_ASSIGN_OR_RETURN(imported, ImportEntries(config, source, guarded_options));
    summary = std::move(imported);
    if (summary->status.ok() && source.consumed_bytes() != first_pass->consumed_bytes()) {
      summary->status = MakeArgumentError("the input has changed during the import");
    }
    RIDGEWAY_RETURN_IF_ERROR(AddContext("--mirror has removed nothing", summary->status));
    return RemoveObsoleteEntries(*client, root_path, input, removed_count);
  };
  Status status = RunUnderGarbageGuard(session, root_path, options, write_entries);
  if (!summary) return status;
  summary->status = std::move(status);
  return *std::move(summary);
}

Status RunImport(Session& session, const ImportArguments& arguments) {
  if (arguments.max_removal_count && !arguments.mirror_path)
    return MakeArgumentError("--max-removals requires --mirror");
  ParseOptions parse_options = arguments.parse_options;
  parse_options.is_update = arguments.options.update || arguments.mirror_path;
  const auto open = parse_options.is_update && !arguments.dry_run ? ImportSource::OpenRereadable
                                                                  : ImportSource::Open;
  RIDGEWAY_ASSIGN_OR_RETURN(source, open(arguments.file_path, parse_options));
  if (arguments.dry_run) {
    RIDGEWAY_RETURN_IF_ERROR(PrintRecords(*source, arguments.options.keep_going));
    return CheckInputIsNotEmpty(*source, arguments);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  config.allow_long_paths = true;
  uint64_t removed_count = 0;
  RIDGEWAY_ASSIGN_OR_RETURN(summary,
                            parse_options.is_update
                                ? UpdateEntries(session, config, *source, arguments, removed_count)
                                : ImportEntries(config, *source, arguments.options));
  if (summary.status.ok()) RIDGEWAY_RETURN_IF_ERROR(CheckInputIsNotEmpty(*source, arguments));
  const uint64_t entry_count = summary.created_file_count + summary.updated_file_count +
                               summary.existing_file_count + summary.directory_count;
  const std::string updates =
      parse_options.is_update ? fmt::format("{} updated files, ", summary.updated_file_count) : "";
  PrintMessage(fmt::format(
      "imported {} entries in {:.1f} s: {}{} new files, {} existing files, {} directories{}",
      entry_count, summary.elapsed_s, updates, summary.created_file_count,
      summary.existing_file_count, summary.directory_count,
      arguments.mirror_path ? fmt::format("; removed {} entries", removed_count) : ""));
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(fmt::format(
      R"({{"entry_count": {}, "created_file_count": {}, "existing_file_count": {}, )"
      R"("updated_file_count": {}, "directory_count": {}, "removed_count": {}, )"
      R"("elapsed_s": {:.3f}}})",
      entry_count, summary.created_file_count, summary.existing_file_count,
      summary.updated_file_count, summary.directory_count, removed_count, summary.elapsed_s)));
  return summary.status;
}

}  // namespace

void AddImportCommand(Command& root) {
  const auto arguments = std::make_shared<ImportArguments>();
  root.AddCommand("import", "Create entries and their parents from JSON Lines or CSV", arguments,
                  RunImport)
      .AddText("file", arguments->file_path, "The input, or - for standard input",
               Presence::kRequired)
      .AddFlag("--update", arguments->options.update,
               "Change existing files; a line's version must match")
      .AddText("--mirror", arguments->mirror_path,
               "As --update, and then remove what the input lacks below this directory")
      .AddInteger<uint64_t>("--max-removals", arguments->max_removal_count,
                            "The most entries that --mirror may remove, besides renamed files")
      .AddFlag("--keep-going", arguments->options.keep_going,
               "Report each failed line and continue")
      .AddFlag("--dry-run", arguments->dry_run,
               "Only parse the input, and print its records as JSON Lines")
      .AddTextList("--ignore-field", arguments->parse_options.ignored_fields,
                   "A key or column to ignore")
      .AddFlag("--allow-empty", arguments->allows_empty,
               "The input is complete, even if it is empty")
      .AddFlag("--allow-unterminated-row", arguments->parse_options.allow_unterminated_row,
               "The CSV input is complete, although it has no final newline")
      .AddInteger<uint32_t>("--threads", arguments->options.thread_count,
                            "The number of clients that create files", Presence::kOptional,
                            {1, 256});
}

}  // namespace ridgeway
