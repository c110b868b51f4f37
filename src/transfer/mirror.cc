#include "transfer/mirror.h"

#include <algorithm>
#include <map>

#include "admin/concurrent_calls.h"
#include "admin/interrupt.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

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

}  // namespace

Result<std::vector<NamedEntry>> PlanMirror(Client& client, const std::string& root_path,
                                           const InputIndex& input,
                                           std::optional<uint64_t> max_removal_count) {
  // The input has no path below such an entry, so none of them is below another.
  std::vector<NamedEntry> conflicts;
  uint64_t entry_count = 0;
  uint64_t removal_count = 0;
  RIDGEWAY_RETURN_IF_ERROR(VisitEntries(client, root_path, [&](NamedEntry& item) {
    ++entry_count;
    const std::optional<EntryKind> kind = input.FindKind(item.name);
    if (kind == GetEntryKind(item.entry)) return Status();
    if (input.FindLocations(item.entry.locations).empty()) ++removal_count;
    if (kind) conflicts.push_back(std::move(item));
    return Status();
  }));
  const uint64_t limit = max_removal_count.value_or(
      std::max(kMinDefaultRemovalLimit, entry_count * kDefaultRemovalPercent / 100));
  if (removal_count <= limit) return conflicts;
  return MakeArgumentError(
      "--mirror would remove {} of the {} entries below {}, which exceeds the limit of {}, and has "
      "changed nothing; the input may be truncated; if it is complete, pass --max-removals {}",
      removal_count, entry_count, QuoteText(root_path), limit, removal_count);
}

Status RenameConflictingEntries(Client& client, const std::vector<NamedEntry>& conflicts) {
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
                             uint64_t& removed_count) {
  std::vector<NamedEntry> files;
  std::map<ptrdiff_t, std::vector<NamedEntry>, std::greater<>> directories_by_depth;
  RIDGEWAY_RETURN_IF_ERROR(VisitEntries(client, root_path, [&](NamedEntry& item) {
    if (input.FindKind(item.name)) return Status();
    (item.entry.is_directory() ? directories_by_depth[std::ranges::count(item.name, '/')] : files)
        .push_back(std::move(item));
    return files.size() < kBatchEntryCount ? Status()
                                           : RemoveEntries(client, input, files, removed_count);
  }));
  RIDGEWAY_RETURN_IF_ERROR(RemoveEntries(client, input, files, removed_count));
  for (auto& [depth, directories] : directories_by_depth) {
    RIDGEWAY_RETURN_IF_ERROR(RemoveEntries(client, input, directories, removed_count));
  }
  return {};
}

}  // namespace ridgeway
