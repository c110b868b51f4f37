#include "node/cluster_map/map_relay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/coverage.h"
#include "controller/report_table.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxSearchingNodeCount = 16;
constexpr size_t kMaxSearchingMovedNodeCount = 128;
constexpr size_t kMaxPushedDeltaCount = 8;
constexpr size_t kMaxHistoryBytes = 4 * kRouteDeltaBytes;
constexpr Duration kMinFetchInterval = 20ms;
constexpr Duration kFetchTimeout = 200ms;
constexpr Duration kRandomFetchLifetime = 30s;
constexpr Duration kAnnouncementInterval = 1s;
constexpr size_t kMaxAnnouncementCount = 4;  // In one interval.

// No other node can find one that has moved, and all may depend on the controller's replicas.
size_t GetMaxSearchingNodeCount(const ClusterMap& map, const PeerMessenger& messenger) {
  const pb::NodeRecord* node = map.FindNode(messenger.local_node());
  if (node == nullptr || node->address() == messenger.local_address().ToString()) {
    return kMaxSearchingNodeCount;
  }
  const bool has_controller =
      std::ranges::count(GetReplicaNodes(*map.FindGroup(kControllerGroup)), node->id()) > 0;
  return has_controller ? map.nodes().size() : kMaxSearchingMovedNodeCount;
}

// Returns the addresses of the seeds and of the members at which no node is up.
std::vector<std::string> ListAbsentAddresses(const ClusterMap& map, const SeedList& seeds) {
  std::set<std::string> addresses;
  for (const Address& seed : seeds.GetAddresses()) addresses.insert(seed.ToString());
  for (const auto& [id, node] : map.nodes()) {
    if (IsClusterMember(node) && !node.up()) addresses.insert(node.address());
  }
  for (const auto& [id, node] : map.nodes()) {
    if (node.up()) addresses.erase(node.address());
  }
  return {addresses.begin(), addresses.end()};
}

}  // namespace

MapRelay::MapRelay(EventLoop& loop, PeerMessenger& messenger, MapCopy& copy, SeedList& seeds,
                   ForkDetector& fork_detector, ChangeCallback on_changed)
    : loop_(loop),
      messenger_(messenger),
      copy_(copy),
      seeds_(seeds),
      fork_detector_(fork_detector),
      on_changed_(std::move(on_changed)),
      transfer_(loop, messenger, copy.map()),
      expectation_timer_(loop),
      announcement_timer_(loop) {
  RunPeriodicTasks();
}

void MapRelay::RunPeriodicTasks() {
  announcement_timer_.Start(kAnnouncementInterval, [this] {
    if (const NodeId source = fork_detector_.SelectAdoptionSource(); source != kNoNode)
      transfer_.RequestOtherHistory(source);
    RunPeriodicTasks();
  });
  AnnounceToAbsentNodes();
}

// All nodes that a returning node knows may have been replaced. It would then never find the
// cluster, and would report every shard as lost.
void MapRelay::AnnounceToAbsentNodes() {
  const pb::GroupRecord* controller = copy_.map().FindGroup(kControllerGroup);
  if (controller == nullptr || controller->observed().leader() != messenger_.local_node()) return;
  const std::vector<std::string> addresses = ListAbsentAddresses(copy_.map(), seeds_);
  for (size_t count = 0; count < std::min(addresses.size(), kMaxAnnouncementCount); ++count) {
    const auto address = Address::Parse(addresses[announcement_count_++ % addresses.size()]);
    if (address.ok()) FetchFrom(*address);
  }
}

void MapRelay::Publish(const ClusterMap& committed_map, const pb::MapDelta* delta) {
  if (!fork_detector_.CheckCommittedMap(committed_map)) {
    if (!fork_detector_.MayAdoptMap(committed_map)) return;
    AdoptMap(committed_map);
  }
  const uint64_t previous_version = GetVersion();
  if (delta != nullptr && delta->version() == previous_version + 1) {
    ApplyDelta(*delta);
  } else if (committed_map.version() > previous_version) {
    InstallSnapshot(committed_map);
  }
  Forward(previous_version, kNoNode);
  Forward(previous_version, messenger_.local_node());
}

bool MapRelay::DetectConflict(NodeId sender, uint64_t version, uint64_t term) {
  if (!ContradictsLineage(copy_.map(), version, term)) return false;
  QueryLineage(sender);
  return true;
}

void MapRelay::QueryLineage(NodeId peer) {
  if (const auto address = messenger_.FindAddress(peer)) fork_detector_.QueryPeer(*address);
}

bool MapRelay::ContainsMapOf(NodeId peer) {
  if (GetTerm() == 0) return true;
  const std::optional<Address> address = messenger_.FindAddress(peer);
  if (!address) return false;
  fork_detector_.QueryPeer(*address);
  const std::optional<uint64_t> version = fork_detector_.FindAgreeingVersion(*address);
  if (!version) return false;
  ExpectVersion(*version, peer);
  return *version <= GetVersion();
}

void MapRelay::HandleUpdate(NodeId sender, const pb::MapUpdate& update) {
  if (DetectConflict(sender, update.version(), update.term())) return;
  const uint64_t previous_version = GetVersion();
  for (int index = 0; index < update.deltas_size(); ++index) {
    const pb::MapDelta& delta = update.deltas(index);
    const uint64_t base_term = index < update.base_terms_size() ? update.base_terms(index) : 0;
    if (delta.version() == GetVersion() + 1 && base_term == GetTerm()) ApplyDelta(delta);
  }
  const bool has_advanced = GetVersion() > previous_version;
  if (has_advanced) Forward(previous_version, messenger_.local_node());
  if (GetVersion() < update.version() && (has_advanced || loop_.Now() >= next_fetch_time_)) {
    RIDGEWAY_COVER("map.gap_fetched");
    next_fetch_time_ = loop_.Now() + kMinFetchInterval;
    messenger_.SendNodeMessage(sender, CreateFetch());
  }
}

void MapRelay::HandleFetch(NodeId sender, const pb::MapFetch& fetch) {
  if (DetectConflict(sender, fetch.version(), fetch.term())) return;
  if (fetch.version() >= GetVersion()) {
    // `sender` may be the only running node with that version, and absent from this node's map.
    return ExpectVersion(fetch.version(), sender);
  }
  const pb::NodeMessage message = CreateUpdate(fetch.version(), SIZE_MAX);
  // The terms differ if the lineage no longer reaches back to the requester's version.
  if (message.map_update().deltas().empty() || message.map_update().base_terms(0) < fetch.term()) {
    return transfer_.SendPart(sender, fetch);
  }
  messenger_.SendNodeMessage(sender, message);
}

void MapRelay::HandleSnapshotPart(NodeId sender, const pb::MapSnapshotPart& part) {
  std::optional<ClusterMap> snapshot = transfer_.HandlePart(sender, part);
  if (!snapshot) return;
  if (fork_detector_.MayAdoptMap(*snapshot)) return AdoptMap(*std::move(snapshot));
  if (snapshot->version() <= GetVersion() || !MayDescendFrom(*snapshot, copy_.map()))
    return QueryLineage(sender);
  const uint64_t previous_version = GetVersion();
  InstallSnapshot(*std::move(snapshot));
  Forward(previous_version, messenger_.local_node());
}

void MapRelay::ExpectVersion(uint64_t version, NodeId holder) {
  if (version <= GetVersion() || expectation_timer_.IsRunning()) return;
  expectation_timer_.Start(GetReportInterval(copy_.map().nodes().size()) / 8,
                           [this, version, holder] {
                             if (GetVersion() < version) FetchExpectedVersion(holder);
                           });
}

void MapRelay::FetchExpectedVersion(NodeId holder) {
  const TimePoint now = loop_.Now();
  if (!last_expectation_ || last_expectation_->first != GetVersion()) {
    last_expectation_ = {GetVersion(), now};
  } else if (now >= last_expectation_->second + kFetchTimeout) {
    random_fetch_expiry_ = now + kRandomFetchLifetime;
  }
  messenger_.SendNodeMessage(holder, CreateFetch());
  if (now < random_fetch_expiry_) FetchFromRandomNode(holder);
}

void MapRelay::FetchFromRandomNode(NodeId excluded_node) {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : copy_.map().nodes()) {
    if (node.up() && id != excluded_node && id != messenger_.local_node()) nodes.push_back(id);
  }
  if (nodes.empty()) return;
  RIDGEWAY_COVER("map.fetched_from_random_node");
  messenger_.SendNodeMessage(nodes[loop_.GenerateRandom() % nodes.size()], CreateFetch());
}

void MapRelay::FetchFrom(const Address& address) {
  messenger_.SendNodeMessage(address, CreateFetch());
}

void MapRelay::FetchFromAnyNode() {
  const auto& nodes = copy_.map().nodes();
  if (!nodes.empty() &&
      loop_.GenerateRandom() % nodes.size() >= GetMaxSearchingNodeCount(copy_.map(), messenger_)) {
    return;
  }
  for (const Address& seed : seeds_.TakeNextAddresses()) FetchFrom(seed);
  if (nodes.empty()) return;
  const pb::NodeRecord& node =
      std::next(nodes.begin(), loop_.GenerateRandom() % nodes.size())->second;
  if (IsClusterMember(node)) messenger_.SendNodeMessage(node.id(), CreateFetch());
}

pb::NodeMessage MapRelay::CreateFetch() const {
  pb::NodeMessage message;
  message.mutable_map_fetch()->set_version(GetVersion());
  message.mutable_map_fetch()->set_term(GetTerm());
  return message;
}

// Has about kRouteDeltaBytes of the deltas after `receiver_version` if the history holds them all,
// and otherwise none.
pb::NodeMessage MapRelay::CreateUpdate(uint64_t receiver_version, size_t max_delta_count) const {
  pb::NodeMessage message;
  pb::MapUpdate& update = *message.mutable_map_update();
  update.set_version(GetVersion());
  update.set_term(GetTerm());
  const uint64_t delta_count = GetVersion() - receiver_version;
  if (delta_count > std::min(history_.size(), max_delta_count)) return message;
  size_t total_bytes = 0;
  for (auto delta = history_.end() - delta_count;
       delta != history_.end() && total_bytes < kRouteDeltaBytes; ++delta) {
    total_bytes += delta->ByteSizeLong();
    *update.add_deltas() = *delta;
    update.add_base_terms(GetMapTerm(copy_.map(), delta->version() - 1));
  }
  return message;
}

void MapRelay::ApplyDelta(const pb::MapDelta& delta) {
  copy_.ApplyDelta(delta);
  history_.push_back(delta);
  history_bytes_ += delta.ByteSizeLong();
  while (history_bytes_ > kMaxHistoryBytes && history_.size() > 1) {
    history_bytes_ -= history_.front().ByteSizeLong();
    history_.pop_front();
  }
  on_changed_(delta, false);
}

void MapRelay::InstallSnapshot(ClusterMap snapshot) {
  RIDGEWAY_COVER("map.snapshot_installed");
  copy_.InstallSnapshot(std::move(snapshot));
  history_.clear();
  history_bytes_ = 0;
  on_changed_(copy_.map().CreateSnapshotWithoutRoutes(), true);
}

void MapRelay::AdoptMap(ClusterMap other_map) {
  spdlog::warn(
      "event=map_adopted version={} former_version={} message=[the history of the former "
      "cluster map has ended]",
      other_map.version(), GetVersion());
  // A notice with the adopted lineage would make a member of that history discard its files.
  messenger_.ClearRevocations();
  InstallSnapshot(std::move(other_map));
  fork_detector_.HandleAdoption();
}

void MapRelay::Forward(uint64_t previous_version, NodeId parent) {
  std::vector<NodeId> children = copy_.relay_tree().GetChildren(parent);
  std::erase(children, messenger_.local_node());
  if (children.empty()) return;
  messenger_.BroadcastNodeMessage(children, CreateUpdate(previous_version, kMaxPushedDeltaCount));
}

}  // namespace ridgeway
