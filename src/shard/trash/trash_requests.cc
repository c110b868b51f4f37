#include "shard/trash/trash_requests.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/errors.h"
#include "namespace/trash.h"

namespace ridgeway {
namespace {

std::string DescribeTrashedTree(std::string_view trash_path) {
  const TrashPath parsed = ParseTrashPath(trash_path).value();
  return fmt::format("{} (trash id {})", QuoteText(parsed.original_path), FormatTrashId(parsed.id));
}

bool ParseRecord(const Request& request, pb::TrashRecord& record) {
  return record.ParseFromArray(request.payload.data(), static_cast<int>(request.payload.size()));
}

}  // namespace

Status CheckTrashRequest(const Principal& principal, const Request& request) {
  if (request.operation == Operation::kRename && IsTrashPath(request.destination)) {
    return MakeArgumentError("only remove_tree moves a tree to the trash");
  }
  // The result depends on the client's grants, which a relay's batch does not have.
  if (principal.role == Role::kNode && IsTrashListing(request)) {
    return Status(ErrorCode::kPermissionDenied, "a relay cannot list the trash");
  }
  const bool takes_tree = request.operation == Operation::kRename ||
                          (request.operation == Operation::kRemoveTree && !request.moves_to_trash);
  if (IsRead(request.operation) || request.operation == Operation::kUpdate ||
      (takes_tree && ParseTrashPath(request.path).value().IsTreeRoot())) {
    return {};
  }
  return MakeArgumentError(
      "a tree in the trash can only be read, have its files updated, or be restored or purged as a "
      "whole");
}

Status CheckTrashRecord(const Principal& principal, const Request& request) {
  if (request.payload.empty()) return {};
  if (principal.role != Role::kAdmin) {
    return Status(ErrorCode::kPermissionDenied,
                  "only an administrator can restore the trash of a backup");
  }
  pb::TrashRecord record;
  if (!ParseRecord(request, record) || record.original_path().size() > kMaxPathBytes ||
      !IsCanonicalPath(record.original_path()) || IsRootPath(record.original_path()) ||
      IsTrashPath(record.original_path()) || record.credential().size() > kMaxNameBytes) {
    return MakeArgumentError("the trash record is malformed");
  }
  return {};
}

std::string EncodeTrashRemoval(const ShardContext& context, const Principal& principal,
                               Request request) {
  const TimePoint now = context.loop.Now();
  pb::TrashRecord record;
  if (request.payload.empty()) {
    record.set_credential(principal.name);
    record.set_removed_at_ns(context.node.time.GetWallTime(now).count());
  } else {
    RIDGEWAY_CHECK(ParseRecord(request, record));
  }
  record.set_issue_time_us(context.node.time.GetIssueTimeUs(now));
  record.set_latest_wall_time_us(
      context.node.time.GetWallTimeBounds(now).value_or(TimeBounds()).latest / 1us);
  const std::string payload = record.SerializeAsString();
  request.payload = payload;
  std::string encoded;
  AppendRequest(request, encoded);
  return encoded;
}

void RecordTreeEvent(const ShardContext& context, const Principal& principal,
                     std::string_view encoded_request) {
  ByteReader reader(encoded_request);
  Request request;
  RIDGEWAY_CHECK(DecodeRequest(reader, request));
  pb::Event event;
  if (request.operation == Operation::kRename) {
    event.set_kind("tree_restored");
    event.set_description(
        fmt::format("{} to {}", DescribeTrashedTree(request.path), QuoteText(request.destination)));
  } else if (ChangesSeal(request.operation)) {
    event.set_kind(request.operation == Operation::kSeal ? "tree_sealed" : "tree_unsealed");
    event.set_description(QuoteText(request.path));
  } else if (IsTrashPath(request.path)) {
    event = MakePurgeEvent(request.path);
  } else {
    event.set_kind("tree_removed");
    event.set_description(QuoteText(request.path) +
                          (request.moves_to_trash ? " to the trash" : " permanently"));
  }
  event.set_credential(principal.name);
  context.node.record_event(std::move(event));
}

pb::Event MakePurgeEvent(std::string_view trash_path) {
  pb::Event event;
  event.set_kind("tree_purged");
  event.set_description(DescribeTrashedTree(trash_path));
  return event;
}

}  // namespace ridgeway
