#pragma once

#include <deque>
#include <memory>

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"
#include "raft/state_machine.h"

namespace ridgeway {

inline constexpr uint32_t kControllerFormatVersion = 1;
inline constexpr size_t kMaxEventCount = 4096;

// The sequences of commands follow the map's versions, and so rise with them in a recovery.
constexpr uint64_t GetMinCommandSequence(uint64_t map_version) { return (map_version << 16) + 1; }

// Returns the ids that the log which `recovery` gave up may have issued beyond those of `map`.
pb::SkippedIds ChooseSkippedIds(const ClusterMap& map, const pb::ControllerRecovery& recovery);

// What the controller's replicas agree on: the cluster map, and the latest events and commands.
class ControllerState {
 public:
  const ClusterMap& map() const { return map_; }
  const std::deque<pb::Event>& events() const { return events_; }
  const pb::ChangeHistory& commands() const { return commands_; }

  // Numbers the events that have no sequence yet.
  void Apply(const pb::ControllerCommand& command);

  // Copies the state, which is small and is rarely snapshotted.
  std::unique_ptr<raft::SnapshotSource> PinSnapshot() const;

  // The loader replaces this object's contents, and must not outlive it.
  std::unique_ptr<raft::SnapshotLoader> CreateLoader();

 private:
  ClusterMap map_;
  std::deque<pb::Event> events_;
  pb::ChangeHistory commands_;
  size_t tree_event_count_ = 0;
};

}  // namespace ridgeway
