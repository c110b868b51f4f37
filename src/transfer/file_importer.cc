#include "transfer/file_importer.h"

#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/blocking_driver.h"
#include "client/client_core.h"
#include "transfer/input_index.h"
#include "transfer/rounded_ids.h"

namespace ridgeway {
namespace {

// A line that omits the locations of a file does not describe all of it.
bool RemovesAbsentAttributes(const EntryRecord& record, const ImportOptions& options) {
  return options.removes_absent_attributes &&
         (!record.keeps_locations || GetEntryKind(record) == EntryKind::kSymlink);
}

Status CheckIdentical(const EntryRecord& record, const Entry& entry, const ImportOptions& options) {
  std::string difference;
  if (entry.is_directory()) {
    difference = "as a directory";
  } else if (entry.is_symlink() && !record.keeps_locations &&
             GetEntryKind(record) != EntryKind::kSymlink) {
    difference = "as a symbolic link";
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
  if (record.if_version) {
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

void VerifyExistingFiles(Client& client, std::span<const EntryRecord* const> records,
                         const ImportOptions& options, ImportTracker& tracker) {
  const std::vector<Result<Entry>> entries = LookUpFiles(client, records);
  for (size_t index = 0; index < records.size(); ++index) {
    const Status status = entries[index].ok()
                              ? CheckIdentical(*records[index], *entries[index], options)
                              : entries[index].status();
    if (status.ok()) {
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

void CreateFiles(Client& client, std::span<const EntryRecord* const> records,
                 const ImportOptions& options, ImportTracker& tracker) {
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
  std::vector<const EntryRecord*> existing_records;
  uint64_t created_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    options.on_create_result(*records[index], results[index].code());
    if (results[index].ok()) {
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
    update.kept_locations = options.input->FindLocations(entry.locations);
    std::erase_if(update.kept_locations, [&](const Location& location) {
      return std::ranges::count(record.locations, location) > 0;
    });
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

// A record with a version never creates a file, which would undo a concurrent delete.
void UpdateFiles(Client& client, std::span<const EntryRecord* const> records,
                 const ImportOptions& options, ImportTracker& tracker) {
  std::vector<const EntryRecord*> missing_records;
  std::vector<const EntryRecord*> updated_records;
  std::vector<FileUpdate> updates;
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
    } else if (!status.ok()) {
      tracker.AddRecordFailure(record, status);
    } else if (CheckIdentical(record, *entry, options).ok()) {
      ++tracker.existing_file_count;
    } else {
      updated_records.push_back(&record);
      updates.push_back({record.path, PlanUpdate(record, *entry, options)});
    }
  }
  const auto update_files = [&](std::span<const size_t> indexes) {
    std::vector<FileUpdate> selected_updates;
    selected_updates.reserve(indexes.size());
    for (const size_t index : indexes) selected_updates.push_back(updates[index]);
    return client.UpdateMany(std::move(selected_updates));
  };
  const BatchResults results = WriteUnderFence(client, options, updates.size(), update_files);
  std::vector<const EntryRecord*> changed_records;  // Perhaps by another run of this import.
  for (size_t index = 0; index < results.size(); ++index) {
    const EntryRecord& record = *updated_records[index];
    if (results[index].ok()) {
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
}

}  // namespace

void ImportFiles(Client& client, std::span<const EntryRecord* const> records,
                 const ImportOptions& options, ImportTracker& tracker) {
  (options.update ? UpdateFiles : CreateFiles)(client, records, options, tracker);
}

}  // namespace ridgeway
