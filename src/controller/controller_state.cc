#include "controller/controller_state.h"

#include <fmt/format.h>

#include <utility>

#include "base/injected_bug.h"
#include "base/recovery_time.h"
#include "controller/events.h"
#include "controller/map_lineage.h"
#include "protocol/change_history.h"

namespace ridgeway {
namespace {

constexpr size_t kSnapshotBlockBytes = 1 << 20;

// Exceeds the number of versions that only unreachable nodes may have received.
constexpr uint64_t kSkippedMapVersionCount = 1 << 20;
// The same for the ids of nodes and the sequences of events.
constexpr NodeId kSkippedNodeIdCount = 10'000;
constexpr uint64_t kSkippedEventCount = 1'000'000;
constexpr NodeId kSkippedNodeIdsPerSecond = 16;

// The routes stay as they are, since each shard reports those that the map lacks. The gap in the
// versions makes every node fetch a snapshot.
void ApplyRecovery(const pb::ControllerRecovery& recovery, ClusterMap& map) {
  if (recovery.newest_map().version() > map.version() && !IsBugInjected("recovery_keeps_old_map")) {
    map.ApplyDelta(recovery.newest_map());
  }
  pb::MapDelta revocations;
  revocations.set_version(map.version() + kSkippedMapVersionCount);
  for (const NodeId id : recovery.lost_nodes()) {
    const pb::NodeRecord* known = map.FindNode(id);
    if (known == nullptr) continue;
    pb::NodeRecord& node = *revocations.add_changes()->mutable_node() = *known;
    MarkRemoved(node);
    node.set_is_revoked(true);
  }
  if (recovery.is_map_unconfirmed()) {
    for (const auto& [id, known] : map.groups()) {
      pb::GroupRecord& group = *revocations.add_changes()->mutable_group() = known;
      if (group.has_observed()) group.mutable_observed()->set_is_unconfirmed(true);
    }
  }
  if (recovery.incarnation() > 0) {
    pb::ClusterSettings& settings = *revocations.add_changes()->mutable_settings() = map.settings();
    *settings.add_skipped_ids() = ChooseSkippedIds(map, recovery);
    settings.clear_lineage();
    if (map.GetFeatureVersion() >= kFormerLineageFeatureVersion)
      KeepFormerLineages(recovery.newest_map(), settings);
  }
  map.ApplyDelta(revocations);
}

// Each block is a command with a part of the map's snapshot. The first also has the rest.
class Source final : public raft::SnapshotSource {
 public:
  Source(ClusterMap map, std::deque<pb::Event> events, pb::ChangeHistory commands)
      : map_(std::move(map)), events_(std::move(events)), commands_(std::move(commands)) {}

  Result<bool> ReadBlock(std::string& block) override {
    if (is_at_end_) return false;
    pb::ControllerCommand command;
    command.set_format_version(kControllerFormatVersion);
    if (route_offset_ == 0) {
      command.mutable_events()->Add(events_.begin(), events_.end());
      *command.mutable_commands() = commands_;
    }
    route_offset_ =
        map_.CreateSnapshotPart(route_offset_, kSnapshotBlockBytes, *command.mutable_delta());
    is_at_end_ = route_offset_ == 0;
    block = command.SerializeAsString();
    return true;
  }

 private:
  const ClusterMap map_;
  const std::deque<pb::Event> events_;
  const pb::ChangeHistory commands_;
  uint64_t route_offset_ = 0;
  bool is_at_end_ = false;
};

class Loader final : public raft::SnapshotLoader {
 public:
  explicit Loader(ControllerState& live_state) : live_state_(live_state) {}

  Status AddBlock(std::string_view block) override {
    pb::ControllerCommand command;
    if (!command.ParseFromArray(block.data(), block.size())) {
      return Status(ErrorCode::kCorruption, "a block of the controller's snapshot is malformed");
    }
    if (command.format_version() != kControllerFormatVersion) {
      return Status(ErrorCode::kVersionMismatch,
                    fmt::format("the controller's snapshot has format version {}, expected {}",
                                command.format_version(), kControllerFormatVersion));
    }
    state_.Apply(command);
    return {};
  }

  Status Install() override {
    live_state_ = std::move(state_);
    return {};
  }

 private:
  ControllerState& live_state_;
  ControllerState state_;
};

}  // namespace

pb::SkippedIds ChooseSkippedIds(const ClusterMap& map, const pb::ControllerRecovery& recovery) {
  pb::SkippedIds skipped;
  skipped.set_incarnation(recovery.incarnation());
  skipped.set_time_s(recovery.time_s());
  skipped.set_first_node(map.GetNextNodeId());
  skipped.set_last_node(skipped.first_node() + kSkippedNodeIdCount - 1 +
                        GetSkippedSeconds(recovery.time_s()) * kSkippedNodeIdsPerSecond);
  skipped.set_first_shard(map.GetShardCount() + 1);
  if (IsBugInjected("controller_recovery_crashes_and_reuses_ids")) {
    skipped.set_last_node(skipped.first_node() - 1);
    skipped.set_first_shard(UINT32_MAX);
  }
  return skipped;
}

void ControllerState::Apply(const pb::ControllerCommand& command) {
  if (command.has_recovery()) ApplyRecovery(command.recovery(), map_);
  if (command.has_delta()) map_.ApplyDelta(command.delta());
  // The lost log may have had any command.
  const uint64_t lost_sequence =
      command.has_recovery() ? GetMinCommandSequence(map_.version()) - 1 : 0;
  commands_.set_forgotten_sequence(std::max(
      {commands_.forgotten_sequence(), command.commands().forgotten_sequence(), lost_sequence}));
  for (const pb::ChangeRecord& record : command.commands().records()) AddRecord(record, commands_);
  uint64_t skipped_count = command.recovery().incarnation() * kSkippedEventCount;
  for (const pb::Event& event : command.events()) {
    const uint64_t next_sequence =
        (events_.empty() ? 1 : events_.back().sequence() + 1) + std::exchange(skipped_count, 0);
    events_.push_back(event);
    if (event.sequence() == 0) events_.back().set_sequence(next_sequence);
    tree_event_count_ += IsTreeEvent(event) ? 1 : 0;
    RemoveOldEvents(events_, kMaxEventCount, tree_event_count_);
  }
}

std::unique_ptr<raft::SnapshotSource> ControllerState::PinSnapshot() const {
  return std::make_unique<Source>(map_, events_, commands_);
}

std::unique_ptr<raft::SnapshotLoader> ControllerState::CreateLoader() {
  return std::make_unique<Loader>(*this);
}

}  // namespace ridgeway
