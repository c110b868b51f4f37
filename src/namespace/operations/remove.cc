#include "namespace/operations/write_executor.h"

namespace ridgeway {

WriteOutcome WriteExecutor::Delete(const Request& request) {
  if (const ErrorCode error = CheckSourceFile(request); error != ErrorCode::kOk) {
    return Finish(error);
  }
  name_space_.EraseEntry(source_);
  name_space_.store().ReleaseLocations(source_.entry.attributes.locations);
  return Finish(ErrorCode::kOk, &source_.entry.attributes);
}

WriteOutcome WriteExecutor::RemoveDirectory(bool recursive, const WriteEnvironment& environment) {
  if (!source_.exists) return Finish(ErrorCode::kNotFound);
  if (!source_.is_directory()) return Finish(ErrorCode::kNotDirectory);
  if (source_.is_delegated()) return StartTransaction(/*delegate_source=*/false);

  Partition& partition = *source_.parent.partition;
  const DirectoryKey children = source_.entry.children_key;
  if (!name_space_.store().IsEmpty({children})) {
    if (!recursive) return Finish(ErrorCode::kNotEmpty);
    if (partition.HasBoundaryBelow(source_.path)) {
      return StartTransaction(/*delegate_source=*/environment.is_legacy);
    }
    name_space_.DiscardChildren(partition, children, GarbageKind::kReleased);
  }
  name_space_.EraseEntry(source_);
  return Finish(ErrorCode::kOk);
}

}  // namespace ridgeway
