#include "transfer/file_importer.h"

#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/blocking_driver.h"
#include "client/client_core.h"
#include "namespace/garbage_queue.h"
#include "transfer/forgotten_deliveries.h"
#include "transfer/location_states.h"
#include "transfer/rounded_ids.h"

namespace ridgeway {
namespace {

// A line that omits the locations of a file does not describe all of it.
bool RemovesAbsentAttributes(const EntryRecord& record, const ImportOptions& options) {
  return options.removes_absent_attributes &&
         (!record.keeps_locations || GetEntryKind(record) == EntryKind::kSymlink);
}

// A line without a type, a link target and locations may describe either a file or a link.
bool HasOtherKind(const EntryRecord& record, const Entry& entry) {
  const bool may_be_link = record.keeps_locations && !record.has_type;
  return GetEntryKind(record) != GetEntryKind(entry) && !(entry.is_symlink() && may_be_link);
}

Status CheckIdentical(const EntryRecord& record, const Entry& entry, const ImportOptions& options) {
  std::string difference;
  if (entry.is_directory()) {
    difference = "as a directory";
  } else if (HasOtherKind(record, entry)) {
    difference = entry.is_symlink() ? "as a symbolic link" : "as a regular file";
  } else if (!record.keeps_size && entry.size != record.size) {
    difference = fmt::format("with size {} instead of {}", entry.size, record.size);
  } else if (!record.keeps_locations && entry.locations != record.locations) {
    difference = "with other locations";
  } else if (record.mtime_ns && *record.mtime_ns != entry.mtime_ns) {
    difference = fmt::format("with mtime_ns {} instead of {}", entry.mtime_ns, *record.mtime_ns);
  } else if (!HasAttributesOf(entry, record, RemovesAbsentAttributes(record, options))) {
    difference = "with other attributes";
  } else {
    return Status();
  }
  if (record.if_version.value_or(entry.version) != entry.version) {
    return Status(ErrorCode::kVersionMismatch,
                  fmt::format("{} has version {} instead of {}", QuoteText(record.path),
                              entry.version, *record.if_version));
  }
  if (record.has_empty_version) difference += ", and a line with an empty version changes no file";
  return Status(ErrorCode::kExists,
                fmt::format("{} already exists {}", QuoteText(record.path), difference));
}

std::vector<Result<Entry>> LookUpFiles(Client& client,
                                       std::span<const EntryRecord* const> records) {
  std::vector<std::string> paths;
  paths.reserve(records.size());
  for (const EntryRecord* record : records) paths.push_back(record->path);
  return client.LookupMany(std::move(paths));
}

void MarkLocationsWritten(const EntryRecord& record, const ImportOptions& options) {
  if (options.locations != nullptr) options.locations->MarkWritten(record.locations);
}

void VerifyExistingFiles(Client& client, std::span<const EntryRecord* const> records,
                         const ImportOptions& options, ImportTracker& tracker) {
  const std::vector<Result<Entry>> entries = LookUpFiles(client, records);
  for (size_t index = 0; index < records.size(); ++index) {
    Status status = entries[index].ok() ? CheckIdentical(*records[index], *entries[index], options)
                                        : entries[index].status();
    if (status.code() == ErrorCode::kNotFound && MayHaveForgottenLocation(*records[index], options))
      status = MakeForgottenLocationError(*records[index], options);
    if (status.ok()) {
      MarkLocationsWritten(*records[index], options);
      ++tracker.existing_file_count;
    } else {
      tracker.AddRecordFailure(*records[index], status);
    }
  }
}

using BatchResults = std::vector<Result<Entry>>;

// Calls `write_items` with the indexes of all `item_count` items, and again with those that a
// lapsed fence has stopped.
BatchResults WriteUnderFence(Client& client, const ImportOptions& options, size_t item_count,
                             absl::FunctionRef<BatchResults(std::span<const size_t>)> write_items) {
  BatchResults results(item_count, Status(ErrorCode::kVersionMismatch));
  std::string fence;
  for (bool is_first_round = true;; is_first_round = false) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < item_count; ++index) {
      if (results[index].code() == ErrorCode::kVersionMismatch) indexes.push_back(index);
    }
    if (indexes.empty()) return results;
    const Result<std::string> new_fence = options.acquire_fence(fence);
    if (!new_fence.ok()) {
      for (const size_t index : indexes) results[index] = new_fence.status();
      return results;
    }
    if (!is_first_round && *new_fence == fence) return results;
    fence = *new_fence;
    client.driver().RunExclusively(
        [&](AsyncClient& async_client) { async_client.core().set_garbage_fence(fence); });
    BatchResults new_results = write_items(indexes);
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      results[indexes[offset]] = std::move(new_results[offset]);
    }
  }
}

void CreateFiles(Client& client, std::span<const EntryRecord* const> all_records,
                 const ImportOptions& options, ImportTracker& tracker) {
  std::vector<const EntryRecord*> records;
  std::vector<const EntryRecord*> existing_records;  // Or those that are an error otherwise.
  for (const EntryRecord* record : all_records)
    (MayHaveForgottenLocation(*record, options) ? existing_records : records).push_back(record);
  const auto create_files = [&](std::span<const size_t> indexes) {
    std::vector<NewFile> files;
    files.reserve(indexes.size());
    for (const size_t index : indexes) {
      const EntryRecord& record = *records[index];
      files.push_back({record.path, {record.size, record.locations, record.mtime_ns}});
      if (!record.attribute_block.empty())
        files.back().options.attributes = DecodeAttributes(record.attribute_block);
    }
    return client.CreateMany(std::move(files));
  };
  const BatchResults results = WriteUnderFence(client, options, records.size(), create_files);
  uint64_t created_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    options.on_write_result(*records[index], results[index].code());
    if (results[index].ok()) {
      MarkLocationsWritten(*records[index], options);
      ++created_count;
    } else if (results[index].code() == ErrorCode::kExists) {
      existing_records.push_back(records[index]);
    } else {
      tracker.AddRecordFailure(*records[index], results[index].status());
    }
  }
  tracker.created_file_count += created_count;
  if (!existing_records.empty()) VerifyExistingFiles(client, existing_records, options, tracker);
}

UpdateOptions PlanUpdate(const EntryRecord& record, const Entry& entry,
                         const ImportOptions& options) {
  UpdateOptions update{.mtime_ns = record.mtime_ns, .if_version = record.if_version};
  if (!record.keeps_size) update.size = record.size;
  if (!record.keeps_locations) {
    update.locations = record.locations;
    update.kept_locations = options.locations->input().FindLocations(
        SubtractLocations(entry.locations, record.locations));
    options.locations->MarkMoved(update.kept_locations);
  }
  const bool is_exact = RemovesAbsentAttributes(record, options);
  if (!HasAttributesOf(entry, record, is_exact)) {
    update.attributes = DecodeAttributes(record.attribute_block);
    update.removes_absent_attributes = is_exact;
  }
  // A sealed tree permits only an update of the locations alone. The version keeps the rest equal.
  if (update.locations && record.if_version && record.mtime_ns == entry.mtime_ns &&
      update.size.value_or(entry.size) == entry.size && !update.attributes.link_target) {
    update.size.reset();
    update.mtime_ns.reset();
  }
  return update;
}

struct PlannedUpdate {
  const EntryRecord* record = nullptr;
  UpdateOptions options;
  std::vector<Location> added_locations;
};

// The renewal of a fence can find further hazards, so each attempt checks the added locations.
BatchResults SendUpdates(Client& client, std::span<const PlannedUpdate> updates,
                         const ImportOptions& options) {
  return WriteUnderFence(client, options, updates.size(), [&](std::span<const size_t> indexes) {
    BatchResults results(indexes.size(), Status(ErrorCode::kInvalidArgument));
    std::vector<size_t> sent_offsets;
    std::vector<FileUpdate> requests;
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      const PlannedUpdate& update = updates[indexes[offset]];
      if (Status status = options.locations->CheckAddedLocations(update.added_locations);
          !status.ok()) {
        results[offset] = std::move(status);
        continue;
      }
      sent_offsets.push_back(offset);
      requests.push_back({update.record->path, update.options});
    }
    BatchResults replies = client.UpdateMany(std::move(requests));
    for (size_t index = 0; index < replies.size(); ++index)
      results[sent_offsets[index]] = std::move(replies[index]);
    return results;
  });
}

// Fails unless an update can make `entry` equal to `record`, from which it has `difference`.
Status CheckIsUpdatable(const EntryRecord& record, const Entry& entry, const Status& difference,
                        const ImportOptions& options) {
  if (HasOtherKind(record, entry) || record.if_version.value_or(entry.version) != entry.version)
    return difference;
  const std::vector<Location> added = SubtractLocations(record.locations, entry.locations);
  if (!added.empty() && MayHaveForgottenLocation(record, options))
    return MakeForgottenLocationError(record, options);
  return options.locations->CheckAddedLocations(added);
}

bool CanReleaseLocations(const EntryRecord& record, const Entry& entry,
                         const LocationStates& locations) {
  return record.keeps_locations ||
         std::ranges::all_of(SubtractLocations(entry.locations, record.locations),
                             [&](const Location& item) { return locations.CanRelease(item); });
}

// A record with a version never creates a file, which would undo a concurrent delete.
std::vector<const EntryRecord*> UpdateFiles(Client& client,
                                            std::span<const EntryRecord* const> records,
                                            const ImportOptions& options, ImportTracker& tracker) {
  std::vector<const EntryRecord*> missing_records;
  std::vector<const EntryRecord*> deferred_records;
  std::vector<PlannedUpdate> updates;
  const std::vector<Result<Entry>> entries = LookUpFiles(client, records);
  for (size_t index = 0; index < records.size(); ++index) {
    const EntryRecord& record = *records[index];
    const Result<Entry>& entry = entries[index];
    Status status =
        entry.ok() ? CheckNoRoundedId(record.locations, entry->locations) : entry.status();
    if (status.ok() && entry->is_directory() && !record.has_empty_version) {
      status = Status(ErrorCode::kIsDirectory, QuoteText(record.path) + " is a directory");
    }
    if (status.ok() ? record.has_empty_version
                    : status.code() == ErrorCode::kNotFound && !record.if_version) {
      missing_records.push_back(&record);
      continue;
    }
    const Status difference = status.ok() ? CheckIdentical(record, *entry, options) : Status();
    if (!difference.ok()) status = CheckIsUpdatable(record, *entry, difference, options);
    if (!status.ok()) {
      tracker.AddRecordFailure(record, status);
    } else if (difference.ok()) {
      MarkLocationsWritten(record, options);
      ++tracker.existing_file_count;
    } else if (!CanReleaseLocations(record, *entry, *options.locations)) {
      deferred_records.push_back(&record);
    } else {
      updates.push_back({&record, PlanUpdate(record, *entry, options),
                         SubtractLocations(record.locations, entry->locations)});
    }
  }
  const BatchResults results = SendUpdates(client, updates, options);
  std::vector<const EntryRecord*> changed_records;  // Perhaps by another run of this import.
  for (size_t index = 0; index < results.size(); ++index) {
    const EntryRecord& record = *updates[index].record;
    options.on_write_result(record, results[index].code());
    if (results[index].ok()) {
      MarkLocationsWritten(record, options);
      ++tracker.updated_file_count;
    } else if (results[index].code() == ErrorCode::kNotFound && !record.if_version) {
      missing_records.push_back(&record);
    } else if (results[index].code() == ErrorCode::kVersionMismatch && record.if_version) {
      changed_records.push_back(&record);
    } else {
      tracker.AddRecordFailure(record, results[index].status());
    }
  }
  if (!missing_records.empty()) CreateFiles(client, missing_records, options, tracker);
  if (!changed_records.empty()) VerifyExistingFiles(client, changed_records, options, tracker);
  return deferred_records;
}

}  // namespace

std::vector<const EntryRecord*> ImportFiles(Client& client,
                                            std::span<const EntryRecord* const> records,
                                            const ImportOptions& options, ImportTracker& tracker) {
  options.on_batch_start();
  if (options.update) return UpdateFiles(client, records, options, tracker);
  CreateFiles(client, records, options, tracker);
  return {};
}

}  // namespace ridgeway
