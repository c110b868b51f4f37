#include "shard/transaction/boundary_merger.h"

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kScanInterval = 100ms;
constexpr Duration kMaxRetryDelay = 50ms;
// After an error that lasts, such as a destination that is short of memory.
constexpr Duration kErrorDelay = 5s;
constexpr size_t kMaxMigrationCount = 4;
// Each migration leaves a forwarding record, so migrations wait while HintUpdater is behind.
constexpr size_t kMaxForwardingCount = 256;

}  // namespace

BoundaryMerger::BoundaryMerger(const ShardContext& context, CommandRunner& commands,
                               Coordinator& coordinator)
    : context_(context),
      commands_(commands),
      coordinator_(coordinator),
      caller_(context),
      scan_timer_(context.loop) {
  if (!context.state.is_boundary_merging_enabled) {
    // It precedes every rename and every merge of this term in the log.
    pb::ShardCommand command;
    command.set_enable_boundary_merging(true);
    commands.Run(command, nullptr);
  }
  ScheduleScan();
}

void BoundaryMerger::ScheduleScan() {
  if (idle_version_ == context_.state.name_space.version_clock() || scan_timer_.IsRunning()) return;
  scan_timer_.Start(kScanInterval, [this] { ScanPartitions(); });
}

void BoundaryMerger::ScanPartitions() {
  const Namespace& name_space = context_.state.name_space;
  idle_version_ = name_space.version_clock();
  for (const Partition* partition : name_space.partitions().FindBelow("/")) {
    if (!partition->created_by_rename) continue;
    idle_version_.reset();
    if (!pending_directories_.insert(partition->directory_id).second) continue;
    const RouteKey entry_key = GetEntryRouteKey(name_space.hash_seed(), partition->prefix);
    if (name_space.Resolve(entry_key).owned()) {
      MergeLocally(partition->directory_id);
      continue;
    }
    const auto [queue, is_new] = queues_.try_emplace(caller_.FindFirstHop(entry_key).shard());
    queue->second.push_back(partition->directory_id);
    if (is_new) LocateParent(queue->first);
  }
  ScheduleScan();
}

void BoundaryMerger::MergeLocally(EntryId directory_id) {
  pb::ShardCommand command;
  command.set_merge_renamed_directory(directory_id);
  commands_.Run(command, [this, directory_id](const pb::ShardReply&) {
    pending_directories_.erase(directory_id);
  });
}

void BoundaryMerger::LocateParent(ShardId queue_key) {
  const Namespace& name_space = context_.state.name_space;
  for (std::deque<EntryId>& queue = queues_.at(queue_key); !queue.empty(); queue.pop_front()) {
    const Partition* partition = FindRenamedPartition(name_space, queue.front());
    if (partition == nullptr) {
      pending_directories_.erase(queue.front());
      continue;
    }
    // Only the shard that stores the directory's entry accepts its hints.
    pb::ShardRequest request;
    *request.mutable_command()->mutable_update_hints()->add_routes() =
        partition->GetRoute(name_space.shard());
    return caller_.CallOwner(partition->prefix, std::move(request), GetPrepareTimeout(context_),
                             [this, queue_key](ShardId owner, const pb::ShardReply& reply) {
                               reply.outcome() == pb::ShardReply::OK
                                   ? Migrate(queue_key, owner)
                                   : FinishAttempt(queue_key, ErrorCode::kUnavailable);
                             });
  }
  queues_.erase(queue_key);
}

void BoundaryMerger::Migrate(ShardId queue_key, ShardId destination) {
  if (migration_count_ == kMaxMigrationCount ||
      context_.state.name_space.forwardings().size() >= kMaxForwardingCount) {
    return FinishAttempt(queue_key, ErrorCode::kUnavailable);
  }
  ++migration_count_;
  const auto finish = [this, queue_key](ErrorCode result) {
    --migration_count_;
    FinishAttempt(queue_key, result);
  };
  pb::ShardCommand command;
  pb::MigrateRequest& request = *command.mutable_begin_export();
  request.set_directory_id(queues_.at(queue_key).front());
  request.set_last_hash(kMaxNameHash);
  request.set_destination(destination);
  request.set_purpose(pb::MigrateRequest::MERGE);
  commands_.Run(command, [this, finish](const pb::ShardReply& begun) {
    if (begun.id() == 0) return finish(ErrorCode::kUnavailable);
    RIDGEWAY_COVER("shard.rename_boundary_migrates");
    coordinator_.JoinMigration(begun.id(), [finish](const pb::ShardAdminReply& reply) {
      finish(static_cast<ErrorCode>(reply.error()));
    });
  });
}

// After a failure, the next scan queues the directory again.
void BoundaryMerger::FinishAttempt(ShardId queue_key, ErrorCode result) {
  std::deque<EntryId>& queue = queues_.at(queue_key);
  pending_directories_.erase(queue.front());
  queue.pop_front();
  if (result == ErrorCode::kOk) return LocateParent(queue_key);
  const Duration delay = result == ErrorCode::kUnavailable
                             ? context_.loop.GenerateDuration(kMaxRetryDelay)
                             : kErrorDelay;
  context_.loop.StartTimer(delay, guard_.Wrap([this, queue_key] { LocateParent(queue_key); }));
}

}  // namespace ridgeway
