#include "base/injected_bug.h"
#include "base/path.h"
#include "namespace/entered_quotas.h"
#include "namespace/moved_entries.h"
#include "namespace/nesting.h"
#include "namespace/operations/write_executor.h"
#include "namespace/quota.h"
#include "namespace/shared_files.h"

namespace ridgeway {

// The checks come in the order of Linux's renameat2.
ErrorCode CheckRename(const Namespace& name_space, std::string_view source_path,
                      std::optional<EntryType> source_type, const EntrySlot& destination,
                      bool replace, bool requires_directory) {
  if (!destination.parent.found()) return destination.parent.error;
  if (destination.parent.partition->seal_id != 0 && !IsBugInjected("rename_enters_sealed_tree")) {
    return ErrorCode::kReadOnly;
  }
  if (!source_type) return ErrorCode::kNotFound;
  if (destination.exists && !replace) return ErrorCode::kExists;
  if (requires_directory && source_type != EntryType::kDirectory) return ErrorCode::kNotDirectory;
  if (source_path == destination.path) return ErrorCode::kOk;
  if (HasPathPrefix(destination.path, source_path)) return ErrorCode::kInvalidArgument;
  if (HasPathPrefix(source_path, destination.path)) return ErrorCode::kNotEmpty;
  if (!destination.exists) return ErrorCode::kOk;
  if (source_type != destination.entry.attributes.type) {
    return destination.is_directory() ? ErrorCode::kIsDirectory : ErrorCode::kNotDirectory;
  }
  if (destination.is_delegated() && destination.entry.attributes.GetSealId())
    return ErrorCode::kReadOnly;
  if (destination.is_directory() && !destination.is_delegated() &&
      !name_space.store().IsEmpty({destination.entry.children_key})) {
    return ErrorCode::kNotEmpty;
  }
  return ErrorCode::kOk;
}

WriteOutcome WriteExecutor::Rename(const Request& request, const WriteEnvironment& environment) {
  if (IsRootPath(request.destination)) return Finish(ErrorCode::kInvalidArgument);
  if (HasVersionMismatch(request)) return Finish(ErrorCode::kVersionMismatch);
  name_space_.FindEntry(request.destination, destination_);
  const bool has_local_children = source_.is_directory() && !source_.is_delegated();

  bool is_local = false;
  if (destination_.parent.owned()) {
    const auto source_type =
        source_.exists ? std::optional(source_.entry.attributes.type) : std::nullopt;
    const ErrorCode error = CheckRename(name_space_, request.path, source_type, destination_,
                                        request.replace, request.requires_directory);
    if (error != ErrorCode::kOk || request.path == request.destination) return Finish(error);

    const Partition* from = source_.parent.partition;
    const Partition* to = destination_.parent.partition;
    if (to->outgoing.held) return {.kind = WriteOutcome::Kind::kHeld, .partition = to};
    const ErrorCode quota_error = CheckRenameQuota(request.path, source_.entry.attributes,
                                                   destination_, environment.is_before_version_5);
    if (quota_error != ErrorCode::kOk) return Finish(quota_error);
    // A name of the same length may share less with its neighbors. A restore frees the directories
    // above the tree in the trash.
    const bool is_longer = destination_.key.name.size() > source_.key.name.size();
    if ((environment.refuses_rewrites || (environment.refuses_longer_names && is_longer)) &&
        !destination_.exists && !IsTrashPath(request.path)) {
      return Finish(ErrorCode::kNoSpace);
    }
    // An export forwards only effects, which do not show that children changed their partition.
    const bool children_can_follow =
        !has_local_children ||
        (!from->HasBoundaryBelow(source_.path) &&
         (from == to || (from->outgoing.transaction == 0 && to->outgoing.transaction == 0)));
    // Only a prepare can wait for the quota's shard. See DirectoryAdmission.
    const bool needs_admission =
        has_local_children &&
        !ListEnteredRemoteQuotas(name_space_.partitions(), *to, request.path).empty() &&
        !name_space_.store().IsEmpty({source_.entry.children_key});
    is_local = children_can_follow && !needs_admission && !source_.is_delegated() &&
               !destination_.is_delegated();
  }
  if (has_local_children && !environment.is_legacy) {
    if (!AdmitDirectoryRename(name_space_, source_, request.destination,
                              environment.is_before_version_5 ? NestingRules::kBeforeVersion5
                                                              : NestingRules::kCurrent)) {
      return Finish(ErrorCode::kNameTooLong);
    }
    if (is_local) {
      RecordNesting(name_space_, *destination_.parent.partition, request.destination,
                    source_.entry.nesting_bytes);
    }
  }
  if (is_local) return RenameLocally();
  return StartTransaction(environment.is_legacy && has_local_children &&
                          !CanCarryDirectory(name_space_, source_));
}

WriteOutcome WriteExecutor::RenameLocally() {
  if (destination_.exists) {
    name_space_.store().ReleaseLocations(destination_.entry.attributes,
                                         source_.entry.attributes.locations);
    InheritSharedFlag(destination_.entry.attributes, source_.entry.attributes);
    OmitSharedLocations(name_space_.store(), destination_.entry.attributes);
  }
  name_space_.EraseEntry(source_, &source_position_);
  Partition& partition = *destination_.parent.partition;
  name_space_.PutEntry(partition, destination_.key, source_.entry);
  AddUsage(partition, Usage::FromEntry(source_.entry.attributes) - GetUsage(destination_));
  if (source_.is_directory()) {
    TransferUsage(name_space_.tree(), {source_.entry.children_key}, source_.parent.partition,
                  &partition);
  }
  return Finish(ErrorCode::kOk, destination_.exists ? &destination_.entry.attributes : nullptr);
}

}  // namespace ridgeway
