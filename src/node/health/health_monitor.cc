#include "node/health/health_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "controller/host_table.h"
#include "protocol/node_health.h"

namespace ridgeway {
namespace {

// Nodes of earlier versions answer no probe.
constexpr uint32_t kHealthProbeFeatureVersion = 6;

constexpr Duration kSampleInterval = 50ms;
constexpr Duration kMaxTimerLateness = 25ms;
constexpr Duration kMaxUnsyncedAge = 120ms;
// A process that uses this many cores is delayed by its own work, which the balancer relieves.
constexpr double kBusyCpuUtilization = 0.5;
// A starved loop is runnable for much of the time, rarely has a core, and delays its writes. A
// witness counts as short of CPU time much earlier, or leaderships would move between nodes that
// share their cores.
constexpr double kMinStarvedUtilization = 0.5;
constexpr double kMaxStarvedCpuShare = 0.25;
constexpr float kMinStarvedWriteP99Ms = 50;
constexpr double kMinShortageUtilization = 0.1;
constexpr double kMaxShortageCpuShare = 0.5;

// A FaultScore falls to its suspect level in this time.
constexpr Duration kSnapshotAftereffectPeriod = 4s;
// A failing disk or link could otherwise hide behind a snapshot that it makes endless.
constexpr Duration kMaxSnapshotFaultDuration = 2min;

constexpr Duration kRecentFaultPeriod = 5s;
constexpr Duration kProbePeriod = 1s;  // After the last suspicion.
constexpr Duration kReplyLifetime = 2s;
constexpr Duration kStartPeriod = 2s;
constexpr Duration kWitnessUpdateInterval = 1s;
constexpr size_t kMaxReplicaWitnessCount = 16;
// The nodes that share a group with this one may be on only two hosts, and both may have failed.
constexpr size_t kExtraWitnessCount = 3;
// A datagram needs a connection, which every so many probes to a silent witness open.
constexpr size_t kProbesPerConnectionAttempt = 20;

}  // namespace

void HealthMonitor::Start() {
  start_time_ = sample_time_ = dependencies_.loop.Now();
  timer_.Start(kSampleInterval, [this] { TakeSample(); });
}

void HealthMonitor::HandleMissedPing() { probe_expiry_ = dependencies_.loop.Now() + kProbePeriod; }

void HealthMonitor::TakeSample() {
  const TimePoint now = dependencies_.loop.Now();
  const Duration elapsed = now - std::exchange(sample_time_, now);
  timer_.Start(kSampleInterval, [this] { TakeSample(); });
  const bool is_late = elapsed >= kSampleInterval + kMaxTimerLateness;
  const pb::NodeLoad& load = dependencies_.load_monitor.load();
  const double cpu_share = dependencies_.load_monitor.GetLoopCpuShare();
  const bool is_starved = load.loop_utilization() >= kMinStarvedUtilization &&
                          cpu_share <= kMaxStarvedCpuShare &&
                          load.write_p99_ms() >= kMinStarvedWriteP99Ms;
  cpu_score_.AddSample(is_starved || (is_late && load.cpu_utilization() < kBusyCpuUtilization),
                       elapsed);
  if (load.loop_utilization() >= kMinShortageUtilization && cpu_share <= kMaxShortageCpuShare) {
    cpu_shortage_expiry_ = now + kRecentFaultPeriod;
  }
  // After a delay of the loop, the completion of a sync may still be unread.
  disk_score_.AddSample(
      !is_late && dependencies_.replicas.host().GetLog().GetUnsyncedAge() >= kMaxUnsyncedAge,
      kSampleInterval);
  if (now < probe_expiry_ && dependencies_.map.GetFeatureVersion() >= kHealthProbeFeatureVersion) {
    if (witnesses_.empty() || now >= next_witness_update_) UpdateWitnesses();
    ProbeWitnesses();
  } else {
    witnesses_.clear();
  }
  UpdateFault();
}

void HealthMonitor::UpdateWitnesses() {
  next_witness_update_ = sample_time_ + kWitnessUpdateInterval;
  const NodeId self = dependencies_.messenger.local_node();
  if (dependencies_.map.FindNode(self) == nullptr) return;
  const HostTable hosts(dependencies_.map);
  std::vector<NodeId> candidates;
  for (const auto& [id, node] : dependencies_.map.nodes()) {
    if (id == self || !node.up()) continue;
    if (!hosts.HasSeveralHosts() || hosts.GetHostIndex(id) != hosts.GetHostIndex(self)) {
      candidates.push_back(id);
    }
  }
  std::vector<NodeId> ids = dependencies_.get_replica_peers();
  std::erase_if(ids, [&](NodeId id) { return !std::ranges::binary_search(candidates, id); });
  ids.resize(std::min(ids.size(), kMaxReplicaWitnessCount));
  for (size_t count = 0; count < kExtraWitnessCount && !candidates.empty(); ++count) {
    ids.push_back(
        candidates[(self + count * candidates.size() / kExtraWitnessCount) % candidates.size()]);
  }
  const Witness new_witness{.loss_score = GetNetworkScore()};
  std::erase_if(witnesses_,
                [&](const auto& item) { return std::ranges::count(ids, item.first) == 0; });
  for (const NodeId id : ids) witnesses_.try_emplace(id, new_witness);
}

void HealthMonitor::ProbeWitnesses() {
  const pb::HealthProbe probe = CreateProbe(++sequence_);
  // The node's own clients may have filled its link, and they would follow its leaderships.
  const bool is_congested = dependencies_.link_monitor.IsCongestedByLoad();
  for (auto& [id, witness] : witnesses_) {
    if (is_congested) {
      witness.loss_score = {};
    } else if (witness.probe_count >= kTimeoutSampleCount) {
      // The best of several witnesses rises more slowly than their mean, so a loss counts for more.
      const bool is_lost = witness.unanswered_probes[kTimeoutSampleCount - 1];
      witness.loss_score.AddSample(is_lost, is_lost ? kSampleInterval * 3 / 2 : kSampleInterval);
    }
    (witness.unanswered_probes <<= 1).set(0);
    const bool should_connect = ++witness.probe_count % kProbesPerConnectionAttempt == 2 &&
                                sample_time_ >= witness.reply_expiry;
    SendProbe(id, should_connect ? PeerPriority::kUrgent : PeerPriority::kDatagramOnly, probe);
    if (probe.loses_packets()) dependencies_.replicas.host().MarkLinkLossy(id, kReplyLifetime);
  }
}

void HealthMonitor::HandleProbe(NodeId sender, const pb::HealthProbe& probe) {
  const TimePoint now = dependencies_.loop.Now();
  if (!probe.is_reply()) {
    // The hosts may have been paused together, and the timer has not run since.
    if (now >= sample_time_ + kSampleInterval + kMaxTimerLateness) TakeSample();
    if (probe.loses_packets()) dependencies_.replicas.host().MarkLinkLossy(sender, kReplyLifetime);
    pb::HealthProbe reply = CreateProbe(probe.sequence());
    reply.set_is_reply(true);
    return SendProbe(sender, PeerPriority::kDatagramOnly, reply);
  }
  const auto found = witnesses_.find(sender);
  if (found == witnesses_.end()) return;
  Witness& witness = found->second;
  if (const uint64_t age = sequence_ - probe.sequence(); age < kTimeoutSampleCount) {
    witness.unanswered_probes.reset(age);
  } else if (probe.is_short_of_cpu()) {
    witness.loss_score = {};  // The witness is late, and not the link.
  }
  // The earlier probes were lost because the witness was down.
  if (probe.has_just_started()) witness = {};
  witness.reply_expiry = now + kReplyLifetime;
  witness.has_io_fault = probe.has_recent_fault();
  witness.is_short_of_cpu = probe.is_short_of_cpu();
}

// DatagramMonitor reports a blocked port, around which the node's messages go over TCP.
FaultScore HealthMonitor::GetNetworkScore() const {
  if (witnesses_.empty() || dependencies_.load_monitor.load().datagrams_blocked()) return {};
  const auto get_level = [](const auto& item) { return item.second.loss_score.GetLevel(); };
  return std::ranges::min_element(witnesses_, {}, get_level)->second.loss_score;
}

// A snapshot can fill the disk's queue or the link, and would do so on any other node.
bool HealthMonitor::IsCausedBySnapshot(Duration level, pb::NodeFault fault) {
  if (level < FaultScore::kSuspectLevel) unsuspected_at_ = sample_time_;
  if (level == 0ns || fault == pb::NODE_FAULT_CPU_STARVATION ||
      sample_time_ > unsuspected_at_ + kMaxSnapshotFaultDuration) {
    return false;
  }
  if (std::ranges::any_of(dependencies_.replicas.host().GetGroupStatuses(),
                          &raft::GroupStatus::is_copying_snapshot)) {
    snapshot_effect_expiry_ = sample_time_ + kSnapshotAftereffectPeriod;
  }
  return sample_time_ < snapshot_effect_expiry_;
}

void HealthMonitor::UpdateFault() {
  // A starved loop also reads its replies late, so that cause prevails in a tie.
  const auto [level, fault] =
      std::max({std::pair(cpu_score_.GetLevel(), pb::NODE_FAULT_CPU_STARVATION),
                std::pair(disk_score_.GetLevel(), pb::NODE_FAULT_SLOW_DISK),
                std::pair(GetNetworkScore().GetLevel(), pb::NODE_FAULT_PACKET_LOSS)});
  size_t responsive_count = 0;
  size_t faultless_count = 0;
  for (const auto& [id, witness] : witnesses_) {
    if (sample_time_ >= witness.reply_expiry) continue;
    ++responsive_count;
    const bool shares_shortage = fault == pb::NODE_FAULT_CPU_STARVATION && witness.is_short_of_cpu;
    if (!witness.has_io_fault && !shares_shortage) ++faultless_count;
  }
  if (level >= FaultScore::kSuspectLevel) {
    probe_expiry_ = sample_time_ + kProbePeriod;
    // A lack of CPU time explains no slow disk and no packet loss on another host.
    (fault == pb::NODE_FAULT_CPU_STARVATION ? cpu_shortage_expiry_ : io_fault_expiry_) =
        sample_time_ + kRecentFaultPeriod;
  }
  const bool exceeds_limit = level >= (fault_ == pb::NODE_FAULT_NONE ? FaultScore::kFaultLevel
                                                                     : FaultScore::kSuspectLevel);
  // The witnesses may be the ones that have failed, so this is not reported. But the node must not
  // accept a leadership in the moment of its return.
  const bool is_isolated =
      exceeds_limit && fault == pb::NODE_FAULT_PACKET_LOSS && responsive_count == 0;
  const bool is_faulty = exceeds_limit && !is_isolated;
  fault_ = is_faulty ? fault : pb::NODE_FAULT_NONE;
  const bool is_local = is_faulty && 2 * faultless_count > responsive_count &&
                        2 * faultless_count >= witnesses_.size();
  if (std::exchange(is_fault_local_, is_local) != is_local) {
    if (is_local) RIDGEWAY_COVER("node.local_fault");
    spdlog::log(is_local ? spdlog::level::warn : spdlog::level::info, "event=local_fault fault={}",
                GetFaultName(is_local ? fault_ : pb::NODE_FAULT_NONE));
  }
  const pb::NodeRecord* record = dependencies_.map.FindNode(dependencies_.messenger.local_node());
  // The controller counts only a named fault against the node, but it avoids any local one.
  dependencies_.load_monitor.SetFault(
      IsCausedBySnapshot(level, fault) ? pb::NODE_FAULT_NONE : fault_, is_local,
      is_local || is_isolated || (record != nullptr && IsUnhealthy(record->health())));
}

pb::HealthProbe HealthMonitor::CreateProbe(uint64_t sequence) const {
  pb::HealthProbe probe;
  probe.set_sequence(sequence);
  // A lack of CPU time has the next field, and is not part of this one.
  probe.set_has_recent_fault(dependencies_.loop.Now() < io_fault_expiry_);
  probe.set_is_short_of_cpu(dependencies_.loop.Now() < cpu_shortage_expiry_);
  probe.set_has_just_started(dependencies_.loop.Now() < start_time_ + kStartPeriod);
  // Copies of datagrams would make a congestion worse.
  probe.set_loses_packets(is_fault_local_ && fault_ == pb::NODE_FAULT_PACKET_LOSS &&
                          !dependencies_.link_monitor.IsCongested());
  return probe;
}

void HealthMonitor::SendProbe(NodeId peer, PeerPriority priority, const pb::HealthProbe& probe) {
  pb::NodeMessage message;
  *message.mutable_health_probe() = probe;
  dependencies_.messenger.SendOnChannel(peer, priority, PeerChannel::kNode, {},
                                        message.SerializeAsString());
}

}  // namespace ridgeway
