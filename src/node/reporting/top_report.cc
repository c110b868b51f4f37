#include "node/reporting/top_report.h"

#include <algorithm>
#include <map>
#include <memory>

#include "base/ids.h"
#include "node/control/cluster_status.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxRowCount = 1000;

using KeyTotals = std::map<std::string_view, pb::HotKey>;

void AddRates(const pb::HotKey& rates, pb::HotKey& total) {
  total.set_key(rates.key());
  total.set_cpu(total.cpu() + rates.cpu());
  total.set_reads_per_second(total.reads_per_second() + rates.reads_per_second());
  total.set_writes_per_second(total.writes_per_second() + rates.writes_per_second());
}

template <typename Key, typename Row, typename GetCpu>
void AppendHottest(const std::map<Key, Row>& totals, GetCpu get_cpu,
                   google::protobuf::RepeatedPtrField<Row>& output) {
  std::vector<Row> rows;
  rows.reserve(totals.size());
  for (const auto& [key, row] : totals) rows.push_back(row);
  std::ranges::stable_sort(rows, std::greater(), get_cpu);
  output.Assign(rows.begin(), rows.begin() + std::min(rows.size(), kMaxRowCount));
}

void AddTopPartitions(const ClusterMap& map, const std::vector<pb::NodeReport>& reports,
                      pb::TopReply& reply) {
  std::map<std::tuple<ShardId, EntryId, NameHash>, pb::TopPartition> partitions;
  for (const auto& [shard, routes] : map.routes()) {
    for (const auto& [key, route] : routes->routes) {
      pb::TopPartition& row = partitions[{shard, route.directory_id(), route.first_hash()}];
      row.mutable_load()->set_key(route.prefix());
      row.set_first_hash(route.first_hash());
      row.set_last_hash(route.last_hash());
      row.set_shard(shard);
    }
  }
  for (const pb::NodeReport& report : reports) {
    for (const pb::ShardLoad& shard : report.loads()) {
      for (const pb::PartitionLoad& load : shard.partitions()) {
        const auto found = partitions.find({shard.shard(), load.directory_id(), load.first_hash()});
        if (found == partitions.end()) continue;
        pb::TopPartition& row = found->second;
        row.mutable_load()->set_cpu(row.load().cpu() + load.cpu());
        if (load.has_entry_count()) row.set_entry_count(load.entry_count());
      }
    }
  }
  AppendHottest(
      partitions, [](const pb::TopPartition& row) { return row.load().cpu(); },
      *reply.mutable_partitions());
}

}  // namespace

pb::TopReply BuildTopReply(const pb::StatusReply& status,
                           const std::vector<pb::NodeReport>& reports) {
  KeyTotals directories;
  KeyTotals clients;
  KeyTotals credentials;
  KeyTotals hosts;
  std::map<ShardId, pb::TopShard> shards;
  for (const pb::NodeReport& report : reports) {
    for (const pb::ShardLoad& load : report.loads()) {
      for (const pb::HotKey& key : load.directories()) AddRates(key, directories[key.key()]);
      for (const pb::HotKey& key : load.clients()) AddRates(key, clients[key.key()]);
      for (const pb::HotKey& key : load.credentials()) AddRates(key, credentials[key.key()]);
      for (const pb::HotKey& key : load.hosts()) AddRates(key, hosts[key.key()]);
      shards[load.shard()].set_shard(load.shard());
      AddRates(load.total(), *shards[load.shard()].mutable_load());
    }
  }
  for (const pb::GroupStatus& group : status.shards()) {
    pb::TopShard& shard = shards[group.id()];
    shard.set_shard(group.id());
    if (!group.has_summary()) continue;
    shard.set_leader(group.leader());
    shard.set_entry_count(group.summary().entry_count());
    shard.set_partition_count(group.summary().partition_count());
  }
  pb::TopReply reply;
  reply.set_down_node_count(
      std::ranges::count(status.nodes(), pb::NODE_STATE_DOWN, &pb::NodeStatus::state));
  AppendHottest(directories, &pb::HotKey::cpu, *reply.mutable_directories());
  AppendHottest(clients, &pb::HotKey::cpu, *reply.mutable_clients());
  AppendHottest(credentials, &pb::HotKey::cpu, *reply.mutable_credentials());
  AppendHottest(hosts, &pb::HotKey::cpu, *reply.mutable_hosts());
  AppendHottest(
      shards, [](const pb::TopShard& shard) { return shard.load().cpu(); },
      *reply.mutable_shards());
  return reply;
}

void BuildTopReplyInBackground(EventLoop& loop, const MapCopy& copy,
                               std::vector<pb::NodeReport> reports,
                               absl::AnyInvocable<void(pb::ControlReply)> done) {
  const auto reply = std::make_shared<pb::ControlReply>();
  pb::StatusReply status = BuildClusterStatus(copy, reports, kNoNode);
  loop.RunInBackground(
      BackgroundExecutor::kPlan,
      [map = copy.map(), status = std::move(status), reports = std::move(reports),
       reply]() mutable {
        *reply->mutable_top() = BuildTopReply(status, reports);
        AddTopPartitions(map, reports, *reply->mutable_top());
        reports.clear();  // The event loop destroys this task.
      },
      [reply, done = std::move(done)]() mutable { done(std::move(*reply)); });
}

}  // namespace ridgeway
