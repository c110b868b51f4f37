#include "admin/garbage/location_digests.h"

#include <algorithm>

#include "admin/cut/cluster_cut.h"
#include "base/check.h"
#include "base/errors.h"
#include "runtime/security/credentials.h"

namespace ridgeway {
namespace {

// The nodes authorize a cut by its subtree, although this one pins every shard.
Result<std::string> FindWritablePath(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(grants, LoadGrants(session));
  const auto grant = std::ranges::find(grants, Access::kWrite, &Grant::access);
  return grant == grants.end() ? "/" : grant->prefix;
}

// Any replica of the shard continues from the position of `request`.
void RequestPages(ClusterCut& cut, ClusterCut::Shard& shard, pb::CutRequest request,
                  const DigestVisitor& visit, Status& status) {
  const auto replica = std::ranges::find_if(
      shard.replicas, [](const ClusterCut::Replica& candidate) { return candidate.failure.ok(); });
  if (replica == shard.replicas.end()) {
    status = ClusterCut::MakeUnreadableError(shard);
    return;
  }
  cut.SendRequest(*replica, request, [&, request](const Result<pb::CutReply>& reply) mutable {
    if (reply.ok()) {
      std::ranges::for_each(reply->location_digests(), visit);
      if (!reply->has_next_shared_files()) return;
      request.mutable_shared_files()->set_directory_key(reply->next_shared_files().directory_key());
      request.mutable_shared_files()->set_first_hash(reply->next_shared_files().first_hash());
    }
    if (status.ok()) RequestPages(cut, shard, std::move(request), visit, status);
  });
}

// `set_first` selects the list. Returns the number of the visited sequences below `end`.
Result<uint64_t> VisitPages(Session& session, ShardId shard,
                            void (pb::GarbageRequest::*set_first)(uint64_t), uint64_t first,
                            uint64_t end, DigestVisitor visit) {
  pb::GarbageRequest request;
  request.set_is_restricted(true);
  request.set_shard(shard);
  uint64_t visited_count = 0;
  while (first < end) {
    (request.*set_first)(first);
    RIDGEWAY_ASSIGN_OR_RETURN(page, SendToShard(session, request));
    if (page.ranges().empty()) break;
    std::ranges::for_each(page.location_digests(), visit);
    for (const pb::SequenceRange& range : page.ranges())
      visited_count += std::min(range.end(), end) - std::min(range.first(), end);
    first = page.ranges().rbegin()->end();
  }
  return visited_count;
}

Status VisitShard(Session& session, const pb::GarbageReply& start, pb::GarbageReply queue,
                  const ReleasedLocationVisitor& visitor, VisitedQueues& visited) {
  const uint64_t next_candidate_sequence = queue.next_candidate_sequence();
  pb::GarbageRequest request;
  request.set_is_restricted(true);
  request.set_shard(queue.shard());
  if (queue.candidate_count() > 0) {
    RIDGEWAY_RETURN_IF_ERROR(VisitPages(session, queue.shard(),
                                        &pb::GarbageRequest::set_list_candidates_from,
                                        start.next_candidate_sequence(),
                                        queue.next_candidate_sequence(), visitor.visit_candidate)
                                 .status());
    // A sweep may have queued some of them.
    RIDGEWAY_ASSIGN_OR_RETURN(later_queue, SendToShard(session, request));
    queue = std::move(later_queue);
  }
  visited.ends.push_back(queue);
  visited.ends.back().set_next_candidate_sequence(next_candidate_sequence);
  const uint64_t first = start.header().next_sequence();
  const uint64_t end = queue.header().next_sequence();
  if (first == end) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(
      queued_count, VisitPages(session, queue.shard(), &pb::GarbageRequest::set_list_from, first,
                               end, visitor.visit_queued));
  pb::GarbageRequest freed_request = request;
  freed_request.set_list_freed(true);
  RIDGEWAY_ASSIGN_OR_RETURN(freed, SendToShard(session, freed_request));
  std::ranges::for_each(freed.location_digests(), visitor.visit_acknowledged);
  if (queued_count == end - first) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(last_status, SendToShard(session, request));
  visited.may_have_missed_delivery |= last_status.header().deliverable_end() > first &&
                                      MayHaveForgottenDeliveriesSince(start, last_status);
  return {};
}

}  // namespace

Result<std::vector<Grant>> LoadGrants(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(config.credential_path));
  return credentials.identity.principal.grants;
}

Status VisitSharedFileDigests(Session& session, const std::string& filter, DigestVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(path, FindWritablePath(session));
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::BeginSubtree(session, path, /*includes_trash=*/true));
  pb::CutRequest request;
  request.mutable_shared_files()->set_location_filter(filter);
  Status status;
  for (ClusterCut::Shard& shard : cut->shards()) RequestPages(*cut, shard, request, visit, status);
  cut->WaitForReplies();
  return status;
}

Result<VisitedQueues> VisitReleasedDigests(Session& session, const GarbageReplies& starts,
                                           const ReleasedLocationVisitor& visitor) {
  RIDGEWAY_RETURN_IF_ERROR(WaitForQueueEnds(session, /*is_restricted=*/true).status());
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeRestrictedQueues(session));
  VisitedQueues visited;
  for (const pb::GarbageReply& queue : queues) {
    const auto start = std::ranges::find(starts, queue.shard(), &pb::GarbageReply::shard);
    // A recovery may set the sequences back.
    const bool has_start = start != starts.end() && start->incarnation() == queue.incarnation();
    RIDGEWAY_RETURN_IF_ERROR(
        VisitShard(session, has_start ? *start : pb::GarbageReply(), queue, visitor, visited));
  }
  return visited;
}

}  // namespace ridgeway
