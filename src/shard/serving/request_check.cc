#include "shard/serving/request_check.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/path.h"
#include "namespace/trash.h"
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

size_t GetMaxPathBytes(Role role, Operation operation) {
  const bool is_scan = operation == Operation::kList || operation == Operation::kWalk;
  // A batch has the node role. Its relay has checked the role of each client.
  const bool may_be_restore =
      role != Role::kClient && (operation == Operation::kCreate || operation == Operation::kMkdir ||
                                operation == Operation::kLookup || operation == Operation::kUpdate);
  return is_scan || may_be_restore ? kMaxScanPathBytes : kMaxPathBytes;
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
  if (const uint32_t unknown_flags = request.extensions.flags & ~kKnownExtensionFlags) {
    return MakeArgumentError(
        "the request has the extension flags {:#x}, which feature version {} lacks; upgrade the "
        "nodes",
        unknown_flags, kFeatureVersion);
  }
  std::optional access = IsWrite(request.operation) ? Access::kWrite : Access::kRead;
  bool names_trash = IsTrashPath(request.path);
  if (names_trash && IsTrashListing(request)) access.reset();  // The grants filter its result.
  Status status = CheckPath(principal, request.path,
                            GetMaxPathBytes(principal.role, request.operation), access);
  if (status.ok() && request.operation == Operation::kRename) {
    status = CheckPath(principal, request.destination, kMaxPathBytes, access);
    names_trash |= IsTrashPath(request.destination);
  }
  if (!status.ok()) return status;
  if (names_trash) return CheckTrashRequest(principal, request);
  return IsWrite(request.operation) && request.moves_to_trash ? CheckTrashRecord(principal, request)
                                                              : Status();
}

}  // namespace ridgeway
