#include "raft/copy_acceptor.h"

#include "base/errors.h"
#include "raft/core/group_metadata.h"
#include "raft/hosting/host_log.h"
#include "raft/hosting/rollback_detector.h"

namespace ridgeway::raft {

Status CopyAcceptor::Start(EventLoop& loop, FileSystem& file_system, const HostOptions& options,
                           DoneCallback done) {
  RecoveredLog recovered;
  RIDGEWAY_ASSIGN_OR_RETURN(log, OpenHostLog(loop, file_system, options.log, recovered));
  log_ = std::move(log);
  done_ = std::move(done);
  RollbackDetector detector(loop, *log_, options.node);
  RIDGEWAY_RETURN_IF_ERROR(detector.Restore(recovered));
  log_->SetHandler(this);
  detector.AcceptCopy();
  detector.Save();
  pending_write_count_ = 1;
  for (const auto& [id, group] : recovered.groups) {
    std::optional<GroupMetadata> metadata = DecodeGroupMetadata(group.metadata);
    if (!metadata || !detector.IsEpochOfOtherFiles(metadata->trusted_epoch)) continue;
    // After a recorded rollback, whose evidence is spent, the replica must still recover.
    metadata->trusted_epoch = detector.GetBaseEpoch();
    log_->SetGroupMetadata(id, EncodeGroupMetadata(*metadata));
    ++pending_write_count_;
  }
  return {};
}

void CopyAcceptor::OnLogDurable(GroupId /*group*/, LogSequence /*sequence*/) {
  if (--pending_write_count_ == 0) done_({});
}

}  // namespace ridgeway::raft
