#include "transfer/mirror.h"

#include <algorithm>
#include <map>
#include <set>

#include "admin/concurrent_calls.h"
#include "admin/interrupt.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "transfer/deferred_updates.h"

namespace ridgeway {
namespace {

// RunConcurrentCalls goes on after an error, so this many removals may follow one.
constexpr size_t kBatchEntryCount = 4096;
constexpr uint64_t kDefaultRemovalPercent = 10;
constexpr uint64_t kMinDefaultRemovalLimit = 100;

// A missing root has no entries. A root that goes during the walk is an error.
Status VisitEntries(Client& client, const std::string& root_path,
                    absl::FunctionRef<Status(NamedEntry&)> visit) {
  if (client.Lookup(root_path).code() == ErrorCode::kNotFound) return {};
  for (const std::unique_ptr<Scan> scan = client.Walk(root_path);;) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return {};
    for (NamedEntry& item : page) RIDGEWAY_RETURN_IF_ERROR(visit(item));
  }
}

// Removes all of `entries`, none of which is below another, and clears it.
Status RemoveEntries(Client& client, const InputIndex& input, std::vector<NamedEntry>& entries,
                     uint64_t& removed_count) {
  if (IsInterrupted()) return Status(ErrorCode::kUnavailable, "a signal has interrupted it");
  const auto remove = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    const auto& [path, entry] = entries[index];
    auto count_removal = [&removed_count, done = std::move(done)](const Status& status) {
      removed_count += status.ok();
      done(status.code() == ErrorCode::kNotFound ? Status() : status);
    };
    if (entry.is_directory()) return async_client.Rmdir(path, std::move(count_removal));
    const DeleteOptions options{.if_version = entry.version,
                                .kept_locations = input.FindLocations(entry.locations)};
    async_client.Delete(path, options, [count_removal](const Result<Entry>& deleted) {
      count_removal(deleted.status());
    });
  };
  Status status = RunConcurrentCalls(client, entries.size(), remove);
  entries.clear();
  return status;
}

// Matches existing files with the lines that have their locations, at most one with each line.
class LineMatcher {
 public:
  explicit LineMatcher(const InputIndex& input)
      : locations_(input.first_locations()), match_counts_(locations_.size()) {}

  bool HasLine(const Location& location) const {
    return FindLocationRange(locations_, location).second > 0;
  }

  // Returns false if each line that starts with `location` has a file already.
  bool MatchLine(const Location& location) {
    const auto [index, line_count] = FindLocationRange(locations_, location);
    if (line_count == 0 || match_counts_[index] == line_count) return false;
    ++match_counts_[index];
    return true;
  }

 private:
  const std::deque<Location>& locations_;
  std::vector<uint32_t> match_counts_;  // By the first index of a location.
};

// A directory is removed only while it is empty, so its version does not matter.
bool IsPlannedRemoval(const MirrorPlan& plan, const Entry& entry) {
  const auto planned = plan.obsolete_versions.find(entry.id);
  return planned != plan.obsolete_versions.end() &&
         (entry.is_directory() || planned->second == entry.version);
}

}  // namespace

Result<MirrorPlan> PlanMirror(Client& client, const std::string& root_path, const InputIndex& input,
                              bool is_proven_complete, std::optional<uint64_t> max_removal_count) {
  MirrorPlan plan;
  LineMatcher matcher(input);
  std::deque<Location> moved_locations;  // One of each obsolete file that a line may have taken.
  std::string first_obsolete_path;
  uint64_t entry_count = 0;
  const std::string temporary_directory = GetTemporaryOwnerDirectory(input);
  RIDGEWAY_RETURN_IF_ERROR(VisitEntries(client, root_path, [&](NamedEntry& item) {
    if (HasPathPrefix(item.name, temporary_directory)) return Status();
    ++entry_count;
    const std::vector<Location>& locations = item.entry.locations;
    const std::optional<EntryKind> kind = input.FindKind(item.name);
    if (kind == GetEntryKind(item.entry)) {
      // Without the mark, a second owner is the former file of a rename that was interrupted.
      if (!item.entry.is_shared()) return Status();
      for (const Location& location : locations) matcher.MatchLine(location);
      return Status();
    }
    if (!plan.obsolete_versions.emplace(item.entry.id, item.entry.version).second) return Status();
    if (first_obsolete_path.empty()) first_obsolete_path = item.name;
    const auto moved = std::ranges::find_if(
        locations, [&](const Location& location) { return matcher.HasLine(location); });
    if (moved != locations.end()) moved_locations.push_back(*moved);
    // The input has no path below such an entry, so none of them is below another.
    if (kind) plan.conflicts.push_back(std::move(item));
    return Status();
  }));
  uint64_t removal_count = plan.obsolete_versions.size();
  if (removal_count > 0 && !is_proven_complete) {
    return MakeArgumentError(
        "--mirror would remove {} entries, such as {}, and has changed nothing, because the input "
        "may be truncated; pass --expected-count with the number of records that its source "
        "reports, or use the unchanged output of 'ridgeway export'",
        removal_count, QuoteText(first_obsolete_path));
  }
  for (const Location& location : moved_locations) removal_count -= matcher.MatchLine(location);
  const uint64_t limit = max_removal_count.value_or(
      std::max(kMinDefaultRemovalLimit, entry_count * kDefaultRemovalPercent / 100));
  if (removal_count <= limit) return plan;
  return MakeArgumentError(
      "--mirror would remove {} of the {} entries below {}, which exceeds the limit of {}, and has "
      "changed nothing; if that is intended, pass --max-removals {}",
      removal_count, entry_count, QuoteText(root_path), limit, removal_count);
}

Status RenameConflictingEntries(Client& client, const MirrorPlan& plan) {
  const std::vector<NamedEntry>& conflicts = plan.conflicts;
  const auto rename = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    const auto& [path, entry] = conflicts[index];
    async_client.Rename(
        path, JoinPath(GetParentPath(path), fmt::format(".ridgeway-replaced-{}", entry.id)),
        {.if_version = entry.version},
        [done = std::move(done)](const auto& replaced) { done(replaced.status()); });
  };
  return RunConcurrentCalls(client, conflicts.size(), rename);
}

Status RemoveObsoleteEntries(Client& client, const std::string& root_path, const InputIndex& input,
                             const MirrorPlan& plan, uint64_t& removed_count) {
  std::vector<NamedEntry> files;
  uint64_t kept_count = 0;
  std::string first_kept_path;
  std::set<std::string, std::less<>> kept_ancestors;
  std::map<ptrdiff_t, std::vector<NamedEntry>, std::greater<>> directories_by_depth;
  RIDGEWAY_RETURN_IF_ERROR(VisitEntries(client, root_path, [&](NamedEntry& item) {
    if (input.FindKind(item.name)) return Status();
    if (!IsPlannedRemoval(plan, item.entry)) {
      if (kept_count++ == 0) first_kept_path = item.name;
      std::string_view path = GetParentPath(item.name);
      while (!IsRootPath(path) && kept_ancestors.emplace(path).second) path = GetParentPath(path);
      return Status();
    }
    (item.entry.is_directory() ? directories_by_depth[std::ranges::count(item.name, '/')] : files)
        .push_back(std::move(item));
    return files.size() < kBatchEntryCount ? Status()
                                           : RemoveEntries(client, input, files, removed_count);
  }));
  RIDGEWAY_RETURN_IF_ERROR(RemoveEntries(client, input, files, removed_count));
  for (auto& [depth, directories] : directories_by_depth) {
    std::erase_if(directories,
                  [&](const NamedEntry& item) { return kept_ancestors.contains(item.name); });
    RIDGEWAY_RETURN_IF_ERROR(RemoveEntries(client, input, directories, removed_count));
  }
  if (kept_count == 0) return {};
  return Status(
      ErrorCode::kVersionMismatch,
      fmt::format("--mirror has kept {} entries that the input lacks, such as {}, because "
                  "they were added or changed during the import",
                  kept_count, QuoteText(first_kept_path)));
}

}  // namespace ridgeway
