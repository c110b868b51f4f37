#include "shard/recovery/ownership.h"

#include "base/path.h"
#include "runtime/peer_network.h"
#include "shard/state/shard_state.h"

namespace ridgeway {

pb::ShardAdminReply DescribeOwnership(const ShardContext& context) {
  const Namespace& name_space = context.state.name_space;
  pb::ShardAdminReply reply;
  pb::ShardOwnership& ownership = *reply.mutable_ownership();
  ownership.set_term(context.group.GetTerm());
  ownership.set_route_version(name_space.version_clock());
  for (const Partition* partition : name_space.partitions().FindBelow("/")) {
    if (partition->prefix.size() > kMaxPathBytes) continue;
    *ownership.add_partitions() = partition->GetRoute(name_space.shard());
    for (const auto& [relative_path, boundary] : partition->boundaries) {
      std::string path = JoinPath(partition->prefix, relative_path);
      if (path.size() > kMaxPathBytes) continue;
      pb::Route& route = *ownership.add_boundaries();
      route.set_prefix(std::move(path));
      route.set_directory_id(boundary.directory_id);
    }
  }
  for (const auto& [id, intent] : context.state.intents.intents()) {
    if (intent.subtree().action() == pb::SubtreeIntent::PIN) continue;
    for (const std::string_view path : GetLockPaths(intent))
      ownership.add_locked_paths(std::string(path));
    if (intent.staged().has_prepared())
      ownership.add_locked_paths(intent.staged().prepared().route().prefix());
  }
  if (reply.ByteSizeLong() > kMaxPeerMessageBytes / 2) reply.clear_ownership();
  return reply;
}

pb::ShardCommand CreateOfflineCommand(const ShardContext& context) {
  const TimePoint now = context.loop.Now();
  pb::ShardCommand command;
  pb::BeginRecovery& begin = *command.mutable_begin_recovery();
  begin.set_is_disputed(true);
  begin.set_issue_time_us(context.node.time.GetIssueTimeUs(now));
  begin.set_wall_time_us(context.node.time.GetWallTime(now) / 1us);
  begin.set_committed_issue_time_us(begin.issue_time_us());
  begin.set_records_surviving_counters(true);
  begin.set_restarts_trash_retention(true);
  begin.set_lists_uncertain_writes(true);
  return command;
}

}  // namespace ridgeway
