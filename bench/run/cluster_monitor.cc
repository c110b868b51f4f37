#include "bench/run/cluster_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <utility>

#include "base/address.h"
#include "base/host_resources.h"
#include "client/control.h"
#include "runtime/linux/loop/halt_inhibitor.h"

namespace ridgeway::bench {
namespace {

// The client waits 2 s for an unresponsive node before it tries the next one.
constexpr Duration kStatusTimeout = 3s;
constexpr Duration kRouteTimeout = 1s;
constexpr double kReturnWindowS = 300;

struct ProcessUsage {
  double cpu_seconds = 0;  // Without `spin_us`.
  uint64_t spin_us = 0;
  uint64_t resident_bytes = 0;
  uint64_t disk_write_bytes = 0;
};

// Raises `highest_value` to `value`, and returns by how much.
uint64_t TakeIncrease(uint64_t value, uint64_t& highest_value) {
  return value > highest_value ? value - std::exchange(highest_value, value) : 0;
}

// Returns the CPU time of the threads with which the process keeps its cores from halting.
Duration ReadSpinTime(pid_t pid) {
  Duration total{};
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end;
       task != end; task.increment(error)) {
    std::string name;
    int64_t cpu_time_ns = 0;
    std::ifstream(task->path() / "comm") >> name;
    if (name == HaltInhibitor::kThreadName)
      std::ifstream(task->path() / "schedstat") >> cpu_time_ns;
    total += cpu_time_ns * 1ns;
  }
  return total;
}

std::optional<ProcessUsage> ReadLocalUsage(const pb::NodeStatus& node) {
  const Result<Address> address = Address::Parse(node.address());
  const auto pid = static_cast<pid_t>(node.process().pid());
  if (!address.ok() || !address->IsLoopback() || pid == 0) return std::nullopt;
  const std::optional<Duration> cpu_time = ReadCpuTime(pid);
  const std::optional<uint64_t> resident_bytes = ReadResidentBytes(pid);
  if (!cpu_time || !resident_bytes) return std::nullopt;
  const Duration spin_time = ReadSpinTime(pid);
  return ProcessUsage{ToSeconds(*cpu_time - spin_time), static_cast<uint64_t>(spin_time / 1us),
                      *resident_bytes, ReadDiskWriteBytes(pid).value_or(0)};
}

}  // namespace

void ClusterMonitor::Initialize() {
  ClusterInterval unused_interval;
  SampleStatus(unused_interval);
}

void ClusterMonitor::Sample(double time_s) {
  ClusterInterval interval{.begin_s = sample_time_s_.value_or(time_s), .end_s = time_s};
  SampleNodes(interval);  // First, because the requests can take long.
  SampleStatus(interval);
  for (const pb::GroupStatus& shard : status_.shards()) {
    interval.partition_count += shard.summary().partition_count();
  }
  if (tracks_routes_) SampleRoutes(interval);
  if (sample_time_s_ && status_.nodes_size() > 0) {
    observation_.intervals.push_back(std::move(interval));
  }
  sample_time_s_ = time_s;
}

void ClusterMonitor::SampleNodes(ClusterInterval& interval) {
  const Duration steal_time = ReadStealTime();
  interval.counters["steal_us"] = (steal_time - std::exchange(steal_time_, steal_time)) / 1us;
  for (const pb::NodeStatus& node : status_.nodes()) {
    if (const std::optional<ProcessUsage> usage = ReadLocalUsage(node)) {
      interval.cpu_seconds_by_node[node.id()] =
          usage->cpu_seconds -
          std::exchange(cpu_seconds_by_pid_[node.process().pid()], usage->cpu_seconds);
      interval.counters["spin_us"] +=
          TakeIncrease(usage->spin_us, spin_us_by_pid_[node.process().pid()]);
      interval.resident_bytes += usage->resident_bytes;
      uint64_t& known_bytes = disk_write_bytes_by_pid_[node.process().pid()];
      interval.counters["disk_write_bytes"] += TakeIncrease(usage->disk_write_bytes, known_bytes);
    } else if (node.state() != pb::NODE_STATE_DOWN) {
      observation_.is_cpu_exact = false;
      interval.cpu_seconds_by_node[node.id()] =
          node.load().cpu_utilization() * (interval.end_s - interval.begin_s);
      interval.resident_bytes += node.load().resident_bytes();
    }
  }
}

void ClusterMonitor::SampleStatus(ClusterInterval& interval) {
  pb::ControlRequest request;
  request.mutable_status();
  const auto send_time = std::chrono::steady_clock::now();
  const Result<pb::ControlReply> reply = SendControlRequest(client_, request, kStatusTimeout);
  if (!reply.ok()) return;
  const double reply_time_s =
      interval.end_s + ToSeconds(std::chrono::steady_clock::now() - send_time);
  status_ = reply->status();
  const pb::ShardCounters& counters = status_.counters();
  for (const auto& [name, value] : Counters{{"splits", counters.splits()},
                                            {"merges", counters.merges()},
                                            {"migrations", counters.migrations()},
                                            {"write_pause_us", counters.total_write_pause_us()}}) {
    // A sum is too low while a shard has no leader.
    interval.counters[name] = TakeIncrease(value, highest_counters_[name]);
  }
  uint64_t entry_replica_count = 0;
  for (const pb::GroupStatus& shard : status_.shards()) {
    entry_replica_count += shard.summary().entry_count() * shard.replicas_size();
    RecordPlacement(shard, reply_time_s);
    if (shard.leader() == 0) continue;
    LocationHistory& history = leaders_by_shard_[shard.id()];
    if (history.location != 0 && history.location != shard.leader()) {
      ++interval.counters["leader_changes"];
    }
    if (history.RecordLocation(shard.leader(), interval.end_s)) {
      ++interval.counters["leader_returns"];
    }
  }
  if (status_.serving()) observation_.entry_replica_count = entry_replica_count;
  observation_.node_count = status_.nodes_size();
  observation_.shard_count = status_.shards_size();
  observation_.max_write_pause_ms = static_cast<double>(counters.max_write_pause_us()) / 1e3;
}

void ClusterMonitor::RecordPlacement(const pb::GroupStatus& shard, double time_s) {
  ShardPlacement placement{.time = FromSeconds(time_s),
                           .shard = shard.id(),
                           .leader = shard.leader(),
                           .replicas = {shard.replicas().begin(), shard.replicas().end()}};
  ShardPlacement& previous = placements_by_shard_[shard.id()];
  // The outage of a shard without a leader belongs to its last leader.
  if (placement.leader == kNoNode) placement.leader = previous.leader;
  if (placement.leader == previous.leader && placement.replicas == previous.replicas) return;
  previous = placement;
  observation_.placements.push_back(std::move(placement));
}

void ClusterMonitor::SampleRoutes(ClusterInterval& interval) {
  pb::ControlRequest request;
  pb::Route& previous = *request.mutable_list_routes()->mutable_previous();
  while (true) {
    const Result<pb::ControlReply> reply = SendControlRequest(client_, request, kRouteTimeout);
    if (!reply.ok() || reply->routes().table_routes().empty()) return;
    RecordRoutes(reply->routes(), interval);
    previous = *reply->routes().table_routes().rbegin();
  }
}

void ClusterMonitor::RecordRoutes(const pb::RouteUpdate& page, ClusterInterval& interval) {
  for (const pb::Route& route : page.table_routes()) {
    LocationHistory& history =
        partitions_[{route.directory_id(), route.first_hash(), route.last_hash()}];
    if (history.RecordLocation(route.shard(), interval.end_s)) {
      ++interval.counters["partition_returns"];
    }
  }
}

bool ClusterMonitor::LocationHistory::RecordLocation(uint32_t new_location, double time_s) {
  if (new_location == location) return false;
  departure_times_s[std::exchange(location, new_location)] = time_s;
  const auto departure = departure_times_s.find(new_location);
  return departure != departure_times_s.end() && time_s - departure->second < kReturnWindowS;
}

}  // namespace ridgeway::bench
