#pragma once

#include <functional>
#include <map>
#include <optional>

#include "controller/cluster_map.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// MayAdoptMap judges by the controller's replicas in the local map. That may be stale, and the
// controller may run elsewhere. So the members must first confirm that none has a later map.
class AdoptionSurvey {
 public:
  // `query_peer` must lead to RecordAnswer, unless the peer has a later version of `map`.
  AdoptionSurvey(EventLoop& loop, const PeerMessenger& messenger, const ClusterMap& map,
                 std::function<void(const Address&)> query_peer)
      : loop_(loop), messenger_(messenger), map_(map), query_peer_(std::move(query_peer)) {}

  // Returns true once each member of the local map has answered, or is removed in `other_map`.
  // Members that `other_map` lacks may be silent if they are fewer than a quorum of the controller.
  // Until then it queries them. A change of the local map starts the survey again.
  bool PollMembers(const ClusterMap& other_map);

  bool IsRunning() const { return survey_ && survey_->map_version == map_.version(); }

  // Requires IsRunning. `is_witness` is true if the node has the local history, and a replica of
  // the controller without a leader.
  void RecordAnswer(const Address& address, bool is_witness);

  void Reset() { survey_.reset(); }

 private:
  struct Survey {
    uint64_t map_version = 0;
    TimePoint start_time;
    TimePoint next_query_time;
    TimePoint next_warning_time;
    std::map<Address, bool> answers;  // True for a witness.
    size_t query_count = 0;
  };

  std::vector<Address> ListAddresses(const ClusterMap& other_map, NodeId member) const;

  EventLoop& loop_;
  const PeerMessenger& messenger_;
  const ClusterMap& map_;
  const std::function<void(const Address&)> query_peer_;
  std::optional<Survey> survey_;
};

}  // namespace ridgeway
