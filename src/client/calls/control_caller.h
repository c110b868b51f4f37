#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "client/calls/abandonment.h"
#include "client/flow/circuit_breakers.h"
#include "client/routing/seeds.h"
#include "protocol/control.pb.h"
#include "protocol/frame.h"
#include "protocol/required_entry.h"
#include "ridgeway/operations.h"
#include "runtime/client_transport.h"
#include "runtime/event_loop.h"

namespace ridgeway {

inline constexpr char kClusterReplacedMessage[] =
    "the client's cluster was replaced by one that has restored its backup";

// Sends control requests, which any node can answer, and retries them at other nodes.
class ControlCaller {
 public:
  using Callback = absl::AnyInvocable<void(Result<pb::ControlReply>)>;

  ControlCaller(EventLoop& loop, ClientTransport& transport, const CircuitBreakers& breakers,
                const Seeds& seeds, ClientStatistics& statistics);

  void AddNode(const Address& node);
  size_t GetNodeCount() const { return nodes_.size(); }
  const std::vector<Address>& nodes() const { return nodes_; }

  // Resends each request, to a responsive seed if there is one. After a change of the cluster,
  // first forgets all nodes. Only route queries go to a successor; other requests fail.
  void OnClusterChosen(const ClusterChoice& choice);

  // `done` never runs inside this call. After `timeout` it gets unavailable.
  void SendRequest(const pb::ControlRequest& request, Duration timeout, Callback done,
                   AbandonmentFlag abandonment = nullptr);

  // A request that follows at once starts at none of `nodes`, if another node is known.
  void AvoidNodes(std::span<const Address> nodes);

  // A request that follows at once starts at `node`, if it is known.
  void PreferNode(const Address& node);

  // Only nodes whose cluster map descends from the newest one that the client knows answer a
  // request. `update` is from the client's history. Returns false if its map is older.
  bool AdvanceMapEntry(const pb::RouteUpdate& update);

  // The next route query goes to the next seed, and takes its history.
  void AskSeedsForHistory() { asks_seeds_ = true; }

  // True in the callback of a route query that has taken the history of a seed, as any request
  // does after several failed attempts.
  bool has_taken_history_of_seed() const { return has_taken_history_of_seed_; }

  // Describes the last failed attempt. Empty after an answer.
  const std::string& GetLastFailure() const { return last_failure_; }

  // Returns `cause`, with a node that the client has refused for its cluster or its certificate.
  std::string AddRefusedNode(const std::string& cause) const;

  void OnReply(const Address& node, const Reply& reply);
  void OnUnreachable(const Address& node);
  void FailRequests(const Status& error);
  bool FailAbandonedRequests();  // Returns true if there is one.
  bool HasRequests() const { return !requests_.empty(); }
  void PrefetchRequests() const { PrefetchBytes(&requests_, kCacheLineBytes); }
  bool IsRequestActive(uint64_t request_id) const;

  // Retries the requests that are in flight to `node` elsewhere. Returns true if so many nodes have
  // failed the authentication of one request that the client should give up.
  bool RecordRejection(const Address& node, const Status& error);

 private:
  struct PendingRequest {
    explicit PendingRequest(EventLoop& loop) : timer(loop) {}

    // An attempt of the first phase has no effect, so it may be repeated early.
    bool IsInFirstPhase() const { return awaits_stamp || awaits_probe; }

    std::string payload;
    std::string encoded_stamp;  // A pb::ControlRequest, which follows `payload`.
    bool awaits_stamp = false;
    bool awaits_probe = false;  // The attempts only search for a node that replies.
    pb::ControlRequest::KindCase kind{};
    TimePoint deadline;
    TimePoint sent_at;
    uint32_t attempt_count = 0;
    size_t node_index = 0;
    size_t other_group_index = 0;  // See RetryAtNextNode.
    bool is_in_flight = false;
    bool allows_hedge = false;
    bool takes_history_of_seed = false;
    bool has_required_entry = false;                // In the last attempt.
    absl::flat_hash_set<size_t> rejecting_indexes;  // Of the nodes that failed the authentication.
    size_t refusal_count = 0;                       // Those of them without IsPeerCertificateError.
    AbandonmentFlag abandonment;
    Callback done;
    Timer timer;
  };

  size_t ChooseNodeIndex(std::span<const Address> avoided_nodes);
  void SendAttempt(uint64_t request_id);
  void RetryAtNextNode(uint64_t request_id);
  // Sends the next phase of a request to the node that has answered the previous one.
  void StartNextPhase(uint64_t request_id);
  bool IsSeed(const Address& node) const { return std::ranges::count(seeds_, node) > 0; }
  // Returns false if `update` may be from another history than the client's.
  bool AcceptHistory(const PendingRequest& request, const Address& node, pb::RouteUpdate& update);
  void AddSeed(const Address& seed);
  void AddSeeds(const std::vector<Address>& addresses);
  void ScheduleAttempt(uint64_t request_id, Duration delay);
  void BackOff(uint64_t request_id);
  bool CanHedge(const PendingRequest& request) const;
  Duration GetAttemptTimeout(const PendingRequest& request);
  void CompleteRequest(uint64_t request_id, Result<pb::ControlReply> result);

  EventLoop& loop_;
  ClientTransport& transport_;
  const CircuitBreakers& breakers_;
  ClientStatistics& statistics_;
  std::vector<Address> nodes_;
  absl::flat_hash_set<Address> known_nodes_;
  std::vector<Address> seeds_;
  RequiredEntry map_entry_;
  bool asks_seeds_ = false;
  bool has_taken_history_of_seed_ = false;
  size_t next_seed_index_ = 0;
  // The seeds that did not answer the transport's survey, until they answer or the cluster names
  // them.
  absl::flat_hash_set<Address> silent_seeds_;
  bool has_responsive_seed_ = false;
  size_t preferred_index_ = 0;  // Of the node that answered last, or that AvoidNodes chose.
  TimePoint preference_expiry_;
  TimePoint next_hedge_at_;
  Duration first_phase_timeout_;  // Of an attempt that awaits a probe or a stamp.
  uint64_t next_request_id_;
  std::map<uint64_t, PendingRequest> requests_;
  std::string last_failure_;
  std::string last_certificate_error_;  // Empty after an answer.
  const std::function<std::vector<Address>()> resolve_seeds_;
  std::vector<size_t> untried_seed_indexes_;
};

}  // namespace ridgeway
