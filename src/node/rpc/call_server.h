#pragma once

#include <absl/container/flat_hash_set.h>

#include <utility>

#include "node/cluster_map/fork_detector.h"
#include "node/cluster_map/relay_router.h"
#include "node/local_replicas.h"
#include "node/rpc/call_messages.h"
#include "node/rpc/peer_messenger.h"

namespace ridgeway {

// Passes calls to the local leaders, and answers probes. Each call gets a reply, even if its
// handler drops the callback. While a handler holds a call, duplicates of it are ignored.
// As a proxy, it forwards a request that names another callee.
class CallServer {
 public:
  CallServer(EventLoop& loop, PeerMessenger& messenger, RelayRouter& router,
             LocalReplicas& replicas, const ForkDetector& fork_detector)
      : loop_(loop),
        messenger_(messenger),
        router_(router),
        replicas_(replicas),
        fork_detector_(fork_detector) {}

  void HandleRequest(NodeId sender, std::string_view message);

 private:
  void AnswerProbe(NodeId sender, const CallRequestHeader& request, std::string_view call_ids);
  void FinishCall(NodeId sender, const CallRequestHeader& request,
                  const Result<std::string_view>& result);
  void SendReply(NodeId sender, const CallRequestHeader& request, CallOutcome outcome,
                 std::string_view payload = {});

  EventLoop& loop_;
  PeerMessenger& messenger_;
  RelayRouter& router_;
  LocalReplicas& replicas_;
  const ForkDetector& fork_detector_;
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> active_calls_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
