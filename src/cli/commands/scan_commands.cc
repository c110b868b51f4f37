#include <absl/functional/function_ref.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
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
#include "cli/transfer/entry_json.h"

namespace ridgeway {
namespace {

struct ScanArguments {
  std::string path = "/";
  ListOptions list;
  WalkOptions walk;
  std::string type;
  std::optional<std::string> name_pattern;
  std::optional<uint32_t> depth;
  bool human_readable = false;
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

// `directory` is the parent of the names that `scan` returns, or empty if those are paths.
Status PrintScan(Scan& scan, std::string_view directory, EntryFormatter format_entry) {
  for (std::string output;; output.clear()) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan.ReadPage());
    if (page.empty()) return Status();
    for (auto& [name, entry] : page) {
      if (!directory.empty()) name = JoinPath(directory, name);
      format_entry(name, entry, output);
    }
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(output));
  }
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

// Prints the files in the trash that were below `path`. Their data is needed as long as they can be
// restored.
Status PrintTrashedFiles(Client& client, std::string_view path, const WalkOptions& options,
                         EntryFormatter format_entry) {
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client.ListTrash());
  for (const std::string& root : FindTrashScanRoots(trees, path)) {
    const Status status = PrintScan(*client.Walk(root, options), "", format_entry);
    if (status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory)
      continue;
    RIDGEWAY_RETURN_IF_ERROR(status);
  }
  return Status();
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
  RIDGEWAY_RETURN_IF_ERROR(
      PrintScan(*scan, depth == ScanDepth::kChildren ? path : "", format_entry));
  if (!arguments.walk.server) return Status();
  return PrintTrashedFiles(*client, path, arguments.walk, format_entry);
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
    if (arguments.name_pattern &&
        fnmatch(arguments.name_pattern->c_str(), std::string(GetBaseName(path)).c_str(), 0) != 0) {
      return;
    }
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

struct DirectoryUsage {
  std::string path;
  size_t parent_index = 0;
  DiskUsage usage;
};

// A subdirectory that is removed or renamed meanwhile counts as empty.
Status IgnoreMissingSubdirectory(size_t index, const Status& status) {
  const bool is_missing =
      status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory;
  return index > 0 && is_missing ? Status() : status;
}

// Counts the children of `directories[index]`, and appends the subdirectories among them.
Status ExpandDirectory(Client& client, size_t index, std::vector<DirectoryUsage>& directories) {
  for (const std::unique_ptr<Scan> scan = client.List(directories[index].path);;) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return Status();
    for (const auto& [name, entry] : page) {
      DiskUsage& usage = directories[index].usage;
      ++(entry.is_directory() ? usage.directory_count : usage.file_count);
      usage.exact_size_bytes += entry.size;
      if (entry.is_directory())
        directories.push_back({JoinPath(directories[index].path, name), index});
    }
  }
}

// Returns `path`, and then each directory up to `depth` levels below it. Reads each entry once.
Result<std::vector<DirectoryUsage>> CountDirectories(Client& client, const std::string& path,
                                                     uint32_t depth) {
  std::vector<DirectoryUsage> directories = {{path}};
  size_t expanded_count = 0;
  for (; depth > 0 && expanded_count < directories.size(); --depth) {
    for (const size_t level_end = directories.size(); expanded_count < level_end;
         ++expanded_count) {
      RIDGEWAY_RETURN_IF_ERROR(IgnoreMissingSubdirectory(
          expanded_count, ExpandDirectory(client, expanded_count, directories)));
    }
  }
  const auto count_leaf = [&](AsyncClient& async_client, size_t leaf_index, StatusCallback done) {
    const size_t index = expanded_count + leaf_index;
    async_client.GetDiskUsage(
        directories[index].path,
        [&directories, index, done = std::move(done)](const Result<DiskUsage>& usage) {
          if (usage.ok()) directories[index].usage = *usage;
          done(IgnoreMissingSubdirectory(index, usage.status()));
        });
  };
  RIDGEWAY_RETURN_IF_ERROR(
      RunConcurrentCalls(client, directories.size() - expanded_count, count_leaf));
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
  for (const auto& [path, parent_index, usage] : directories) {
    objects.push_back(
        fmt::format(R"({{"path": {}, {}}})", FormatJsonString(path), FormatUsageFields(usage)));
    rows.push_back({arguments.human_readable ? FormatByteCount(usage.exact_size_bytes)
                                             : fmt::to_string(usage.exact_size_bytes),
                    fmt::to_string(usage.file_count), fmt::to_string(usage.directory_count),
                    QuoteIfNeeded(path)});
  }
  return session.PrintResult(fmt::format("[{}]", fmt::join(objects, ",\n ")), FormatTable(rows));
}

Status RunDiskUsage(Session& session, const ScanArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(entry, client->Lookup(arguments.path));
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  const std::vector<DirectoryUsage> file = {
      {path, 0, {.file_count = 1, .exact_size_bytes = entry.size}}};
  RIDGEWAY_ASSIGN_OR_RETURN(
      directories,
      entry.is_directory() ? CountDirectories(*client, path, arguments.depth.value_or(0)) : file);
  if (arguments.depth || (arguments.human_readable && !session.json())) {
    return PrintUsageTable(session, arguments, std::move(directories));
  }
  const DiskUsage& usage = directories.front().usage;
  return session.PrintResult(
      fmt::format("{{{}}}", FormatUsageFields(usage)),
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
                            "Only files with a location on this storage server, in the trash too")
      .AddText("--name", arguments->name_pattern, "Only names that match this shell pattern")
      .AddChoice("--type", arguments->type, {"file", "directory", "f", "d"}, "Only this type");
  add_command("du", "Count the files, directories and bytes below a directory", RunDiskUsage)
      .AddInteger<uint32_t>("-d,--depth", arguments->depth,
                            "Print each directory up to this many levels below it too")
      .AddFlag("-h,--human-readable", arguments->human_readable, "Print sizes with a unit");
  add_command("export", "Print everything below a directory as JSON Lines", RunExport);
}

}  // namespace ridgeway
