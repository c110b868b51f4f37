#pragma once

#include <map>
#include <vector>

#include "controller/map_editor.h"
#include "controller/placement.h"
#include "controller/report_table.h"

namespace ridgeway {

// Keeps the map in step with what the nodes say: who has joined, who is up, who leads each group,
// and each shard's routes. Runs on the controller's leader, for one term.
class NodeTracker {
 public:
  NodeTracker(EventLoop& loop, MapEditor& editor, Duration replacement_delay);

  // Holds only nodes that are up.
  const ReportTable& reports() const { return reports_; }

  // Returns the id that the request's token already has, or a new one.
  // Returns kNoNode if the node does not support the cluster's feature version.
  NodeId AdmitNode(const pb::JoinRequest& request);

  // Returns true if the report changed a node or a group in the map. Ignores a report that a later
  // one has overtaken.
  bool AcceptReport(pb::NodeReport report);

  // Takes `node` to have repeated its last report. Returns false if that report is not known.
  bool AcceptHeartbeat(NodeId node);

  // Marks the nodes that have stopped reporting as down. Returns those that soon will be, which the
  // caller must ask directly, since only their relays may have failed. Call it about once a report
  // interval.
  std::vector<NodeId> DetectUnresponsiveNodes();

  // See pb::NodeRecord::is_removal_pending. Call it about once a report interval.
  void CompletePendingRemovals();

  pb::NodeMembership GetMembership(NodeId node) const;
  Status SetDraining(NodeId node, bool draining);
  Status RemoveNode(NodeId node);
  Status RevokeNodes(const pb::RevokeNodesRequest& request);

  bool HaveRunningNodesReportedSince(TimePoint time) const;

  NodeCondition GetCondition(const pb::NodeRecord& node) const;

  // When a node last joined, left, went down or returned, or else the start of the term.
  TimePoint GetLastChangeTime() const { return last_change_; }

 private:
  bool IsOvertaken(const pb::NodeReport& report) const;
  // Requires that the map lacks `node`. True only during a conflict of maps.
  bool MayBeForeignNode(NodeId node) const;
  void RestoreErasedRecord(const pb::NodeReport& report);
  void PostponeRemoval(pb::NodeRecord node);
  bool UpdateNode(const pb::NodeRecord& known, const pb::NodeReport& report);
  bool UpdateSpace(const pb::NodeRecord& known, const pb::NodeLoad& load);
  bool IsOwnLeadership(const pb::GroupReport& report) const;
  bool IsFromOtherHistory(const pb::GroupReport& report) const;
  bool UpdateGroup(const pb::GroupReport& report);
  bool HasRunningPredecessor(const pb::NodeReport& report) const;
  void RetirePredecessors(const pb::NodeRecord& successor);
  void RetireNode(pb::NodeRecord node, std::string reason);
  void MarkDown(pb::NodeRecord node, std::string reason);
  Duration GetUnresponsiveDuration(NodeId node) const;
  Result<pb::NodeRecord> GetMember(NodeId node) const;

  EventLoop& loop_;
  MapEditor& editor_;
  const Duration replacement_delay_;
  ReportTable reports_;
  std::map<NodeId, TimePoint> last_heard_;
  std::map<NodeId, uint64_t> last_sequences_;
  NodeId highest_foreign_node_ = kNoNode;  // Of all reports.
  TimePoint listening_since_;              // Silence before this time says nothing about a node.
  TimePoint last_check_;
  TimePoint last_change_;
};

}  // namespace ridgeway
