#include "controller/stalled_moves.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace ridgeway {
namespace {

constexpr Duration kMinTimeout = 20s;
constexpr uint64_t kMinBytesPerSecond = 4 << 20;  // An eighth of a transfer's rate on busy nodes.
constexpr int kMaxDoublingCount = 8;
constexpr Duration kStallLifetime = 10min;

}  // namespace

void StalledMoves::MarkStalledNodes(TimePoint now, PlacementInput& input) {
  for (PlacementGroup& group : input.groups) {
    GroupMoves& moves = moves_[group.id];
    UpdateMoves(now, group, moves);
    for (const auto& [node, stall_time] : moves.stall_times) group.stalled_nodes.push_back(node);
  }
}

void StalledMoves::UpdateMoves(TimePoint now, const PlacementGroup& group, GroupMoves& moves) {
  // The timeout doubles with each stall, so that a move over a slow network ends too.
  const Duration timeout =
      (kMinTimeout + std::chrono::seconds(group.memory_bytes / kMinBytesPerSecond)) *
      (1 << std::min(moves.stall_count, kMaxDoublingCount));
  std::map<NodeId, TimePoint> start_times;
  for (const NodeId node : group.target_voters) {
    if (!group.has_leader || absl::c_linear_search(group.voters, node)) continue;
    start_times[node] = moves.start_times.try_emplace(node, now).first->second;
    if (now < start_times[node] + timeout) continue;
    if (moves.stall_times.insert_or_assign(node, now).second) ++moves.stall_count;
  }
  moves.start_times = std::move(start_times);
  std::erase_if(moves.stall_times, [&](const auto& stall) {
    const bool has_caught_up = absl::c_linear_search(group.target_voters, stall.first) &&
                               absl::c_linear_search(group.voters, stall.first);
    return has_caught_up || now >= stall.second + kStallLifetime;
  });
  if (group.voters == group.target_voters) moves.stall_count = 0;
}

}  // namespace ridgeway
