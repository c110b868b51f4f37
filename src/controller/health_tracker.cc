#include "controller/health_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/coverage.h"
#include "protocol/node_health.h"

namespace ridgeway {
namespace {

constexpr uint32_t kNodeHealthFeatureVersion = 6;

// Thresholds of the accumulated time. Two outages, or one and the fault that a node reports for a
// few seconds after it, stay below all of them.
constexpr Duration kMaxOutageTime = 5s;
constexpr Duration kUnhealthyThreshold = 12s;
constexpr Duration kMinReplacementThreshold = 20s;
constexpr Duration kSharedFaultThreshold = 30s;

constexpr Duration kRecoveryPeriod = 30s;
// Without replicas, a node may have no load that would show its fault.
constexpr Duration kEmptyNodeRecoveryPeriod = 10min;

}  // namespace

Duration HealthTracker::History::GetTotalFaultTime() const {
  return std::reduce(fault_times.begin(), fault_times.end());
}

pb::NodeFault HealthTracker::History::GetMainFault() const {
  return static_cast<pb::NodeFault>(std::ranges::max_element(fault_times) - fault_times.begin());
}

HealthTracker::HealthTracker(EventLoop& loop, MapEditor& editor, const ReportTable& reports,
                             Duration replacement_delay)
    : loop_(loop),
      editor_(editor),
      reports_(reports),
      replacement_threshold_(std::max(replacement_delay, kMinReplacementThreshold)),
      last_update_time_(loop.Now()) {}

void HealthTracker::Update() {
  const ClusterMap& map = editor_.map();
  const TimePoint now = loop_.Now();
  // A pause of this process says nothing about the nodes.
  const Duration interval = std::min(now - std::exchange(last_update_time_, now),
                                     2 * GetReportInterval(map.nodes().size()));
  if (map.GetFeatureVersion() < kNodeHealthFeatureVersion) return;
  size_t member_count = 0;
  size_t faulty_count = 0;
  for (const auto& [id, node] : map.nodes()) {
    if (!IsClusterMember(node)) {
      histories_.erase(id);
      continue;
    }
    History& history = GetHistory(node);
    RecordInterval(node, interval, history);
    if (node.health().verdict() == pb::NodeHealth::REPLACED && !HasAnyReplica(map, id)) continue;
    ++member_count;
    if (history.GetTotalFaultTime() > kMaxOutageTime) ++faulty_count;
  }
  for (const auto& [id, history] : histories_) {
    const pb::NodeRecord& node = *map.FindNode(id);
    const auto verdict = ChooseVerdict(node, history, 3 * faulty_count > member_count);
    if (verdict != node.health().verdict()) PutVerdict(node, verdict, history);
  }
}

// A new leader continues from the threshold of the recorded verdict.
HealthTracker::History& HealthTracker::GetHistory(const pb::NodeRecord& node) {
  const auto [entry, is_new] = histories_.try_emplace(node.id());
  History& history = entry->second;
  if (!is_new || node.health().verdict() == pb::NodeHealth::HEALTHY) return history;
  if (IsUnhealthy(node.health())) {
    history.local_fault_time = node.health().verdict() == pb::NodeHealth::REPLACED
                                   ? replacement_threshold_
                                   : kUnhealthyThreshold;
  }
  history.fault_times.at(node.health().fault()) =
      IsUnhealthy(node.health()) ? history.local_fault_time : kSharedFaultThreshold;
  history.last_fault_time = loop_.Now();
  return history;
}

void HealthTracker::RecordInterval(const pb::NodeRecord& node, Duration interval,
                                   History& history) const {
  const ReportTable::NodeEntry* entry = reports_.FindNode(node.id());
  const pb::NodeLoad& load =
      entry == nullptr ? pb::NodeLoad::default_instance() : entry->report.load();
  const pb::NodeFault fault = node.up() ? load.fault() : pb::NODE_FAULT_FLAPPING;
  if (!node.up()) interval = std::min(interval, kMaxOutageTime - history.outage_time);
  history.outage_time = node.up() ? 0ns : history.outage_time + interval;
  if (fault != pb::NODE_FAULT_NONE && pb::NodeFault_IsValid(fault)) {
    history.fault_times.at(fault) += interval;
    if (!node.up() || load.is_fault_local()) history.local_fault_time += interval;
    history.last_fault_time = loop_.Now();
    return;
  }
  const bool is_empty = node.health().verdict() == pb::NodeHealth::REPLACED &&
                        !HasAnyReplica(editor_.map(), node.id());
  const Duration period = is_empty ? kEmptyNodeRecoveryPeriod : kRecoveryPeriod;
  if (loop_.Now() >= history.last_fault_time + period) history = {};
}

pb::NodeHealth::Verdict HealthTracker::ChooseVerdict(const pb::NodeRecord& node,
                                                     const History& history,
                                                     bool is_fault_shared) const {
  if (is_fault_shared || history.local_fault_time < kUnhealthyThreshold) {
    const bool stays_empty = history.local_fault_time >= replacement_threshold_ &&
                             node.health().verdict() == pb::NodeHealth::REPLACED &&
                             !HasAnyReplica(editor_.map(), node.id());
    if (stays_empty) return pb::NodeHealth::REPLACED;
    return history.GetTotalFaultTime() >= kSharedFaultThreshold ? pb::NodeHealth::SHARED_FAULT
                                                                : pb::NodeHealth::HEALTHY;
  }
  const bool must_replace = history.local_fault_time >= replacement_threshold_ &&
                            (node.health().verdict() == pb::NodeHealth::REPLACED ||
                             HostTable(editor_.map()).CanMoveRelieve(history.GetMainFault()));
  return must_replace ? pb::NodeHealth::REPLACED : pb::NodeHealth::UNHEALTHY;
}

void HealthTracker::PutVerdict(pb::NodeRecord node, pb::NodeHealth::Verdict verdict,
                               const History& history) {
  const std::string subject = fmt::format("node {}", node.id());
  node.clear_health();
  if (verdict == pb::NodeHealth::HEALTHY) {
    editor_.RecordEvent("node_healthy", subject, "it has no lasting fault that its peers lack");
    return editor_.PutNode(std::move(node));
  }
  RIDGEWAY_COVER("controller.node_judged");
  node.mutable_health()->set_verdict(verdict);
  node.mutable_health()->set_fault(history.GetMainFault());
  editor_.RecordEvent(verdict == pb::NodeHealth::SHARED_FAULT ? "node_shares_fault"
                      : verdict == pb::NodeHealth::UNHEALTHY  ? "node_unhealthy"
                                                              : "node_replaced",
                      subject,
                      fmt::format("{} for {} s", GetFaultName(history.GetMainFault()),
                                  history.GetTotalFaultTime() / 1s));
  editor_.PutNode(std::move(node));
}

}  // namespace ridgeway
