#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/name_hash.h"
#include "base/time.h"
#include "protocol/cluster_map.pb.h"
#include "protocol/control.pb.h"
#include "protocol/shard_admin.pb.h"
#include "ridgeway/status.h"

namespace ridgeway {

struct SplitAction {
  ShardId shard = 0;
  std::vector<pb::SplitRequest> requests;
};

struct MigrateAction {
  ShardId source = 0;
  pb::MigrateRequest request;
};

// Gathers `range` of the directory `path` on `destination`, as one fragment.
struct MergeAction {
  std::string path;
  HashRange range;
  ShardId destination = 0;
  bool into_parent = false;
};

struct LeaderAction {
  ShardId shard = 0;
  NodeId former_leader = kNoNode;
  NodeId leader = kNoNode;

  // Sets the leader override, and records the former leader for later leaders of the controller.
  void ApplyTo(pb::GroupRecord& group, Duration wall_time) const;
};

// A split that a shard has made by itself. It only needs its event.
struct ReportedSplit {};

struct BalancerAction {
  uint64_t id = 0;
  std::variant<SplitAction, MigrateAction, MergeAction, LeaderAction, ReportedSplit> change;
  std::string description;  // See pb::Event.
  std::string reason;
  std::vector<pb::Departure> departures;
  std::optional<pb::MergedDirectory> merged_directory;
};

}  // namespace ridgeway
