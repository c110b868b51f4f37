#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "node/cluster_map/map_copy.h"
#include "node/local_replicas.h"
#include "node/rpc/peer_messenger.h"
#include "runtime/cluster_time.h"

namespace ridgeway {

// Keeps the node's ClusterTime, by reading the clocks of a few other nodes every second. The wall
// time is the median over the failure domains, because the nodes of one host share a clock. The
// issue time is the maximum over the nodes. See journal/cluster-time.md.
//
// An estimate of the wall time is confirmed once two independent clocks have agreed with it. The
// monotonic clock keeps it valid from then on, so it decides between two clocks that disagree.
class ClockSynchronizer final : public ClusterTime {
 public:
  // `on_estimated` may be null.
  ClockSynchronizer(EventLoop& loop, PeerMessenger& messenger, const MapCopy& copy,
                    const LocalReplicas& replicas,
                    std::function<void(const ClusterTime&)> on_estimated);

  // Requires that `replicas` is open.
  void Start() { RunRound(); }

  void HandleQuery(NodeId sender, const pb::ClockQuery& query);
  void HandleAnswer(NodeId sender, const pb::ClockAnswer& answer);

  // Returns how far the node's own wall clock is ahead of the cluster's.
  Duration GetSkew() const { return ReadLocalOffset(loop_.Now()) - wall_offset_; }

  Duration GetWallTime(TimePoint now) const override;
  int64_t GetIssueTimeUs(TimePoint now) const override {
    return now.time_since_epoch() / 1us + issue_offset_us_;
  }
  void AdvanceIssueTime(int64_t time_us) override;
  bool IsSynchronized() const override { return is_synchronized_; }

 private:
  // Here and below, an offset is a clock's time minus the local monotonic time.
  struct Reading {
    Duration wall_offset{};
    std::optional<Duration> confirmed_offset;
    TimePoint received_at;
  };

  void RunRound();
  void SendQueries();
  std::vector<NodeId> ChoosePeers() const;
  void AddSuccessors(std::vector<NodeId>& peers) const;
  void EstimateWallTime();
  std::optional<Duration> FindConfirmedOffset() const;
  bool HasOneFailureDomain() const;
  bool IsSoleVoter() const;
  Duration ReadLocalOffset(TimePoint now) const;
  std::string_view GetFailureDomain(NodeId node) const;

  EventLoop& loop_;
  PeerMessenger& messenger_;
  const MapCopy& copy_;
  const LocalReplicas& replicas_;
  const std::function<void(const ClusterTime&)> on_estimated_;
  std::map<NodeId, Reading> readings_;
  Duration wall_offset_;
  bool is_confirmed_ = false;  // Of `wall_offset_`.
  int64_t issue_offset_us_ = 0;
  bool is_synchronized_ = false;
  Timer timer_;
};

}  // namespace ridgeway
