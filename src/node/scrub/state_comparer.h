#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "node/rpc/peer_messenger.h"
#include "protocol/scrub.pb.h"
#include "raft/host.h"

namespace ridgeway {

// Compares the state of a local replica with those of its peers, by digests at one log index.
//
// It logs nothing and needs no leader: the requester names an index that it expects all replicas to
// reach soon, and tries another one if they have passed it or do not reach it. A peer with
// another digest is told to make a comparison of its own. So two replicas that differ both get
// kDifferent until a third one answers, unless one of them has already been outvoted.
class StateComparer {
 public:
  enum class Outcome : uint8_t {
    kEqual,      // To the state of at least one peer.
    kDifferent,  // From that of each peer that has answered and is not outvoted.
    kUnknown,    // No such peer has answered.
  };
  using Callback = std::function<void(GroupId, Outcome)>;

  StateComparer(EventLoop& loop, PeerMessenger& messenger, raft::Host& host, Callback on_compared)
      : loop_(loop), messenger_(messenger), host_(host), on_compared_(std::move(on_compared)) {}

  // Does nothing while a comparison of `group` runs.
  void StartComparison(GroupId group);

  // Waits longer for the digests of busy peers. Does nothing if a peer has got the digest of
  // `group` within `interval`, so that each replica computes about one in an interval.
  void StartPeriodicComparison(GroupId group, Duration interval);

  void HandleQuery(NodeId sender, const pb::DigestQuery& query);
  void HandleAnswer(NodeId sender, const pb::DigestAnswer& answer);

 private:
  struct Attempt {
    LogIndex index = 0;
    size_t peer_count = 0;
    LogIndex max_peer_index = 0;                  // Of the peers that had passed `index`.
    std::unique_ptr<raft::SnapshotSource> state;  // Until its digest is computed.
    std::map<NodeId, uint64_t> terms;             // Of each replica that has pinned its state.
    std::map<NodeId, uint64_t> digests;
    std::set<NodeId> outvoted_peers;
  };

  struct Comparison {
    explicit Comparison(EventLoop& loop) : timer(loop) {}

    int attempt_count = 0;
    bool is_reported = false;       // It only waits for the digests of the other peers.
    LogIndex lead_entry_count = 0;  // By which the index exceeds the commit index.
    TimePoint extended_deadline;    // Until which it waits for the peers that have pinned a state.
    Attempt attempt;
    Timer timer;
    CallbackGuard guard;
  };

  std::optional<raft::GroupStatus> FindStatus(GroupId group) const;
  bool IsMismatched(GroupId group) const;
  bool IsOutvoted(GroupId group) const;
  void MeasureLead(GroupId group);
  void StartAttempt(GroupId group);
  void AdvanceAttempt(GroupId group);
  void WaitForDigests(GroupId group, Duration timeout);
  std::map<NodeId, uint64_t> GetComparableDigests(const Attempt& attempt) const;
  Outcome EvaluateDigests(const Attempt& attempt) const;
  void FinishComparison(GroupId group);
  void NotifyMismatchedPeers(GroupId group, const Attempt& attempt);
  void ComputeDigest(std::unique_ptr<raft::SnapshotSource> state,
                     absl::AnyInvocable<void(uint64_t)> done);

  EventLoop& loop_;
  PeerMessenger& messenger_;
  raft::Host& host_;
  const Callback on_compared_;
  std::map<GroupId, Comparison> comparisons_;
  std::set<std::pair<GroupId, NodeId>> served_queries_;  // Their digests are being computed.
  std::map<GroupId, TimePoint> last_served_times_;
  // Mismatched, but not outvoted. A mismatch that was stored before the start counts as outvoted.
  std::set<GroupId> disputed_groups_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
