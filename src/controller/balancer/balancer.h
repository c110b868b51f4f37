#pragma once

#include "controller/balancer/policy.h"
#include "controller/controller_context.h"
#include "controller/map_editor.h"

namespace ridgeway {

// Runs BalancerPolicy on the current map and reports, executes its actions, and records each
// completed one in the event log. Runs on the controller's leader, for one term.
class Balancer {
 public:
  Balancer(const ControllerContext& context, MapEditor& editor, const ReportTable& reports);

  void AddHints(pb::ReportReply& reply) const;

  void ObserveManualChange(const std::string& path) {
    policy_.ObserveManualChange(path, context_.loop.Now());
  }

 private:
  using ActionPointer = std::shared_ptr<const BalancerAction>;

  void ScheduleRound(bool is_urgent);
  void RunRound();
  void StartAction(const ActionPointer& action);
  void SendSplitRequest(const ActionPointer& action, size_t request_index);
  void FinishAction(const BalancerAction& action, const Status& status);

  const ControllerContext& context_;
  MapEditor& editor_;
  const ReportTable& reports_;
  BalancerPolicy policy_;
  TimePoint last_round_;
  TimePoint next_round_ = TimePoint::max();
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
