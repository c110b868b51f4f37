#include <fmt/ranges.h>

#include <ctime>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "admin/output.h"
#include "admin/remote_cluster.h"
#include "admin/version_status.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/ids.h"
#include "cli/commands/commands.h"
#include "protocol/node_health.h"
#include "protocol/upgrade_messages.h"
#include "runtime/security/credentials.h"

namespace ridgeway {
namespace {

using Json = nlohmann::ordered_json;

std::string GetStateName(pb::NodeState state) {
  switch (state) {
    case pb::NODE_STATE_UP:
      return "up";
    case pb::NODE_STATE_DRAINING:
      return "draining";
    case pb::NODE_STATE_DRAINED:
      return "drained";
    default:
      return "down";
  }
}

double GetMaxWritePauseMs(const pb::ShardCounters& counters) {
  return static_cast<double>(counters.max_write_pause_us()) / 1e3;
}

uint64_t GetCutBytes(const pb::OpenCuts& cuts) { return cuts.image_bytes() + cuts.pinned_bytes(); }

// Adds the fields of `measurements` to `object`, with null values unless `is_known`.
void AddMeasurements(bool is_known, const Json& measurements, Json& object) {
  for (const auto& [key, value] : measurements.items()) object[key] = is_known ? value : Json();
}

Json ConvertNode(const pb::NodeStatus& node) {
  const pb::NodeLoad& load = node.load();
  Json result = {
      {"id", node.id()},
      {"state", GetStateName(node.state())},
      {"address", node.address()},
      {"failure_domain", node.failure_domain()},
      {"pid", node.process().pid()},
      {"data_directory", node.process().data_directory()},
      {"metrics_url", node.process().metrics_url()},
      {"newest_feature_version", GetNewestFeatureVersion(node.process())},
      {"dashboard_url", node.process().dashboard_url()},
      {"certificate_serial", fmt::to_string(node.process().certificate_serial())},
      {"certificate_expires_at_s", node.process().certificate_expires_at_s()},
      {"replica_count", node.replica_count()},
      {"leader_count", node.leader_count()},
      {"fault", IsUnhealthy(node.health()) ? Json(GetFaultName(node.health().fault())) : Json()}};
  AddMeasurements(node.has_load(),
                  {{"cpu_utilization", load.cpu_utilization()},
                   {"lookups_per_second", load.lookups_per_second()},
                   {"writes_per_second", load.writes_per_second()},
                   {"resident_bytes", load.resident_bytes()},
                   {"memory_limit_bytes", load.memory_limit_bytes()},
                   {"free_disk_bytes", load.free_disk_bytes()},
                   {"clock_skew_ms", load.clock_skew_ms()},
                   {"space_exhausted", load.space_level() != 0}},
                  result);
  return result;
}

Json ConvertGroup(const pb::GroupStatus& group) {
  return {{"id", group.id()},
          {"leader", group.leader() == 0 ? Json() : Json(group.leader())},
          {"replicas", group.replicas()},
          {"learners", group.learners()},
          {"lagging_replicas", group.lagging_replicas()}};
}

Json ConvertShard(const pb::GroupStatus& shard) {
  Json result = ConvertGroup(shard);
  result["sole_scan_replicas"] = shard.sole_scan_replicas();
  const pb::ShardSummary& summary = shard.summary();
  AddMeasurements(shard.has_summary(),
                  {{"entry_count", summary.entry_count()},
                   {"partition_count", summary.partition_count()},
                   {"memory_bytes", summary.memory_bytes()},
                   {"trash_entry_count", summary.trash_entry_count()},
                   {"trash_bytes", summary.trash_bytes()},
                   {"trash_partition_count", summary.trash_partition_count()},
                   {"cut_count", summary.cuts().cut_count()},
                   {"scan_count", summary.cuts().scan_count()},
                   {"cut_bytes", GetCutBytes(summary.cuts())},
                   {"intent_count", summary.intent_count()},
                   {"transaction_count", summary.transaction_count()},
                   {"feature_version", GetShardFeatureVersion(summary)}},
                  result);
  return result;
}

std::string FormatStatusJson(const pb::StatusReply& status) {
  const pb::ShardCounters& counters = status.counters();
  Json result = {
      {"cluster_id", fmt::format("{:016x}", status.cluster_id())},
      {"serving", status.serving()},
      {"settled", status.settled()},
      {"balancer_enabled", status.balancer_enabled()},
      {"feature_version", status.feature_version()},
      {"nodes", Json::array()},
      {"shards", Json::array()},
      {"controller", ConvertGroup(status.controller())},
      {"counters",
       {{"partial", status.partial_counters()},
        {"splits", counters.splits()},
        {"merges", counters.merges()},
        {"migrations", counters.migrations()},
        {"aborted_migrations", counters.aborted_migrations()},
        {"max_write_pause_ms", GetMaxWritePauseMs(counters)},
        {"total_write_pause_ms", static_cast<double>(counters.total_write_pause_us()) / 1e3},
        {"committed_transactions", counters.committed_transactions()},
        {"aborted_transactions", counters.aborted_transactions()}}},
      {"warnings", status.warnings()}};
  result["controller"]["available"] = status.controller_available();
  AddMeasurements(status.has_fault_tolerance(),
                  {{"tolerated_domain_failures", status.fault_tolerance().domain_count()},
                   {"tolerated_host_failures", status.fault_tolerance().host_count()}},
                  result);
  for (const pb::NodeStatus& node : status.nodes()) result["nodes"].push_back(ConvertNode(node));
  for (const pb::GroupStatus& shard : status.shards()) {
    result["shards"].push_back(ConvertShard(shard));
  }
  AddVersionFields(status, result);
  return result.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

// Such as "node-3/data", which names the node's directory and its systemd unit.
std::string FormatDataDirectory(const pb::NodeStatus& node) {
  const std::filesystem::path path = node.process().data_directory();
  return QuoteIfNeeded((path.parent_path().filename() / path.filename()).native());
}

std::string FormatNodeTable(const pb::StatusReply& status) {
  std::vector<std::vector<std::string>> rows = {{"NODE", "STATE", "ADDRESS", "DOMAIN", "REPLICAS",
                                                 "LEADERS", "CPU", "LOOKUPS/S", "WRITES/S",
                                                 "MEMORY", "VERSION", "DIRECTORY"}};
  for (const pb::NodeStatus& node : status.nodes()) {
    const pb::NodeLoad& load = node.load();
    rows.push_back(
        {fmt::to_string(node.id()), GetStateName(node.state()), QuoteIfNeeded(node.address()),
         QuoteIfNeeded(node.failure_domain()), fmt::to_string(node.replica_count()),
         fmt::to_string(node.leader_count()),
         FormatCell(node.has_load(), fmt::format("{:.0f}%", 100 * load.cpu_utilization())),
         FormatCell(node.has_load(), fmt::format("{:.0f}", load.lookups_per_second())),
         FormatCell(node.has_load(), fmt::format("{:.0f}", load.writes_per_second())),
         FormatCell(node.has_load(), FormatByteCount(load.resident_bytes())),
         fmt::to_string(GetNewestFeatureVersion(node.process())), FormatDataDirectory(node)});
  }
  return FormatTable(rows);
}

std::string FormatLeader(const pb::GroupStatus& group) {
  return group.leader() == 0 ? "none" : fmt::to_string(group.leader());
}

std::string FormatReplicas(const pb::GroupStatus& group) {
  std::string text = fmt::to_string(fmt::join(group.replicas(), ","));
  if (!group.learners().empty()) text += fmt::format(" +{}", fmt::join(group.learners(), ","));
  return text;
}

std::string FormatShardTable(const pb::StatusReply& status) {
  std::vector<std::vector<std::string>> rows = {
      {"SHARD", "LEADER", "REPLICAS", "ENTRIES", "PARTITIONS", "MEMORY"}};
  for (const pb::GroupStatus& shard : status.shards()) {
    const pb::ShardSummary& summary = shard.summary();
    rows.push_back({fmt::to_string(shard.id()), FormatLeader(shard), FormatReplicas(shard),
                    FormatCell(shard.has_summary(), summary.entry_count()),
                    FormatCell(shard.has_summary(), summary.partition_count()),
                    FormatCell(shard.has_summary(), FormatByteCount(summary.memory_bytes()))});
  }
  return FormatTable(rows);
}

// Has a line for each of the shards whose cuts take the most memory.
std::string DescribeOpenCuts(const pb::StatusReply& status) {
  constexpr size_t kMaxListedShardCount = 10;
  std::vector<pb::OpenCuts> shards;
  for (const pb::GroupStatus& shard : status.shards()) {
    if (shard.summary().has_cuts()) shards.push_back(shard.summary().cuts());
  }
  std::ranges::stable_sort(shards, std::greater(), GetCutBytes);
  std::string text = shards.empty() ? "" : "\n";
  for (const pb::OpenCuts& cuts : shards | std::views::take(kMaxListedShardCount)) {
    text += fmt::format("open cuts on shard {}: {} with {}", cuts.shard(), cuts.cut_count(),
                        FormatByteCount(GetCutBytes(cuts)));
    if (cuts.scan_count() > 0) text += fmt::format("; scans: {}", cuts.scan_count());
    if (!cuts.main_scan_owner().empty())
      text += fmt::format(", most of them by {}", QuoteIfNeeded(cuts.main_scan_owner()));
    text += '\n';
  }
  if (shards.size() <= kMaxListedShardCount) return text;
  return text +
         fmt::format("{} more shards have open cuts\n", shards.size() - kMaxListedShardCount);
}

std::string DescribeFaultTolerance(const pb::StatusReply& status) {
  if (!status.has_fault_tolerance()) return {};
  return fmt::format(
      "the placement survives the loss of any {} of the failure domains, or of any {} of the "
      "hosts\n",
      status.fault_tolerance().domain_count(), status.fault_tolerance().host_count());
}

std::string FormatStatusText(const pb::StatusReply& status) {
  const pb::ShardCounters& counters = status.counters();
  std::string text = fmt::format(
      "cluster {:016x}: {}, {}; balancer {}\ncontroller: leader {}, replicas {}\n"
      "{}{} splits, {} migrations, {} merges; longest write pause {:.1f} ms\n{}\n{}\n{}{}",
      status.cluster_id(), status.serving() ? "serving" : "NOT SERVING",
      status.settled() ? "settled" : "not settled", status.balancer_enabled() ? "on" : "off",
      FormatLeader(status.controller()), FormatReplicas(status.controller()),
      status.partial_counters() ? "partial totals: at least " : "", counters.splits(),
      counters.migrations(), counters.merges(), GetMaxWritePauseMs(counters),
      DescribeFaultTolerance(status) + DescribeFeatureVersion(status), FormatNodeTable(status),
      FormatShardTable(status) + DescribeOpenCuts(status), FormatClientTable(status.versions()));
  const auto node = std::ranges::find(status.nodes(), pb::NODE_STATE_UP, &pb::NodeStatus::state);
  if (node != status.nodes().end()) {
    text += fmt::format("\ndashboard, on the host of node {}: {}\n", node->id(),
                        QuoteIfNeeded(node->process().dashboard_url()));
  }
  for (const std::string& warning : status.warnings()) {
    text += fmt::format("warning: {}\n", QuoteIfNeeded(warning));
  }
  return text;
}

Status AddCredentialsWarning(Session& session, pb::StatusReply& status) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(config.credential_path));
  const int64_t expires_at_s = credentials.identity.expires_at_s;
  if (std::chrono::seconds(expires_at_s - std::time(nullptr)) < kExpiryWarningPeriod) {
    status.add_warnings("the credentials of this client expire at " + FormatUtcTime(expires_at_s));
  }
  return Status();
}

std::set<NodeId> FindLaggingNodes(const pb::StatusReply& status) {
  const auto& controller_nodes = status.controller().lagging_replicas();
  std::set<NodeId> nodes(controller_nodes.begin(), controller_nodes.end());
  for (const pb::GroupStatus& shard : status.shards()) {
    nodes.insert(shard.lagging_replicas().begin(), shard.lagging_replicas().end());
  }
  return nodes;
}

bool HasSoleScanReplica(const pb::GroupStatus& shard) {
  return !shard.sole_scan_replicas().empty();
}

std::string DescribeUnsettledCluster(const Result<pb::StatusReply>& status) {
  constexpr size_t kMaxListedNodeCount = 10;
  if (!status.ok()) return status.status().message();
  std::vector<std::string> causes;
  size_t down_count = 0;
  for (const pb::NodeStatus& node : status->nodes()) {
    if (node.state() != pb::NODE_STATE_DOWN || ++down_count > kMaxListedNodeCount) continue;
    causes.push_back(
        fmt::format("node {} at {} is down", node.id(), QuoteIfNeeded(node.address())));
  }
  if (down_count > kMaxListedNodeCount) {
    causes.push_back(fmt::format("{} more nodes are down", down_count - kMaxListedNodeCount));
  }
  if (down_count > 0) {
    causes.emplace_back("start each, or pass it to `ridgeway admin remove` if it will not return");
  } else {
    for (const std::string& warning : status->warnings()) causes.push_back(QuoteIfNeeded(warning));
    if (const std::set<NodeId> nodes = FindLaggingNodes(*status); !nodes.empty()) {
      causes.push_back(
          fmt::format("replicas on these nodes have not caught up: {}", fmt::join(nodes, ", ")));
    } else if (status->serving() && !std::ranges::any_of(status->shards(), HasSoleScanReplica)) {
      causes.emplace_back("replicas or leaders are not yet on their final nodes");
    }
  }
  return fmt::to_string(fmt::join(causes, "; "));
}

// A node that is cut off reports the whole cluster as down, so the other seeds are then asked too.
Result<pb::StatusReply> FetchStatusFromConnectedSeed(Session& session) {
  constexpr Duration kSeedTimeout = 2s;
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  if (status.controller_available()) return std::move(status);
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, RemoteCluster::Open(session));
  std::vector<recovery::ControlCall> calls;
  for (const std::string& seed : cluster->GetSeeds()) {
    calls.emplace_back(recovery::ControlCall{seed}).request.mutable_status();
  }
  const Duration timeout = std::min(kSeedTimeout, session.GetTimeout(kSeedTimeout));
  for (const Result<pb::ControlReply>& reply : cluster->SendCalls(calls, timeout)) {
    if (reply.ok() && reply->status().controller_available() &&
        reply->status().cluster_id() == status.cluster_id()) {
      return reply->status();
    }
  }
  return std::move(status);
}

struct StatusArguments {
  bool wait = false;
};

Status RunStatus(Session& session, const StatusArguments& arguments) {
  constexpr Duration kSettlingTimeout = 10min;
  RIDGEWAY_RETURN_IF_ERROR(session.GetClient().status());
  Result<pb::StatusReply> status = Status(ErrorCode::kUnavailable, "no status was requested");
  constexpr Duration kMinMessageInterval = 2s;
  TimePoint message_time = std::chrono::steady_clock::now();
  std::string printed_cause;
  const auto is_final = [&] {
    status = arguments.wait ? session.GetClusterStatus() : FetchStatusFromConnectedSeed(session);
    if (!arguments.wait ||
        (status.ok() ? status->settled() : status.code() != ErrorCode::kUnavailable)) {
      return true;
    }
    const TimePoint now = std::chrono::steady_clock::now();
    if (std::string cause = DescribeUnsettledCluster(status);
        cause != printed_cause && now >= message_time + kMinMessageInterval) {
      PrintMessage("waiting: " + cause);
      printed_cause = std::move(cause);
      message_time = now;
    }
    return false;
  };
  const bool is_in_time = WaitUntil(is_final, session.GetTimeout(kSettlingTimeout), 500ms);
  RIDGEWAY_RETURN_IF_ERROR(status.status());
  FetchMissingVersions(session, *status);
  RIDGEWAY_RETURN_IF_ERROR(AddCredentialsWarning(session, *status));
  RIDGEWAY_RETURN_IF_ERROR(
      session.PrintResult(FormatStatusJson(*status), FormatStatusText(*status)));
  if (is_in_time) return Status();
  return Status(ErrorCode::kUnavailable, "the cluster has not settled within the timeout: " +
                                             DescribeUnsettledCluster(status));
}

}  // namespace

void AddStatusCommand(Command& root) {
  const auto arguments = std::make_shared<StatusArguments>();
  root.AddCommand("status", "Print the nodes, the shards and the counters", arguments, RunStatus)
      .AddFlag("--wait", arguments->wait, "First wait until the cluster has settled");
}

}  // namespace ridgeway
