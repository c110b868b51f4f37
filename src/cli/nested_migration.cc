#include "cli/nested_migration.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// A node's route table may lack a new partition, so the destination lists the boundaries.
Result<double> MigrateNestedPartitions(ControlRequestSender send_request, const std::string& path,
                                       ShardId destination) {
  pb::ControlRequest listing;
  listing.mutable_relay()->set_shard(destination);
  pb::DescribeRequest& describe = *listing.mutable_relay()->mutable_request()->mutable_describe();
  describe.set_lists_boundaries(true);
  pb::ControlRequest migration;
  migration.mutable_migrate()->set_destination(destination);
  double max_pause_ms = 0;
  std::string long_path;
  for (std::vector<std::string> unlisted_paths = {path}; !unlisted_paths.empty();) {
    describe.set_path(std::move(unlisted_paths.back()));
    unlisted_paths.pop_back();
    RIDGEWAY_ASSIGN_OR_RETURN(description, send_request(listing));
    const pb::ShardAdminReply& parent = description.relay();
    if (parent.error() != 0)
      return Status(static_cast<ErrorCode>(parent.error()), parent.message());
    for (const std::string& nested_path : parent.boundary_paths()) {
      if (nested_path.size() > kMaxPathBytes) {  // The cluster map has no route to it.
        long_path = nested_path;
        continue;
      }
      migration.mutable_migrate()->set_path(nested_path);
      const Result<pb::ControlReply> reply = send_request(migration);
      if (reply.code() == ErrorCode::kNotFound || reply.code() == ErrorCode::kNotDirectory)
        continue;
      RIDGEWAY_RETURN_IF_ERROR(reply.status());
      max_pause_ms = std::max(max_pause_ms, reply->partition_change().max_write_pause_ms());
      unlisted_paths.push_back(nested_path);
    }
  }
  if (long_path.empty()) return max_pause_ms;
  return AddContext(
      "all partitions have moved, except those with long paths; rename an ancestor of theirs to a "
      "shorter path, and repeat the command",
      MakePathLengthError(long_path, kMaxPathBytes));
}

}  // namespace ridgeway
