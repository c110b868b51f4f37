#include "client/client_core.h"

#include <fmt/compile.h>

#include "base/path.h"
#include "client/client_factory.h"
#include "protocol/clone_staging.h"

namespace ridgeway {
namespace {

std::string_view GetOperationName(Operation operation) {
  switch (operation) {
    case Operation::kLookup:
      return "lookup";
    case Operation::kList:
      return "list";
    case Operation::kWalk:
      return "walk";
    case Operation::kCreate:
      return "create";
    case Operation::kMkdir:
      return "mkdir";
    case Operation::kUpdate:
      return "update";
    case Operation::kDelete:
      return "delete";
    case Operation::kRmdir:
      return "rmdir";
    case Operation::kRename:
      return "rename";
    case Operation::kRemoveTree:
      return "remove_tree";
    case Operation::kSeal:
      return "seal_tree";
    case Operation::kUnseal:
      return "unseal_tree";
    case Operation::kReleaseResults:
    case Operation::kCheckSpace:
    case Operation::kControl:
      break;
  }
  return "control";
}

// For a reply that has no message of its own.
std::string_view DescribeError(const Request& request, ErrorCode code) {
  switch (code) {
    case ErrorCode::kNotFound:
      return "no such file or directory";
    case ErrorCode::kExists:
      return "the name exists";
    case ErrorCode::kNotDirectory:
      return request.requires_directory ? "not a directory, which a trailing slash requires"
                                        : "not a directory";
    case ErrorCode::kIsDirectory:
      return request.requires_directory ? "a path with a trailing slash is a directory"
                                        : "is a directory";
    case ErrorCode::kNotEmpty:
      return "the directory is not empty";
    case ErrorCode::kInvalidArgument:
      if (request.operation == Operation::kUpdate) {
        return "only a symbolic link takes a link_target, and it takes no size, locations or "
               "layout";
      }
      return "the root cannot be removed or renamed, and a directory cannot move into itself";
    case ErrorCode::kNameTooLong:
      static_assert(kMaxRenamedPathBytes == 32768);
      return "a path below the renamed directory could exceed the limit of 32768 bytes";
    case ErrorCode::kPermissionDenied:
      return "the credentials do not grant this access";
    case ErrorCode::kNoSpace:
      if (request.operation == Operation::kSeal)
        return "the shard has too many partitions, or no memory left";
      return "the shard has no memory or disk space left";
    case ErrorCode::kQuotaExceeded:
      return "a directory above it has reached its quota";
    case ErrorCode::kReadOnly:
      return ChangesSeal(request.operation)
                 ? "a directory above or below it is sealed, and seals do not nest"
                 : "it would change or remove a sealed tree";
    case ErrorCode::kVersionMismatch:
      return "the entry's version differs from if_version";
    default:
      return GetErrorName(code);
  }
}

}  // namespace

ClientCore::ClientCore(std::shared_ptr<CallScheduler> scheduler,
                       std::unique_ptr<ClientTransport> transport, const Seeds& seeds,
                       const ClientConfig& config)
    : scheduler_(std::move(scheduler)),
      lookup_cache_(loop(), config.max_cached_entries),
      max_path_bytes_(config.allow_long_paths ? kMaxScanPathBytes : kMaxPathBytes),
      dispatcher_(*scheduler_, std::move(transport), seeds, config, statistics_) {}

Result<Call*> ClientCore::CreateCall(Operation operation, std::string_view path) {
  PrefetchState();
  const auto is_staged_copy = [&] {
    return path.size() <= max_path_bytes_ + GetCloneStagingAllowance(operation, path) &&
           std::ranges::any_of(clone_staging_paths_,
                               [&](const std::string& prefix) { return path.starts_with(prefix); });
  };
  if ((path.size() <= max_path_bytes_ || is_staged_copy()) && IsCanonicalPath(path)) {
    return CreateUncheckedCall(operation, path);
  }
  const Result<std::string> canonical_path = NormalizePath(path);
  if (!canonical_path.ok()) return AddOperationName(operation, canonical_path.status());
  Result<Call*> call = CreateUncheckedCall(operation, *canonical_path);
  if (call.ok()) (*call)->request.requires_directory = HasDirectorySuffix(path);
  return call;
}

Result<Call*> ClientCore::CreateUncheckedCall(Operation operation, std::string_view path) {
  Call* const call = dispatcher_.CreateCall(operation);
  if (call == nullptr) {
    return Status(ErrorCode::kUnavailable,
                  fmt::format("{} {}: {} operations are pending", GetOperationName(operation),
                              QuoteText(path), Dispatcher::kMaxCallCount));
  }
  call->path.assign(path);
  return call;
}

Status AddOperationName(Operation operation, const Status& cause) {
  return Status(cause.code(), fmt::format("{}: {}", GetOperationName(operation), cause.message()));
}

Status MakeCallError(const Call& call, const Reply& reply) {
  const Operation operation = call.request.operation;
  return Status(
      reply.error,
      fmt::format(
          FMT_COMPILE("{} {}{}: {}"), GetOperationName(operation), QuoteText(call.path),
          operation == Operation::kRename ? " to " + QuoteText(call.argument) : "",
          reply.payload.empty() ? DescribeError(call.request, reply.error) : reply.payload));
}

Status MakeMalformedReplyError(const Call& call) {
  return MakeCallError(call, {.error = ErrorCode::kCorruption, .payload = "malformed reply"});
}

std::unique_ptr<AsyncClient> CreateAsyncClient(EventLoop& loop,
                                               std::unique_ptr<ClientTransport> transport,
                                               const Seeds& seeds, const ClientConfig& config) {
  return CreateAsyncClient(std::make_shared<CallScheduler>(loop), std::move(transport), seeds,
                           config);
}

std::unique_ptr<AsyncClient> CreateAsyncClient(std::shared_ptr<CallScheduler> scheduler,
                                               std::unique_ptr<ClientTransport> transport,
                                               const Seeds& seeds, const ClientConfig& config) {
  return std::make_unique<AsyncClient>(
      std::make_unique<ClientCore>(std::move(scheduler), std::move(transport), seeds, config));
}

}  // namespace ridgeway
