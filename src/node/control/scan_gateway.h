#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>

#include "controller/partition_executor.h"
#include "node/cluster_map/map_copy.h"
#include "protocol/control.pb.h"
#include "runtime/principal.h"

namespace ridgeway {

// For a `principal` without the admin role. If `request` begins or reads a scan of a subtree that
// it may read, returns a copy with only the fields that this needs.
std::optional<pb::ControlRequest> AuthorizeScanRequest(const Principal& principal,
                                                       const pb::ControlRequest& request);

// Begins the cuts of scans. Its callbacks hold copies of it.
struct ScanGateway {
  using Callback = absl::AnyInvocable<void(Result<pb::ControlReply>)>;

  // Only the credential `owner`, the holder of the token and administrators can read the cut.
  void BeginScan(const pb::BeginScanRequest& request, const std::string& owner, Duration timeout,
                 Callback done) const;

  // With an empty `subtree_path`, pins every shard.
  void PinShards(ShardId coordinator, const std::string& subtree_path, const std::string& owner,
                 uint64_t scan_token, TimePoint deadline, Callback done) const;

  const EventLoop& loop;
  const MapCopy& copy;
  PartitionExecutor& executor;
};

}  // namespace ridgeway
