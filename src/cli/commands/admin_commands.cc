#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "admin/environment.h"
#include "admin/json_string.h"
#include "admin/nested_migration.h"
#include "admin/output.h"
#include "admin/parsing.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/ids.h"
#include "base/name_hash.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "client/control.h"

namespace ridgeway {
namespace {

constexpr Duration kPartitionChangeTimeout = 10min;
constexpr Duration kDrainTimeout = 1h;

using Routes = google::protobuf::RepeatedPtrField<pb::Route>;

struct AdminArguments {
  std::string path;
  uint32_t shard = 0;
  uint32_t fragment_count = 0;
  std::vector<NodeId> nodes;
  std::string balancer_state;
  bool cancel = false;
  bool no_wait = false;
  uint64_t after_sequence = 0;
  uint64_t limit = std::numeric_limits<uint64_t>::max();
  std::vector<std::string> event_kinds;
};

std::string FormatShards(const Routes& routes) {
  std::vector<uint32_t> shards;
  for (const pb::Route& route : routes) shards.push_back(route.shard());
  return fmt::to_string(shards);
}

Status RunRoute(Session& session, const AdminArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  pb::ControlRequest request;
  request.mutable_locate()->set_path(path);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  const pb::Route& owner = reply.locate().owner();
  const std::string fragment_shards = FormatShards(reply.locate().fragments());
  return session.PrintResult(
      fmt::format(R"({{"prefix": {}, "shard": {}, "version": {}, "fragment_shards": {}}})",
                  FormatJsonString(owner.prefix()), owner.shard(), owner.version(),
                  fragment_shards),
      fmt::format("prefix:          {}\nshard:           {}\nversion:         {}\n"
                  "fragment_shards: {}\n",
                  FormatName(owner.prefix()), owner.shard(), owner.version(), fragment_shards));
}

// A later `route` command asks one of the seeds, whose copy of the route table may lag. Waits for
// each only briefly: it may be down, or the balancer may have changed the directory again.
void WaitForSeedRoutes(ClientConfig config, const std::string& path, bool is_boundary,
                       const std::string& expected_shards) {
  constexpr Duration kMaxWait = 2s;
  pb::ControlRequest request;
  request.mutable_locate()->set_path(path);
  const TimePoint deadline = GetEnvironment().Now() + kMaxWait;
  for (const std::string& seed : std::exchange(config.seeds, {})) {
    config.seeds = {seed};
    const Result<std::unique_ptr<Client>> client = Client::Open(config);
    const auto is_current_or_down = [&] {
      const Result<pb::ControlReply> reply = SendControlRequest(**client, request, kMaxWait / 8);
      if (!reply.ok()) return true;
      if ((reply->locate().owner().prefix() == path) != is_boundary) return false;
      return !is_boundary || FormatShards(reply->locate().fragments()) == expected_shards;
    };
    const Duration remaining = deadline - GetEnvironment().Now();
    if (client.ok() && remaining > 0s) WaitUntil(is_current_or_down, remaining);
  }
}

// `change` is the part of `request` that takes the path.
template <typename Change>
Status ChangePartitions(Session& session, const AdminArguments& arguments,
                        const pb::ControlRequest& request, Change& change) {
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  change.set_path(path);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request, kPartitionChangeTimeout));
  double pause_ms = reply.partition_change().max_write_pause_ms();
  if (request.has_migrate()) {
    const auto send_request = [&](const pb::ControlRequest& nested_request) {
      return session.SendRequest(nested_request, kPartitionChangeTimeout);
    };
    RIDGEWAY_ASSIGN_OR_RETURN(nested_pause_ms,
                              MigrateNestedPartitions(send_request, path, arguments.shard,
                                                      session.GetTimeout(kPartitionChangeTimeout)));
    pause_ms = std::max(pause_ms, nested_pause_ms);
  }
  const std::string shards = FormatShards(reply.partition_change().routes());
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  const bool is_boundary = !request.has_merge() || IsRootPath(path);
  WaitForSeedRoutes(config, path, is_boundary, shards);
  return session.PrintResult(
      fmt::format(R"({{"fragment_shards": {}, "max_write_pause_ms": {}}})", shards, pause_ms),
      fmt::format("{} is {}; longest write pause {:.1f} ms\n", FormatName(path),
                  is_boundary ? "on shards " + shards : "in its parent's partition", pause_ms));
}

Status RunMigrate(Session& session, const AdminArguments& arguments) {
  pb::ControlRequest request;
  request.mutable_migrate()->set_destination(arguments.shard);
  return ChangePartitions(session, arguments, request, *request.mutable_migrate());
}

Status RunSplit(Session& session, const AdminArguments& arguments) {
  pb::ControlRequest request;
  request.mutable_split()->set_fragment_count(arguments.fragment_count);
  return ChangePartitions(session, arguments, request, *request.mutable_split());
}

Status RunMerge(Session& session, const AdminArguments& arguments) {
  pb::ControlRequest request;
  return ChangePartitions(session, arguments, request, *request.mutable_merge());
}

Status RunBalancer(Session& session, const AdminArguments& arguments) {
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(arguments.balancer_state == "on");
  return session.RunRequest(request);
}

// Unlike NodeStatus::replica_count, includes learners and the controller's replica.
uint32_t CountAllReplicas(const pb::StatusReply& status, NodeId node) {
  const auto has_node = [node](const pb::GroupStatus& group) {
    return std::ranges::count(group.replicas(), node) + std::ranges::count(group.learners(), node) >
           0;
  };
  return std::ranges::count_if(status.shards(), has_node) + has_node(status.controller());
}

Result<pb::NodeMembership> FetchMembership(Session& session, NodeId node) {
  pb::ControlRequest request;
  request.set_get_node_membership(node);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  return reply.node_membership();
}

Status WaitUntilDrained(Session& session, NodeId node_id) {
  const TimePoint deadline = GetEnvironment().Now() + session.GetTimeout(kDrainTimeout);
  uint32_t reported_count = 0;
  std::set<std::string> reported_warnings;
  while (GetEnvironment().Now() < deadline) {
    RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
    RIDGEWAY_ASSIGN_OR_RETURN(membership, FetchMembership(session, node_id));
    if (membership.is_member() && !membership.is_draining()) {
      return Status(ErrorCode::kUnavailable,
                    fmt::format("the drain of node {} was cancelled", node_id));
    }
    // The status may be that of a cut-off node, but it may also have newer reports of the leaders.
    const uint32_t replica_count =
        std::max(membership.replica_count(),
                 status.controller_available() ? CountAllReplicas(status, node_id) : 0);
    if (replica_count == 0) return Status();
    if (std::exchange(reported_count, replica_count) != replica_count) {
      PrintMessage(fmt::format("node {} has {} replicas left", node_id, reported_count));
    }
    for (const std::string& warning : status.warnings()) {
      if (reported_warnings.insert(warning).second) PrintMessage("warning: " + warning);
    }
    GetEnvironment().Sleep(200ms);
  }
  return Status(ErrorCode::kUnavailable,
                fmt::format("node {} still has {} replicas; the drain continues if other nodes can "
                            "take them",
                            node_id, reported_count));
}

// Runs before the first change, so that a command with one wrong id changes nothing.
Status CheckNodesExist(Session& session, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    RIDGEWAY_ASSIGN_OR_RETURN(membership, FetchMembership(session, node));
    if (membership.is_member()) continue;
    return Status(ErrorCode::kNotFound,
                  fmt::format("the cluster has no node {}: it never joined, or was removed", node));
  }
  return Status();
}

Status RunDrain(Session& session, const AdminArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(CheckNodesExist(session, arguments.nodes));
  // All are marked first, so that no replica moves from one of them to another.
  for (const NodeId node : arguments.nodes) {
    pb::ControlRequest request;
    request.mutable_drain_node()->set_node(node);
    request.mutable_drain_node()->set_cancel(arguments.cancel);
    RIDGEWAY_RETURN_IF_ERROR(session.SendRequest(request).status());
  }
  if (arguments.cancel || arguments.no_wait) return session.PrintResult();
  for (const NodeId node : arguments.nodes) {
    RIDGEWAY_RETURN_IF_ERROR(WaitUntilDrained(session, node));
  }
  return session.PrintResult();
}

Status RunRemove(Session& session, const AdminArguments& arguments) {
  for (const NodeId node : arguments.nodes) {
    pb::ControlRequest request;
    request.mutable_remove_node()->set_node(node);
    RIDGEWAY_RETURN_IF_ERROR(session.SendRequest(request).status());
  }
  return session.PrintResult();
}

Status RunEvents(Session& session, const AdminArguments& arguments) {
  pb::ControlRequest request;
  request.mutable_events()->set_after_sequence(arguments.after_sequence);
  const auto is_selected = [&kinds = arguments.event_kinds](const pb::Event& event) {
    return kinds.empty() || std::ranges::count(kinds, event.kind()) > 0;
  };
  std::vector<pb::Event> events;
  std::set<std::string> seen_kinds;
  while (events.size() < arguments.limit) {
    RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
    const auto& page = reply.events().events();
    for (const pb::Event& event : page) seen_kinds.insert(event.kind());
    std::ranges::copy_if(page, std::inserter(events, events.begin()), is_selected);
    if (!reply.events().has_older_events() || page.empty()) break;
    request.mutable_events()->set_before_sequence(page[0].sequence());
  }
  if (events.empty() && !seen_kinds.empty()) {
    PrintMessage(fmt::format("no event matches --kind; the events have these kinds: {}",
                             fmt::join(seen_kinds, ", ")));
  }
  if (events.size() > arguments.limit) events.erase(events.begin(), events.end() - arguments.limit);

  std::vector<std::string> objects;
  std::vector<std::vector<std::string>> rows = {
      {"SEQUENCE", "TIME", "KIND", "CREDENTIAL", "DESCRIPTION"}};
  for (const pb::Event& event : events) {
    objects.push_back(fmt::format(
        R"({{"sequence": {}, "wall_time_us": {}, "kind": {}, "description": {}, "reason": {}, )"
        R"("credential": {}}})",
        event.sequence(), event.wall_time_us(), FormatJsonString(event.kind()),
        FormatJsonString(event.description()), FormatJsonString(event.reason()),
        event.credential().empty() ? "null" : FormatJsonString(event.credential())));
    rows.push_back({fmt::to_string(event.sequence()),
                    FormatUtcTime(event.wall_time_us() / 1'000'000), event.kind(),
                    FormatCell(!event.credential().empty(), QuoteIfNeeded(event.credential())),
                    event.description() + (event.reason().empty() ? "" : ": " + event.reason())});
  }
  return session.PrintResult(fmt::format("[{}]", fmt::join(objects, ",\n ")), FormatTable(rows));
}

}  // namespace

void AddAdminCommands(Command& root) {
  const auto arguments = std::make_shared<AdminArguments>();
  root.AddCommand("route", "Print the shard that owns a path", arguments, RunRoute)
      .AddText("path", arguments->path, "An absolute path", Presence::kRequired);

  Command admin = root.AddGroup("admin", "Change partitions, nodes and the balancer");
  const auto add_path_command = [&](const std::string& name, const std::string& text, auto run) {
    return admin.AddCommand(name, text, arguments, run)
        .AddText("path", arguments->path, "A directory", Presence::kRequired);
  };
  add_path_command("migrate", "Move a directory's subtree to a shard", RunMigrate)
      .AddInteger<uint32_t>("--to", arguments->shard, "The destination shard", Presence::kRequired);
  add_path_command("split", "Cut a directory into fragments, spread over the shards", RunSplit)
      .AddInteger<uint32_t>("--fragments", arguments->fragment_count, "The number of fragments",
                            Presence::kRequired, {.minimum = 1});
  add_path_command("merge", "Join a directory's fragments with its parent's partition", RunMerge);
  admin.AddCommand("balancer", "Turn the balancer on or off", arguments, RunBalancer)
      .AddChoice("state", arguments->balancer_state, {"on", "off"}, "", Presence::kRequired);
  AddCheckCommand(admin);
  AddRecoverCommand(admin);
  AddUpgradeCommands(admin);
  const auto add_node_command = [&](const std::string& name, const std::string& text, auto run) {
    const auto append_node = [arguments](const std::string& id_text) -> Status {
      RIDGEWAY_ASSIGN_OR_RETURN(id, ParseInteger<NodeId>("value", id_text));
      arguments->nodes.push_back(id);
      return Status();
    };
    return admin.AddCommand(name, text, arguments, run)
        .AddParsedList("node", "INTEGER", append_node, "A node id", Presence::kRequired);
  };
  add_node_command("drain", "Move all replicas off nodes", RunDrain)
      .AddFlag("--no-wait", arguments->no_wait, "Return before the replicas have moved")
      .AddFlag("--cancel", arguments->cancel, "Put the nodes back in service");
  add_node_command("remove", "Retire the ids of drained or dead nodes", RunRemove);
  admin
      .AddCommand("events", "Print who changed the cluster or removed a tree, and why", arguments,
                  RunEvents)
      .AddInteger<uint64_t>("--after", arguments->after_sequence, "Start after this sequence")
      .AddTextList("--kind", arguments->event_kinds, "Only events of this kind")
      .AddInteger<uint64_t>("--limit", arguments->limit, "Only this many of the newest events");
}

}  // namespace ridgeway
