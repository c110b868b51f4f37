#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/control.pb.h"
#include "ridgeway/status.h"

namespace ridgeway::recovery {

// For a request whose work does not grow with the namespace.
inline constexpr Duration kRequestTimeout = 15s;

struct ControlCall {
  std::string address;  // Of the node that must answer. Empty if any node may.
  pb::ControlRequest request;
};

// All I/O of a recovery. The command line and the simulator implement it. Each method blocks.
class ClusterAccess {
 public:
  virtual ~ClusterAccess() = default;

  // Returns one result for each of `calls`. Repeats a call after unavailable, until `timeout`.
  virtual std::vector<Result<pb::ControlReply>> SendCalls(const std::vector<ControlCall>& calls,
                                                          Duration timeout) = 0;

  virtual std::vector<std::string> GetSeeds() const = 0;
  virtual TimePoint Now() const = 0;
  virtual void Sleep(Duration duration) = 0;
  virtual void ReportProgress(std::string_view message) = 0;

  Result<pb::ControlReply> SendCall(const ControlCall& call, Duration timeout = kRequestTimeout);
  Result<pb::StatusReply> GetStatus();

  // Returns the error of the shard's leader as the result's status.
  Result<pb::ShardAdminReply> CallShard(ShardId shard, pb::ShardAdminRequest request);

  // Repeats `attempt` while it fails with unavailable, until `timeout`. Returns its last result.
  Status RetryUntilAvailable(absl::FunctionRef<Status()> attempt, Duration timeout);
};

// Returns an empty string if `status` does not list `node`.
std::string FindNodeAddress(const pb::StatusReply& status, NodeId node);

}  // namespace ridgeway::recovery
