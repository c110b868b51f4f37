#include "controller/placement_driver.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/backoff.h"
#include "controller/abandoned_shards.h"
#include "controller/placement_input.h"
#include "protocol/node_health.h"

namespace ridgeway {
namespace {

constexpr Duration kStabilityDelay = 3s;

// A node that reports but cannot keep a leadership, such as one with a stalling disk, gets it back
// less and less often.
constexpr Duration kMaxReturnDelay = 30s;

// The backoff of transfers that fail.
constexpr Duration kMinTransferDelay = 250ms;
constexpr Duration kDirectTransferDelay = 1s;
constexpr Duration kMaxTransferDelay = 60s;
constexpr Duration kTransferBackoffLifetime = 10s;

}  // namespace

void PlacementDriver::Reconcile() {
  PlacementInput input = BuildInput();
  stalled_moves_.MarkStalledNodes(context_.loop.Now(), input);
  std::vector<PlacementAction> actions = PlanPlacement(input);
  scan_replica_guard_.RemoveDeferredMoves(context_.loop.Now(), editor_.map(), tracker_.reports(),
                                          input, actions);
  for (const PlacementAction& action : actions) ApplyAction(action);
  for (const auto& [id, group] : editor_.map().groups()) RestoreLeader(group);
}

PlacementInput PlacementDriver::BuildInput() const {
  const ReportTable& reports = tracker_.reports();
  const auto get_condition = [&](const pb::NodeRecord& node) {
    return tracker_.GetCondition(node);
  };
  const auto find_node_report = [&](NodeId node) {
    const ReportTable::NodeEntry* entry = reports.FindNode(node);
    return entry == nullptr ? nullptr : &entry->report;
  };
  const auto find_group_report = [&](GroupId group) { return reports.FindGroup(group); };
  PlacementInput input =
      BuildPlacementInput(editor_.map(), {get_condition, find_node_report, find_group_report});
  input.is_stable = context_.loop.Now() - tracker_.GetLastChangeTime() >= kStabilityDelay;
  return input;
}

void PlacementDriver::ApplyAction(const PlacementAction& action) {
  const pb::GroupRecord* known = editor_.map().FindGroup(action.group);
  pb::GroupRecord group = known == nullptr ? pb::GroupRecord() : *known;
  const std::string name = GetGroupName(action.group);
  switch (action.kind) {
    case PlacementAction::Kind::kCreateShard:
      editor_.RecordEvent("shard_created", fmt::format("{} on nodes {}", name, action.voters),
                          action.reason);
      break;
    case PlacementAction::Kind::kChangeVoters:
      editor_.RecordEvent("replica_move",
                          fmt::format("{} from nodes [{}] to {}", name,
                                      fmt::join(group.target_voters(), ", "), action.voters),
                          action.reason);
      break;
    case PlacementAction::Kind::kChangeLeader:
      editor_.RecordEvent("leader_move",
                          fmt::format("{} from node {} to node {}", name, group.preferred_leader(),
                                      action.preferred_leader),
                          action.reason);
      break;
  }
  group.set_id(action.group);
  group.mutable_target_voters()->Assign(action.voters.begin(), action.voters.end());
  group.set_preferred_leader(action.preferred_leader);
  if (known == nullptr) ResolveAbandonedShard(editor_.map(), tracker_.reports(), group);
  editor_.PutGroup(std::move(group));
}

NodeId PlacementDriver::ChooseLeader(const pb::GroupRecord& group) const {
  const NodeId desired = GetDesiredLeader(group);
  const pb::NodeRecord* node = editor_.map().FindNode(desired);
  const ReportTable::NodeEntry* entry = tracker_.reports().FindNode(desired);
  const bool can_lead = node != nullptr &&
                        tracker_.GetCondition(*node) == NodeCondition::kAvailable &&
                        !IsUnhealthy(node->health()) && !entry->report.load().is_fault_local() &&
                        absl::c_linear_search(group.observed().voters(), desired);
  return can_lead ? desired : kNoNode;
}

void PlacementDriver::RestoreLeader(const pb::GroupRecord& group) {
  const NodeId target = ChooseLeader(group);
  const NodeId leader = group.observed().leader();
  const TimePoint now = context_.loop.Now();
  Leadership& last = last_leaderships_[group.id()];
  if (target == leader) {
    if (last.node != leader || now > last.lost_at + 4 * kMaxReturnDelay) last.return_delay = {};
    last.node = leader;
    last.is_lost = false;
  } else if (target == last.node && leader != kNoNode && !std::exchange(last.is_lost, true)) {
    last.lost_at = now;
    last.return_delay =
        std::clamp<Duration>(8 * last.return_delay, kStabilityDelay, kMaxReturnDelay);
  }
  if (target == kNoNode || target == leader ||
      tracker_.reports().FindGroup(group.id()) == nullptr) {
    return;
  }
  // A host that has just stalled often stalls again, and the writes of its failover are still
  // searching for the new leader.
  if (target == last.node && now < last.lost_at + last.return_delay) return;
  TransferBackoff& backoff =
      backoffs_.try_emplace(group.id(), TransferBackoff{now, now}).first->second;
  // A leader declines while it sends a snapshot. Only it knows whether a learner is receiving one.
  const auto& problems = tracker_.reports().FindNode(target)->report.replica_problems();
  const bool is_declined =
      !group.observed().learners().empty() ||
      absl::c_linear_search(problems.groups_declining_leadership(), group.id());
  if (std::exchange(backoff.is_declined, is_declined) && !is_declined) backoff = {now, now};
  if (now < backoff.next_attempt) return;
  if (now > backoff.next_attempt + kTransferBackoffLifetime) backoff.first_attempt = now;
  const Duration delay =
      GetBackoffDelay(now - backoff.first_attempt, kMinTransferDelay, kMaxTransferDelay,
                      context_.loop.GenerateRandom(), /*divisor=*/1);
  backoff.next_attempt = now + delay;
  context_.transfer_leadership(group.id(), leader, target, delay >= kDirectTransferDelay);
}

}  // namespace ridgeway
