#include <absl/functional/function_ref.h>
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "cli/commands/commands.h"
#include "cli/concurrent_calls.h"
#include "cli/json_string.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "cli/scan/directory_change_detector.h"
#include "cli/scan/export_writer.h"
#include "cli/scan/name_pattern.h"
#include "cli/transfer/entry_json.h"
#include "client/blocking_driver.h"
#include "client/scans/list_filters.h"

namespace ridgeway {
namespace {

struct ScanArguments {
  std::string path = "/";
  ListOptions list;
  std::optional<std::string> cursor;  // Decoded.
  WalkOptions walk;
  std::string type;
  std::optional<std::string> name_pattern;
  std::optional<uint32_t> depth;
  bool human_readable = false;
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

bool MatchesServer(const Entry& entry, std::optional<uint32_t> server) {
  return !server || std::ranges::count(entry.locations, *server, &Location::server) > 0;
}

// The pages have absolute paths.
Status VisitPages(Client& client, std::string_view path, const ScanRequest& request,
                  absl::FunctionRef<Status(const EntryPage&)> visit_page) {
  std::unique_ptr<AsyncScan> scan;
  client.driver().RunExclusively(
      [&](AsyncClient& async_client) { scan = CreateScan(async_client.core(), path, request); });
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(page,
                              client.driver().Await<Result<EntryPage>>(
                                  [&](AsyncClient&, const auto& done) { scan->ReadPage(done); }));
    if (page.empty()) return Status();
    if (request.operation == Operation::kList) {
      for (NamedEntry& child : page) child.name = JoinPath(path, child.name);
    }
    RIDGEWAY_RETURN_IF_ERROR(visit_page(page));
  }
}

Status PrintScan(Client& client, std::string_view path, const ScanRequest& request,
                 const EntryPrinter& printer) {
  std::string output;
  return VisitPages(client, path, request, [&](const EntryPage& page) {
    output.clear();
    for (const NamedEntry& item : page) printer.format_entry(item.name, item.entry, output);
    return printer.write_output(output);
  });
}

Status PrintChildren(std::string_view path, const EntryPage& children,
                     const EntryPrinter& printer) {
  std::string output;
  for (const auto& [name, entry] : children)
    printer.format_entry(JoinPath(path, name), entry, output);
  return printer.write_output(output);
}

// Returns the directories in the trash that hold what was below `path`.
std::set<std::string> FindTrashScanRoots(const std::vector<TrashedTree>& trees,
                                         std::string_view path) {
  std::set<std::string> roots;
  for (const TrashedTree& tree : trees) {
    if (IsRootPath(path)) {
      // One walk covers all trees of a shard.
      roots.emplace(ParseTrashPath(tree.trash_path).value().root_path);
    } else if (HasPathPrefix(path, tree.path)) {
      roots.insert(JoinPath(tree.trash_path, GetRelativePath(path, tree.path)));
    } else if (HasPathPrefix(tree.path, path)) {
      roots.insert(tree.trash_path);
    }
  }
  return roots;
}

// The data of a file in the trash is needed as long as it can be restored.
Status ScanTrash(Client& client, std::string_view path,
                 absl::FunctionRef<Status(const std::string& root)> scan_root) {
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client.ListTrash());
  for (const std::string& root : FindTrashScanRoots(trees, path)) {
    RIDGEWAY_RETURN_IF_ERROR(IgnoreMissingDirectory(scan_root(root)));
  }
  return Status();
}

Status PrintFile(std::string_view path, const Entry& file, std::optional<uint32_t> server,
                 const EntryPrinter& printer) {
  std::string output;
  if (MatchesServer(file, server)) printer.format_entry(path, file, output);
  return printer.write_output(output);
}

// Prints the files at or below `path` that have a location on `server`, and those in the trash that
// were there. `top_entry` is the result of the lookup of `path`.
Status PrintFilesOnServer(Client& client, const std::string& path, const Result<Entry>& top_entry,
                          uint32_t server, DirectoryChangeDetector& detector,
                          const EntryPrinter& printer) {
  RIDGEWAY_RETURN_IF_ERROR(IgnoreMissingDirectory(top_entry.status()));
  RIDGEWAY_RETURN_IF_ERROR(ScanTrash(client, path, [&](const std::string& root) {
    return detector.RecordDirectories(client, root, /*root_id=*/0);
  }));
  const auto print_tree = [&](const std::string& root, EntryId root_id) {
    return PrintScan(client, root,
                     {.filter = WalkFilter::kDirectoriesAndFilesOnServer,
                      .server = server,
                      .root_id = root_id,
                      .observer = &detector},
                     printer);
  };
  if (top_entry.ok() && top_entry->is_directory()) {
    RIDGEWAY_RETURN_IF_ERROR(detector.RecordDirectories(client, path, top_entry->id));
    RIDGEWAY_RETURN_IF_ERROR(print_tree(path, top_entry->id));
  } else if (top_entry.ok()) {
    RIDGEWAY_RETURN_IF_ERROR(PrintFile(path, *top_entry, server, printer));
  }
  bool is_in_trash = false;
  RIDGEWAY_RETURN_IF_ERROR(ScanTrash(client, path, [&](const std::string& root) -> Status {
    Status status = print_tree(root, /*root_id=*/0);
    if (status.code() == ErrorCode::kNotDirectory) {
      RIDGEWAY_ASSIGN_OR_RETURN(file, client.Lookup(root));
      status = PrintFile(root, file, server, printer);
    }
    is_in_trash |= status.ok();
    return status;
  }));
  return is_in_trash ? Status() : top_entry.status();
}

// Prints the entries below the path of `arguments`, or the entry itself if it is a file.
Status PrintEntries(Session& session, const ScanArguments& arguments, ScanDepth depth,
                    DirectoryChangeDetector& detector, const EntryPrinter& printer) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  const Result<Entry> top_entry = client->Lookup(arguments.path);
  if (const std::optional<uint32_t> server = arguments.walk.server) {
    return PrintFilesOnServer(*client, path, top_entry, *server, detector, printer);
  }
  RIDGEWAY_RETURN_IF_ERROR(top_entry.status());
  if (!top_entry->is_directory()) return PrintFile(path, *top_entry, std::nullopt, printer);
  if (depth == ScanDepth::kChildren) {
    for (const std::unique_ptr<Scan> scan = client->List(path, arguments.list);;) {
      RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
      if (page.empty()) return Status();
      RIDGEWAY_RETURN_IF_ERROR(PrintChildren(path, page, printer));
    }
  }
  RIDGEWAY_RETURN_IF_ERROR(printer.write_output({}));
  RIDGEWAY_RETURN_IF_ERROR(detector.RecordDirectories(*client, path, top_entry->id));
  return PrintScan(*client, path, {.root_id = top_entry->id, .observer = &detector}, printer);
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
    if (pattern && !pattern->Matches(GetBaseName(path))) return;
    if (session.json()) {
      output += std::exchange(is_empty, false) ? "[" : ",\n ";
      AppendEntryJson(path, entry, EntryDetail::kFull, output);
    } else {
      AppendListingLine(arguments, depth == ScanDepth::kChildren ? GetBaseName(path) : path, entry,
                        output);
    }
  };
  DirectoryChangeDetector detector;
  RIDGEWAY_RETURN_IF_ERROR(
      PrintEntries(session, arguments, depth, detector, {format_entry, WriteOutput}));
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(is_empty ? "[]" : "]"));
  return detector.ReportChanges();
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

Status ParsePart(std::string_view text, ListPart& part) {
  const size_t slash = text.find('/');
  if (slash == text.npos) return MakeArgumentError("{} is not INDEX/COUNT", QuoteExcerpt(text));
  RIDGEWAY_ASSIGN_OR_RETURN(index, ParseInteger<uint32_t>("INDEX", text.substr(0, slash)));
  RIDGEWAY_ASSIGN_OR_RETURN(count, ParseInteger<uint32_t>("COUNT", text.substr(slash + 1)));
  part = {index, count};
  return GetListedHashes(part, /*name_prefix=*/"").status();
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
  const auto format_entry = [&](std::string_view path, const Entry& entry, std::string& output) {
    AppendEntryJson(path, entry, EntryDetail::kImportable, output);
    output += '\n';
    if (progress) progress->AddEntries(1);
  };
  ExportWriter writer;
  RIDGEWAY_RETURN_IF_ERROR(writer.Begin());
  const auto write_lines = [&](std::string_view lines) { return writer.WriteLines(lines); };
  DirectoryChangeDetector detector;
  const Status status = PrintEntries(session, arguments, ScanDepth::kDescendants, detector,
                                     {format_entry, write_lines});
  return writer.Finish(arguments.path, status.ok() ? detector.ReportChanges() : status);
}

struct DirectoryUsage {
  std::string path;
  EntryId id = 0;
  size_t parent_index = 0;
  DiskUsage usage;
};

// Counts the children of `directories[index]`, and appends the subdirectories among them.
Status ExpandDirectory(Client& client, size_t index, DirectoryChangeDetector& detector,
                       std::vector<DirectoryUsage>& directories) {
  const auto count_entry = [&](std::string_view path, const Entry& entry) {
    DiskUsage& usage = directories[index].usage;
    ++(entry.is_directory() ? usage.directory_count : usage.file_count);
    usage.exact_size_bytes += entry.size;
    if (entry.is_directory()) directories.push_back({std::string(path), entry.id, index});
  };
  const DirectoryUsage directory = directories[index];
  return VisitPages(client, directory.path,
                    {.operation = Operation::kList, .root_id = directory.id, .observer = &detector},
                    [&](const EntryPage& page) {
                      for (const auto& [path, entry] : page) count_entry(path, entry);
                      return Status();
                    });
}

// Returns `path`, and then each directory up to `depth` levels below it.
Result<std::vector<DirectoryUsage>> CountDirectories(Client& client, const std::string& path,
                                                     EntryId id, uint32_t depth,
                                                     DirectoryChangeDetector& detector) {
  RIDGEWAY_RETURN_IF_ERROR(detector.RecordDirectories(client, path, id));
  std::vector<DirectoryUsage> directories = {{path, id}};
  bool is_any_missing = false;
  const auto ignore_missing_subdirectory = [&](size_t index, const Status& status) {
    is_any_missing |= !status.ok();
    return index > 0 ? IgnoreMissingDirectory(status) : status;
  };
  size_t expanded_count = 0;
  for (; depth > 0 && expanded_count < directories.size(); --depth) {
    for (const size_t level_end = directories.size(); expanded_count < level_end;
         ++expanded_count) {
      RIDGEWAY_RETURN_IF_ERROR(ignore_missing_subdirectory(
          expanded_count, ExpandDirectory(client, expanded_count, detector, directories)));
    }
  }
  const auto count_leaf = [&](AsyncClient& async_client, size_t leaf_index, StatusCallback done) {
    const size_t index = expanded_count + leaf_index;
    CountDiskUsage(async_client.core(), directories[index].path,
                   {.filter = WalkFilter::kDirectories,
                    .root_id = directories[index].id,
                    .observer = &detector},
                   [&, index, done = std::move(done)](const Result<DiskUsage>& usage) {
                     if (usage.ok()) directories[index].usage = *usage;
                     done(ignore_missing_subdirectory(index, usage.status()));
                   });
  };
  RIDGEWAY_RETURN_IF_ERROR(
      RunConcurrentCalls(client, directories.size() - expanded_count, count_leaf));
  if (is_any_missing) RIDGEWAY_RETURN_IF_ERROR(client.Lookup(path).status());
  for (size_t index = directories.size() - 1; index > 0; --index) {
    const DiskUsage& usage = directories[index].usage;
    DiskUsage& parent_usage = directories[directories[index].parent_index].usage;
    parent_usage.file_count += usage.file_count;
    parent_usage.directory_count += usage.directory_count;
    parent_usage.exact_size_bytes += usage.exact_size_bytes;
  }
  return directories;
}

std::string FormatUsageFields(const DiskUsage& usage) {
  return fmt::format(R"("size_bytes": {}, "file_count": {}, "directory_count": {})",
                     usage.exact_size_bytes, usage.file_count, usage.directory_count);
}

Status PrintUsageTable(const Session& session, const ScanArguments& arguments,
                       std::vector<DirectoryUsage> directories) {
  std::ranges::sort(directories, {}, &DirectoryUsage::path);
  std::vector<std::string> objects;
  std::vector<std::vector<std::string>> rows = {{"SIZE", "FILES", "DIRECTORIES", "PATH"}};
  for (const auto& [path, id, parent_index, usage] : directories) {
    objects.push_back(
        fmt::format(R"({{"path": {}, {}}})", FormatJsonString(path), FormatUsageFields(usage)));
    rows.push_back({arguments.human_readable ? FormatByteCount(usage.exact_size_bytes)
                                             : fmt::to_string(usage.exact_size_bytes),
                    fmt::to_string(usage.file_count), fmt::to_string(usage.directory_count),
                    FormatName(path)});
  }
  return session.PrintResult(fmt::format("[{}]", fmt::join(objects, ",\n ")), FormatTable(rows));
}

Status RunDiskUsage(Session& session, const ScanArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(entry, client->Lookup(arguments.path));
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  const std::vector<DirectoryUsage> file = {
      {path, entry.id, 0, {.file_count = 1, .exact_size_bytes = entry.size}}};
  DirectoryChangeDetector detector;
  RIDGEWAY_ASSIGN_OR_RETURN(
      directories, entry.is_directory() ? CountDirectories(*client, path, entry.id,
                                                           arguments.depth.value_or(0), detector)
                                        : file);
  if (arguments.depth || (arguments.human_readable && !session.json())) {
    RIDGEWAY_RETURN_IF_ERROR(PrintUsageTable(session, arguments, std::move(directories)));
    return detector.ReportChanges();
  }
  const DiskUsage& usage = directories.front().usage;
  RIDGEWAY_RETURN_IF_ERROR(session.PrintResult(
      fmt::format("{{{}}}", FormatUsageFields(usage)),
      fmt::format("{} bytes ({}) in {} files and {} directories\n", usage.exact_size_bytes,
                  FormatByteCount(usage.exact_size_bytes), usage.file_count,
                  usage.directory_count)));
  return detector.ReportChanges();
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
      .AddInteger<uint32_t>("--server", arguments->walk.server,
                            "Only files with a location on this storage server, in the trash too")
      .AddText("--name", arguments->name_pattern, "Only names that match this shell pattern")
      .AddChoice("--type", arguments->type, {"file", "directory", "link", "f", "d", "l"},
                 "Only this type");
  add_command("du", "Count the files, directories and bytes below a directory", RunDiskUsage)
      .AddInteger<uint32_t>("-d,--depth", arguments->depth,
                            "Print each directory up to this many levels below it too")
      .AddFlag("-h,--human-readable", arguments->human_readable, "Print sizes with a unit");
  add_command("export", "Print everything below a directory as JSON Lines", RunExport);
}

}  // namespace ridgeway
