#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/verify/workload.h"
#include "protocol/control.pb.h"

namespace ridgeway::verify {

// One split, migration or merge that succeeded.
struct PartitionChange {
  std::string path;
  Duration started_at{0};
  Duration finished_at{0};
};

// Splits, migrates and merges the directories of a workload at random. Needs the admin role. A
// failed change is normal, since the workload renames and removes the directories.
class Repartitioner {
 public:
  Repartitioner(AsyncClient& client, const Workload& workload, Clock clock, uint64_t seed)
      : client_(client), workload_(workload), clock_(std::move(clock)), random_(seed) {}

  // Calls `done` when the change has succeeded or failed. Changes may overlap.
  void StartChange(std::function<void()> done);

  const std::vector<PartitionChange>& changes() const { return changes_; }

 private:
  pb::ControlRequest GenerateRequest(const std::string& path);

  AsyncClient& client_;
  const Workload& workload_;
  Clock clock_;
  bench::Random random_;
  std::vector<uint32_t> shards_;
  std::vector<PartitionChange> changes_;
};

// The longest latency of a write in a flat directory while one of `changes` changed the directory.
// Elsewhere, writes also wait for each other's locks.
Duration GetLongestWriteDelay(const History& history, const std::vector<PartitionChange>& changes);

}  // namespace ridgeway::verify
