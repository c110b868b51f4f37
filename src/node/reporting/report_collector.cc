#include "node/reporting/report_collector.h"

#include <algorithm>

#include "node/rpc/controller_call.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxDirectNodeCount = 64;
constexpr Duration kAnswerTimeout = 500ms;
constexpr Duration kProxyTimeout = 100ms;
constexpr size_t kProxyCount = 2;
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
  query.deadline = loop_.Now() + timeout;
  query.proxy_timer.Start(timeout / 4, [this, query_id] { AskThroughProxies(query_id); });
  pb::NodeMessage message;
  message.mutable_report_query()->set_query_id(query_id);
  messenger_.BroadcastNodeMessage(nodes, message);
}

void ReportCollector::HandleAnswer(NodeId sender, const pb::ReportAnswer& answer) {
  const auto found = queries_.find(answer.query_id());
  if (found == queries_.end() || !found->second.pending_nodes.contains(sender)) return;
  found->second.reports.push_back(answer.report());
  found->second.pending_nodes.erase(sender);
  ShortenWait(found->first, found->second);
}

void ReportCollector::HandlePeerDisconnected(NodeId peer) {
  const pb::NodeRecord* record = map_.FindNode(peer);
  for (auto& [query_id, query] : queries_) {
    if (!query.pending_nodes.contains(peer)) continue;
    query.disconnected_nodes.insert(peer);
    if (record == nullptr || !record->up()) query.pending_nodes.erase(peer);
    ShortenWait(query_id, query);
  }
}

// The nodes of either end's failure domain probably share the broken link.
void ReportCollector::AskThroughProxies(uint64_t query_id) {
  Query& query = queries_.at(query_id);
  query.proxy_timer.Cancel();
  const auto get_domain = [this](NodeId node) {
    const pb::NodeRecord* record = map_.FindNode(node);
    return record == nullptr ? std::string_view() : record->failure_domain();
  };
  if (query.pending_nodes.size() > kMaxDirectNodeCount) return;  // That is no single link.
  for (const NodeId node : query.pending_nodes) {
    std::vector<NodeId> proxies;
    for (const pb::NodeReport& report : query.reports) {
      if (report.node() != messenger_.local_node()) proxies.push_back(report.node());
    }
    std::partition(proxies.begin(), proxies.end(), [&](NodeId proxy) {
      return get_domain(proxy) != get_domain(node) &&
             get_domain(proxy) != get_domain(messenger_.local_node());
    });
    proxies.resize(std::min(proxies.size(), kProxyCount));
    for (const NodeId proxy : proxies) {
      pb::RelayedMessage message;
      message.mutable_report_query()->set_query_id(query_id);
      message.mutable_report_query()->set_proxy(proxy);
      router_.Send({proxy}, node, std::move(message));
    }
  }
}

void ReportCollector::ShortenWait(uint64_t query_id, Query& query) {
  if (!std::ranges::includes(query.disconnected_nodes, query.pending_nodes)) return;
  if (query.proxy_timer.IsRunning()) AskThroughProxies(query_id);
  const TimePoint now = loop_.Now();
  query.deadline = std::clamp<TimePoint>(query.deadline, now,
                                         now + (query.pending_nodes.empty() ? 0ms : kProxyTimeout));
  query.timer.Start(query.deadline - now, [this, query_id] { Finish(query_id); });
}

void ReportCollector::Finish(uint64_t query_id) {
  auto entry = queries_.extract(query_id);
  entry.mapped().done(std::move(entry.mapped().reports));
}

}  // namespace ridgeway
