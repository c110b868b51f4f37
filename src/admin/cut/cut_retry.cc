#include "admin/cut/cut_retry.h"

#include <algorithm>

#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

constexpr int kMaxAttemptCount = 5;

bool HaveSameVoters(const pb::GroupStatus& left, const pb::GroupStatus& right) {
  return std::ranges::equal(left.replicas(), right.replicas());
}

bool HaveSameProcess(const pb::NodeStatus& left, const pb::NodeStatus& right) {
  return left.process().pid() == right.process().pid() &&
         left.process().boot_id() == right.process().boot_id();
}

}  // namespace

Status RetryIfReplicasMove(Session& session, absl::FunctionRef<Status()> read_new_cut) {
  RIDGEWAY_ASSIGN_OR_RETURN(earlier, session.GetClusterStatus());
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = read_new_cut();
    if (status.code() != ErrorCode::kUnavailable || attempt_count == kMaxAttemptCount)
      return status;
    Result<pb::StatusReply> later = session.GetClusterStatus();
    if (!later.ok()) return status;
    const bool has_moved = !std::ranges::equal(earlier.shards(), later->shards(), HaveSameVoters);
    if (!has_moved && std::ranges::equal(earlier.nodes(), later->nodes(), HaveSameProcess))
      return status;
    PrintMessage(fmt::format("replicas have {}; starting again with a new cut",
                             has_moved ? "moved" : "restarted"));
    earlier = *std::move(later);
  }
}

}  // namespace ridgeway
