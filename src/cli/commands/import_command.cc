#include <chrono>

#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "transfer/entry_json.h"
#include "transfer/forgotten_deliveries.h"
#include "transfer/import_guard.h"
#include "transfer/import_source.h"
#include "transfer/import_tracker.h"
#include "transfer/importer.h"
#include "transfer/location_states.h"
#include "transfer/mirror.h"
#include "transfer/read_only_guard.h"
#include "transfer/trash_check.h"

namespace ridgeway {
namespace {

struct ImportArguments {
  std::string file_path;
  ParseOptions parse_options;
  ImportOptions options;
  std::optional<std::string> mirror_path;
  std::optional<uint64_t> max_removal_count;
  std::optional<uint64_t> expected_record_count;
  bool accepts_freed_data = false;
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

// `source` is at its end.
Status CheckInputIsComplete(const InputIndex& input, const ImportSource& source,
                            std::optional<uint64_t> expected_count) {
  RIDGEWAY_RETURN_IF_ERROR(input.status());
  if (expected_count && input.record_count() != *expected_count) {
    return MakeArgumentError("the input has {} records instead of {}", input.record_count(),
                             *expected_count);
  }
  if (expected_count || !source.IsTruncatedExport()) return Status();
  return MakeArgumentError(
      "the input is from 'ridgeway export', but lacks its last line; if you have removed that line "
      "on purpose, pass --expected-count with the number of records that you expect");
}

Status CheckMirrorInput(const InputIndex& input, const ImportSource& source,
                        const ImportArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("--mirror needs a complete input, and has changed nothing",
                 CheckInputIsComplete(input, source, arguments.expected_record_count)));
  if (input.has_paths() || arguments.allows_empty) return Status();
  return MakeArgumentError(
      "the input has no path at or below {}, so --mirror would remove all that is there; if that "
      "is intended, pass --allow-empty",
      QuoteText(*arguments.mirror_path));
}

// For --update, --mirror and the garbage guard, which must know the whole input before a write.
Result<ImportSummary> ImportIndexedInput(Session& session, const ClientConfig& config,
                                         ImportSource& source, const ImportArguments& arguments,
                                         GuardKind guard, uint64_t& removed_count) {
  std::optional<std::string> mirror_path;
  if (arguments.mirror_path) {
    RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(*arguments.mirror_path));
    mirror_path = std::move(path);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(first_pass, source.Reopen());
  const InputIndex input = InputIndex::Build(*first_pass, mirror_path);
  ImportOptions options = arguments.options;
  options.update |= mirror_path.has_value();
  options.removes_absent_attributes = mirror_path.has_value();
  LocationStates locations(input);
  options.locations = &locations;
  if (!mirror_path && (guard == GuardKind::kNone || !input.has_locations()))
    return ImportEntries(config, source, options);

  RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config));
  Result<MirrorPlan> plan = MirrorPlan();
  if (mirror_path) {
    RIDGEWAY_RETURN_IF_ERROR(CheckMirrorInput(input, *first_pass, arguments));
    const bool is_proven_complete =
        arguments.expected_record_count.has_value() || first_pass->IsCompleteExport();
    plan =
        PlanMirror(*client, *mirror_path, input, is_proven_complete, arguments.max_removal_count);
    RIDGEWAY_RETURN_IF_ERROR(plan.status());
  } else {
    RIDGEWAY_RETURN_IF_ERROR(
        CheckTrashHasNoLocation(session, locations, guard == GuardKind::kReadOnly));
  }
  std::optional<ImportSummary> summary;
  const auto write_entries = [&](ImportOptions guarded_options) -> Status {
    if (!arguments.accepts_freed_data) {
      RIDGEWAY_ASSIGN_OR_RETURN(
          time_ns, FindForgottenReleaseTimeNs(session, source, first_pass->HasExportLines(),
                                              guard == GuardKind::kReadOnly));
      guarded_options.forgotten_release_time_ns = time_ns;
      guarded_options.input_time_ns =
          source.mtime_ns().value_or(std::chrono::system_clock::now().time_since_epoch() / 1ns);
      guarded_options.is_recent_input = source.is_recent();
      guarded_options.has_export_lines = first_pass->HasExportLines();
    }
    RIDGEWAY_RETURN_IF_ERROR(RenameConflictingEntries(*client, *plan));
    RIDGEWAY_ASSIGN_OR_RETURN(imported, ImportEntries(config, source, guarded_options));
    summary = std::move(imported);
    if (summary->status.ok() && source.consumed_bytes() != first_pass->consumed_bytes()) {
      summary->status = MakeArgumentError("the input has changed during the import");
    }
    if (!mirror_path) {
      Status ending = CheckNoImportedFileHasTrashedLocation(session, input, source,
                                                            guard == GuardKind::kReadOnly);
      if (summary->status.ok()) return ending;
      if (!ending.ok()) PrintMessage(ending.ToString());
      return summary->status;
    }
    RIDGEWAY_RETURN_IF_ERROR(AddContext("--mirror has removed nothing", summary->status));
    return RemoveObsoleteEntries(*client, *mirror_path, input, *plan, removed_count);
  };
  Status status =
      guard == GuardKind::kReadOnly
          ? RunUnderReadOnlyGuard(session, input, source, arguments.accepts_freed_data, options,
                                  write_entries)
          : RunUnderGarbageGuard(session, input, {mirror_path, arguments.accepts_freed_data},
                                 options, write_entries);
  if (!summary) return status;
  summary->status = std::move(status);
  return *std::move(summary);
}

Status RunImport(Session& session, const ImportArguments& arguments) {
  if (arguments.max_removal_count && !arguments.mirror_path)
    return MakeArgumentError("--max-removals requires --mirror");
  if (arguments.expected_record_count && !arguments.mirror_path)
    return MakeArgumentError("--expected-count requires --mirror");
  ParseOptions parse_options = arguments.parse_options;
  parse_options.is_update = arguments.options.update || arguments.mirror_path;
  RIDGEWAY_ASSIGN_OR_RETURN(source, ImportSource::Open(arguments.file_path, parse_options));
  if (arguments.dry_run) {
    RIDGEWAY_RETURN_IF_ERROR(PrintRecords(*source, arguments.options.keep_going));
    return CheckInputIsNotEmpty(*source, arguments);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  config.allow_long_paths = true;
  RIDGEWAY_ASSIGN_OR_RETURN(
      guard, arguments.mirror_path ? GuardKind::kSuspension : ChooseGarbageGuard(session));
  const bool needs_index = guard != GuardKind::kNone || parse_options.is_update;
  if (needs_index) {
    RIDGEWAY_ASSIGN_OR_RETURN(copy,
                              ImportSource::MakeRereadable(std::move(source), arguments.file_path));
    source = std::move(copy);
  }
  uint64_t removed_count = 0;
  RIDGEWAY_ASSIGN_OR_RETURN(
      summary, needs_index
                   ? ImportIndexedInput(session, config, *source, arguments, guard, removed_count)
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
      .AddInteger<uint64_t>("--expected-count", arguments->expected_record_count,
                            "The source's number of records; --mirror needs it to remove entries")
      .AddFlag("--accept-freed-data", arguments->accepts_freed_data,
               "Accept locations that the garbage queue has delivered")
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
