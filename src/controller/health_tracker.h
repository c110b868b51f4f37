#pragma once

#include <array>
#include <map>

#include "controller/host_table.h"
#include "controller/map_editor.h"
#include "controller/report_table.h"

namespace ridgeway {

// Judges the nodes that are not dead, and records the verdicts in the map. Runs on the controller's
// leader, for one term.
//
// One rule covers all faults: a node accumulates the time in which it is down, or reports a fault
// that its peers lack, until it has had neither for 30 s. While over a third of the nodes have
// faults, the cause is taken to be the load, and no node is judged.
class HealthTracker {
 public:
  HealthTracker(EventLoop& loop, MapEditor& editor, const ReportTable& reports,
                Duration replacement_delay);

  // Call it about once a report interval.
  void Update();

 private:
  struct History {
    Duration local_fault_time{};  // The part of `fault_times` that counts against the node.
    std::array<Duration, pb::NodeFault_ARRAYSIZE> fault_times{};
    Duration outage_time{};  // Of the present outage, as far as it was counted.
    TimePoint last_fault_time;

    Duration GetTotalFaultTime() const;
    pb::NodeFault GetMainFault() const;
  };

  History& GetHistory(const pb::NodeRecord& node);
  void RecordInterval(const pb::NodeRecord& node, Duration interval, History& history) const;
  pb::NodeHealth::Verdict ChooseVerdict(const pb::NodeRecord& node, const History& history,
                                        bool is_fault_shared) const;
  void PutVerdict(pb::NodeRecord node, pb::NodeHealth::Verdict verdict, const History& history);

  EventLoop& loop_;
  MapEditor& editor_;
  const ReportTable& reports_;
  const Duration replacement_threshold_;
  std::map<NodeId, History> histories_;
  TimePoint last_update_time_;
};

}  // namespace ridgeway
