#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "protocol/audit.pb.h"
#include "protocol/load.pb.h"
#include "protocol/route.pb.h"
#include "protocol/shard_admin.pb.h"
#include "raft/group.h"
#include "raft/group_caller.h"
#include "raft/state_machine.h"
#include "shard/replica_context.h"

namespace ridgeway {

struct FragmentPlan;
struct ShardState;
class TrashIndex;

using CutCallback = absl::AnyInvocable<void(Result<pb::CutReply>)>;

// One replica of a shard. Its calls are pb::ShardRequest and pb::ShardReply. It schedules its own
// jobs on the event loop, and may be destroyed between any two events.
class Replica final : public raft::StateMachine, public raft::CallHandler {
 public:
  // `context` and `group` outlive the replica. The constructor does not call `group`.
  Replica(ShardId shard, const ReplicaContext& context, raft::Group& group);
  ~Replica() override;

  // Accepts any bytes. A follower serves reads, and answers writes with kNotLeader.
  void HandleFrame(const ClientOrigin& origin, std::string_view frame, TimePoint arrival);

  // Serves a relay's batch. It came through no receive queue, so it says nothing about their delay.
  void HandleReadBatch(const ClientOrigin& origin, std::string_view frame, bool is_scan);

  void HandleCall(std::string_view request, raft::CallCallback respond) override;

  // Called when the result of ClusterView::GetFeatureVersion may have risen.
  void AdoptClusterFeatureVersion();

  // Leaders and followers answer it.
  void HandleCutRequest(const pb::CutRequest& request, CutCallback respond);

  // Runs `done` once the state has every entry that was committed before this call, or on failure.
  void ConfirmRead(absl::AnyInvocable<void(bool is_confirmed)> done);

  // See the methods of CutStore.
  void DropLargeCuts();
  pb::OpenCuts DescribeCuts() const;

  // From the applied state, without a read confirmation.
  pb::ShardSummary GetSummary() const;
  std::vector<pb::Route> GetRoutes() const;

  // The exchange with the balancer. Each periodic call of SetBalancerHints also refreshes the
  // sizes.
  pb::ShardLoad CreateLoadReport();
  void SetBalancerHints(const pb::BalancerHints& hints);

  // Starts the handover that the leader otherwise starts when `path` gets write-hot, with `plan` in
  // place of its own. Does nothing on a follower.
  void SplitHotDirectory(const std::string& path, const FragmentPlan& plan);

  // See UnansweredWriteReporter.
  bool ForwardsWrites(const ClientOrigin& origin) const;

  // See ReadService::leaderless_since.
  std::optional<TimePoint> GetLeaderlessSince() const;

  const ReplicaMetrics& metrics() const;

  TrashIndex& trash_index() const;

  // Lets a new replica expire the trash and old writes as early as `other`, on the same node.
  void CopyWatermarkSamples(const Replica& other);

  // For inspection and invariant checks.
  const ShardState& state() const;

  void Apply(LogIndex index, std::string_view command) override;
  raft::MemoryShortage GetMemoryShortage() const override;
  std::unique_ptr<raft::SnapshotSource> PinSnapshot() override;
  uint64_t EstimateSnapshotBytes() const override;
  std::unique_ptr<raft::SnapshotLoader> CreateLoader() override;
  void OnLeadershipStarted() override;
  void OnLeadershipEnded() override;
  void OnProposalsDue() override;
  void OnReadsConfirmed(raft::ReadTicket ticket) override;
  void OnLogConfirmed(raft::ReadTicket ticket,
                      std::span<const std::string_view> unapplied_commands) override;
  void OnReadsFailed(raft::ReadTicket ticket) override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace ridgeway
