#include "node/node.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/coverage.h"
#include "base/errors.h"
#include "node/control/frame_replies.h"
#include "node/node_files.h"

namespace ridgeway {
namespace {

std::vector<Address> GetMemberAddresses(const ClusterMap& map) {
  std::vector<Address> addresses;
  for (const auto& [id, node] : map.nodes()) {
    const Result<Address> address = Address::Parse(node.address());
    if (address.ok() && IsClusterMember(node)) addresses.push_back(*address);
  }
  return addresses;
}

// Otherwise the node's files are the only copy, and there is no cluster to join.
bool KnowsOtherNode(const NodeOptions& options, const std::vector<Address>& known_addresses) {
  const auto is_other = [&](const Address& address) { return address != options.address; };
  if (absl::c_any_of(known_addresses, is_other)) return true;
  options.refresh_seeds(/*max_wait=*/30s);
  return absl::c_any_of(options.resolve_seeds(), is_other);
}

// The map is only a cache: if it is lost, the node fetches another through its seeds.
Result<ClusterMap> LoadMapOrEmpty(FileSystem& file_system) {
  Result<ClusterMap> map = LoadClusterMap(file_system);
  if (map.code() == ErrorCode::kNotFound || map.code() == ErrorCode::kCorruption) {
    return ClusterMap();
  }
  return map;
}

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(const NodeRuntime& runtime, NodeOptions options) {
  std::unique_ptr<Node> node(new Node(runtime, std::move(options)));
  RIDGEWAY_RETURN_IF_ERROR(node->Recover());
  runtime.peer_network.SetHandler(node.get());
  runtime.client_port.SetHandler(node.get());
  return node;
}

Status Node::Recover() {
  RIDGEWAY_ASSIGN_OR_RETURN(stored_map, LoadMapOrEmpty(runtime_.file_system));
  RIDGEWAY_RETURN_IF_ERROR(
      options_.feature_versions.CheckClusterVersion(stored_map.settings().feature_version()));
  const std::vector<Address> known_addresses = GetMemberAddresses(stored_map);
  seeds_ = std::make_unique<SeedList>(options_, known_addresses);

  RIDGEWAY_ASSIGN_OR_RETURN(has_node_files, HasNodeFiles(runtime_.file_system));
  if (has_node_files) {
    Status status = RestartMember(stored_map);
    if (status.code() != ErrorCode::kCorruption || !KnowsOtherNode(options_, known_addresses)) {
      return status;
    }
    RIDGEWAY_COVER("node.corrupt_disk_quarantined");
    spdlog::error("event=corrupt_disk error=[{}] action=[joining under a new id]",
                  status.ToString());
    RIDGEWAY_RETURN_IF_ERROR(QuarantineNodeFiles(runtime_.file_system));
  }
  StartJoining();
  return {};
}

Status Node::RestartMember(const ClusterMap& stored_map) {
  RIDGEWAY_ASSIGN_OR_RETURN(identity, LoadOrRestoreIdentity(runtime_.file_system));
  if (identity.is_revoked()) {
    return Status(
        ErrorCode::kCorruption,
        fmt::format("the data directory is that of the revoked node {}", identity.node()));
  }
  return StartMember(std::move(identity), stored_map);
}

Status Node::StartMember(pb::NodeIdentity identity, const ClusterMap& stored_map) {
  auto member = std::make_unique<ClusterMember>(runtime_, options_, *seeds_, std::move(identity));
  RIDGEWAY_RETURN_IF_ERROR(member->Start(stored_map));
  member_ = std::move(member);
  return {};
}

void Node::StartJoining() {
  if (options_.on_label_changed) options_.on_label_changed({});  // A failed start may have set one.
  joiner_ = std::make_unique<Joiner>(
      runtime_, options_, *seeds_, [this](pb::NodeIdentity identity, const Address& contact) {
        joiner_.reset();
        const Status status = StartMember(std::move(identity), ClusterMap());
        if (!status.ok()) return options_.on_fatal_error(status);
        member_->FetchMapFrom(contact);
      });
}

void Node::Stop(Scrubber::StopCallback done) {
  joiner_.reset();
  if (member_ != nullptr) return member_->Stop(std::move(done));
  runtime_.loop.Defer([done = std::move(done)]() mutable { done({}); });
}

NodeMetrics Node::GetMetrics() const {
  if (member_ != nullptr) return member_->GetMetrics();
  return {.health_problem = "the node has not joined a cluster yet"};
}

void Node::OnPeerMessage(const Address& sender, std::string_view message) {
  if (member_ != nullptr) return member_->HandlePeerMessage(sender, message);
  if (joiner_ != nullptr) joiner_->HandleMessage(sender, message);
}

void Node::OnPeerDisconnected(const Address& peer) {
  if (member_ != nullptr) member_->HandlePeerDisconnected(peer);
}

void Node::OnClientFrame(GroupId destination, const ClientOrigin& origin, std::string_view frame,
                         TimePoint arrival) {
  const RequiredEntry entry = RemoveFramePrefix(frame);
  if (member_ == nullptr) {
    RefuseFrame(runtime_.client_port, destination, origin, frame,
                "this node has not joined a cluster yet");
  } else if (member_->history_check().AdmitFrame(destination, entry, origin, frame)) {
    member_->HandleClientFrame(destination, origin, frame, arrival);
  }
}

}  // namespace ridgeway
