#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/any_invocable.h>

#include <deque>

#include "controller/balancer/balancer.h"
#include "controller/command_sequencer.h"
#include "controller/controller_context.h"
#include "controller/controller_state.h"
#include "controller/health_tracker.h"
#include "controller/key_rotator.h"
#include "controller/map_editor.h"
#include "controller/node_tracker.h"
#include "controller/ownership_auditor.h"
#include "controller/placement_driver.h"
#include "controller/slowdown_recorder.h"
#include "controller/stale_route_remover.h"
#include "runtime/paced_queue.h"

namespace ridgeway {

// Everything that the controller does as the leader of one term. A policy that acts on the cluster
// is a member of this class: it reads NodeTracker::reports and MapEditor::map, changes partitions
// with the context's PartitionExecutor, moves a leader by setting pb::GroupRecord::leader_override,
// and explains itself with MapEditor::RecordEvent.
class ControllerLeader {
 public:
  using ReplyCallback = absl::AnyInvocable<void(const pb::ControllerReply&)>;

  ControllerLeader(const ControllerContext& context, raft::Group& group,
                   const ControllerState& state);

  // Drops `respond` if the term ends first.
  void HandleRequest(const pb::ControllerRequest& request, ReplyCallback respond);

  void OnCommandApplied() { editor_.OnCommandApplied(state_.map().version()); }

 private:
  void InitializeMap();
  void AnswerDeferredRevocations();
  void AnswerRequest(const pb::ControllerRequest& request, ReplyCallback respond);
  void AddEvents(const pb::EventsRequest& request, pb::EventsReply& reply) const;
  // Returns false if one of the latest events has `id`, unless that is 0.
  bool AddEventId(uint64_t id);
  void RunPeriodicWork();
  void StoreIssueTime();
  void ScheduleReconciliation();
  ReplyCallback DelayUntilKeysAreReplaced(ReplyCallback respond);
  void HandleReports(const pb::ReportBatch& batch, pb::ReportReply& reply);
  Status HandleControl(const pb::ControlRequest& request, pb::ControlReply& reply);
  void SetBalancerEnabled(bool enabled);
  Status RevokeCredential(const pb::RevokeCredentialRequest& request);
  // `node_serials` are those of `serials` that the caller knows to have the node role.
  Status RevokeSerials(std::span<const uint64_t> serials, std::vector<uint64_t> node_serials,
                       const std::string& reason);
  Status RestoreSecurityState(const pb::SecurityState& state);

  const ControllerContext& context_;
  raft::Group& group_;
  const ControllerState& state_;
  MapEditor editor_;
  NodeTracker tracker_;
  HealthTracker health_tracker_{context_.loop, editor_, tracker_.reports(),
                                context_.replacement_delay};
  PlacementDriver placement_;
  Balancer balancer_;
  KeyRotator key_rotator_;
  StaleRouteRemover stale_routes_{context_, editor_, tracker_.reports()};
  OwnershipAuditor ownership_{context_, editor_};
  SlowdownRecorder slowdowns_{editor_};
  CommandSequencer sequencer_{state_, editor_};
  absl::flat_hash_set<uint64_t> event_ids_;
  std::deque<uint64_t> event_id_order_;                          // `event_ids_`, oldest first.
  std::deque<std::pair<TimePoint, Task>> deferred_revocations_;  // With the time of arrival.
  PacedQueue queries_;
  Timer periodic_timer_;
  Timer reconciliation_timer_;
};

}  // namespace ridgeway
