#include "namespace/operations/write_executor.h"
#include "namespace/quota.h"
#include "storage/tree/record.h"

namespace ridgeway {

WriteOutcome WriteExecutor::Update(const Request& request, const WriteEnvironment& environment) {
  if (const ErrorCode error = CheckSourceFile(request); error != ErrorCode::kOk) {
    return Finish(error);
  }
  Entry& attributes = source_.entry.attributes;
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

  AddUsage(partition, growth);
  attributes.size = request.size.value_or(attributes.size);
  attributes.mtime_ns = request.mtime_ns.value_or(request.keeps_mtime ? attributes.mtime_ns
                                                                      : environment.wall_time_ns);
  ++attributes.version;
  if (request.has_locations) {
    store.ReleaseLocations(attributes.locations, request.locations);
    attributes.locations = request.locations;
  }
  name_space_.PutEntry(partition, source_.key, source_.entry);
  return Finish(ErrorCode::kOk, &attributes);
}

}  // namespace ridgeway
