#include "admin/revocation_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/output.h"
#include "admin/remote_cluster.h"
#include "base/check.h"
#include "base/errors.h"
#include "controller/reported_quorum.h"
#include "runtime/security/credentials.h"

namespace ridgeway {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr Duration kConfirmationTimeout = 5s;
constexpr Duration kPollInterval = 50ms;

using NodesById = std::map<NodeId, pb::NodeStatus>;

struct UnconfirmedNodes {
  std::vector<NodeId> ids;  // Sorted.
  // How many of them were up, have the revoked serial, and are silent, as after their exit.
  size_t presumed_exit_count = 0;
};

NodesById ListNodes(const pb::StatusReply& status) {
  NodesById nodes;
  for (const pb::NodeStatus& node : status.nodes()) nodes[node.id()] = node;
  return nodes;
}

std::map<NodeId, Result<uint64_t>> FetchMapVersions(RemoteCluster& cluster, const NodesById& nodes,
                                                    const pb::ProbeReplicaRequest& request = {}) {
  std::vector<recovery::ControlCall> calls;
  for (const auto& [id, node] : nodes) {
    *calls.emplace_back(recovery::ControlCall{node.address()}).request.mutable_probe_replica() =
        request;
  }
  const auto replies = cluster.SendCalls(calls, kProbeTimeout);
  std::map<NodeId, Result<uint64_t>> versions;
  for (const auto& [id, node] : nodes) {
    const Result<pb::ControlReply>& reply = replies[versions.size()];
    if (reply.ok()) {
      versions.emplace(
          id, reply->replica_probe().node() == id ? reply->replica_probe().map_version() : 0);
    } else {
      versions.emplace(id, reply.status());
    }
  }
  return versions;
}

// Returns those of `nodes` that do not confirm in time that they have stored `map_version`.
UnconfirmedNodes WaitForMapVersion(RemoteCluster& cluster, NodesById nodes, uint64_t map_version,
                                   uint64_t revoked_serial, bool is_refusal_expected) {
  UnconfirmedNodes unconfirmed_nodes;
  pb::ProbeReplicaRequest request;
  request.set_group(kNodeService);
  for (const TimePoint deadline = cluster.Now() + kConfirmationTimeout; !nodes.empty();) {
    for (const auto& [id, version] : FetchMapVersions(cluster, nodes, request)) {
      const pb::NodeStatus& node = nodes.at(id);
      if (version.ok() && *version >= map_version) {
        // The others then fetch it from this node, and need not wait for a paused relay.
        request.set_min_map_version(map_version);
        request.set_map_holder_address(node.address());
      } else if (!is_refusal_expected || version.code() != ErrorCode::kPermissionDenied) {
        const bool is_running = version.ok() || node.state() != pb::NODE_STATE_DOWN;
        const bool is_revoked =
            revoked_serial != 0 && node.process().certificate_serial() == revoked_serial;
        if (is_running && is_revoked && !version.ok()) {
          ++unconfirmed_nodes.presumed_exit_count;
        } else if (is_running && cluster.Now() < deadline) {
          continue;
        }
        unconfirmed_nodes.ids.push_back(id);
      }
      nodes.erase(id);
    }
    if (!nodes.empty()) cluster.Sleep(kPollInterval);
  }
  std::ranges::sort(unconfirmed_nodes.ids);
  return unconfirmed_nodes;
}

Status ReportUnconfirmedNodes(const pb::StatusReply& status, const UnconfirmedNodes& unconfirmed) {
  const std::vector<NodeId>& nodes = unconfirmed.ids;
  const std::string message = fmt::format(
      "nodes {} have not confirmed the change, and apply it only when they reach another node",
      nodes);
  const auto is_unconfirmed = [&](NodeId node) { return std::ranges::binary_search(nodes, node); };
  for (const pb::GroupStatus& shard : status.shards()) {
    if (!HasReportedQuorum(shard.replicas(), shard.replacement(), is_unconfirmed)) continue;
    return Status(ErrorCode::kOutcomeUnknown,
                  fmt::format("{}; they are a majority of shard {}, and may still grant access to "
                              "it; reconnect them, and repeat the command",
                              message, shard.id()));
  }
  if (nodes.size() > unconfirmed.presumed_exit_count) PrintMessage("warning: " + message);
  return {};
}

// A node that does not reach the controller's leader may not know all nodes.
Result<pb::StatusReply> FetchCurrentStatus(Session& session, RemoteCluster& cluster) {
  Result<pb::StatusReply> status = session.GetClusterStatus();
  const TimePoint deadline = cluster.Now() + session.GetTimeout(2 * kConfirmationTimeout);
  while (status.ok() && !status->controller_available() && cluster.Now() < deadline) {
    cluster.Sleep(kPollInterval);
    status = session.GetClusterStatus();
  }
  return status;
}

}  // namespace

Status SendAndConfirmRevocation(Session& session, const pb::ControlRequest& request) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, RemoteCluster::Open(session));
  // The request may revoke this command's own credentials.
  RIDGEWAY_ASSIGN_OR_RETURN(status, FetchCurrentStatus(session, *cluster));
  RIDGEWAY_ASSIGN_OR_RETURN(own_credentials, LoadCredentials(config.credential_path));
  const uint64_t serial = request.revoke_credential().serial();
  const bool revokes_own_credentials = serial == own_credentials.identity.serial;
  NodesById nodes = ListNodes(status);
  std::vector<NodeId> unprepared_nodes;
  if (revokes_own_credentials) {
    pb::ControlRequest preparation = request;
    preparation.mutable_revoke_credential()->set_is_preparation(true);
    RIDGEWAY_ASSIGN_OR_RETURN(prepared, session.SendRequest(preparation));
    unprepared_nodes = WaitForMapVersion(*cluster, nodes, prepared.map_version(), serial,
                                         /*is_refusal_expected=*/false)
                           .ids;
    for (const NodeId node : unprepared_nodes) nodes.erase(node);
  }
  const Result<pb::ControlReply> reply = session.SendRequest(request);
  if (reply.code() == ErrorCode::kUnavailable && request.has_revoke_credential()) {
    return Status(
        ErrorCode::kOutcomeUnknown,
        reply.status().message() + "; the revocation may have taken effect, and is safe to repeat");
  }
  RIDGEWAY_RETURN_IF_ERROR(reply.status());
  if (!status.controller_available()) {
    return Status(ErrorCode::kOutcomeUnknown,
                  "the change is stored, but no seed had a current list of the nodes that must "
                  "confirm it; repeat the command");
  }
  UnconfirmedNodes unconfirmed = WaitForMapVersion(*cluster, nodes, reply->map_version(), serial,
                                                   /*is_refusal_expected=*/revokes_own_credentials);
  unconfirmed.ids.insert(unconfirmed.ids.end(), unprepared_nodes.begin(), unprepared_nodes.end());
  std::ranges::sort(unconfirmed.ids);
  RIDGEWAY_RETURN_IF_ERROR(ReportUnconfirmedNodes(status, unconfirmed));
  return session.PrintResult();
}

Result<pb::SecurityState> FetchNewestSecurityState(Session& session) {
  recovery::ControlCall call;
  call.request.mutable_get_security_state();
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(call.request));
  if (!reply.security_state().is_unconfirmed()) return reply.security_state();
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, RemoteCluster::Open(session));
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  const NodesById nodes = ListNodes(status);
  uint64_t newest_version = 0;
  for (const auto& [id, version] : FetchMapVersions(*cluster, nodes)) {
    if (!version.ok() || *version <= newest_version) continue;
    newest_version = *version;
    call.address = nodes.at(id).address();
  }
  const Result<pb::ControlReply> newest_reply = cluster->SendCall(call);
  return (newest_reply.ok() ? *newest_reply : reply).security_state();
}

}  // namespace ridgeway
