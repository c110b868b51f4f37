#include "admin/nested_migration.h"

#include <algorithm>
#include <set>
#include <vector>

#include "admin/wait.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

// A boundary that only a later listing has was renamed into the subtree during the command, unless
// a rename hid it. Moving those too would never end while clients keep publishing directories
// there.
constexpr int kDiscoveryRoundCount = 2;

// A node's route table may lack a new partition, so the destination lists the boundaries.
class NestedMigration {
 public:
  NestedMigration(ControlRequestSender send_request, ShardId destination)
      : send_request_(send_request), destination_(destination) {}

  double max_pause_ms() const { return max_pause_ms_; }

  // Migrates the partitions that start below `path`. Can miss those that are renamed meanwhile.
  Status MigrateDescendants(const std::string& path) {
    pb::DescribeRequest request;
    request.set_lists_boundaries(true);
    for (std::vector<std::string> unlisted_paths = {path}; !unlisted_paths.empty();) {
      request.set_path(std::move(unlisted_paths.back()));
      unlisted_paths.pop_back();
      RIDGEWAY_ASSIGN_OR_RETURN(parent, DescribeDirectory(request));
      has_obsolete_path_ |= parent.routes().empty();
      for (const std::string& nested_path : parent.boundary_paths()) {
        RIDGEWAY_ASSIGN_OR_RETURN(exists, MigrateDirectory(nested_path));
        if (exists) unlisted_paths.push_back(nested_path);
      }
    }
    return Status();
  }

  // Migrates the partitions below `path` that one atomic listing shows on other shards. Returns
  // true if there were none.
  Result<bool> MigrateMissedPartitions(const std::string& path) {
    pb::DescribeRequest request;
    request.set_path(path);
    request.set_lists_remote_boundaries(true);
    RIDGEWAY_ASSIGN_OR_RETURN(subtree, DescribeDirectory(request));
    if (subtree.routes().empty()) {  // A hot split or another command may have moved it.
      RIDGEWAY_ASSIGN_OR_RETURN(exists, MigrateDirectory(path));
      if (exists) return false;
      return Status(ErrorCode::kNotFound,
                    fmt::format("{} was renamed or removed during the command, so its nested "
                                "partitions may not have moved",
                                QuoteText(path)));
    }
    const bool is_discovery_round = round_count_++ < kDiscoveryRoundCount || has_obsolete_path_;
    has_obsolete_path_ = false;
    bool is_complete = true;
    for (const pb::Boundary& boundary : subtree.remote_boundaries()) {
      const EntryId id = boundary.directory_id();
      if (is_discovery_round) discovered_ids_.insert(id);
      if (!discovered_ids_.contains(id) || migrated_ids_.contains(id)) continue;
      is_complete = false;
      const std::string nested_path = JoinPath(path, boundary.relative_path());
      RIDGEWAY_ASSIGN_OR_RETURN(exists, MigrateDirectory(nested_path));
      if (exists) RIDGEWAY_RETURN_IF_ERROR(MigrateDescendants(nested_path));
    }
    return is_complete;
  }

 private:
  Result<pb::ShardAdminReply> DescribeDirectory(const pb::DescribeRequest& describe) {
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(destination_);
    *request.mutable_relay()->mutable_request()->mutable_describe() = describe;
    RIDGEWAY_ASSIGN_OR_RETURN(reply, send_request_(request));
    if (reply.relay().error() == 0) return std::move(*reply.mutable_relay());
    return Status(static_cast<ErrorCode>(reply.relay().error()), reply.relay().message());
  }

  // Returns false if no directory has `path` any more.
  Result<bool> MigrateDirectory(const std::string& path) {
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(destination_);
    const Result<pb::ControlReply> reply = send_request_(request);
    if (reply.code() == ErrorCode::kNotFound || reply.code() == ErrorCode::kNotDirectory) {
      has_obsolete_path_ = true;
      return false;
    }
    RIDGEWAY_RETURN_IF_ERROR(reply.status());
    const pb::PartitionChangeReply& change = reply->partition_change();
    max_pause_ms_ = std::max(max_pause_ms_, change.max_write_pause_ms());
    for (const pb::Route& route : change.routes()) migrated_ids_.insert(route.directory_id());
    return true;
  }

  const ControlRequestSender send_request_;
  const ShardId destination_;
  std::set<EntryId> discovered_ids_;
  std::set<EntryId> migrated_ids_;  // A later move of one of these is not undone.
  int round_count_ = 0;
  bool has_obsolete_path_ = false;  // Since the last listing. Its descendants are unknown.
  double max_pause_ms_ = 0;
};

}  // namespace

Result<double> MigrateNestedPartitions(ControlRequestSender send_request, const std::string& path,
                                       ShardId destination, Duration timeout) {
  NestedMigration migration(send_request, destination);
  RIDGEWAY_RETURN_IF_ERROR(migration.MigrateDescendants(path));
  Result<bool> is_complete = false;
  const auto run_round = [&] {
    is_complete = migration.MigrateMissedPartitions(path);
    return !is_complete.ok() || *is_complete;
  };
  if (!WaitUntil(run_round, timeout)) {
    return Status(
        ErrorCode::kUnavailable,
        fmt::format("partitions below {} kept changing until the timeout, and may not have "
                    "moved; repeat the command",
                    QuoteText(path)));
  }
  RIDGEWAY_RETURN_IF_ERROR(is_complete.status());
  return migration.max_pause_ms();
}

}  // namespace ridgeway
