#include "node/cluster_map/fork_detector.h"

#include <spdlog/spdlog.h>

namespace ridgeway {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kConflictLifetime = 1h;
// Of the conflicts, of the queries in a round, and of the forwarded messages.
constexpr size_t kMaxAddressCount = 64;
constexpr uint32_t kStoredConflictsFeatureVersion = 7;

}  // namespace

void ForkDetector::RestoreConflicts() {
  for (const pb::LineageMessage& message : file_.Load()) {
    const Result<Address> address = Address::Parse(message.address());
    if (!address.ok() || !AreLineagesInConflict(GetLocalLineage(), message.lineage()) ||
        !RecordConflict(*address)) {
      continue;
    }
    Conflict& conflict = conflicts_.at(*address);
    conflict.is_restored = true;
    conflict.message = message;
    SkipPresentMembers(conflict);
    SendLineage(*address, /*is_reply=*/false);
  }
  StoreConflicts();
}

void ForkDetector::QueryPeer(const Address& address) {
  if (query_replies_.size() >= kMaxAddressCount || !query_replies_.try_emplace(address).second)
    return;
  SendLineage(address, /*is_reply=*/false);
  ScheduleRound();
}

void ForkDetector::HandleMessage(std::string_view body) {
  pb::LineageMessage message;
  if (!message.ParseFromArray(body.data(), body.size())) return;
  const Result<Address> address = Address::Parse(message.address());
  if (!address.ok()) return;
  if (!message.is_reply()) SendLineage(*address, /*is_reply=*/true);
  if (const auto reply = query_replies_.find(*address); reply != query_replies_.end())
    reply->second = message.lineage();
  if (!AreLineagesInConflict(GetLocalLineage(), message.lineage())) {
    if (conflicts_.erase(*address) > 0) StoreConflicts();
    return;
  }
  const bool is_new = RecordConflict(*address);
  const auto found = conflicts_.find(*address);
  if (found == conflicts_.end()) return;
  Conflict& conflict = found->second;
  conflict.message = message;
  conflict.has_new_message = true;
  if (!is_new) return;
  StoreConflicts();
  const Result<Address> leader_address = Address::Parse(message.controller_address());
  if (leader_address.ok()) QueryPeer(*leader_address);
  if (callbacks_.is_controller_leader()) ForwardToMembers(conflict);
}

std::optional<uint64_t> ForkDetector::FindAgreeingVersion(const Address& address) const {
  const auto reply = query_replies_.find(address);
  if (reply == query_replies_.end() || !reply->second ||
      AreLineagesInConflict(GetLocalLineage(), *reply->second)) {
    return std::nullopt;
  }
  return reply->second->version();
}

bool ForkDetector::CheckCommittedMap(const ClusterMap& committed_map) {
  const uint64_t version = committed_map.version();
  if (version > map_.version()
          ? MayDescendFrom(committed_map, map_)
          : !ContradictsLineage(map_, version, GetMapTerm(committed_map, version))) {
    if (std::exchange(committed_lineage_, std::nullopt))
      conflicts_.erase(messenger_.local_address());
    return true;
  }
  committed_lineage_ = GetLineage(committed_map);
  RecordConflict(messenger_.local_address());
  for (const NodeId voter : map_.FindGroup(kControllerGroup)->observed().voters()) {
    if (const std::optional<Address> address = messenger_.FindAddress(voter)) QueryPeer(*address);
  }
  return false;
}

std::vector<std::string> ForkDetector::ListConflictingAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(conflicts_.size());
  for (const auto& [address, conflict] : conflicts_) addresses.push_back(address.ToString());
  return addresses;
}

bool ForkDetector::IsConflictingPeer(const Address& address) const {
  const auto found = conflicts_.find(address);
  return found != conflicts_.end() && !found->second.is_restored &&
         address != messenger_.local_address();
}

bool ForkDetector::IsConflictingNode(NodeId node) const {
  if (conflicts_.empty()) return false;
  const std::optional<Address> address = messenger_.FindAddress(node);
  return address && IsConflictingPeer(*address);
}

bool ForkDetector::RenewConflict(NodeId node) {
  if (!IsConflictingNode(node)) return false;
  RecordConflict(*messenger_.FindAddress(node));
  return true;
}

pb::MapLineage ForkDetector::GetLocalLineage() const {
  return committed_lineage_ ? *committed_lineage_ : GetLineage(map_);
}

void ForkDetector::SendLineage(const Address& address, bool is_reply) {
  if (address == messenger_.local_address()) return;
  pb::LineageMessage message;
  *message.mutable_lineage() = GetLocalLineage();
  message.set_address(messenger_.local_address().ToString());
  const pb::GroupRecord* controller = map_.FindGroup(kControllerGroup);
  const NodeId leader = controller == nullptr ? kNoNode : controller->observed().leader();
  if (const pb::NodeRecord* record = map_.FindNode(leader))
    message.set_controller_address(record->address());
  message.set_is_reply(is_reply);
  messenger_.SendLineage(address, message);
}

bool ForkDetector::RecordConflict(const Address& address) {
  const auto found = conflicts_.find(address);
  if (found == conflicts_.end() && conflicts_.size() >= kMaxAddressCount) return false;
  const bool is_new = found == conflicts_.end() || found->second.is_restored;
  if (is_new) conflicts_[address] = {};
  conflicts_[address].expiry = loop_.Now() + kConflictLifetime;
  if (!is_new) return false;
  ScheduleRound();
  spdlog::error(
      "event=map_conflict address={} message=[the cluster has two histories after the rollback of "
      "disks; see `ridgeway status`]",
      address.ToString());
  return true;
}

void ForkDetector::StoreConflicts() {
  if (map_.GetFeatureVersion() < kStoredConflictsFeatureVersion) return;
  std::vector<const pb::LineageMessage*> messages;
  for (const auto& [address, conflict] : conflicts_) {
    if (conflict.message) messages.push_back(&*conflict.message);
  }
  file_.Store(messages);
}

// Each member must isolate the peer, and the peer may not know the members. A node that joins later
// has a higher id than all that were informed.
bool ForkDetector::ForwardToMembers(Conflict& conflict) {
  if (!conflict.message) return false;
  size_t count = 0;
  for (const auto& [id, node] : map_.nodes()) {
    if (id <= conflict.last_informed_member || !node.up() || id == messenger_.local_node() ||
        node.address() == conflict.message->address()) {
      continue;
    }
    const Result<Address> address = Address::Parse(node.address());
    if (!address.ok()) continue;
    messenger_.SendLineage(*address, *conflict.message);
    conflict.last_informed_member = id;
    if (++count == kMaxAddressCount) break;
  }
  return count > 0;
}

// A forwarded message renews the conflict, so each new leader that repeated an old one would keep
// the conflict from expiring.
void ForkDetector::SkipPresentMembers(Conflict& conflict) const {
  if (!map_.nodes().empty()) conflict.last_informed_member = std::prev(map_.nodes().end())->first;
  conflict.has_new_message = false;
}

void ForkDetector::ScheduleRound() {
  if (!round_timer_.IsRunning()) round_timer_.Start(kRoundInterval, [this] { StartRound(); });
}

void ForkDetector::StartRound() {
  query_replies_.clear();
  std::erase_if(conflicts_, [this](const auto& item) { return item.second.expiry <= loop_.Now(); });
  StoreConflicts();
  if (!conflicts_.empty()) callbacks_.reset_controller_leader();
  for (auto& [address, conflict] : conflicts_) {
    SendLineage(address, /*is_reply=*/false);
    if (!callbacks_.is_controller_leader()) {
      SkipPresentMembers(conflict);
      continue;
    }
    if (!ForwardToMembers(conflict) && std::exchange(conflict.has_new_message, false))
      conflict.last_informed_member = kNoNode;
    if (conflict.is_restored || std::exchange(conflict.has_event, true)) continue;
    pb::Event event;
    event.set_kind("fork_detected");
    event.set_description("the node at " + address.ToString());
    event.set_reason("its cluster map conflicts with the controller's");
    callbacks_.record_event(std::move(event));
  }
  if (!conflicts_.empty()) ScheduleRound();
}

}  // namespace ridgeway
