#include "shard/serving/sharing_check.h"

#include "base/attribute_block.h"
#include "base/path.h"
#include "namespace/operations/write_executor.h"
#include "namespace/shared_files.h"

namespace ridgeway {
namespace {

bool IsSharedFile(const Namespace& name_space, std::string_view path) {
  if (IsRootPath(path)) return false;
  EntrySlot slot;
  name_space.FindEntry(path, slot);
  return slot.exists && slot.entry.attributes.is_shared();
}

bool ReleasesSharedLocations(const Namespace& name_space, const Request& request) {
  switch (request.operation) {
    case Operation::kCreate:
      return request.replace && IsSharedFile(name_space, request.path);
    case Operation::kUpdate:
      return request.has_locations && IsSharedFile(name_space, request.path);
    case Operation::kDelete:
      return IsSharedFile(name_space, request.path);
    case Operation::kRename:
      return request.replace && IsSharedFile(name_space, request.destination);
    default:
      return false;
  }
}

bool IsFileWithAttributes(const Namespace& name_space, std::string_view path) {
  if (IsRootPath(path)) return false;
  EntrySlot slot;
  name_space.FindEntry(path, slot);
  return slot.exists && !slot.is_directory() && HasInheritableAttributes(slot.entry.attributes);
}

}  // namespace

std::string_view FindSharingRefusal(const Namespace& name_space, const ClientOrigin& origin,
                                    const Request& request) {
  if (origin.feature_version < kAttributeFeatureVersion &&
      ReleasesSharedLocations(name_space, request)) {
    return "the file shares its data with other files, which a client of release 0.2.0 cannot see; "
           "upgrade the client";
  }
  if (origin.feature_version < kAttributeFeatureVersion &&
      request.operation == Operation::kCreate && request.replace &&
      !request.extensions.Has(kAttributesExtension) &&
      IsFileWithAttributes(name_space, request.path)) {
    return "the replacement would drop the file's mode, owner or user attributes, which a client "
           "of release 0.2.0 cannot see; upgrade the client";
  }
  if (request.extensions.flags != 0 && origin.principal->role != Role::kAdmin &&
      !name_space.store().garbage_queue().is_enabled() && SetsSharedFlag(request) &&
      !IsSharedFile(name_space, request.path)) {
    return "while the garbage queue is off, programs may free data themselves, so only the admin "
           "role can share a file; see 'ridgeway garbage enable'";
  }
  return {};
}

}  // namespace ridgeway
