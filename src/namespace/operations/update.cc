#include "base/injected_bug.h"
#include "namespace/operations/write_executor.h"
#include "namespace/quota.h"
#include "namespace/shared_files.h"
#include "storage/tree/record.h"

namespace ridgeway {

WriteOutcome WriteExecutor::Update(const Request& request, const WriteEnvironment& environment) {
  if (source_.is_directory() && request.extensions.Has(kAttributesExtension)) {
    return UpdateDirectory(request, environment);
  }
  if (const ErrorCode error = CheckSourceFile(request); error != ErrorCode::kOk) {
    return Finish(error);
  }
  Entry& attributes = source_.entry.attributes;
  if (!attributes.attribute_block.empty() && attributes.is_symlink() &&
      (request.size.value_or(0) != 0 || !request.locations.empty())) {
    return Finish(ErrorCode::kInvalidArgument);
  }
  Partition& partition = *source_.parent.partition;
  const Usage growth = Usage{1, request.size.value_or(attributes.size)} - GetUsage(source_);
  // Nothing updates the restrictions of a partition in the trash.
  if (const ErrorCode error = CheckQuota(partition, growth);
      error != ErrorCode::kOk && (environment.is_before_version_5 || !IsTrashPath(request.path))) {
    return Finish(error);
  }
  EntryStore& store = name_space_.store();
  if (environment.space_exhausted) {
    // A released location keeps its space in the garbage queue.
    const bool needs_space = store.garbage_queue().is_enabled() &&
                             !SubtractLocations(request.locations, attributes.locations).empty();
    if (needs_space || request.locations.size() > attributes.locations.size())
      return Finish(ErrorCode::kNoSpace);
  }
  if (environment.refuses_rewrites ||
      (environment.refuses_wider_locations && request.has_locations &&
       tree::CountLocationBits(request.locations) >
           tree::CountLocationBits(attributes.locations))) {
    return Finish(ErrorCode::kNoSpace);
  }
  if (const ErrorCode error = UpdateAttributes(request, environment); error != ErrorCode::kOk) {
    return Finish(error);
  }

  AddUsage(partition, growth);
  attributes.size = request.size.value_or(attributes.size);
  if (request.has_locations) {
    ReleaseSourceLocations(request, request.locations);
    attributes.locations = request.locations;
  }
  name_space_.PutEntry(partition, source_.key, source_.entry, &source_position_);
  return Finish(ErrorCode::kOk, &attributes);
}

WriteOutcome WriteExecutor::UpdateDirectory(const Request& request,
                                            const WriteEnvironment& environment) {
  // The trash keeps the time of a removal in its directories.
  if (request.size || request.has_locations || IsTrashPath(request.path) ||
      GetRequestedAttributes(request).Has(AttributeFields::kFileFlags)) {
    return Finish(ErrorCode::kIsDirectory);
  }
  if (source_.entry.attributes.GetSealId()) return Finish(ErrorCode::kReadOnly);
  if (HasVersionMismatch(request)) return Finish(ErrorCode::kVersionMismatch);
  if (environment.refuses_rewrites) return Finish(ErrorCode::kNoSpace);
  if (const ErrorCode error = UpdateAttributes(request, environment); error != ErrorCode::kOk) {
    return Finish(error);
  }
  if (source_.is_delegated()) return StartTransaction(/*delegate_source=*/false);
  name_space_.PutEntry(*source_.parent.partition, source_.key, source_.entry);
  return Finish(ErrorCode::kOk, &source_.entry.attributes);
}

ErrorCode WriteExecutor::UpdateAttributes(const Request& request,
                                          const WriteEnvironment& environment) {
  Entry& entry = source_.entry.attributes;
  if (request.extensions.Has(kAttributesExtension)) {
    using enum AttributeFields::Flag;
    AttributeFields fields = AttributeFields::ParseValid(entry.attribute_block);
    const AttributeFields change = GetRequestedAttributes(request);
    // A link never becomes a file with data under the same id, nor the reverse.
    if (change.Has(entry.is_symlink() ? kLayout : kLinkTarget)) return ErrorCode::kInvalidArgument;
    if (request.extensions.Has(kAttributeRemovalExtension))
      fields.flags &= kLinkTarget | kShared | kSeal;
    fields.Merge(change);
    std::string block = fields.Encode();
    if (environment.space_exhausted && block.size() > entry.attribute_block.size()) {
      return ErrorCode::kNoSpace;
    }
    entry.attribute_block = std::move(block);
  }
  entry.mtime_ns =
      request.mtime_ns.value_or(request.keeps_mtime ? entry.mtime_ns : environment.wall_time_ns);
  // A prepared rename has a copy of the entry, and compares only the version.
  if (!IsBugInjected("shared_flag_keeps_version") || !OnlySetsSharedFlag(request)) ++entry.version;
  return ErrorCode::kOk;
}

}  // namespace ridgeway
