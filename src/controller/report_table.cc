#include "controller/report_table.h"

#include <algorithm>

namespace ridgeway {

Duration GetReportInterval(size_t node_count) {
  return std::clamp<Duration>(2ms * node_count, 250ms, 1s);
}

const ReportTable::NodeEntry* ReportTable::FindNode(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nullptr : found->second.get();
}

const pb::GroupReport* ReportTable::FindGroup(GroupId group) const {
  const auto leader = leaders_.find(group);
  const NodeEntry* entry = leader == leaders_.end() ? nullptr : FindNode(leader->second);
  if (entry == nullptr) return nullptr;
  for (const pb::GroupReport& report : entry->report.groups()) {
    if (report.group() == group) return &report;
  }
  return nullptr;
}

void ReportTable::Put(pb::NodeReport report, TimePoint now) {
  for (pb::GroupReport& group : *report.mutable_groups()) {
    group.clear_routes();
    const pb::GroupReport* known = FindGroup(group.group());
    if (known == nullptr || known->observation().term() <= group.observation().term()) {
      leaders_[group.group()] = report.node();
    }
  }
  const NodeId node = report.node();
  nodes_[node] = std::make_shared<NodeEntry>(NodeEntry{std::move(report), now});
}

}  // namespace ridgeway
