#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <utility>

#include "node/cluster_map/relay_router.h"
#include "node/local_replicas.h"
#include "node/rpc/call_messages.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Passes calls to the local leaders. While a handler holds a call, retransmissions of it are
// acknowledged and not passed on.
class CallServer {
 public:
  CallServer(PeerMessenger& messenger, RelayRouter& router, LocalReplicas& replicas)
      : messenger_(messenger), router_(router), replicas_(replicas) {}

  void HandleRequest(NodeId sender, std::string_view message);

 private:
  using CallKey = std::pair<NodeId, uint64_t>;
  using CallSet = absl::flat_hash_set<CallKey>;
  class Registration;

  void SendReply(NodeId caller, const CallRequestHeader& request, CallOutcome outcome,
                 std::string_view payload = {});

  PeerMessenger& messenger_;
  RelayRouter& router_;
  LocalReplicas& replicas_;
  // Shared, because a handler may drop its callback after this object is gone.
  std::shared_ptr<CallSet> active_calls_ = std::make_shared<CallSet>();
  CallbackGuard guard_;
};

}  // namespace ridgeway
