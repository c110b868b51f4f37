#include "controller/balancer/planning_round.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr Duration kMaxQueueTime = 10s;

// One request for each directory, a parent before its subdirectories.
std::vector<pb::SplitRequest> MakeSplitRequests(const ClusterModel::Partition& partition,
                                                const PlanningRound::Pieces& pieces) {
  std::map<std::string_view, pb::SplitRequest> by_path;
  for (const pb::SplitPiece& piece : pieces) {
    if (piece.path() == partition.path() && piece.first_hash() == partition.range().first) continue;
    pb::SplitRequest& request = by_path[piece.path()];
    request.set_path(piece.path());
    if (piece.first_hash() != 0) request.add_cut_hashes(piece.first_hash());
  }
  std::vector<pb::SplitRequest> requests;
  requests.reserve(by_path.size());
  for (auto& [path, request] : by_path) requests.push_back(std::move(request));
  return requests;
}

}  // namespace

std::string FormatPartition(std::string_view path, HashRange range) {
  if (range.IsFull()) return QuoteText(path);
  return fmt::format("{} [{:08x}-{:08x}]", QuoteText(path), range.first, range.last);
}

bool PlanningRound::CanAccept(const Shard& destination, const ResourceUsage& usage) const {
  return destination.CanStoreEntries() &&
         destination.summary->partition_count() < kMaxPlannedPartitionCount &&
         std::ranges::all_of(destination.replicas, [&](const Node* node) {
           return node->GetMemoryFraction(usage.entry_count) < options_.max_memory_fraction;
         });
}

bool PlanningRound::HasRecentlyLeft(const Partition& partition, HashRange range, const Shard& shard,
                                    bool ignores_merges) const {
  const EntryId directory_id = partition.route->directory_id();
  const auto found = history_.migration_records.find(directory_id);
  return found != history_.migration_records.end() &&
         std::ranges::any_of(found->second, [&](const MigrationRecord& record) {
           return record.shard == shard.id && record.range.Overlaps(range) &&
                  !(ignores_merges && record.is_from_merge);
         });
}

bool PlanningRound::WasChangedManually(const Partition& partition, Duration period) const {
  const auto found = history_.manual_changes.find(partition.route->directory_id());
  return found != history_.manual_changes.end() && now() - found->second < period;
}

bool PlanningRound::HasRecentlyLed(const Node& node, const Shard& shard) const {
  return std::ranges::any_of(
      input_.map.FindGroup(shard.id)->former_leaders(), [&](const pb::FormerLeader& record) {
        // The wall time may have jumped back.
        return record.node() == node.id &&
               std::chrono::abs(input_.wall_time - record.wall_time_us() * 1us) <
                   options_.return_delay;
      });
}

void PlanningRound::PlanLeaderChange(Shard& shard, Node& leader, std::string reason) {
  AddAction({.change = LeaderAction{shard.id, shard.leader->id, leader.id},
             .description = fmt::format("shard {} from node {} to node {}", shard.id,
                                        shard.leader->id, leader.id),
             .reason = std::move(reason)});
  // The reports show the former leader for a while, so its overload must be observed anew.
  shard.leader->history->overloaded_since = now();
  model_.TransferLeadership(shard, leader);
}

void PlanningRound::PlanMove(Partition& partition, Shard& destination, std::string reason) {
  QueueMove({.path = partition.path(),
             .range = partition.range(),
             .source = partition.shard->id,
             .destination = destination.id,
             .usage = partition.usage(),
             .reason = std::move(reason)});
}

void PlanningRound::PlanSplit(Partition& partition, const Pieces& pieces,
                              const ResourceUsage& usage, PartitionOrigin origin,
                              PlacementFunction place_piece, const std::string& reason) {
  partition.is_locked = true;
  partition.history->locked_until = now() + 2 * GetReportInterval(model_.nodes().size());
  if (partition.shard->summary->partition_count() + pieces.size() > kMaxPlannedPartitionCount)
    return;
  const bool is_one_directory = std::ranges::all_of(
      pieces, [&](const pb::SplitPiece& piece) { return piece.path() == pieces[0].path(); });
  const std::string subject = is_one_directory && pieces[0].path() != partition.path()
                                  ? QuoteText(pieces[0].path())
                                  : FormatPartition(partition.path(), partition.range());
  const uint64_t action_id =
      AddAction({.change = SplitAction{partition.shard->id, MakeSplitRequests(partition, pieces)},
                 .description = fmt::format("{} on shard {} into {} partitions", subject,
                                            partition.shard->id, pieces.size()),
                 .reason = reason});

  // The largest piece is placed last, when the others have left, so it is the likeliest to stay.
  std::vector<const pb::SplitPiece*> order(pieces.pointer_begin(), pieces.pointer_end());
  std::ranges::stable_sort(order, {}, &pb::SplitPiece::share);
  for (const pb::SplitPiece* piece : order) {
    const ResourceUsage fragment_usage = usage.Scale(piece->share());
    QueueMove({.path = piece->path(),
               .range = {piece->first_hash(), piece->last_hash()},
               .source = partition.shard->id,
               .destination = place_piece(*piece, fragment_usage).id,
               .usage = fragment_usage,
               .reason = "follows a split: " + reason,
               .state = PlannedMove::State::kAwaitingSplit,
               .split_path = partition.path(),
               .origin = origin,
               .action_id = action_id});
  }
}

uint64_t PlanningRound::AddAction(BalancerAction action) {
  action.id = ++history_.last_action_id;
  return actions_.emplace_back(std::move(action)).id;
}

void PlanningRound::QueueMove(PlannedMove move) {
  move.planned_time = now();
  move.deadline = now() + kMaxQueueTime;
  model_.ApplyMove(history_.moves.emplace_back(std::move(move)));
}

}  // namespace ridgeway
