#include "namespace/operations/write_executor.h"

#include "base/path.h"
#include "namespace/repartition.h"
#include "namespace/shared_files.h"

namespace ridgeway {
namespace {

// As in POSIX, the exclusive creation of an existing name fails with exists, which may be accepted.
bool IsPermittedBelowSeal(const Request& request, const EntrySlot& slot) {
  const bool is_exclusive = request.operation == Operation::kMkdir ||
                            (request.operation == Operation::kCreate && !request.replace);
  return (is_exclusive && slot.exists) || request.extensions.Has(kRelocationExtension) ||
         OnlySetsSharedFlag(request);
}

}  // namespace

WriteOutcome WriteExecutor::Execute(const Request& request, const WriteEnvironment& environment,
                                    const EntrySlot* resolved) {
  is_legacy_ = environment.is_legacy;
  if (request.operation == Operation::kMkdir) {
    const Partition* own = name_space_.partitions().FindByKey({request.path, 0});
    if (own != nullptr && own->prefix == request.path) {
      const std::string_view entry = EncodeResultEntry(own->GetDirectoryAttributes());
      return {.result = {.error = ErrorCode::kExists, .entry = entry}, .partition = own};
    }
  }
  if (IsRootPath(request.path)) return ExecuteOnRoot(request);

  if (resolved != nullptr && resolved->parent.found()) {
    source_.path = request.path;
    source_.parent = resolved->parent;
    source_.key = resolved->key;
    source_.path_hint = resolved->path_hint;
  } else {
    name_space_.ResolveParent(request.path, source_);
  }
  name_space_.LoadEntryForWrite(source_, source_position_);
  if (!source_.parent.owned()) return {.result = {Disposition::kNotOwner}};
  if (!source_.parent.found()) return Finish(source_.parent.error);
  if (source_.parent.partition->outgoing.held) {
    return {.kind = WriteOutcome::Kind::kHeld, .partition = source_.parent.partition};
  }
  if (source_.parent.partition->seal_id != 0 && !IsPermittedBelowSeal(request, source_))
      [[unlikely]] {
    return Finish(ErrorCode::kReadOnly);
  }
  switch (request.operation) {
    case Operation::kCreate:
    case Operation::kMkdir:
      return Create(request, environment);
    case Operation::kUpdate:
      return Update(request, environment);
    case Operation::kDelete:
      return Delete(request);
    case Operation::kRename:
      return Rename(request, environment);
    case Operation::kSeal:
    case Operation::kUnseal:
      return ChangeSeal(request, environment);
    default:
      return RemoveDirectory(request, environment);
  }
}

WriteOutcome WriteExecutor::ExecuteOnRoot(const Request& request) const {
  switch (request.operation) {
    case Operation::kMkdir:
      return {.result = {Disposition::kNotOwner}};
    case Operation::kCreate:
      return {.result = {.error = request.replace ? ErrorCode::kIsDirectory : ErrorCode::kExists}};
    case Operation::kUpdate:
    case Operation::kDelete:
      return {.result = {.error = ErrorCode::kIsDirectory}};
    default:
      return {.result = {.error = ErrorCode::kInvalidArgument}};
  }
}

void WriteExecutor::ReleaseSourceLocations(const Request& request,
                                           std::span<const Location> new_locations) {
  const Entry& file = source_.entry.attributes;
  if (!request.extensions.Has(kKeptLocationsExtension))
    return name_space_.store().ReleaseLocations(file, new_locations);
  std::vector<Location> kept_locations =
      DecodeLocationList(request.extensions.GetField(kKeptLocationsExtension).value()).value();
  kept_locations.insert(kept_locations.end(), new_locations.begin(), new_locations.end());
  name_space_.store().ReleaseLocations(file, kept_locations);
}

ErrorCode WriteExecutor::CheckSourceFile(const Request& request) const {
  if (!source_.exists) return ErrorCode::kNotFound;
  if (source_.is_directory()) return ErrorCode::kIsDirectory;
  if (request.requires_directory) return ErrorCode::kNotDirectory;
  return HasVersionMismatch(request) ? ErrorCode::kVersionMismatch : ErrorCode::kOk;
}

bool WriteExecutor::HasVersionMismatch(const Request& request) const {
  const Entry& attributes = source_.entry.attributes;
  return request.if_version && source_.exists &&
         *request.if_version != GetVersionBase(attributes.id) + attributes.version;
}

std::string_view WriteExecutor::EncodeResultEntry(const Entry& entry) {
  result_entry_.clear();
  AppendReplyEntry(entry, result_entry_, GetVersionBase(entry.id));
  return result_entry_;
}

WriteOutcome WriteExecutor::Finish(ErrorCode error, const Entry* entry) {
  WriteOutcome outcome{.result = {.error = error}, .partition = source_.parent.partition};
  if (entry != nullptr) outcome.result.entry = EncodeResultEntry(*entry);
  return outcome;
}

WriteOutcome WriteExecutor::StartTransaction(bool delegate_source) {
  if (delegate_source) {
    if (name_space_.partitions().size() >= kMaxPartitionsPerShard) {
      return {.result = {Disposition::kRefused}};
    }
    DelegateDirectory(name_space_, source_).created_by_rename = true;
  }
  return {.kind = WriteOutcome::Kind::kNeedsTransaction};
}

}  // namespace ridgeway
