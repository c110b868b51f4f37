#pragma once

#include <functional>
#include <map>
#include <optional>

#include "controller/map_lineage.h"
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

  ForkDetector(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map,
               Callbacks callbacks)
      : loop_(loop), messenger_(messenger), map_(map), callbacks_(std::move(callbacks)) {}

  // Sends the lineage, which the peer answers with its own. The rate is limited.
  void QueryPeer(const Address& address);
  void HandleMessage(std::string_view body);

  // Returns the version of the peer's map if it has answered QueryPeer within the last second, with
  // a lineage that agrees with the present local one.
  std::optional<uint64_t> FindAgreeingVersion(const Address& address) const;

  // On the controller's leader. Returns false if `committed_map` and the node's copy are from
  // different histories. The node then counts as part of the first.
  bool CheckCommittedMap(const ClusterMap& committed_map);

  // A conflict lasts until a node at its address agrees, or for an hour after its last message.
  std::vector<std::string> ListConflictingAddresses() const;

  bool IsConflictingPeer(const Address& address) const {
    return conflicts_.contains(address) && address != messenger_.local_address();
  }
  bool IsConflictingNode(NodeId node) const;

  // Returns false, and does nothing, unless the map of `node` is known to conflict.
  bool RenewConflict(NodeId node);

 private:
  struct Conflict {
    TimePoint expiry;
    bool has_event = false;
  };

  pb::MapLineage GetLocalLineage() const;
  void SendLineage(const Address& address, bool is_reply);
  bool RecordConflict(const Address& address);  // Returns true for a new one.
  void ForwardToMembers(const pb::LineageMessage& message);
  void ScheduleRound();
  void StartRound();

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const ClusterMap& map_;
  const Callbacks callbacks_;
  std::optional<pb::MapLineage> committed_lineage_;  // While CheckCommittedMap fails.
  std::map<Address, Conflict> conflicts_;
  std::map<Address, std::optional<pb::MapLineage>> query_replies_;  // Of this round's queries.
  Timer round_timer_{loop_};
};

}  // namespace ridgeway
