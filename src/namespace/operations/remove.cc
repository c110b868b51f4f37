#include "base/check.h"
#include "base/injected_bug.h"
#include "namespace/directory_change.h"
#include "namespace/operations/write_executor.h"
#include "namespace/release_owner.h"
#include "namespace/shared_files.h"
#include "namespace/trash.h"

namespace ridgeway {

WriteOutcome WriteExecutor::Delete(const Request& request) {
  if (const ErrorCode error = CheckSourceFile(request); error != ErrorCode::kOk) {
    return Finish(error);
  }
  name_space_.EraseEntry(source_, &source_position_);
  ReleaseSourceLocations(request, {});
  if (!source_.entry.attributes.is_shared())
    return Finish(ErrorCode::kOk, &source_.entry.attributes);
  Entry result = source_.entry.attributes;
  OmitSharedLocations(name_space_.store(), result);
  return Finish(ErrorCode::kOk, &result);
}

pb::SourceIntent WriteExecutor::MakeSourceIntent(const Request& request) {
  pb::SourceIntent intent;
  intent.set_path(std::string(request.path));
  if (request.operation == Operation::kUpdate || ChangesSeal(request.operation)) {
    *intent.mutable_change() = DescribeDirectory(source_.entry.attributes);
  }
  if (ChangesSeal(request.operation)) {
    intent.mutable_change()->set_seal_id(source_.entry.attributes.GetSealId().value_or(0));
  }
  if (!request.moves_to_trash) return intent;
  pb::TrashRecord record;
  RIDGEWAY_CHECK(
      record.ParseFromArray(request.payload.data(), static_cast<int>(request.payload.size())));
  const TrashId id = name_space_.AllocateTrashId(record.issue_time_us());
  if (record.latest_wall_time_us() != 0) {
    name_space_.AddTrashTimestamp(id.number + 1, record.latest_wall_time_us());
  }
  intent.set_trash_path(
      FormatTrashPath(id, record.credential(),
                      record.original_path().empty() ? request.path : record.original_path()));
  trash_path_ = intent.trash_path();
  intent.set_removed_at_ns(record.removed_at_ns());
  return intent;
}

WriteOutcome WriteExecutor::RemoveDirectory(const Request& request,
                                            const WriteEnvironment& environment) {
  if (!source_.exists) return Finish(ErrorCode::kNotFound);
  if (!source_.is_directory()) return Finish(ErrorCode::kNotDirectory);
  if (source_.entry.attributes.GetSealId()) return Finish(ErrorCode::kReadOnly);
  if (environment.has_remote_entries) return Finish(ErrorCode::kNotEmpty);
  if (source_.is_delegated()) return StartTransaction(/*delegate_source=*/false);

  Partition& partition = *source_.parent.partition;
  const DirectoryKey children = source_.entry.children_key;
  const bool has_children = !name_space_.store().IsEmpty({children});
  if (has_children) {
    if (request.operation == Operation::kRmdir) return Finish(ErrorCode::kNotEmpty);
    if (partition.HasBoundaryBelow(source_.path)) {
      return StartTransaction(/*delegate_source=*/environment.is_legacy);
    }
  }
  if (request.moves_to_trash && !IsBugInjected("local_removal_skips_trash")) {
    const pb::SourceIntent intent = MakeSourceIntent(request);
    MoveEntryToTrash(name_space_, source_, intent.trash_path(), intent.removed_at_ns());
    return Finish(ErrorCode::kOk);
  }
  if (has_children) {
    const bool queues_garbage = name_space_.store().garbage_queue().is_enabled();
    const GarbageKind kind = queues_garbage ? GarbageKind::kReleased : GarbageKind::kRemoved;
    if (&partition == &name_space_.GetTrashRoot()) {  // It has no quota, and never migrates.
      name_space_.store().AddGarbage(kind, {children}, FindReleaseOwner(name_space_, source_.path));
    } else {
      name_space_.DiscardChildren(partition, children, kind);
    }
  }
  name_space_.EraseEntry(source_);
  return Finish(ErrorCode::kOk);
}

}  // namespace ridgeway
