#include <fmt/ranges.h>

#include <map>

#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "scan/subtree_scan.h"

namespace ridgeway {
namespace {

struct DiskUsageArguments {
  std::string path = "/";
  std::optional<uint32_t> depth;
  bool human_readable = false;
};

using UsageByPath = std::map<std::string, WalkTotals, std::less<>>;

void AddTotals(const WalkTotals& addend, WalkTotals& sum) {
  sum.file_count += addend.file_count;
  sum.directory_count += addend.directory_count;
  sum.size_bytes += addend.size_bytes;
}

// Returns the ancestor of `path` that is `depth` levels below `root_path`, or `path` if that is
// higher.
std::string_view TruncatePath(std::string_view path, std::string_view root_path, uint32_t depth) {
  size_t size = root_path.size();
  for (; depth > 0 && size < path.size(); --depth)
    size = std::min(path.find('/', size + 1), path.size());
  return path.substr(0, size);
}

// Returns the path of `arguments`, and each directory down to its depth.
Result<UsageByPath> CountDirectories(Session& session, const DiskUsageArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(normalized_path, NormalizePath(arguments.path));
  const std::string& root_path = normalized_path;
  const uint32_t depth = arguments.depth.value_or(0);
  UsageByPath usages = {{root_path, {}}};
  const auto get_usage = [&](std::string_view path) -> WalkTotals& {
    return usages[std::string(TruncatePath(path, root_path, depth))];
  };
  const auto add_entry = [&](std::string_view directory, std::string_view name,
                             const Entry& entry) {
    AddToWalkTotals(entry, get_usage(directory.size() < root_path.size() ? root_path : directory));
    if (entry.is_directory()) get_usage(JoinPath(directory, name));
  };
  const auto add_totals = [&](std::string_view directory, const WalkTotals& totals) {
    AddTotals(totals, get_usage(directory));
  };
  pb::ScanFilter filter;
  filter.set_sum_depth(depth);
  RIDGEWAY_RETURN_IF_ERROR(ScanSubtree(session, arguments.path, filter,
                                       {add_entry, add_totals, [] { return Status(); }}));
  for (auto item = usages.rbegin(); item->first != root_path; ++item)
    AddTotals(item->second, get_usage(GetParentPath(item->first)));
  return usages;
}

std::string FormatUsageFields(const WalkTotals& usage) {
  return fmt::format(R"("size_bytes": {}, "file_count": {}, "directory_count": {})",
                     usage.size_bytes, usage.file_count, usage.directory_count);
}

Status PrintUsageTable(const Session& session, const DiskUsageArguments& arguments,
                       const UsageByPath& usages) {
  std::vector<std::string> objects;
  std::vector<std::vector<std::string>> rows = {{"SIZE", "FILES", "DIRECTORIES", "PATH"}};
  for (const auto& [path, usage] : usages) {
    if (session.json()) {
      objects.push_back(
          fmt::format(R"({{"path": {}, {}}})", FormatJsonString(path), FormatUsageFields(usage)));
      continue;
    }
    rows.push_back({arguments.human_readable ? FormatByteCount(usage.size_bytes)
                                             : fmt::to_string(usage.size_bytes),
                    fmt::to_string(usage.file_count), fmt::to_string(usage.directory_count),
                    FormatName(path)});
  }
  return session.PrintResult(fmt::format("[{}]", fmt::join(objects, ",\n ")), FormatTable(rows));
}

Status RunDiskUsage(Session& session, const DiskUsageArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(usages, CountDirectories(session, arguments));
  if (arguments.depth || (arguments.human_readable && !session.json()))
    return PrintUsageTable(session, arguments, usages);
  const WalkTotals& usage = usages.begin()->second;
  return session.PrintResult(
      fmt::format("{{{}}}", FormatUsageFields(usage)),
      fmt::format("{} bytes ({}) in {} files and {} directories\n", usage.size_bytes,
                  FormatByteCount(usage.size_bytes), usage.file_count, usage.directory_count));
}

}  // namespace

void AddDiskUsageCommand(Command& root) {
  const auto arguments = std::make_shared<DiskUsageArguments>();
  root.AddCommand("du", "Count the files, directories and bytes below a directory", arguments,
                  RunDiskUsage)
      .AddText("path", arguments->path, "An absolute path; default: /")
      .AddInteger<uint32_t>("-d,--depth", arguments->depth,
                            "Print each directory up to this many levels below it too")
      .AddFlag("-h,--human-readable", arguments->human_readable, "Print sizes with a unit");
}

}  // namespace ridgeway
