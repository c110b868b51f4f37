#pragma once

#include <map>
#include <optional>
#include <string>

#include "bench/verify/history.h"
#include "ridgeway/async_client.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/faults/duplicate_writer.h"

namespace ridgeway::simulation {

// Collects garbage during a run, and compares it with the history. The object id of each location
// in the history is unique. A DuplicateWriter adds locations with several owners.
class GarbageChecker {
 public:
  GarbageChecker(Simulator& simulator, SimulatedCluster& cluster)
      : simulator_(simulator), cluster_(cluster) {}

  // Enables the queue, and starts two collectors that leave some batches unacknowledged. Resets
  // the verification at random times.
  Status StartCollectors();

  // Stops the DuplicateWriter and the resets. Returns which queue is not empty yet, or nothing.
  std::string DescribeBacklog();

  // Requires quiescence and no backlog. Returns an empty string if each location that was ever
  // stored is either still stored, or was queued once and delivered after its file had lost it.
  std::string FindViolation(const verify::History& history);

 private:
  void ScheduleRead(EventLoop& loop, AsyncClient& client);
  void ScheduleReset(EventLoop& loop, AsyncClient& client, pb::ControlRequest request);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  std::optional<DuplicateWriter> duplicate_writer_;
  std::map<uint64_t, Duration> delivery_times_;  // The first one of each object id.
  bool is_stopping_ = false;
};

}  // namespace ridgeway::simulation
