#include "node/dashboard/snapshot_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "base/name_hash.h"
#include "base/path.h"
#include "node/dashboard/long_text.h"
#include "node/reporting/top_report.h"

namespace ridgeway {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxHotDirectoryCount = 10;

struct PartitionRow {
  const pb::Route* route = nullptr;
  double cpu = 0;
  std::optional<uint64_t> entry_count;
};

using ShardPartitions = std::map<std::pair<EntryId, NameHash>, PartitionRow>;

std::string EscapePath(std::string_view path) {
  const std::string quoted = QuoteText(path);
  return quoted.substr(1, quoted.size() - 2);
}

std::string FormatJson(const Json& value) {
  return value.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

// A tree of Json takes several times the size of its text, so long lists are formatted row by row.
// `text` ends inside an array.
void AppendRow(const Json& row, std::string& text) {
  if (!text.ends_with('[')) text += ',';
  text += FormatJson(row);
}

std::map<ShardId, ShardPartitions> JoinRoutesAndLoads(const ClusterSnapshot& snapshot) {
  std::map<ShardId, ShardPartitions> shards;
  for (const pb::Route& route : snapshot.routes) {
    shards[route.shard()][{route.directory_id(), route.first_hash()}].route = &route;
  }
  for (const pb::NodeReport& report : snapshot.reports) {
    for (const pb::ShardLoad& shard_load : report.loads()) {
      ShardPartitions& partitions = shards[shard_load.shard()];
      for (const pb::PartitionLoad& load : shard_load.partitions()) {
        const auto row = partitions.find({load.directory_id(), load.first_hash()});
        if (row == partitions.end()) continue;
        row->second.cpu += load.cpu();
        if (load.has_entry_count()) row->second.entry_count = load.entry_count();
      }
    }
  }
  return shards;
}

// Partitions that were not measured get equal shares of the rest of the shard's entries.
uint64_t EstimateUnmeasuredEntryCount(const pb::GroupStatus& shard,
                                      const ShardPartitions& partitions) {
  uint64_t remaining_count = shard.summary().entry_count();
  uint64_t unmeasured_count = 0;
  for (const auto& [key, row] : partitions) {
    remaining_count -= std::min(remaining_count, row.entry_count.value_or(0));
    unmeasured_count += !row.entry_count;
  }
  return remaining_count / std::max<uint64_t>(unmeasured_count, 1);
}

// Null for a shard without a leader, whose entry counts are unknown.
Json ConvertEntryCount(const pb::GroupStatus& shard, uint64_t entry_count) {
  return shard.has_summary() ? Json(entry_count) : Json();
}

// Appends rows to the array in `text` until it has `max_bytes`. Returns their number.
size_t AppendPartitions(const ClusterSnapshot& snapshot, uint64_t max_bytes, std::string& text) {
  std::map<ShardId, ShardPartitions> shards = JoinRoutesAndLoads(snapshot);
  size_t row_count = 0;
  for (const pb::GroupStatus& shard : snapshot.status.shards()) {
    const ShardPartitions& partitions = shards[shard.id()];
    const uint64_t estimate = EstimateUnmeasuredEntryCount(shard, partitions);
    for (const auto& [key, row] : partitions) {
      if (text.size() >= max_bytes) return row_count;
      AppendRow({{"path", EscapePath(row.route->prefix())},
                 {"first_hash", row.route->first_hash()},
                 {"last_hash", row.route->last_hash()},
                 {"shard", shard.id()},
                 {"entry_count", ConvertEntryCount(shard, row.entry_count.value_or(estimate))},
                 {"is_measured", row.entry_count.has_value()},
                 {"cpu", row.cpu}},
                text);
      ++row_count;
    }
  }
  return row_count;
}

Json ListNodes(const pb::StatusReply& status) {
  Json list = Json::array();
  for (const pb::NodeStatus& node : status.nodes()) {
    const pb::NodeLoad& load = node.load();
    const auto convert_load = [&](auto value) { return node.has_load() ? Json(value) : Json(); };
    list.push_back({{"id", node.id()},
                    {"state", pb::NodeState_Name(node.state())},
                    {"address", node.address()},
                    {"replica_count", node.replica_count()},
                    {"leader_count", node.leader_count()},
                    {"cpu", convert_load(load.cpu_utilization())},
                    {"lookups_per_second", convert_load(load.lookups_per_second())},
                    {"writes_per_second", convert_load(load.writes_per_second())},
                    {"lookup_p99_ms", convert_load(load.lookup_p99_ms())},
                    {"write_p99_ms", convert_load(load.write_p99_ms())},
                    {"resident_bytes", convert_load(load.resident_bytes())}});
  }
  return list;
}

Json ListShards(const pb::StatusReply& status) {
  Json list = Json::array();
  for (const pb::GroupStatus& shard : status.shards()) {
    list.push_back({{"id", shard.id()},
                    {"leader", shard.leader()},
                    {"replicas", shard.replicas()},
                    {"entry_count", ConvertEntryCount(shard, shard.summary().entry_count())}});
  }
  return list;
}

struct DirectoryServers {
  std::set<ShardId> shards;
  std::set<NodeId> nodes;
};

// Returns the replicas that report load on `path`, and the leaders of its other fragments.
DirectoryServers FindDirectoryServers(const ClusterSnapshot& snapshot, const std::string& path) {
  DirectoryServers servers;
  for (const pb::NodeReport& report : snapshot.reports) {
    for (const pb::ShardLoad& load : report.loads()) {
      if (std::ranges::count(load.directories(), path, &pb::HotKey::key) == 0) continue;
      servers.shards.insert(load.shard());
      servers.nodes.insert(report.node());
    }
  }
  const std::string shortened_path = ShortenPath(path);
  for (const pb::Route& route : snapshot.routes) {
    if (route.prefix() == path || route.prefix() == shortened_path)
      servers.shards.insert(route.shard());
  }
  for (const pb::GroupStatus& shard : snapshot.status.shards()) {
    if (servers.shards.contains(shard.id()) && shard.leader() != kNoNode) {
      servers.nodes.insert(shard.leader());
    }
  }
  return servers;
}

Json ListHotDirectories(const ClusterSnapshot& snapshot) {
  const pb::TopReply top = BuildTopReply(snapshot.status, snapshot.reports);
  Json list = Json::array();
  for (const pb::HotKey& directory : top.directories()) {
    if (list.size() == kMaxHotDirectoryCount) break;
    const DirectoryServers servers = FindDirectoryServers(snapshot, directory.key());
    list.push_back({{"path", EscapePath(directory.key())},
                    {"shards", servers.shards},
                    {"nodes", servers.nodes},
                    {"reads_per_second", directory.reads_per_second()},
                    {"writes_per_second", directory.writes_per_second()}});
  }
  return list;
}

}  // namespace

std::string AddEventsJson(std::string_view snapshot_json, const std::deque<pb::Event>& events,
                          uint64_t after_sequence) {
  std::string text = R"({"events":[)";
  for (const pb::Event& event : events) {
    if (event.sequence() <= after_sequence) continue;
    AppendRow({{"sequence", event.sequence()},
               {"wall_time_us", event.wall_time_us()},
               {"kind", event.kind()},
               {"description", event.description()},
               {"credential", event.credential().empty() ? "" : QuoteText(event.credential())},
               {"reason", event.reason()}},
              text);
  }
  return std::move(text.append("],").append(snapshot_json.substr(1)));
}

std::string FormatSnapshotJson(const ClusterSnapshot& snapshot, uint64_t max_partition_bytes) {
  const pb::StatusReply& status = snapshot.status;
  std::string text = R"({"partitions":[)";
  const size_t row_count = AppendPartitions(snapshot, max_partition_bytes, text);
  const bool is_truncated =
      snapshot.routes.size() < snapshot.route_count || text.size() >= max_partition_bytes;
  const size_t partition_count =
      is_truncated ? std::max(snapshot.route_count, row_count) : row_count;
  std::vector warnings(status.warnings().begin(), status.warnings().end());
  if (row_count < partition_count) {
    warnings.push_back(
        fmt::format("this node's memory limit permits the page to show only {} of {} partitions",
                    row_count, partition_count));
  }
  const Json document = {{"node", snapshot.node},
                         {"wall_time_us", snapshot.wall_time_us},
                         {"cluster_id", std::to_string(status.cluster_id())},
                         {"controller_available", status.controller_available()},
                         {"serving", status.serving()},
                         {"balancer_enabled", status.balancer_enabled()},
                         {"warnings", warnings},
                         {"partial_counters", status.partial_counters()},
                         {"splits", status.counters().splits()},
                         {"merges", status.counters().merges()},
                         {"migrations", status.counters().migrations()},
                         {"max_write_pause_us", status.counters().max_write_pause_us()},
                         {"nodes", ListNodes(status)},
                         {"shards", ListShards(status)},
                         {"partition_count", partition_count},
                         {"hot_directories", ListHotDirectories(snapshot)}};
  return std::move(text.append("],").append(FormatJson(document), 1));
}

}  // namespace ridgeway
