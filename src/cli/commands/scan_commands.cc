#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>

#include "admin/json_string.h"
#include "admin/output.h"
#include "admin/progress_bar.h"
#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "scan/export_writer.h"
#include "scan/name_pattern.h"
#include "scan/subtree_scan.h"
#include "transfer/entry_json.h"

namespace ridgeway {
namespace {

struct ScanArguments {
  std::string path = "/";
  ListOptions list;
  std::optional<std::string> cursor;  // Decoded.
  std::optional<uint32_t> server;
  std::string type;
  std::optional<std::string> name_pattern;
  bool long_format = false;
  bool null_terminated = false;
};

enum class ScanDepth : uint8_t { kChildren, kDescendants };

struct EntryPrinter {
  // Appends the output for one entry.
  absl::FunctionRef<void(std::string_view path, const Entry& entry, std::string& output)>
      format_entry;
  absl::FunctionRef<Status(std::string_view output)> write_output;
};

Status PrintChildren(Session& session, const ScanArguments& arguments,
                     const EntryPrinter& printer) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  RIDGEWAY_ASSIGN_OR_RETURN(top_entry, client->Lookup(arguments.path));
  std::string output;
  if (!top_entry.is_directory()) {
    printer.format_entry(path, top_entry, output);
    return printer.write_output(output);
  }
  for (const std::unique_ptr<Scan> scan = client->List(path, arguments.list);; output.clear()) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return Status();
    for (const auto& [name, entry] : page)
      printer.format_entry(JoinPath(path, name), entry, output);
    RIDGEWAY_RETURN_IF_ERROR(printer.write_output(output));
  }
}

// Prints the entries below `path`, or the entry itself if it is a file.
Status PrintDescendants(Session& session, const std::string& path, const pb::ScanFilter& filter,
                        const EntryPrinter& printer, bool includes_root_directory = false) {
  std::string output;
  const auto format_entry = [&](std::string_view directory, std::string_view name,
                                const Entry& entry) {
    printer.format_entry(JoinPath(directory, name), entry, output);
  };
  const auto write_output = [&] {
    Status status = printer.write_output(output);
    output.clear();
    return status;
  };
  return ScanSubtree(session, path, filter,
                     {format_entry, [](std::string_view, const WalkTotals&) {}, write_output,
                      includes_root_directory});
}

pb::ScanFilter MakeScanFilter(const ScanArguments& arguments,
                              const std::optional<NamePattern>& pattern) {
  pb::ScanFilter filter;
  if (!arguments.type.empty())
    arguments.type[0] == 'd' ? filter.set_omits_files(true) : filter.set_omits_directories(true);
  if (arguments.server) filter.set_server(*arguments.server);
  if (pattern) filter.set_name_substring(pattern->GetRequiredSubstring());
  return filter;
}

bool MatchesServer(const Entry& entry, std::optional<uint32_t> server) {
  return !server || std::ranges::count(entry.locations, *server, &Location::server) > 0;
}

// The letter of find(1).
char GetTypeLetter(const Entry& entry) {
  if (entry.is_directory()) return 'd';
  return entry.is_symlink() ? 'l' : 'f';
}

void AppendListingLine(const ScanArguments& arguments, std::string_view name, const Entry& entry,
                       std::string& output) {
  if (arguments.long_format) {
    output += fmt::format("{} {:>15} {} ", GetTypeLetter(entry) == 'f' ? '-' : GetTypeLetter(entry),
                          entry.size, FormatUtcTime(entry.mtime_ns / 1'000'000'000));
  }
  output += FormatName(name);
  if (arguments.long_format && entry.is_symlink())
    output += " -> " + FormatName(*entry.GetAttributes().link_target);
  output += arguments.null_terminated ? '\0' : '\n';
}

Status PrintListing(Session& session, const ScanArguments& arguments, ScanDepth depth) {
  const std::optional<NamePattern> pattern(arguments.name_pattern);
  bool is_empty = true;
  const auto format_entry = [&](std::string_view path, const Entry& entry, std::string& output) {
    if (!arguments.type.empty() && arguments.type[0] != GetTypeLetter(entry)) return;
    if (!MatchesServer(entry, arguments.server)) return;
    if (pattern && !pattern->Matches(GetBaseName(path))) return;
    if (session.json()) {
      output += std::exchange(is_empty, false) ? "[" : ",\n ";
      AppendEntryJson(path, entry, EntryDetail::kFull, output);
    } else {
      AppendListingLine(arguments, depth == ScanDepth::kChildren ? GetBaseName(path) : path, entry,
                        output);
    }
  };
  RIDGEWAY_RETURN_IF_ERROR(depth == ScanDepth::kChildren
                               ? PrintChildren(session, arguments, {format_entry, WriteOutput})
                               : PrintDescendants(session, arguments.path,
                                                  MakeScanFilter(arguments, pattern),
                                                  {format_entry, WriteOutput}));
  return session.PrintResult(is_empty ? "[]" : "]");
}

Status PrintPage(Session& session, const ScanArguments& arguments) {
  if (arguments.list.sort)
    return MakeArgumentError("--sort reads all children, so it takes no --cursor");
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  ListPageOptions options{
      .cursor = *arguments.cursor, .part = arguments.list.part, .prefix = arguments.list.prefix};
  if (arguments.list.limit != 0) options.limit = arguments.list.limit;
  RIDGEWAY_ASSIGN_OR_RETURN(page, client->ListPage(path, std::move(options)));
  std::vector<std::string> objects;
  std::string lines;
  for (const auto& [name, entry] : page.entries) {
    AppendEntryJson(JoinPath(path, name), entry, EntryDetail::kFull, objects.emplace_back());
    AppendListingLine(arguments, name, entry, lines);
  }
  const std::string cursor = absl::BytesToHexString(page.cursor);
  if (!session.json() && !cursor.empty()) PrintMessage("continue with --cursor " + cursor);
  return session.PrintResult(
      fmt::format(R"({{"entries": [{}], "cursor": {}}})", fmt::join(objects, ",\n "),
                  cursor.empty() ? "null" : FormatJsonString(cursor)),
      lines);
}

Status ParseCursor(const std::string& text, std::optional<std::string>& cursor) {
  const bool is_hexadecimal = !text.empty() && text.size() % 2 == 0 &&
                              text.find_first_not_of("0123456789abcdef") == text.npos;
  if (text != "start" && !is_hexadecimal) {
    return MakeArgumentError("{} is neither \"start\" nor a cursor that ls has printed",
                             QuoteExcerpt(text));
  }
  cursor = is_hexadecimal ? absl::HexStringToBytes(text) : "";
  return Status();
}

Status RunList(Session& session, const ScanArguments& arguments) {
  if (arguments.cursor) return PrintPage(session, arguments);
  return PrintListing(session, arguments, ScanDepth::kChildren);
}

Status RunFind(Session& session, const ScanArguments& arguments) {
  return PrintListing(session, arguments, ScanDepth::kDescendants);
}

Status RunExport(Session& session, const ScanArguments& arguments) {
  std::optional<ProgressBar> progress;
  if (isatty(STDOUT_FILENO) == 0) progress.emplace("export", 0);
  const Result<std::string> root_path =
      NormalizePath(arguments.path);  // The scan reports an error.
  ExportWriter writer;
  const auto format_entry = [&](std::string_view path, const Entry& entry, std::string& output) {
    // An import creates such a root by itself.
    if (entry.is_directory() && entry.attribute_block.empty() && path == *root_path) return;
    writer.FormatEntry(path, entry, output);
    if (progress) progress->AddEntries(1);
  };
  RIDGEWAY_RETURN_IF_ERROR(writer.Begin());
  if (const Status status = writer.RecordStartTime(session); !status.ok())
    return writer.Finish(arguments.path, status);
  const auto write_lines = [&](std::string_view lines) { return writer.WriteLines(lines); };
  return writer.Finish(arguments.path, PrintDescendants(session, arguments.path, /*filter=*/{},
                                                        {format_entry, write_lines},
                                                        /*includes_root_directory=*/true));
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
  add_listing("ls", "List a directory's children", RunList)
      .AddFlag("--sort", arguments->list.sort, "Order the names bytewise")
      .AddText("--prefix", arguments->list.prefix, "Only names that start with this text")
      .AddParsed(
          "--part", "INDEX/COUNT",
          [&part = arguments->list.part](const std::string& text) { return ParsePart(text, part); },
          "Only one of COUNT disjoint parts, from 0 to COUNT - 1")
      .AddParsed(
          "--cursor", "CURSOR",
          [&cursor = arguments->cursor](const std::string& text) {
            return ParseCursor(text, cursor);
          },
          "Print one page and the next cursor; 'start' for the first page")
      .AddInteger<uint64_t>("--limit", arguments->list.limit, "Print at most this many",
                            Presence::kOptional, {.minimum = 1});
  add_listing("find", "List everything below a directory", RunFind)
      .AddInteger<uint32_t>("--server", arguments->server,
                            "Only files with a location on this storage server, in the trash too")
      .AddText("--name", arguments->name_pattern, "Only names that match this shell pattern")
      .AddChoice("--type", arguments->type, {"file", "directory", "link", "f", "d", "l"},
                 "Only this type");
  add_command("export", "Print everything below a directory as JSON Lines", RunExport);
}

}  // namespace ridgeway
