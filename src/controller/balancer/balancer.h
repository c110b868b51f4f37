#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "controller/balancer/policy.h"
#include "controller/controller_context.h"
#include "controller/map_editor.h"
#include "controller/node_tracker.h"

namespace ridgeway {

// Runs BalancerPolicy on the current map and reports, executes its actions, and records each
// completed one in the event log. Runs on the controller's leader, for one term. A round takes time
// in proportion to the routes, so it runs on a background thread, with copies of its input.
class Balancer {
 public:
  Balancer(const ControllerContext& context, MapEditor& editor, const NodeTracker& tracker,
           const std::deque<pb::Event>& earlier_events);

  void AddHints(pb::ReportReply& reply);

  // Adopts the cooldowns of `event`.
  void ObserveEvent(const pb::Event& event);

  // Called when the controller lets a node execute `request` on the shards, and when that has
  // ended.
  void BeginCommand(const pb::ControlRequest& request);
  void EndCommand(uint64_t id);

  // While the balancer is off, delays `done` until each node that is up has stopped splitting hot
  // directories.
  void WaitForNodes(Task done);

 private:
  using ActionPointer = std::shared_ptr<const BalancerAction>;

  void ScheduleRound(bool is_urgent);
  void StartRound();
  void FinishRound(std::vector<BalancerAction> actions, const pb::ChangeStamp& stamp);
  // Runs `update` now, or after the running round.
  void UpdatePolicy(Task update);
  // `stamp` dates from the start of the round, so each command that it did not know supersedes it.
  void StartAction(const ActionPointer& action, const pb::ChangeStamp& stamp);
  void SendSplitRequest(const ActionPointer& action, const pb::ChangeStamp& stamp,
                        size_t request_index);
  void FinishAction(const BalancerAction& action, const Status& status);

  const ControllerContext& context_;
  MapEditor& editor_;
  const NodeTracker& tracker_;
  // The background thread has exclusive access while `is_round_running_`.
  const std::shared_ptr<BalancerPolicy> policy_;
  bool is_round_running_ = false;
  std::vector<Task> pending_updates_;
  pb::BalancerHints hints_;
  TimePoint hint_time_ = context_.loop.Now();  // No leader has sent hints since.
  TimePoint last_round_;
  TimePoint next_round_ = TimePoint::max();
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
