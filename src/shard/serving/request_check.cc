#include "shard/serving/request_check.h"

#include <fmt/format.h>

#include "base/attribute_block.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "namespace/trash.h"
#include "protocol/clone_staging.h"
#include "shard/trash/trash_requests.h"

namespace ridgeway {
namespace {

Status CheckPath(const Principal& principal, std::string_view path, size_t max_bytes,
                 std::optional<Access> access) {
  const std::string_view original_path = IsTrashPath(path) ? GetOriginalPath(path) : path;
  if (original_path.size() > max_bytes) return MakePathLengthError(path, max_bytes);
  if (!IsCanonicalPath(path)) {
    const Result<std::string> normalized = NormalizePath(path);
    if (!normalized.ok()) return normalized.status();
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("path {} is not in canonical form", QuoteText(path)));
  }
  if (!access || principal.Permits(original_path, *access)) return {};
  return Status(ErrorCode::kPermissionDenied,
                fmt::format("credential {} has no {} access to this path",
                            QuoteText(principal.name), access == Access::kRead ? "read" : "write"));
}

size_t GetMaxPathBytes(Role role, Operation operation, std::string_view path) {
  const bool is_scan = operation == Operation::kList || operation == Operation::kWalk;
  // A batch has the node role. Its relay has checked the role of each client.
  const bool may_be_restore =
      role != Role::kClient && (operation == Operation::kCreate || operation == Operation::kMkdir ||
                                operation == Operation::kLookup ||
                                operation == Operation::kUpdate || operation == Operation::kSeal);
  return is_scan || may_be_restore ? kMaxScanPathBytes
                                   : kMaxPathBytes + GetCloneStagingAllowance(operation, path);
}

uint32_t GetPermittedExtensions(Operation operation) {
  switch (operation) {
    case Operation::kLookup:
      return kSealQueryExtension | kWriteCheckExtension;
    case Operation::kList:
      return kNamePrefixExtension;
    case Operation::kCheckSpace:
    case Operation::kCreate:
      return kAttributesExtension | kGarbageFenceExtension;
    case Operation::kMkdir:
      return kAttributesExtension;
    case Operation::kUpdate:
      return kAttributesExtension | kAttributeRemovalExtension | kRelocationExtension |
             kKeptLocationsExtension | kGarbageFenceExtension;
    case Operation::kDelete:
      return kKeptLocationsExtension;
    default:
      return 0;
  }
}

Status CheckAttributes(const Request& request) {
  RIDGEWAY_ASSIGN_OR_RETURN(
      fields, AttributeFields::Parse(request.extensions.GetField(kAttributesExtension).value()));
  if (fields.Has(~AttributeFields::kSettableFlags)) {
    return MakeArgumentError("a request cannot set the attribute flags {:#x}", fields.flags);
  }
  if (request.operation == Operation::kMkdir && fields.Has(AttributeFields::kFileFlags)) {
    return MakeArgumentError("a directory cannot have a link_target or a layout");
  }
  if (request.operation != Operation::kCheckSpace && fields.Has(AttributeFields::kLinkTarget) &&
      (request.size.value_or(0) != 0 || !request.locations.empty())) {
    return MakeArgumentError("a symbolic link cannot have a size or locations");
  }
  return {};
}

Status CheckExtensions(const Principal& principal, const Request& request) {
  const Extensions& extensions = request.extensions;
  if (const uint32_t unknown_flags = extensions.flags & ~kKnownExtensionFlags) {
    return MakeArgumentError(
        "the request has the extension flags {:#x}, which feature version {} lacks; upgrade the "
        "nodes",
        unknown_flags, kFeatureVersion);
  }
  if (extensions.Has(~GetPermittedExtensions(request.operation))) {
    return MakeArgumentError("operation {} does not take the extension flags {:#x}",
                             static_cast<int>(request.operation), extensions.flags);
  }
  const std::optional<std::string_view> kept_locations =
      extensions.GetField(kKeptLocationsExtension);
  if (!kept_locations ||
      (extensions.Has(kKeptLocationsExtension) && !DecodeLocationList(*kept_locations))) {
    return MakeArgumentError("the fields of the extensions {:#x} are malformed", extensions.flags);
  }
  if (extensions.Has(kRelocationExtension) &&
      (principal.role != Role::kAdmin ||
       extensions.Has(~(kRelocationExtension | kGarbageFenceExtension)) || request.size ||
       request.mtime_ns || !request.keeps_mtime || !request.if_version ||
       request.locations.empty())) {
    return Status(ErrorCode::kReadOnly,
                  "in a sealed tree only an administrator can update, and only the locations, with "
                  "if_version and at least one location");
  }
  return extensions.Has(kAttributesExtension) ? CheckAttributes(request) : Status();
}

// Whoever has a grant for only the sealed tree must not be able to unseal it.
Status CheckSealRequest(const Principal& principal, std::string_view path) {
  if (IsRootPath(path)) return MakeArgumentError("the root cannot be sealed");
  if (principal.Permits(GetParentPath(path), Access::kWrite)) return {};
  return Status(ErrorCode::kPermissionDenied,
                fmt::format("credential {} has no write access to the parent of this path",
                            QuoteText(principal.name)));
}

}  // namespace

Status DecodeShardRequest(ByteReader& reader, bool is_write, Request& request) {
  if (DecodeRequest(reader, request) &&
      (is_write ? IsWrite(request.operation) : IsRead(request.operation)))
    return {};
  reader.Fail();
  return Status(
      ErrorCode::kInvalidArgument,
      "the frame has a truncated request, an unknown operation, or both reads and writes");
}

Status CheckRequest(const Principal& principal, const Request& request) {
  if (request.extensions.flags != 0) RIDGEWAY_RETURN_IF_ERROR(CheckExtensions(principal, request));
  std::optional access = IsWrite(request.operation) || request.extensions.Has(kWriteCheckExtension)
                             ? Access::kWrite
                             : Access::kRead;
  bool names_trash = IsTrashPath(request.path);
  if (names_trash && IsTrashListing(request)) access.reset();  // The grants filter its result.
  Status status =
      CheckPath(principal, request.path,
                GetMaxPathBytes(principal.role, request.operation, request.path), access);
  if (status.ok() && request.operation == Operation::kRename) {
    status = CheckPath(principal, request.destination, kMaxPathBytes, access);
    names_trash |= IsTrashPath(request.destination);
  }
  if (!status.ok()) return status;
  if (names_trash) return CheckTrashRequest(principal, request);
  if (ChangesSeal(request.operation)) return CheckSealRequest(principal, request.path);
  return IsWrite(request.operation) && request.moves_to_trash ? CheckTrashRecord(principal, request)
                                                              : Status();
}

}  // namespace ridgeway
