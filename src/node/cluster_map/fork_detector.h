#pragma once

#include <functional>
#include <map>
#include <optional>

#include "controller/map_lineage.h"
#include "node/cluster_map/conflict_file.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Exchanges lineages with the peers whose cluster map may be from another history, and remembers
// those whose map is. Only the operator knows which history was rolled back, so neither stops.
// See controller/map_lineage.h.
class ForkDetector {
 public:
  struct Callbacks {
    std::function<bool()> is_controller_leader;
    std::function<void(pb::Event)> record_event;
    // Runs each second during a conflict, in which a controller of either history may answer calls.
    std::function<void()> reset_controller_leader;
  };

  ForkDetector(EventLoop& loop, FileSystem& file_system, PeerMessenger& messenger,
               const ClusterMap& map, Callbacks callbacks)
      : loop_(loop),
        messenger_(messenger),
        map_(map),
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

  // A conflict lasts until a node at its address agrees, or for an hour after its last message
  // or this node's start.
  std::vector<std::string> ListConflictingAddresses() const;

  bool HasConflict() const { return !conflicts_.empty(); }

  // Each is false for a restored conflict until the peer confirms it. A recovery may have ended it
  // while this node was down, and the node must then accept its revocation.
  bool IsConflictingPeer(const Address& address) const;
  bool IsConflictingNode(NodeId node) const;

  // Returns false, and does nothing, unless the map of `node` is known to conflict.
  bool RenewConflict(NodeId node);

 private:
  struct Conflict {
    TimePoint expiry;
    bool has_event = false;
    bool is_restored = false;
    std::optional<pb::LineageMessage> message;  // The peer's last one.
    bool has_new_message = false;               // Since the forwarding last started over.
    NodeId last_informed_member = kNoNode;
  };

  pb::MapLineage GetLocalLineage() const;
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
  const Callbacks callbacks_;
  ConflictFile file_;
  std::optional<pb::MapLineage> committed_lineage_;  // While CheckCommittedMap fails.
  std::map<Address, Conflict> conflicts_;
  std::map<Address, std::optional<pb::MapLineage>> query_replies_;  // Of this round's queries.
  Timer round_timer_{loop_};
};

}  // namespace ridgeway
