#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "controller/balancer/policy.h"
#include "controller/controller_context.h"
#include "controller/map_editor.h"

namespace ridgeway {

// Runs BalancerPolicy on the current map and reports, executes its actions, and records each
// completed one in the event log. Runs on the controller's leader, for one term. A round takes time
// in proportion to the routes, so it runs on a background thread, with copies of its input.
class Balancer {
 public:
  Balancer(const ControllerContext& context, MapEditor& editor, const ReportTable& reports,
           const std::deque<pb::Event>& earlier_events);

  void AddHints(pb::ReportReply& reply) const;

  // Adopts the cooldowns of `event`.
  void ObserveEvent(const pb::Event& event);

 private:
  using ActionPointer = std::shared_ptr<const BalancerAction>;

  void ScheduleRound(bool is_urgent);
  void StartRound();
  void FinishRound(std::vector<BalancerAction> actions);
  // Runs `update` now, or after the running round.
  void UpdatePolicy(Task update);
  void StartAction(const ActionPointer& action);
  void SendSplitRequest(const ActionPointer& action, size_t request_index);
  void FinishAction(const BalancerAction& action, const Status& status);

  const ControllerContext& context_;
  MapEditor& editor_;
  const ReportTable& reports_;
  // The background thread has exclusive access while `is_round_running_`.
  const std::shared_ptr<BalancerPolicy> policy_;
  bool is_round_running_ = false;
  std::vector<Task> pending_updates_;
  pb::BalancerHints hints_;
  TimePoint last_round_;
  TimePoint next_round_ = TimePoint::max();
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
