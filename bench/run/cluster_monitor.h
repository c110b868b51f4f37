#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>

#include "bench/generator/run_result.h"
#include "protocol/control.pb.h"
#include "ridgeway/client.h"

namespace ridgeway::bench {

// Samples the cluster during a run: its counters and placements from `status`, and the CPU time and
// memory of its nodes. Needs the admin role; without it, the observation stays empty.
class ClusterMonitor {
 public:
  // With `tracks_routes`, each sample also reads the route table to count "partition_returns":
  // partitions that come back to a shard within 5 minutes of leaving it.
  ClusterMonitor(Client& client, bool tracks_routes)
      : client_(client), tracks_routes_(tracks_routes) {}

  // Learns the nodes. Call it once, before the run.
  void Initialize();

  // `time_s` is the offset from the start of the run. May block for a few seconds.
  void Sample(double time_s);

  const ClusterObservation& observation() const { return observation_; }

 private:
  // A directory id and a hash range.
  using PartitionKey = std::tuple<uint64_t, uint32_t, uint32_t>;

  // The shards of a partition, or the leaders of a shard.
  struct LocationHistory {
    // Returns true if this is a return to a location of the last 5 minutes.
    bool RecordLocation(uint32_t new_location, double time_s);

    uint32_t location = 0;
    std::map<uint32_t, double> departure_times_s;  // By location.
  };

  void SampleNodes(ClusterInterval& interval);
  void SampleStatus(ClusterInterval& interval);
  void RecordPlacement(const pb::GroupStatus& shard, double time_s);
  void SampleRoutes(ClusterInterval& interval);
  void RecordRoutes(const pb::RouteUpdate& page, ClusterInterval& interval);

  Client& client_;
  bool tracks_routes_;
  std::optional<double> sample_time_s_;
  pb::StatusReply status_;
  Counters highest_counters_;
  std::map<uint32_t, LocationHistory> leaders_by_shard_;
  std::map<ShardId, ShardPlacement> placements_by_shard_;
  std::map<uint32_t, double> cpu_seconds_by_pid_;
  std::map<uint32_t, uint64_t> disk_write_bytes_by_pid_;
  std::map<uint32_t, uint64_t> spin_us_by_pid_;
  Duration steal_time_{};
  std::map<PartitionKey, LocationHistory> partitions_;
  ClusterObservation observation_;
};

}  // namespace ridgeway::bench
