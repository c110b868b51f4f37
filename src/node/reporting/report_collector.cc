#include "node/reporting/report_collector.h"

#include <algorithm>

#include "node/rpc/controller_call.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxDirectNodeCount = 64;
constexpr Duration kAnswerTimeout = 500ms;
constexpr Duration kLargeClusterTimeout = 2s;

std::vector<NodeId> GetMemberIds(const ClusterMap& map) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : map.nodes()) {
    if (IsClusterMember(node)) ids.push_back(id);
  }
  return ids;
}

}  // namespace

void ReportCollector::Collect(Detail detail, Duration timeout, DoneCallback done) {
  if (GetMemberIds(map_).size() <= kMaxDirectNodeCount) {
    return AskNodes(std::min(timeout / 2, kAnswerTimeout), std::move(done));
  }
  const Duration step_timeout = std::min(timeout / 3, kLargeClusterTimeout);
  pb::ControllerRequest request;
  request.mutable_list_reports()->set_includes_shard_loads(detail == Detail::kShardLoads);
  CallController(
      caller_, request, step_timeout,
      [this, step_timeout, done = std::move(done)](Result<pb::ControllerReply> reply) mutable {
        if (!reply.ok()) return AskNodes(step_timeout, std::move(done));
        auto& reports = *reply->mutable_reports()->mutable_reports();
        done({std::move_iterator(reports.begin()), std::move_iterator(reports.end())});
      });
}

void ReportCollector::AskNodes(Duration timeout, DoneCallback done) {
  const uint64_t query_id = loop_.GenerateRandom();
  const std::vector<NodeId> nodes = GetMemberIds(map_);
  Query& query = queries_.try_emplace(query_id, loop_).first->second;
  query.pending_nodes.insert(nodes.begin(), nodes.end());
  query.done = std::move(done);
  query.timer.Start(timeout, [this, query_id] { Finish(query_id); });
  pb::NodeMessage message;
  message.mutable_report_query()->set_query_id(query_id);
  messenger_.BroadcastNodeMessage(nodes, message);
}

void ReportCollector::HandleAnswer(NodeId sender, const pb::ReportAnswer& answer) {
  const auto found = queries_.find(answer.query_id());
  if (found == queries_.end() || !found->second.pending_nodes.contains(sender)) return;
  found->second.reports.push_back(answer.report());
  StopWaitingFor(found->first, found->second, sender);
}

void ReportCollector::HandlePeerDisconnected(NodeId peer) {
  for (auto& [query_id, query] : queries_) StopWaitingFor(query_id, query, peer);
}

void ReportCollector::StopWaitingFor(uint64_t query_id, Query& query, NodeId node) {
  if (query.pending_nodes.erase(node) > 0 && query.pending_nodes.empty()) {
    query.timer.Start({}, [this, query_id] { Finish(query_id); });
  }
}

void ReportCollector::Finish(uint64_t query_id) {
  auto entry = queries_.extract(query_id);
  entry.mapped().done(std::move(entry.mapped().reports));
}

}  // namespace ridgeway
