#pragma once

#include <map>

#include "controller/map_editor.h"
#include "protocol/controller.pb.h"

namespace ridgeway {

// Turns the slowdowns in the nodes' reports into events, at a rate that leaves the event log room
// for days of other events.
class SlowdownRecorder {
 public:
  static constexpr Duration kMinShardInterval = 1min;
  static constexpr Duration kMeanClusterInterval = 2min;
  static constexpr int kMaxBurstCount = 16;

  explicit SlowdownRecorder(MapEditor& editor) : editor_(editor) {}

  void ObserveReport(const pb::NodeReport& report, TimePoint now);

 private:
  MapEditor& editor_;
  std::map<ShardId, TimePoint> next_event_times_;
  TimePoint bucket_empty_at_;  // A leaky bucket for the events of all shards.
};

}  // namespace ridgeway
