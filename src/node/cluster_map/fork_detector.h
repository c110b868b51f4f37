#pragma once

#include <functional>
#include <map>
#include <optional>

#include "controller/map_lineage.h"
#include "node/cluster_map/adoption_survey.h"
#include "node/cluster_map/conflict_file.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Exchanges lineages with the peers whose cluster map may be from another history, and remembers
// those whose map is. Only the operator knows which history was rolled back, so neither stops.
// See controller/map_lineage.h. Also remembers the peers with which a replica has had a conflict.
//
// Silence ends no conflict, since the other history may be merely stopped. Conflicts are stored.
class ForkDetector {
 public:
  struct Callbacks {
    std::function<bool()> is_controller_leader;
    std::function<bool()> has_leaderless_controller_replica;
    std::function<void(pb::Event)> record_event;
    // Runs each second during a conflict, in which a controller of either history may answer calls.
    std::function<void()> reset_controller_leader;
    std::function<void(const Address&)> fetch_map;
  };

  enum class Revocation : uint8_t {
    kValid,
    // The operator has named this node as lost, and recovered the controller of another history.
    kByOtherHistory,
    kIgnored,
  };

  ForkDetector(EventLoop& loop, FileSystem& file_system, PeerMessenger& messenger,
               const ClusterMap& map, uint64_t join_token, Callbacks callbacks)
      : loop_(loop),
        messenger_(messenger),
        map_(map),
        join_token_(join_token),
        callbacks_(std::move(callbacks)),
        file_(loop, file_system) {}

  // Blocks. For the start-up, once the stored map is installed.
  void RestoreConflicts();

  // Sends the lineage, which the peer answers with its own. The rate is limited.
  void QueryPeer(const Address& address);
  void HandleMessage(std::string_view body);

  // Returns the version of the peer's map if it has answered QueryPeer within the last second, with
  // a lineage that agrees with the present local one.
  std::optional<uint64_t> FindAgreeingVersion(const Address& address) const;

  // On the controller's leader. Returns false if `committed_map` and the node's copy are from
  // different histories. The node then counts as part of the first.
  bool CheckCommittedMap(const ClusterMap& committed_map);

  // A conflict lasts until a node at its address agrees. Once that has ended one, or the map has
  // removed a conflicting peer, the operator has chosen this history. Each present conflict then
  // expires an hour after its last message or this node's start.
  std::vector<std::string> ListConflictingAddresses() const;

  // Call it while a replica conflicts with that of `peer`. The conflict lasts until the map has
  // removed `peer`, or that has answered for some seconds that no replica of it has diverged.
  void RecordLogConflict(NodeId peer);
  std::vector<NodeId> ListLogConflicts() const;

  // The serving replicas may see no sign of a diverged one, so its node tells each member.
  void SetDiverged(bool has_diverged_replica);

  // Of maps or of logs.
  bool KnowsOfConflict() const { return !conflicts_.empty() || !log_conflicts_.empty(); }

  // Each is false for a restored conflict until the peer confirms it. A recovery may have ended it
  // while this node was down, and the node must then accept its revocation.
  bool IsConflictingPeer(const Address& address) const;
  bool IsConflictingNode(NodeId node) const;

  pb::RevocationSource DescribeRevocation(NodeId revoked_node) const;

  // For a revocation notice of `sender`.
  Revocation CheckRevocation(NodeId sender, const pb::RevocationSource& source);

  // For each reply of a controller's leader to a report.
  void RecordControllerReply(uint64_t map_version, uint64_t term);

  // For a map of another history. See map_adoption.h. Each call advances the AdoptionSurvey.
  bool MayAdoptMap(const ClusterMap& other_map);
  void HandleAdoption();

  // That of the local map, unless the node has led the controller of another history.
  pb::MapLineage GetLocalLineage() const;

  // Returns the highest node id that a conflicting map has issued, or kNoNode.
  NodeId FindHighestConflictingNode() const;

  // Returns a peer if MayAdoptMap may hold for its map, and otherwise kNoNode.
  NodeId SelectAdoptionSource() const;

 private:
  struct Conflict {
    TimePoint expiry;
    bool has_event = false;
    bool is_restored = false;
    std::optional<pb::LineageMessage> message;  // The peer's last one.
    bool has_new_message = false;               // Since the forwarding last started over.
    NodeId last_informed_member = kNoNode;
  };

  // Returns the last message from the address of `node`, if that has confirmed a conflict.
  const pb::LineageMessage* FindConflictMessage(NodeId node) const;
  void ForgetCommittedMap();  // The node's copy now agrees with it.
  void QueryControllerReplicas();
  void AnswerSurvey(const Address& address, const pb::LineageMessage& message);
  bool MayBeWitness() const;
  uint64_t GetJoinToken() const;
  pb::LineageMessage CreateMessage() const;
  void CompareLineage(const Address& address, pb::LineageMessage message);
  bool IsRemovedPeer(const pb::LineageMessage& message) const;
  void PermitExpiry();
  void ExpireConflicts();
  void UpdateLogConflicts(const Address& address, const pb::LineageMessage& message);
  void ExchangeLogConflicts();
  void SendLineage(const Address& address, bool is_reply);
  bool RecordConflict(const Address& address);  // Returns true for a new one.
  void StoreConflicts();
  bool ForwardToMembers(Conflict& conflict);  // Returns false if no member was left.
  void SkipPresentMembers(Conflict& conflict) const;
  void ScheduleRound();
  void StartRound();

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const ClusterMap& map_;
  const uint64_t join_token_;
  const Callbacks callbacks_;
  ConflictFile file_;
  std::optional<pb::MapLineage> committed_lineage_;  // While CheckCommittedMap fails.
  std::map<Address, Conflict> conflicts_;
  std::map<NodeId, int> log_conflicts_;  // The peer's answers since the last sign of a conflict.
  bool has_diverged_replica_ = false;
  NodeId last_member_informed_of_divergence_ = kNoNode;
  std::map<Address, std::optional<pb::MapLineage>> query_replies_;  // Of this round's queries.
  // Of the last controller of the local history that has answered this process.
  std::optional<uint64_t> reached_incarnation_;
  AdoptionSurvey survey_{loop_, messenger_, map_, [this](const Address& address) {
                           SendLineage(address, /*is_reply=*/false);
                         }};
  Timer round_timer_{loop_};
};

}  // namespace ridgeway
