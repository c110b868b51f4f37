#include "recovery/cluster_access.h"

#include <algorithm>

#include "base/errors.h"

namespace ridgeway::recovery {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kReportInterval = 10s;

}  // namespace

Result<pb::ControlReply> ClusterAccess::SendCall(const ControlCall& call, Duration timeout) {
  return std::move(SendCalls({call}, timeout).front());
}

Result<pb::StatusReply> ClusterAccess::GetStatus() {
  ControlCall call;
  call.request.mutable_status();
  RIDGEWAY_ASSIGN_OR_RETURN(reply, SendCall(call));
  return std::move(*reply.mutable_status());
}

Result<pb::ShardAdminReply> ClusterAccess::CallShard(ShardId shard, pb::ShardAdminRequest request) {
  ControlCall call;
  call.request.mutable_relay()->set_shard(shard);
  *call.request.mutable_relay()->mutable_request() = std::move(request);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, SendCall(call));
  if (reply.relay().error() == 0) return std::move(*reply.mutable_relay());
  return Status(static_cast<ErrorCode>(reply.relay().error()),
                fmt::format("shard {}: {}", shard, reply.relay().message()));
}

Status ClusterAccess::RetryUntilAvailable(absl::FunctionRef<Status()> attempt, Duration timeout) {
  TimePoint report_time = Now() + kReportInterval;
  for (const TimePoint deadline = Now() + timeout;; Sleep(kRetryInterval)) {
    Status status = attempt();
    if (status.code() != ErrorCode::kUnavailable || Now() >= deadline) return status;
    if (Now() < report_time) continue;
    ReportProgress("still waiting: " + status.message());
    report_time = Now() + kReportInterval;
  }
}

std::string FindNodeAddress(const pb::StatusReply& status, NodeId node) {
  const auto found = std::ranges::find(status.nodes(), node, &pb::NodeStatus::id);
  return found == status.nodes().end() ? "" : found->address();
}

}  // namespace ridgeway::recovery
