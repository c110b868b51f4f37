#include "node/control/scan_gateway.h"

#include "base/coverage.h"
#include "base/errors.h"
#include "base/feature_version.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "shard/cut/scan_cuts.h"

namespace ridgeway {
namespace {

bool MayReadSubtree(const Principal& principal, const std::string& path) {
  return IsCanonicalPath(path) && principal.Permits(GetOriginalPath(path), Access::kRead);
}

}  // namespace

std::optional<pb::ControlRequest> AuthorizeScanRequest(const Principal& principal,
                                                       const pb::ControlRequest& request) {
  const pb::CutRequest& cut = request.cut();
  pb::ControlRequest authorized;
  if (request.has_begin_scan() && MayReadSubtree(principal, request.begin_scan().subtree_path())) {
    *authorized.mutable_begin_scan() = request.begin_scan();
    authorized.set_credential(principal.name);
  } else if ((cut.has_describe() || cut.has_walk() || cut.has_shared_files() ||
              cut.has_keep_alive() || cut.has_release()) &&
             MayReadSubtree(principal, cut.subtree_path()) &&
             (!cut.has_shared_files() || principal.Permits(cut.subtree_path(), Access::kWrite))) {
    *authorized.mutable_cut() = cut;
    authorized.mutable_cut()->set_scan_owner(principal.name);
  } else {
    return std::nullopt;
  }
  return authorized;
}

void ScanGateway::BeginScan(const pb::BeginScanRequest& request, const std::string& owner,
                            Duration timeout, Callback done) const {
  const std::string& path = request.subtree_path();
  if (!IsCanonicalPath(path)) {
    return done(MakeArgumentError("path {} is not in canonical form", QuoteExcerpt(path)));
  }
  if (const Status status =
          CheckFeatureVersion(copy.GetFeatureVersion(), kScanCutFeatureVersion, "a scan of a cut");
      !status.ok()) {
    return done(status);
  }
  const TimePoint deadline = loop.Now() + timeout;
  const uint64_t scan_token =
      copy.GetFeatureVersion() >= kScanTokenFeatureVersion ? request.scan_token() : 0;
  // Only the whole namespace has a route to the trash, and no lock has a longer path.
  if (request.includes_trash() || IsRootPath(path) || IsTrashPath(path) ||
      path.size() > kMaxPathBytes) {
    return PinShards(kFirstShard, "", owner, scan_token, deadline, std::move(done));
  }
  const std::optional<pb::Route> route = copy.FindRoute({path, 0});
  PinShards(route ? route->shard() : kFirstShard, path, owner, scan_token, deadline,
            std::move(done));
}

void ScanGateway::PinShards(ShardId coordinator, const std::string& subtree_path,
                            const std::string& owner, uint64_t scan_token, TimePoint deadline,
                            Callback done) const {
  pb::ShardAdminRequest request;
  pb::BeginCutRequest& begin = *request.mutable_begin_cut();
  begin.set_shard_count(copy.GetShardCount());
  begin.set_scan_owner(owner);
  begin.set_scan_token(scan_token);
  begin.set_subtree_path(subtree_path);
  const ShardId entry_shard = subtree_path.empty() ? 0 : coordinator;
  auto on_reply = [*this, entry_shard, owner, scan_token, deadline,
                   done = std::move(done)](const Result<pb::ShardAdminReply>& result) mutable {
    if (!result.ok()) return done(result.status());
    const auto error = static_cast<ErrorCode>(result->error());
    if (error == ErrorCode::kNotFound && entry_shard != 0) {
      // The route is out of date, or the directory has gone.
      RIDGEWAY_COVER("scan.entry_shard_missed");
      return PinShards(kFirstShard, "", owner, scan_token, deadline, std::move(done));
    }
    if (error != ErrorCode::kOk) {
      return done(AddContext("cannot pin a consistent cut", Status(error, result->message())));
    }
    pb::ControlReply reply;
    reply.mutable_begin_scan()->set_entry_shard(entry_shard);
    for (int index = 0; index < result->cut_shards_size(); ++index) {
      pb::RouteUpdate update;
      copy.AddLocations(result->cut_shards(index), update);
      if (update.groups().empty()) {
        return done(Status(ErrorCode::kUnavailable, "this node does not know every shard yet"));
      }
      pb::BeginScanReply::Shard& shard = *reply.mutable_begin_scan()->add_shards();
      shard.set_cut_id(result->cut_ids(index));
      *shard.mutable_location() = update.groups(0);
    }
    done(std::move(reply));
  };
  executor.CallShard(coordinator, request, std::max(deadline - loop.Now(), Duration::zero()),
                     std::move(on_reply));
}

}  // namespace ridgeway
