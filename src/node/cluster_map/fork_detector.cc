#include "node/cluster_map/fork_detector.h"

#include <spdlog/spdlog.h>

#include "node/cluster_map/map_adoption.h"
#include "raft/incarnation.h"

namespace ridgeway {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kConflictLifetime = 1h;
// Of the conflicts, of the queries in a round, and of the forwarded messages.
constexpr size_t kMaxAddressCount = 64;
// A restarted peer finds its conflict again only after its replicas have exchanged messages.
constexpr int kAgreeingReplyCount = 10;

uint64_t GetIncarnation(const pb::MapLineage& lineage) {
  return lineage.terms().empty() ? 0 : raft::GetIncarnation(lineage.terms(0).term());
}

}  // namespace

void ForkDetector::RestoreConflicts() {
  for (const pb::LineageMessage& message : file_.Load()) {
    if (!message.has_lineage()) {
      RecordLogConflict(message.node());
      continue;
    }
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
  if (survey_.IsRunning()) AnswerSurvey(*address, message);
  UpdateLogConflicts(*address, message);
  CompareLineage(*address, std::move(message));
}

void ForkDetector::CompareLineage(const Address& address, pb::LineageMessage message) {
  const auto known = conflicts_.find(address);
  if (!AreLineagesInConflict(GetLocalLineage(), message.lineage())) {
    // A node without a map agrees with every history, and may yet join the other one.
    if (known == conflicts_.end() || message.lineage().version() == 0) return;
    conflicts_.erase(known);
    PermitExpiry();
    return StoreConflicts();
  }
  if (known != conflicts_.end() && known->second.message && known->second.message->may_expire())
    message.set_may_expire(true);
  const bool is_new = RecordConflict(address);
  const auto found = conflicts_.find(address);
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
    ForgetCommittedMap();
    return true;
  }
  committed_lineage_ = GetLineage(committed_map);
  RecordConflict(messenger_.local_address());
  for (const NodeId voter : map_.FindGroup(kControllerGroup)->observed().voters()) {
    if (const std::optional<Address> address = messenger_.FindAddress(voter)) QueryPeer(*address);
  }
  return false;
}

void ForkDetector::ForgetCommittedMap() {
  if (std::exchange(committed_lineage_, std::nullopt)) conflicts_.erase(messenger_.local_address());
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

void ForkDetector::RecordLogConflict(NodeId peer) {
  if (peer == messenger_.local_node()) return;  // It would never answer.
  if (log_conflicts_.size() >= kMaxAddressCount && !log_conflicts_.contains(peer)) return;
  log_conflicts_[peer] = 0;
  ScheduleRound();  // It stores the conflict.
}

std::vector<NodeId> ForkDetector::ListLogConflicts() const {
  std::vector<NodeId> peers;
  peers.reserve(log_conflicts_.size());
  for (const auto& [peer, reply_count] : log_conflicts_) peers.push_back(peer);
  return peers;
}

void ForkDetector::SetDiverged(bool has_diverged_replica) {
  has_diverged_replica_ = has_diverged_replica;
  if (has_diverged_replica) ScheduleRound();
}

pb::RevocationSource ForkDetector::DescribeRevocation(NodeId revoked_node) const {
  pb::RevocationSource source;
  *source.mutable_sender() = CreateMessage();
  if (const pb::NodeRecord* record = map_.FindNode(revoked_node))
    source.set_revoked_join_token(record->join_token());
  return source;
}

// No node can tell which history was rolled back, so the other one never makes it discard its
// files.
ForkDetector::Revocation ForkDetector::CheckRevocation(NodeId sender,
                                                       const pb::RevocationSource& source) {
  const pb::MapLineage local_lineage = GetLocalLineage();
  const pb::MapLineage& lineage = source.sender().lineage();
  if (AreLineagesInConflict(local_lineage, lineage)) {
    if (const Result<Address> address = Address::Parse(source.sender().address()); address.ok())
      CompareLineage(*address, source.sender());
    const bool names_this_node =
        source.has_revoked_join_token() && source.revoked_join_token() == GetJoinToken();
    return names_this_node && GetIncarnation(lineage) > GetIncarnation(local_lineage)
               ? Revocation::kByOtherHistory
               : Revocation::kIgnored;
  }
  if (!IsConflictingNode(sender)) return Revocation::kValid;
  // The sender no longer answers this node's lineage.
  RecordConflict(*messenger_.FindAddress(sender));
  return Revocation::kIgnored;
}

void ForkDetector::RecordControllerReply(uint64_t map_version, uint64_t term) {
  const uint64_t incarnation = raft::GetIncarnation(term);
  if (incarnation == raft::GetIncarnation(GetMapTerm(map_, map_.version())) &&
      !ContradictsLineage(map_, map_version, term)) {
    reached_incarnation_ = incarnation;
  }
}

bool ForkDetector::MayAdoptMap(const ClusterMap& other_map) {
  const pb::MapLineage lineage = GetLineage(map_);
  const pb::MapLineage other_lineage = GetLineage(other_map);
  if (!AreLineagesInConflict(lineage, other_lineage)) return false;
  // The node has only fetched its map, which thus shows nothing about its own history.
  const bool belongs_to_other_history =
      (committed_lineage_ && !AreLineagesInConflict(*committed_lineage_, other_lineage)) ||
      LacksNode(map_, messenger_.local_node(), GetJoinToken());
  const bool has_reached_controller =
      !belongs_to_other_history && reached_incarnation_ == GetIncarnation(lineage);
  const auto has_other_map = [&](NodeId replica) {
    const pb::LineageMessage* message = FindConflictMessage(replica);
    return message != nullptr && !AreLineagesInConflict(message->lineage(), other_lineage);
  };
  return ridgeway::MayAdoptMap(other_map, map_, messenger_.local_node(), GetJoinToken(),
                               MayBeWitness(), has_reached_controller, has_other_map) &&
         (belongs_to_other_history || survey_.PollMembers(other_map));
}

// A witness detects its divergence only when it receives the other history's log. The witness of
// only a shard does not count: the controller cannot continue from it, and no shard is repaired
// while it keeps the former map.
bool ForkDetector::MayBeWitness() const { return callbacks_.has_leaderless_controller_replica(); }

void ForkDetector::HandleAdoption() {
  ForgetCommittedMap();
  survey_.Reset();
  reached_incarnation_.reset();
}

void ForkDetector::AnswerSurvey(const Address& address, const pb::LineageMessage& message) {
  const bool has_local_history = !AreLineagesInConflict(GetLineage(map_), message.lineage());
  if (has_local_history && message.lineage().version() > map_.version())
    return callbacks_.fetch_map(address);
  survey_.RecordAnswer(address, has_local_history && message.may_be_witness());
}

NodeId ForkDetector::FindHighestConflictingNode() const {
  NodeId highest_node = kNoNode;
  for (const auto& [address, conflict] : conflicts_) {
    if (conflict.message) highest_node = std::max(highest_node, conflict.message->highest_node());
  }
  return highest_node;
}

// The map of a recovered controller needs no request of its own, since its version is higher.
NodeId ForkDetector::SelectAdoptionSource() const {
  const pb::GroupRecord* controller = map_.FindGroup(kControllerGroup);
  if (conflicts_.empty() || controller == nullptr) return kNoNode;
  const std::vector<NodeId> replicas = GetReplicaNodes(*controller);
  // This node has led the other history, so it has no conflict with the nodes that have that map.
  if (committed_lineage_ && !callbacks_.is_controller_leader()) {
    const NodeId replica = replicas[loop_.GenerateRandom() % replicas.size()];
    return replica == messenger_.local_node() ? kNoNode : replica;
  }
  const auto has_new_node_at_address = [this](NodeId replica) {
    const pb::LineageMessage* message = FindConflictMessage(replica);
    return message != nullptr && message->node() != kNoNode &&
           (message->node() != replica || LacksNode(map_, replica, message->join_token()));
  };
  if (!LacksNode(map_, messenger_.local_node(), GetJoinToken()) &&
      std::ranges::none_of(replicas, has_new_node_at_address)) {
    return kNoNode;
  }
  const Conflict& conflict =
      std::next(conflicts_.begin(), loop_.GenerateRandom() % conflicts_.size())->second;
  return conflict.message ? conflict.message->node() : kNoNode;
}

const pb::LineageMessage* ForkDetector::FindConflictMessage(NodeId node) const {
  if (!IsConflictingNode(node)) return nullptr;
  const auto& message = conflicts_.at(*messenger_.FindAddress(node)).message;
  return message ? &*message : nullptr;
}

// An empty node at the address of a replica answers no other message for that replica.
void ForkDetector::QueryControllerReplicas() {
  const pb::GroupRecord* controller = map_.FindGroup(kControllerGroup);
  if (controller == nullptr) return;
  for (const NodeId replica : GetReplicaNodes(*controller)) {
    const std::optional<Address> address = messenger_.FindAddress(replica);
    if (address && !conflicts_.contains(*address)) SendLineage(*address, /*is_reply=*/false);
  }
}

// A node that joined below feature version 6 has its token only in the map.
uint64_t ForkDetector::GetJoinToken() const {
  const pb::NodeRecord* record = map_.FindNode(messenger_.local_node());
  return join_token_ == 0 && record != nullptr ? record->join_token() : join_token_;
}

pb::MapLineage ForkDetector::GetLocalLineage() const {
  return committed_lineage_ ? *committed_lineage_ : GetLineage(map_);
}

pb::LineageMessage ForkDetector::CreateMessage() const {
  pb::LineageMessage message;
  *message.mutable_lineage() = GetLocalLineage();
  message.set_address(messenger_.local_address().ToString());
  const pb::GroupRecord* controller = map_.FindGroup(kControllerGroup);
  const NodeId leader = controller == nullptr ? kNoNode : controller->observed().leader();
  if (const pb::NodeRecord* record = map_.FindNode(leader))
    message.set_controller_address(record->address());
  message.set_node(messenger_.local_node());
  message.set_highest_node(map_.GetNextNodeId() - 1);
  if (const pb::NodeRecord* record = map_.FindNode(messenger_.local_node()))
    message.set_join_token(record->join_token());
  return message;
}

void ForkDetector::SendLineage(const Address& address, bool is_reply) {
  if (address == messenger_.local_address()) return;
  pb::LineageMessage message = CreateMessage();
  message.set_is_reply(is_reply);
  message.set_has_log_conflict(has_diverged_replica_);
  message.set_may_be_witness(MayBeWitness());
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

// A release up to 0.3.0 identifies itself only by its address.
bool ForkDetector::IsRemovedPeer(const pb::LineageMessage& message) const {
  return std::ranges::any_of(map_.nodes(), [&](const auto& item) {
    const pb::NodeRecord& node = item.second;
    return node.lifecycle() == pb::NodeRecord::REMOVED &&
           (message.node() == kNoNode
                ? node.address() == message.address()
                : node.id() == message.node() && node.join_token() == message.join_token());
  });
}

void ForkDetector::PermitExpiry() {
  for (auto& [address, conflict] : conflicts_) {
    if (conflict.message) conflict.message->set_may_expire(true);
  }
}

// A fork consists of nodes that the intact history has had, and of those that have joined it.
void ForkDetector::ExpireConflicts() {
  if (std::ranges::any_of(conflicts_, [this](const auto& item) {
        return item.second.message && IsRemovedPeer(*item.second.message);
      })) {
    PermitExpiry();
  }
  std::erase_if(conflicts_, [this](const auto& item) {
    const Conflict& conflict = item.second;
    return conflict.expiry <= loop_.Now() && (!conflict.message || conflict.message->may_expire());
  });
}

// The ids of another history mean nothing here, and that conflict is one of maps.
void ForkDetector::UpdateLogConflicts(const Address& address, const pb::LineageMessage& message) {
  if (message.has_log_conflict() && !AreLineagesInConflict(GetLocalLineage(), message.lineage()))
    return RecordLogConflict(message.node());
  for (auto& [peer, reply_count] : log_conflicts_) {
    if (message.is_reply() && messenger_.FindAddress(peer) == address) ++reply_count;
  }
}

void ForkDetector::ExchangeLogConflicts() {
  std::erase_if(log_conflicts_, [this](const auto& item) {
    const pb::NodeRecord* node = map_.FindNode(item.first);
    return item.second >= kAgreeingReplyCount || node == nullptr ||
           node->lifecycle() == pb::NodeRecord::REMOVED;
  });
  for (const auto& [peer, reply_count] : log_conflicts_) {
    if (const std::optional<Address> address = messenger_.FindAddress(peer))
      SendLineage(*address, /*is_reply=*/false);
  }
  if (!has_diverged_replica_) return;
  auto member = map_.nodes().upper_bound(last_member_informed_of_divergence_);
  for (size_t count = 0; member != map_.nodes().end() && count < kMaxAddressCount; ++member) {
    const std::optional<Address> address = messenger_.FindAddress(member->first);
    if (!address || !IsClusterMember(member->second)) continue;
    SendLineage(*address, /*is_reply=*/true);
    ++count;
  }
  last_member_informed_of_divergence_ =
      member == map_.nodes().end() ? kNoNode : std::prev(member)->first;
}

// Releases up to 0.3.0 ignore the file, so it needs no feature version.
void ForkDetector::StoreConflicts() {
  std::vector<pb::LineageMessage> messages;
  for (const auto& [peer, reply_count] : log_conflicts_) messages.emplace_back().set_node(peer);
  for (const auto& [address, conflict] : conflicts_) {
    if (conflict.message) messages.push_back(*conflict.message);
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
  ExpireConflicts();
  ExchangeLogConflicts();
  StoreConflicts();
  if (!conflicts_.empty()) {
    callbacks_.reset_controller_leader();
    QueryControllerReplicas();
  }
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
  if (KnowsOfConflict()) ScheduleRound();
}

}  // namespace ridgeway
