#include "shard/serving/unapplied_changes.h"

#include "base/injected_bug.h"
#include "base/path.h"
#include "shard/state/log_entry_visitor.h"

namespace ridgeway {

UnappliedChanges::UnappliedChanges(const ShardState& state,
                                   std::span<const std::string_view> commands)
    : state_(state) {
  const auto add_written_path = [this](std::string_view path) {
    if (!IsBugInjected("read_ignores_unapplied_writes")) AddPath(path);
  };
  const auto add_command = [this](const pb::ShardCommand& command) { AddCommand(command); };
  for (const std::string_view entry : commands) {
    if (!VisitLogEntry(entry, add_written_path, add_command)) affects_all_paths_ = true;
  }
}

void UnappliedChanges::AddCommand(const pb::ShardCommand& command) {
  switch (command.kind_case()) {
    case pb::ShardCommand::kPrepare:
      if (IsBugInjected("read_ignores_unapplied_prepares")) break;
      for (const std::string_view path : GetLockPaths(command.prepare())) AddPath(path);
      break;
    case pb::ShardCommand::kDecide: {
      // After a migration, another shard accepts the writes. Its record may be unapplied too, or
      // have a prefix that was renamed since.
      const auto record = state_.transactions.find(command.decide().number());
      affects_all_paths_ |= (record == state_.transactions.end() || !record->second.has_write()) &&
                            command.decide().commit() &&
                            !IsBugInjected("read_ignores_unapplied_migrations");
      break;
    }
    // These change only the paths of intents, which are in `state_` or in an earlier command.
    case pb::ShardCommand::kResolve:
    case pb::ShardCommand::kResolveBatch:
    // This changes only the trash, which is never read without the leader.
    case pb::ShardCommand::kPurgeTrashNumber:
    // These change no entry that a path reaches, and move none to another shard.
    case pb::ShardCommand::kImportChunk:
    case pb::ShardCommand::kFinish:
    case pb::ShardCommand::kBeginExport:
    case pb::ShardCommand::kStartCopy:
    case pb::ShardCommand::kHoldExport:
    case pb::ShardCommand::kSplit:
    case pb::ShardCommand::kSplitAndExport:
    case pb::ShardCommand::kMerge:
    case pb::ShardCommand::kUpdateHints:
    case pb::ShardCommand::kDropForwarding:
    case pb::ShardCommand::kReclaimEntryCount:
    case pb::ShardCommand::kAddTrashTimestamp:
    case pb::ShardCommand::kRaiseMaxKnownShard:
    case pb::ShardCommand::kRaiseFeatureVersion:
    case pb::ShardCommand::kGarbage:
    case pb::ShardCommand::kQuota:
    case pb::ShardCommand::kReleaseResults:
    case pb::ShardCommand::kWatermarkUs:
    case pb::ShardCommand::kBeginCut:
    case pb::ShardCommand::kRaiseIdBase:
    case pb::ShardCommand::kDelegateSource:
    case pb::ShardCommand::kEnableBoundaryMerging:
    case pb::ShardCommand::kMergeRenamedDirectory:
      break;
    default:
      affects_all_paths_ = true;
  }
}

void UnappliedChanges::AddPath(std::string_view path) { paths_.emplace(path); }

size_t UnappliedChanges::PartitionFrame(std::string& frame) const {
  if (affects_all_paths_) return frame.size();
  std::string affected_reads;
  std::string other_reads;
  Request request;
  for (ByteReader reader(frame); !reader.empty();) {
    std::string_view encoded = reader.remaining();
    if (!DecodeRequest(reader, request)) return frame.size();
    encoded.remove_suffix(reader.remaining().size());
    (MayAffectRead(request) ? affected_reads : other_reads).append(encoded);
  }
  if (!affected_reads.empty()) frame = affected_reads + other_reads;
  return affected_reads.size();
}

bool UnappliedChanges::MayAffectRead(const Request& request) const {
  if (request.path.size() > kMaxRenamedPathBytes || !IsCanonicalPath(request.path)) return true;
  // A removal does not name its path in the trash.
  if (IsTrashPath(request.path)) return true;
  const LockScope scope = GetReadScope(request.operation);
  bool is_locked = false;
  state_.intents.VisitLocks(request.path, scope, [&](const pb::Intent& intent, std::string_view) {
    is_locked |= intent.subtree().action() != pb::SubtreeIntent::PIN &&
                 !IsBugInjected("read_ignores_unapplied_decisions");
  });
  return is_locked || HasChangeWithin(request.path, scope);
}

bool UnappliedChanges::HasChangeWithin(std::string_view path, LockScope scope) const {
  if (paths_.empty()) return false;
  for (std::string_view ancestor = path;; ancestor = GetParentPath(ancestor)) {
    if (paths_.contains(ancestor)) return true;
    if (IsRootPath(ancestor)) break;
  }
  if (scope == LockScope::kPath) return false;
  for (auto change = paths_.upper_bound(path); change != paths_.end() && change->starts_with(path);
       ++change) {
    if (IsBelowWithinScope(*change, path, scope)) return true;
  }
  return false;
}

}  // namespace ridgeway
