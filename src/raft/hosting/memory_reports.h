#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/memory_budget.h"
#include "raft/hosting/replica_directory.h"

namespace ridgeway::raft {

// Tells the leaders of this node's groups how much memory it has left, and keeps what their own
// followers have reported. So a leader knows its fullest replica without the controller.
class MemoryReports {
 public:
  MemoryReports(HostContext& host, ReplicaDirectory& directory)
      : host_(host), directory_(directory) {}

  // See the methods of Host with these names.
  void PublishMemoryBudget(const MemoryBudget& budget);
  MemoryBudget GetMemoryBudget(GroupId id) const;

  void HandleReport(NodeId sender, const Message& report);

 private:
  struct Report {
    MemoryBudget budget;
    TimePoint expiry_time;
  };

  HostContext& host_;
  ReplicaDirectory& directory_;
  MemoryBudget local_budget_;
  absl::flat_hash_map<NodeId, Report> reports_;
};

}  // namespace ridgeway::raft
