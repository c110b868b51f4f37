#include <absl/functional/function_ref.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "cli/transfer/entry_json.h"

namespace ridgeway {
namespace {

struct ScanArguments {
  std::string path = "/";
  ListOptions list;
  WalkOptions walk;
  std::string type;
  bool long_format = false;
  bool null_terminated = false;
};

enum class ScanDepth : uint8_t { kChildren, kDescendants };

// Appends the output for one entry.
using EntryFormatter =
    absl::FunctionRef<void(std::string_view path, const Entry& entry, std::string& output)>;

bool MatchesServer(const Entry& entry, std::optional<uint32_t> server) {
  return !server || std::ranges::count(entry.locations, *server, &Location::server) > 0;
}

// Prints the entries below the path of `arguments`, or the entry itself if it is a file.
Status PrintEntries(Session& session, const ScanArguments& arguments, ScanDepth depth,
                    EntryFormatter format_entry) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  RIDGEWAY_ASSIGN_OR_RETURN(top_entry, client->Lookup(arguments.path));
  std::string output;
  if (!top_entry.is_directory()) {
    if (MatchesServer(top_entry, arguments.walk.server)) format_entry(path, top_entry, output);
    return WriteOutput(output);
  }
  const std::unique_ptr<Scan> scan = depth == ScanDepth::kChildren
                                         ? client->List(path, arguments.list)
                                         : client->Walk(path, arguments.walk);
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return Status();
    output.clear();
    for (auto& [name, entry] : page) {
      if (depth == ScanDepth::kChildren) name = JoinPath(path, name);
      format_entry(name, entry, output);
    }
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(output));
  }
}

void AppendListingLine(const ScanArguments& arguments, std::string_view name, const Entry& entry,
                       std::string& output) {
  if (arguments.long_format) {
    output += fmt::format("{} {:>15} {} ", entry.is_directory() ? 'd' : '-', entry.size,
                          FormatUtcTime(entry.mtime_ns / 1'000'000'000));
  }
  output += FormatName(name);
  output += arguments.null_terminated ? '\0' : '\n';
}

Status PrintListing(Session& session, const ScanArguments& arguments, ScanDepth depth) {
  bool is_empty = true;
  const auto format_entry = [&](std::string_view path, const Entry& entry, std::string& output) {
    if (!arguments.type.empty() && arguments.type.starts_with('d') != entry.is_directory()) return;
    if (session.json()) {
      output += std::exchange(is_empty, false) ? "[" : ",\n ";
      AppendEntryJson(path, entry, EntryDetail::kFull, output);
    } else {
      AppendListingLine(arguments, depth == ScanDepth::kChildren ? GetBaseName(path) : path, entry,
                        output);
    }
  };
  RIDGEWAY_RETURN_IF_ERROR(PrintEntries(session, arguments, depth, format_entry));
  return session.PrintResult(is_empty ? "[]" : "]");
}

Status RunList(Session& session, const ScanArguments& arguments) {
  return PrintListing(session, arguments, ScanDepth::kChildren);
}

Status RunFind(Session& session, const ScanArguments& arguments) {
  return PrintListing(session, arguments, ScanDepth::kDescendants);
}

Status RunExport(Session& session, const ScanArguments& arguments) {
  std::optional<ProgressBar> progress;
  if (isatty(STDOUT_FILENO) == 0) progress.emplace("export", 0);
  return PrintEntries(session, arguments, ScanDepth::kDescendants,
                      [&](std::string_view path, const Entry& entry, std::string& output) {
                        AppendEntryJson(path, entry, EntryDetail::kImportable, output);
                        output += '\n';
                        if (progress) progress->AddEntries(1);
                      });
}

Status RunDiskUsage(Session& session, const ScanArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(entry, client->Lookup(arguments.path));
  RIDGEWAY_ASSIGN_OR_RETURN(
      usage, entry.is_directory() ? client->GetDiskUsage(arguments.path)
                                  : DiskUsage({.file_count = 1, .exact_size_bytes = entry.size}));
  return session.PrintResult(
      fmt::format(R"({{"size_bytes": {}, "file_count": {}, "directory_count": {}}})",
                  usage.exact_size_bytes, usage.file_count, usage.directory_count),
      fmt::format("{} bytes ({}) in {} files and {} directories\n", usage.exact_size_bytes,
                  FormatByteCount(usage.exact_size_bytes), usage.file_count,
                  usage.directory_count));
}

}  // namespace

void AddScanCommands(Command& root) {
  const auto arguments = std::make_shared<ScanArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    return root.AddCommand(name, description, arguments, run)
        .AddText("path", arguments->path, "An absolute path; default: /");
  };
  const auto add_listing = [&](const std::string& name, const std::string& description, auto run) {
    return add_command(name, description, run)
        .AddFlag("-l,--long", arguments->long_format, "Print the type, size and time too")
        .AddFlag("-0,--null", arguments->null_terminated, "End each line with NUL");
  };
  add_listing("ls", "List a directory's children, in no particular order", RunList)
      .AddInteger<uint64_t>("--limit", arguments->list.limit, "Print at most this many",
                            Presence::kOptional, {.minimum = 1});
  add_listing("find", "List everything below a directory", RunFind)
      .AddInteger<uint32_t>("--server", arguments->walk.server,
                            "Only files with a location on this storage server")
      .AddChoice("--type", arguments->type, {"file", "directory", "f", "d"}, "Only this type");
  add_command("du", "Count the files, directories and bytes below a directory", RunDiskUsage);
  add_command("export", "Print everything below a directory as JSON Lines", RunExport);
}

}  // namespace ridgeway
