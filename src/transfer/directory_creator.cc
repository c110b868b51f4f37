#include "transfer/directory_creator.h"

#include <algorithm>

#include "admin/output.h"
#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

// The set only saves requests, so it may be cleared at any time.
constexpr size_t kMaxKnownDirectoryCount = 4'000'000;

}  // namespace

Result<std::unique_ptr<DirectoryCreator>> DirectoryCreator::Open(const ClientConfig& config,
                                                                 const RecordSource& source,
                                                                 const ImportOptions& options,
                                                                 ImportTracker& tracker) {
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  RIDGEWAY_ASSIGN_OR_RETURN(client, AsyncClient::Open(*context, config));
  std::unique_ptr<DirectoryCreator> creator(new DirectoryCreator(source, options, tracker));
  creator->context_ = std::move(context);
  creator->client_ = std::move(client);
  return creator;
}

void DirectoryCreator::CreateDirectories(const std::vector<EntryRecord>& records) {
  if (known_directories_.size() > kMaxKnownDirectoryCount) known_directories_.clear();
  for (const auto& [depth, directories] : PlanDirectories(records)) {
    if (!tracker_.should_abort()) CreateConcurrently(directories);
  }
}

DirectoryCreator::DirectoriesByDepth DirectoryCreator::PlanDirectories(
    const std::vector<EntryRecord>& records) {
  DirectoriesByDepth plan;
  // Declared directories come first, so that each is created with its time and attributes.
  for (const EntryRecord& record : records) {
    if (record.type != EntryType::kDirectory ||
        (record.if_version && record.attribute_block.empty()))
      continue;
    if (!record.if_version) known_directories_.insert(record.path);
    if (AttributeFields::ParseValid(record.attribute_block).seal_id != 0)
      sealed_paths_.push_back(record.path);
    plan[std::ranges::count(record.path, '/')].push_back({record.path, &record, record.mtime_ns});
  }
  for (const EntryRecord& record : records) {
    if (record.if_version) continue;
    for (std::string_view path = GetParentPath(record.path);
         !IsRootPath(path) &&
         known_directories_.emplace(absl::string_view(path.data(), path.size())).second;
         path = GetParentPath(path)) {
      plan[std::ranges::count(path, '/')].push_back(
          {path, &record, FindDeclaredTime(path, record)});
    }
  }
  return plan;
}

std::optional<int64_t> DirectoryCreator::FindDeclaredTime(std::string_view path,
                                                          const EntryRecord& descendant) {
  // The directory's record may come later. Only input that has times pays for the extra pass.
  if (!declared_times_) {
    if (!descendant.mtime_ns) return std::nullopt;
    declared_times_ = source_.ScanDirectoryTimes();
  }
  const auto match = declared_times_->find(absl::string_view(path.data(), path.size()));
  return match == declared_times_->end() ? std::nullopt : std::optional(match->second);
}

void DirectoryCreator::CreateConcurrently(const std::vector<Directory>& directories) {
  pending_call_count_ = directories.size();
  for (const Directory& directory : directories) {
    const auto done = [this, &directory](const Result<Entry>& result) {
      RecordResult(directory, result);
      FinishCall();
    };
    MkdirOptions options{.exist_ok = true, .mtime_ns = directory.mtime_ns};
    if (directory.is_declared())
      options.attributes = DecodeAttributes(directory.record->attribute_block);
    // A record with a version creates nothing.
    directory.record->if_version ? client_->Lookup(directory.path, {}, done)
                                 : client_->Mkdir(directory.path, options, done);
  }
  context_->Run();
}

void DirectoryCreator::FinishCall() {
  if (--pending_call_count_ == 0) context_->Stop();
}

// Without `update`, a directory that has no attributes may be an ancestor that the import created
// before it met the directory's record.
void DirectoryCreator::UpdateDirectory(const EntryRecord& record, const Entry& entry) {
  const bool has_attributes = HasAttributesOf(entry, record, options_.removes_absent_attributes);
  if (has_attributes && record.mtime_ns.value_or(entry.mtime_ns) == entry.mtime_ns) return;
  if (IsRootPath(record.path) || (!options_.update && has_attributes))
    return tracker_.AddUnchangedDirectory(record);
  if (!options_.update && !entry.attribute_block.empty()) {
    if (record.path == options_.destination_path) {
      return PrintMessage(
          fmt::format("warning: {} keeps its own attributes", QuoteText(record.path)));
    }
    return tracker_.AddRecordFailure(
        record, Status(ErrorCode::kExists,
                       QuoteText(record.path) + " already exists with other attributes"));
  }
  ++pending_call_count_;
  client_->Update(
      record.path,
      {.mtime_ns = record.mtime_ns,
       .if_version = record.if_version,
       .attributes = DecodeAttributes(record.attribute_block),
       .removes_absent_attributes = options_.removes_absent_attributes},
      [this, &record, has_attributes](const Result<Entry>& updated) {
        // A cluster of feature version 5 cannot change the time of a directory.
        if (updated.code() == ErrorCode::kVersionMismatch && has_attributes && !record.if_version) {
          tracker_.AddUnchangedDirectory(record);
        } else if (!updated.ok()) {
          tracker_.AddRecordFailure(record, updated.status());
        }
        FinishCall();
      });
}

void DirectoryCreator::RecordResult(const Directory& directory, const Result<Entry>& entry) {
  const bool is_declared = directory.is_declared();
  if (entry.ok()) {
    if (!is_declared) return;
    ++tracker_.directory_count;
    return UpdateDirectory(*directory.record, *entry);
  }
  const Status& status = entry.status();
  // Each descendant reports these itself. An ancestor may also lie outside the client's grants.
  if (!is_declared &&
      (status.code() == ErrorCode::kPermissionDenied || status.code() == ErrorCode::kExists ||
       status.code() == ErrorCode::kNotDirectory || status.code() == ErrorCode::kNotFound)) {
    return;
  }
  tracker_.AddRecordFailure(*directory.record, status);
}

}  // namespace ridgeway
