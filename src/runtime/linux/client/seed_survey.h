#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <optional>
#include <span>

#include "runtime/cluster_label.h"
#include "runtime/linux/client/ticket_fetcher.h"
#include "runtime/linux/net/seed_resolver.h"

namespace ridgeway {

// The answers to a SeedSurvey. Each address of a seed has one vote, except that the IPv4 and IPv6
// addresses of one host name are taken for the same nodes.
struct SurveyResult {
  // Returns true if `cluster_id` has the votes of most seeds, the silent ones included.
  bool HasMajority(uint64_t cluster_id) const;

  // Returns the cluster with the most votes, or kNoCluster if there is no vote. Fails on a tie.
  Result<uint64_t> ChooseCluster() const;

  // Returns the label of `cluster_id` with the latest incarnation that a node has named.
  ClusterLabel GetLatestLabel(uint64_t cluster_id) const;

  // Returns the nodes that have answered with a label that `expected` accepts.
  std::vector<Address> FindNodes(const ClusterLabel& expected) const;

  SeedAddresses seeds;
  // Of the nodes that have answered. That of a node that refuses the client has kNoCluster.
  absl::flat_hash_map<Address, ClusterLabel> labels;
  bool has_silent_node = false;  // It has neither answered nor refused the connection.
  // Those that accepted a connection, but refused the client or did not answer in time.
  std::vector<Address> unidentified_nodes;
};

// Asks all seeds at once for their ClusterLabel, with kLabelQuery. That costs them no handshake,
// and is not authenticated; the client's later handshakes are. Only a tie, or a connection that
// ends without a label, is checked with handshakes at once: the seed may have another authority or
// release. Destroying the survey cancels its callback.
class SeedSurvey {
 public:
  // Runs once, never from the constructor, and may destroy the survey.
  using Callback = absl::AnyInvocable<void(const SurveyResult& result)>;

  enum class Mode : uint8_t {
    kFirstAnswers,  // After the first answer, waits only briefly for the others.
    kAllAnswers,
  };

  // `other_nodes` are asked too, but have no vote. `seeds` has an address.
  SeedSurvey(LinuxEventLoop& loop, TicketFetcher& fetcher, SeedAddresses seeds,
             std::span<const Address> other_nodes, Mode mode, Callback callback);
  ~SeedSurvey() { fetcher_.CancelRequests(this); }

 private:
  struct Query final : LinuxEventLoop::Watcher {
    Query(SeedSurvey& owner, const Address& address) : survey(owner), node(address) { Connect(); }
    ~Query() override { survey.loop_.Unwatch(socket.get()); }
    void Connect();
    void OnReady(uint32_t events) override;

    SeedSurvey& survey;
    const Address node;
    std::optional<Dialer> dialer;
    Descriptor socket;
  };

  void EndQuery(Query& query);
  void AuthenticateNode(const Address& node);
  void OnAnswer();
  void Finish();

  LinuxEventLoop& loop_;
  TicketFetcher& fetcher_;
  const Mode mode_;
  Callback callback_;
  SurveyResult result_;
  std::list<Query> queries_;  // Unanswered.
  size_t handshake_count_ = 0;
  bool has_checked_tie_ = false;
  const TimePoint started_at_ = loop_.Now();
  TimePoint deadline_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
