#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/transfer/entry_json.h"
#include "cli/transfer/import_source.h"
#include "cli/transfer/import_tracker.h"
#include "cli/transfer/importer.h"

namespace ridgeway {
namespace {

struct ImportArguments {
  std::string file_path;
  ParseOptions parse_options;
  ImportOptions options;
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

Status RunImport(Session& session, const ImportArguments& arguments) {
  ParseOptions parse_options = arguments.parse_options;
  parse_options.is_update = arguments.options.update;
  RIDGEWAY_ASSIGN_OR_RETURN(source, ImportSource::Open(arguments.file_path, parse_options));
  if (arguments.dry_run) {
    RIDGEWAY_RETURN_IF_ERROR(PrintRecords(*source, arguments.options.keep_going));
    return CheckInputIsNotEmpty(*source, arguments);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  config.allow_long_paths = true;
  RIDGEWAY_ASSIGN_OR_RETURN(summary, ImportEntries(config, *source, arguments.options));
  if (summary.status.ok()) RIDGEWAY_RETURN_IF_ERROR(CheckInputIsNotEmpty(*source, arguments));
  const uint64_t entry_count = summary.created_file_count + summary.updated_file_count +
                               summary.existing_file_count + summary.directory_count;
  const std::string updates =
      arguments.options.update ? fmt::format("{} updated files, ", summary.updated_file_count) : "";
  PrintMessage(fmt::format(
      "imported {} entries in {:.1f} s: {}{} new files, {} existing files, {} directories",
      entry_count, summary.elapsed_s, updates, summary.created_file_count,
      summary.existing_file_count, summary.directory_count));
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(
      fmt::format(R"({{"entry_count": {}, "created_file_count": {}, "existing_file_count": {}, )"
                  R"("updated_file_count": {}, "directory_count": {}, "elapsed_s": {:.3f}}})",
                  entry_count, summary.created_file_count, summary.existing_file_count,
                  summary.updated_file_count, summary.directory_count, summary.elapsed_s)));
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
