#pragma once

#include <map>
#include <memory>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// How often each node reports, in a cluster of `node_count` nodes. It bounds the controller's work.
Duration GetReportInterval(size_t node_count);

// The most reports that a node or a relay sends in one interval.
inline constexpr int kUrgentReportsPerInterval = 25;

// The latest report of each node and each group. Soft state: a new leader starts with none, and has
// all of them again within two report intervals. Copies share the reports.
class ReportTable {
 public:
  struct NodeEntry {
    pb::NodeReport report;  // Without route deltas.
    TimePoint received;
  };

  using NodeEntries = std::map<NodeId, std::shared_ptr<const NodeEntry>>;

  const NodeEntries& nodes() const { return nodes_; }

  // Each returns null if there is no report. The result is valid until the next change.
  const NodeEntry* FindNode(NodeId node) const;
  const pb::GroupReport* FindGroup(GroupId group) const;

  void Put(pb::NodeReport report, TimePoint now);
  void Erase(NodeId node) { nodes_.erase(node); }

 private:
  NodeEntries nodes_;
  std::map<GroupId, NodeId> leaders_;  // The node that claimed the highest term.
};

}  // namespace ridgeway
