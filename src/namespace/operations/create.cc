#include "base/attribute_block.h"
#include "base/injected_bug.h"
#include "namespace/operations/write_executor.h"
#include "namespace/quota.h"
#include "namespace/shared_files.h"

namespace ridgeway {

bool HasInheritableAttributes(const Entry& entry) {
  using enum AttributeFields::Flag;
  return AttributeFields::ParseValid(entry.attribute_block)
      .Has(kMode | kUid | kGid | kUserAttributes);
}

WriteOutcome WriteExecutor::Create(const Request& request, const WriteEnvironment& environment) {
  const bool is_mkdir = request.operation == Operation::kMkdir;
  if (request.requires_directory && !is_mkdir) return Finish(ErrorCode::kIsDirectory);
  Entry& attributes = source_.entry.attributes;
  if (source_.exists && (is_mkdir || !request.replace)) {
    return Finish(ErrorCode::kExists, is_mkdir ? &attributes : nullptr);
  }
  if (source_.is_directory()) return Finish(ErrorCode::kIsDirectory);
  const bool has_attributes = request.extensions.Has(kAttributesExtension);
  if (environment.refuses_attribute_loss && !has_attributes && source_.exists &&
      HasInheritableAttributes(attributes)) {
    return Finish(ErrorCode::kPermissionDenied);
  }
  if (has_attributes && request.if_version) {
    if (const ErrorCode error = CheckSourceFile(request); error != ErrorCode::kOk)
      return Finish(error);
  }
  Partition& partition = *source_.parent.partition;
  const uint64_t size = is_mkdir ? 0 : request.size.value_or(0);
  const Usage growth = Usage{1, size} - GetUsage(source_);
  if (const ErrorCode error = CheckQuota(partition, growth); error != ErrorCode::kOk) {
    return Finish(error);
  }
  if (environment.space_exhausted) return Finish(ErrorCode::kNoSpace);

  AddUsage(partition, growth);
  if (source_.exists) name_space_.store().ReleaseLocations(attributes, request.locations);
  // The new file may keep locations of the old one.
  const bool inherits_flag =
      source_.exists && attributes.is_shared() && !IsBugInjected("replacement_clears_shared_flag");
  attributes.id = name_space_.AllocateId();
  attributes.type = is_mkdir ? EntryType::kDirectory : EntryType::kFile;
  attributes.size = size;
  attributes.mtime_ns = request.mtime_ns.value_or(environment.wall_time_ns);
  attributes.version = 1;
  attributes.locations.clear();
  if (!is_mkdir) attributes.locations = request.locations;
  attributes.attribute_block.clear();
  if (has_attributes) attributes.attribute_block = GetRequestedAttributes(request).Encode();
  if (inherits_flag) MarkShared(attributes);
  source_.entry.children_key = is_mkdir ? attributes.id : 0;
  source_.entry.delegated = false;
  source_.entry.nesting_bytes = 0;
  name_space_.PutEntry(partition, source_.key, source_.entry, &source_position_);

  // The client knows these, so the retry table need not keep them.
  if (is_mkdir) return Finish(ErrorCode::kOk, &attributes);
  Entry result{.id = attributes.id,
               .type = attributes.type,
               .size = size,
               .mtime_ns = attributes.mtime_ns,
               .version = attributes.version};
  if (inherits_flag) MarkShared(result);
  return Finish(ErrorCode::kOk, &result);
}

}  // namespace ridgeway
