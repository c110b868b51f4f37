#pragma once

#include <sys/types.h>

#include <vector>

#include "base/ids.h"
#include "bench/measure/measurements.h"
#include "protocol/control.pb.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

enum class IsolationFault : uint8_t { kOverload, kPauseLeader, kPauseReplicas };

// The nodes that a fault of one group affects, and what that means for every shard.
class FaultDomain {
 public:
  // `target` is a shard of `status`, or its controller.
  FaultDomain(const pb::StatusReply& status, const pb::GroupStatus& target, IsolationFault fault);

  // kTarget for the target, and for a shard whose leader or majority is paused with it. Otherwise
  // kColocated for a shard with a replica on an affected node, and kRemote for the rest.
  TrafficClass ClassifyShard(const pb::GroupStatus& shard) const;

  // Returns the processes to pause. Fails unless each is the ridgewayd of a node directory on this
  // host, so that no other process gets a signal.
  Result<std::vector<pid_t>> FindProcesses() const;

 private:
  GroupId target_;
  bool is_pause_;
  std::vector<pb::NodeStatus> nodes_;
};

}  // namespace ridgeway::bench
