#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "controller/balancer/planning_round.h"

// Takes each PlannedMove from its decision to its new route, within the concurrency limits.
namespace ridgeway {
namespace {

using Partition = ClusterModel::Partition;
using State = PlannedMove::State;

constexpr Duration kLoadFreezeTime = 1500ms;
constexpr Duration kRouteTimeout = 3s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr int kMaxFailureCount = 8;
constexpr size_t kMaxExportCount = 3;
constexpr size_t kMinClusterMoveCount = 4;
// Such a move is over in a few commits, so only its destination limits it.
constexpr double kSmallEntryCount = 4096;

void AdoptPiece(PlanningRound& round, PlannedMove& move, Partition& partition) {
  PartitionHistory& history = *partition.history;
  if (partition.report->has_entry_count()) move.usage.entry_count = history.usage.entry_count;
  history.usage = move.usage;
  history.origin = move.origin;
  history.peak_entry_count = 0;
  history.last_warm = round.now();
  history.load_frozen_until = round.now() + kLoadFreezeTime;
  move.split_path.reset();
}

void RecordMigration(PlanningRound& round, const PlannedMove& move, const Partition& partition) {
  partition.history->load_frozen_until = round.now() + kLoadFreezeTime;
  RecordDeparture(round.history(), partition.route->directory_id(),
                  {move.range, move.source, round.now()});
}

// Returns false once `move` is complete or obsolete.
bool UpdateMove(PlanningRound& round, PlannedMove& move) {
  if (move.state == State::kAwaitingSplit) return true;
  Partition* partition = round.model().FindPartition(move.path, move.range);
  if (partition != nullptr) {
    if (move.split_path) AdoptPiece(round, move, *partition);
    if (partition->shard->id != move.source) {
      RecordMigration(round, move, *partition);
      return false;
    }
    if (move.destination == move.source) return false;
    move.usage = partition->usage();
  }
  if (move.state == State::kRunning) return true;
  return round.now() < move.deadline && move.failure_count < kMaxFailureCount &&
         (partition == nullptr ||
          !round.WasChangedManually(*partition, round.now() - move.planned_time));
}

void StartMove(PlanningRound& round, PlannedMove& move, const Partition& partition) {
  MigrateAction migrate{move.source};
  migrate.request.set_directory_id(partition.route->directory_id());
  migrate.request.set_first_hash(move.range.first);
  migrate.request.set_last_hash(move.range.last);
  migrate.request.set_destination(move.destination);
  move.state = State::kRunning;
  move.action_id = round.AddAction(
      {.change = std::move(migrate),
       .description = fmt::format("{} from shard {} to shard {} ({:.0f} entries, {:.3f} cores)",
                                  FormatPartition(move.path, move.range), move.source,
                                  move.destination, move.usage.entry_count, move.usage.cpu),
       .reason = move.reason,
       .departures = ListDepartures(round, partition)});
}

}  // namespace

void TrackPlannedMoves(PlanningRound& round) {
  BalancerHistory& history = round.history();
  history.moves.remove_if([&](PlannedMove& move) { return !UpdateMove(round, move); });

  round.model().SumUsage();
  for (const PlannedMove& move : history.moves) round.model().ApplyMove(move);
  for (const auto& [action_id, paths] : history.running_merges) {
    for (const std::string& path : paths) {
      for (Partition& fragment : round.model().FindFragments(path)) fragment.is_locked = true;
    }
  }
}

void StartQueuedMoves(PlanningRound& round) {
  ClusterModel& model = round.model();
  const size_t max_large_count = std::max(kMinClusterMoveCount, model.shards().size() / 2);
  std::set<ShardId> importing_shards;
  std::map<ShardId, size_t> export_counts;
  size_t large_count = 0;
  const auto count_move = [&](const PlannedMove& move) {
    importing_shards.insert(move.destination);
    if (move.usage.entry_count <= kSmallEntryCount) return;
    ++export_counts[move.source];
    ++large_count;
  };
  for (const PlannedMove& move : round.history().moves) {
    if (move.state == State::kRunning) count_move(move);
  }
  for (PlannedMove& move : round.history().moves) {
    if (move.state != State::kQueued || move.split_path || round.now() < move.next_attempt) {
      continue;
    }
    const Partition* partition = model.FindPartition(move.path, move.range);
    const ClusterModel::Shard& destination = model.GetShard(move.destination);
    if (partition == nullptr || partition->shard->leader == nullptr ||
        destination.leader == nullptr || importing_shards.contains(move.destination)) {
      continue;
    }
    // A report may be a whole interval old, and a small move is urgent and cheap to attempt.
    if (move.usage.entry_count > kSmallEntryCount &&
        (!destination.summary->can_import() || large_count >= max_large_count ||
         export_counts[move.source] >= kMaxExportCount)) {
      continue;
    }
    StartMove(round, move, *partition);
    count_move(move);
  }
}

void FinishAction(BalancerHistory& history, uint64_t action_id, ErrorCode result, TimePoint now) {
  history.running_merges.erase(action_id);
  history.moves.remove_if([&](PlannedMove& move) {
    if (move.action_id != action_id) return false;
    if (move.state == State::kAwaitingSplit) {
      move.state = State::kQueued;
      return result != ErrorCode::kOk;
    }
    if (result == ErrorCode::kOk) {
      move.state = State::kAwaitingRoute;
      move.deadline = now + kRouteTimeout;
    } else {
      move.state = State::kQueued;
      move.next_attempt = now + kMinRetryDelay * (1 << move.failure_count++);
      move.deadline = std::max(move.deadline, now + kRouteTimeout);
    }
    return false;
  });
}

}  // namespace ridgeway
