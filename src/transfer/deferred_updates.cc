#include "transfer/deferred_updates.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/concurrent_calls.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "transfer/file_importer.h"
#include "transfer/location_states.h"

namespace ridgeway {
namespace {

// Each round advances a chain of moves by at least one file. Longer chains get temporary owners.
constexpr int kMaxRoundCount = 8;
constexpr size_t kBatchRecordCount = 1024;
constexpr size_t kTemporaryOwnerLocationCount = 16;

using RecordList = std::vector<const EntryRecord*>;

RecordList ListRecords(const std::vector<EntryRecord>& records) {
  RecordList list;
  list.reserve(records.size());
  for (const EntryRecord& record : records) list.push_back(&record);
  return list;
}

// Returns the records that are deferred again.
RecordList ImportInBatches(Client& client, std::span<const EntryRecord* const> records,
                           const ImportOptions& options, ImportTracker& tracker) {
  RecordList deferred;
  while (!records.empty() && !tracker.should_abort()) {
    const size_t count = std::min(records.size(), kBatchRecordCount);
    std::ranges::copy(ImportFiles(client, records.first(count), options, tracker),
                      std::back_inserter(deferred));
    records = records.subspan(count);
  }
  return deferred;
}

// Imports each record once the locations that its file loses have their new owners. That takes one
// commit for each file of a chain, and returns the records of the cycles.
RecordList ImportInChainOrder(Client& client, const RecordList& records,
                              const ImportOptions& options, ImportTracker& tracker) {
  const InputIndex& input = options.locations->input();
  std::multimap<size_t, const EntryRecord*> owners;  // By InputIndex::FindLocationIndex.
  for (size_t first = 0; first < records.size(); first += kBatchRecordCount) {
    std::vector<std::string> paths;
    for (size_t index = first; index < std::min(records.size(), first + kBatchRecordCount); ++index)
      paths.push_back(records[index]->path);
    for (size_t index = first; const Result<Entry>& file : client.LookupMany(paths)) {
      const EntryRecord* record = records[index++];
      if (!file.ok()) continue;
      for (const Location& location : file->locations) {
        if (const auto key = input.FindLocationIndex(location)) owners.emplace(*key, record);
      }
    }
  }
  absl::flat_hash_set<const EntryRecord*> pending(records.begin(), records.end());
  for (RecordList ready = records; !ready.empty() && !tracker.should_abort();) {
    for (const EntryRecord* record : ready) pending.erase(record);
    for (const EntryRecord* record : ImportInBatches(client, ready, options, tracker))
      pending.insert(record);
    std::set<const EntryRecord*> successors;
    for (const EntryRecord* record : ready) {
      if (pending.contains(record)) continue;
      for (const Location& location : record->locations) {
        const auto key = input.FindLocationIndex(location);
        if (!key) continue;
        for (auto [owner, end] = owners.equal_range(*key); owner != end; ++owner) {
          if (pending.contains(owner->second)) successors.insert(owner->second);
        }
      }
    }
    ready.assign(successors.begin(), successors.end());
  }
  RecordList deferred = records;
  std::erase_if(deferred, [&](const EntryRecord* record) { return !pending.contains(record); });
  return deferred;
}

// The name of a file depends on its locations, so one from an earlier run counts as created.
std::vector<EntryRecord> PlanTemporaryOwners(const std::string& directory,
                                             const RecordList& records,
                                             const LocationStates& states) {
  std::vector<EntryRecord> owners;
  for (const EntryRecord* record : records) {
    for (const Location& location : record->locations) {
      if (states.IsWritten(location)) continue;
      if (owners.empty() || owners.back().locations.size() == kTemporaryOwnerLocationCount)
        owners.push_back({.line_number = record->line_number});
      owners.back().locations.push_back(location);
    }
  }
  for (EntryRecord& owner : owners) {
    uint64_t hash = 0;
    for (const Location& item : owner.locations)
      hash = XXH3_64bits_withSeed(&item.object, sizeof(item.object), hash + item.server);
    owner.path = JoinPath(directory, fmt::format("{:016x}", hash));
  }
  return owners;
}

Status CreateTemporaryOwners(Client& client, const std::string& directory,
                             const RecordList& records, ImportOptions options) {
  RIDGEWAY_RETURN_IF_ERROR(client.Mkdir(directory, {.exist_ok = true}).status());
  const std::vector<EntryRecord> owners =
      PlanTemporaryOwners(directory, records, *options.locations);
  options.update = options.removes_absent_attributes = false;
  ImportTracker tracker(/*keep_going=*/false);
  ImportInBatches(client, ListRecords(owners), options, tracker);
  return tracker.GetStatus();
}

// Requires that every line of the input is imported.
Status RemoveTemporaryOwners(Client& client, const std::string& directory, LocationStates& states) {
  const InputIndex& input = states.input();
  for (const std::unique_ptr<Scan> scan = client.List(directory);;) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return client.Rmdir(directory);
    const auto remove = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
      const auto& [name, entry] = page[index];
      states.MarkMoved(entry.locations);
      async_client.Delete(
          JoinPath(directory, name), {.kept_locations = input.FindLocations(entry.locations)},
          [done = std::move(done)](const Result<Entry>& deleted) { done(deleted.status()); });
    };
    RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(client, page.size(), remove));
  }
}

// The failure that has blocked them must remain the import's error.
void ReportBlockedUpdates(const RecordList& records, const InputIndex& input,
                          ImportTracker& tracker) {
  if (records.empty()) return;
  const std::string_view reason = input.status().ok()
                                      ? "a location that a line which was not imported has"
                                      : "a location, which a malformed line may have";
  if (tracker.should_stop()) {
    const EntryRecord* first = std::ranges::min(records, {}, &EntryRecord::line_number);
    return PrintMessage(
        fmt::format("warning: {} lines, such as line {}, were not applied; each would remove {}",
                    records.size(), first->line_number, reason));
  }
  for (const EntryRecord* record : records) {
    tracker.AddRecordFailure(*record, MakeArgumentError("{} is unchanged, because it would lose {}",
                                                        QuoteText(record->path), reason));
  }
}

}  // namespace

std::string GetTemporaryOwnerDirectory(const InputIndex& input) {
  return JoinPath(input.common_directory(),
                  fmt::format(".ridgeway-moving-{:016x}", input.HashLocations()));
}

void ImportDeferredUpdates(Client& client, std::vector<EntryRecord> records,
                           const ImportOptions& options, ImportTracker& tracker) {
  const InputIndex& input = options.locations->input();
  if (!input.has_locations() && records.empty()) return;
  std::ranges::sort(records, {}, &EntryRecord::line_number);
  RecordList deferred = ListRecords(records);
  for (int round_count = 0; round_count < kMaxRoundCount; ++round_count) {
    const size_t former_count = deferred.size();
    deferred = ImportInBatches(client, deferred, options, tracker);
    if (deferred.size() == former_count) break;
  }
  const std::string directory = GetTemporaryOwnerDirectory(input);
  if (!deferred.empty() && tracker.GetStatus().ok()) {
    const Status creation = CreateTemporaryOwners(client, directory, deferred, options);
    // A chain is faster with temporary owners, but only a cycle needs them.
    const bool is_refused = !creation.ok() && creation.code() != ErrorCode::kUnavailable &&
                            creation.code() != ErrorCode::kOutcomeUnknown;
    if (is_refused) deferred = ImportInChainOrder(client, deferred, options, tracker);
    if (!is_refused || !deferred.empty()) {
      tracker.AddImportFailure(
          AddContext(fmt::format("files exchange locations, which needs the temporary directory {}",
                                 QuoteText(directory)),
                     creation));
      deferred = ImportInBatches(client, deferred, options, tracker);
    }
  }
  ReportBlockedUpdates(deferred, input, tracker);
  if (tracker.should_abort() || !client.Lookup(directory).ok()) return;
  if (!tracker.GetStatus().ok()) {
    return PrintMessage(
        fmt::format("warning: {} keeps locations that files exchange, until this import succeeds",
                    QuoteText(directory)));
  }
  // A concurrent run with the same input may remove it too.
  const Status removal = RemoveTemporaryOwners(client, directory, *options.locations);
  if (removal.code() != ErrorCode::kNotFound)
    tracker.AddImportFailure(AddContext("cannot remove " + QuoteText(directory), removal));
}

}  // namespace ridgeway
