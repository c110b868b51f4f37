#include "node/read_relay/hot_shard_monitor.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/coverage.h"
#include "node/read_relay/relay_queue.h"

namespace ridgeway {
namespace {

constexpr Duration kTickInterval = 10ms;
constexpr Duration kRateTimeConstant = 50ms;
constexpr Duration kReportInterval = 100ms;
constexpr Duration kReviewInterval = 500ms;  // Also the lifetime of a report.

// Multiples of the normal rate: a shard becomes hot above the first, and stays so above the second.
constexpr double kHotFactor = 1.4;
constexpr double kCoolFactor = 1.15;
constexpr Duration kMinExcessDelay = 3ms;  // Less is noise.

// In a quiet cluster, a node's load is still normal up to the lower of these two. The rate covers a
// host whose network saturates before its event loop does.
constexpr double kNormalUtilization = 0.4;
constexpr double kNormalFrameRate = 14'000;
// Below this rate, reads are not what keeps a node busy.
constexpr double kMinNormalRate = 1500;

// A saturated host measures its capacity and not the demand, so the first plan assumes this much
// more. Its targets then measure the demand.
constexpr double kInitialRateFactor = 4;
constexpr double kReplanFactor = 1.25;

// In units of a frame with one request.
double GetFrameWeight(std::string_view frame) {
  constexpr double kPageWeight = 4;
  constexpr double kBytesPerUnit = 1024;
  const auto operation = static_cast<Operation>(frame[0]);
  const bool is_scan = IsRead(operation) && operation != Operation::kLookup;
  return (is_scan ? kPageWeight : 1) +
         std::floor(static_cast<double>(frame.size()) / kBytesPerUnit);
}

}  // namespace

HotShardMonitor::HotShardMonitor(EventLoop& loop, PeerMessenger& messenger, MapCopy& cluster,
                                 const LocalReplicas& replicas, double hot_read_rate)
    : loop_(loop),
      messenger_(messenger),
      cluster_(cluster),
      replicas_(replicas),
      hot_read_rate_(hot_read_rate),
      peers_(loop, messenger, cluster.map()),
      publisher_(loop, messenger, cluster),
      timer_(loop) {}

void HotShardMonitor::StartTicks() {
  if (timer_.IsRunning()) return;
  ticked_at_ = loop_.Now();
  busy_time_ = loop_.GetBusyTime();
  timer_.Start(kTickInterval, [this] { RunTick(); });
}

void HotShardMonitor::ObserveFrame(ShardId shard, std::string_view frame) {
  if (frame.empty()) return;
  const bool is_read = IsRead(static_cast<Operation>(frame[0]));
  (is_read ? shards_[shard].read_count : write_count_) += GetFrameWeight(frame);
  StartTicks();
}

void HotShardMonitor::HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader) {
  if (type == HotReadMessage::kLoadQuery || type == HotReadMessage::kLoadAnswer) {
    return peers_.HandleMessage(sender, type, reader);
  }
  if (type == HotReadMessage::kReadPlans) {
    cluster_.hot_shards().MergePlans(reader.remaining(), loop_.Now());
  } else if (type == HotReadMessage::kReadRate) {
    const auto shard = static_cast<ShardId>(reader.ReadBoundedVarint(kMaxShard));
    const auto rate = static_cast<double>(reader.ReadBoundedVarint(UINT32_MAX));
    if (reader.ok()) shards_[shard].reports[sender] = {rate, loop_.Now()};
  }
  StartTicks();
}

void HotShardMonitor::RunTick() {
  const TimePoint now = loop_.Now();
  cluster_.hot_shards().RemoveExpiredPlans(now);
  const double frame_rate = UpdateRates(now);
  peers_.SetLocalLoad({frame_rate, frame_rate * frame_cost_s_});
  normal_rate_ = GetNormalRate();
  for (auto& [shard, load] : shards_) {
    if (load.hot) ReviewPlan(shard, load, *load.hot, now);
  }
  DetectHotShard(now);
  absl::erase_if(shards_, [](const auto& item) {
    return item.second.local_read_rate < 1 && item.second.reports.empty() && !item.second.hot;
  });
  if (!shards_.empty() || write_rate_ >= 1 || !cluster_.hot_shards().plans().empty()) StartTicks();
}

// Returns the rate of the frames that this node would get if no reads were spread.
double HotShardMonitor::UpdateRates(TimePoint now) {
  const double seconds = ToSeconds(std::max(now - ticked_at_, kTickInterval));
  const double gain = 1 - std::exp(-seconds / ToSeconds(kRateTimeConstant));
  double frame_count = 0;
  const auto update_rate = [&](double& count, double& rate) {
    frame_count += count;
    rate += gain * (std::exchange(count, 0) / seconds - rate);
  };
  update_rate(write_count_, write_rate_);
  cold_rate_ = write_rate_;
  hot_count_ = 0;
  double hot_rate = 0;
  for (auto& [shard, load] : shards_) {
    update_rate(load.read_count, load.local_read_rate);
    absl::erase_if(load.reports,
                   [&](const auto& item) { return now - item.second.time >= kReviewInterval; });
    if (const NodeId leader = FindLeader(shard); leader != messenger_.local_node()) {
      load.total_read_rate = 0;
      load.hot.reset();  // The plan stays until the next leader replaces it, or it expires.
      ReportRate(shard, load, leader, now);
      continue;
    }
    load.total_read_rate = load.local_read_rate;
    for (const auto& [node, report] : load.reports) load.total_read_rate += report.rate;
    (load.hot ? hot_rate : cold_rate_) += load.total_read_rate;
    if (load.hot) ++hot_count_;
  }
  // The replicas of a hot shard spend their time on batches, which are no client frames.
  const bool serves_batches =
      std::ranges::any_of(cluster_.hot_shards().plans(), [this](const ReadPlan& plan) {
        return !plan.targets.empty() && replicas_.FindReplica(plan.shard) != nullptr;
      });
  if (!serves_batches) UpdateFrameCost(now - ticked_at_, frame_count);
  return cold_rate_ + hot_rate;
}

void HotShardMonitor::UpdateFrameCost(Duration elapsed, double frame_count) {
  const double decay = std::exp(-ToSeconds(elapsed) / ToSeconds(kReviewInterval));
  busy_sum_s_ = decay * busy_sum_s_ + ToSeconds(loop_.GetBusyTime() - busy_time_);
  frame_sum_ = decay * frame_sum_ + frame_count;
  frame_cost_s_ = busy_sum_s_ / std::max(frame_sum_, 1.0);
}

void HotShardMonitor::ReportRate(ShardId shard, ShardLoad& load, NodeId leader, TimePoint now) {
  // Hedges and stale leaders put a few reads of any shard on other nodes.
  const bool is_significant = load.local_read_rate > normal_rate_ / 10;
  if (!is_significant && cluster_.hot_shards().FindPlan(shard) == nullptr) return;
  const bool has_doubled = is_significant && load.local_read_rate > 2 * load.sent_report.rate;
  if (!has_doubled && now < load.sent_report.time + kReportInterval) return;
  load.sent_report = {load.local_read_rate, now};
  SendHotReadMessage(messenger_, leader, PeerPriority::kDatagram, HotReadMessage::kReadRate,
                     {shard, static_cast<uint64_t>(load.local_read_rate)});
}

NodeId HotShardMonitor::FindLeader(ShardId shard) const {
  if (const std::optional<NodeId> leader = replicas_.FindLeader(shard)) return *leader;
  const pb::GroupRecord* group = cluster_.map().FindGroup(shard);
  const NodeId leader = group == nullptr ? kNoNode : group->observed().leader();
  return leader == messenger_.local_node() ? kNoNode : leader;
}

// The frame rate at which this node gets as many frames as a typical one, or is as busy.
double HotShardMonitor::GetNormalRate() const {
  if (hot_read_rate_ > 0) return hot_read_rate_ / kHotFactor;
  const NodeLoadSample typical = peers_.GetMedianLoad();
  const double rate = std::min(std::max(typical.frame_rate, kNormalFrameRate),
                               std::max(typical.utilization, kNormalUtilization) * GetCapacity());
  return std::max(rate, kMinNormalRate);
}

// A fifth more than the normal load. If the round trip is so short that a batch would then have
// fewer than four reads, a relay takes more, up to 15% of its capacity.
double HotShardMonitor::GetRatePerNode() const {
  const double rate = normal_rate_ / 5;
  if (hot_read_rate_ > 0) return rate;
  const double batching_rate = 4 / ToSeconds(GetBatchInterval(2 * peers_.round_trip()));
  return std::max(rate, std::min(batching_rate, 0.15 * GetCapacity()));
}

// The excess must last for a round trip, in which the samples of a general rise arrive.
void HotShardMonitor::DetectHotShard(TimePoint now) {
  if (cold_rate_ <= kHotFactor * normal_rate_) return overloaded_since_.reset();
  if (!overloaded_since_) {
    overloaded_since_ = now;
    excess_delay_ = 0ns;
  }
  excess_delay_ +=
      FromSeconds((cold_rate_ / (kHotFactor * normal_rate_) - 1) * ToSeconds(kTickInterval));
  if (excess_delay_ < kMinExcessDelay ||
      now - *overloaded_since_ < std::min(peers_.round_trip(), kRateTimeConstant) ||
      (hot_read_rate_ == 0 && !peers_.HasRecentSample())) {
    return;
  }
  const auto get_cold_rate = [](const auto& item) {
    return item.second.hot ? 0 : item.second.total_read_rate;
  };
  const auto hottest = std::ranges::max_element(shards_, {}, get_cold_rate);
  if (hottest == shards_.end() || get_cold_rate(*hottest) < (kHotFactor - 1) * normal_rate_) return;
  auto& [shard, load] = *hottest;
  RIDGEWAY_COVER("relay.shard_became_hot");
  spdlog::info("event=hot_shard shard={} reads_per_second={:.0f} normal_per_second={:.0f}", shard,
               load.total_read_rate, normal_rate_);
  cold_rate_ -= load.total_read_rate;
  ++hot_count_;
  HotState& hot = load.hot.emplace(HotState{.peak_rate = load.total_read_rate, .reviewed_at = now});
  PublishPlan(shard, hot, kInitialRateFactor * load.total_read_rate, now);
}

// A plan grows at once, and shrinks by at most half in each review.
void HotShardMonitor::ReviewPlan(ShardId shard, ShardLoad& load, HotState& hot, TimePoint now) {
  const double rate = load.total_read_rate;
  hot.peak_rate = std::max(hot.peak_rate, rate);
  if (rate > kReplanFactor * hot.planned_rate && now >= hot.published_at + kRateTimeConstant) {
    return PublishPlan(shard, hot, kReplanFactor * rate, now);
  }
  if (now < hot.reviewed_at + kReviewInterval) return;
  hot.reviewed_at = now;
  const double peak_rate = std::exchange(hot.peak_rate, 0);
  if (peak_rate + std::min(cold_rate_, normal_rate_) < kCoolFactor * normal_rate_) {
    RIDGEWAY_COVER("relay.plan_withdrawn");
    spdlog::info("event=hot_shard_ended shard={}", shard);
    load.hot.reset();
    return publisher_.WithdrawPlan(shard);
  }
  const bool has_shrunk = peak_rate * kReplanFactor < hot.planned_rate;
  if (ExcludeSilentTargets(load, hot, now) || has_shrunk ||
      now >= hot.published_at + ReadPlan::kLifetime / 3) {
    PublishPlan(shard, hot, std::max(peak_rate, hot.planned_rate / 2), now);
  }
}

// Returns true if it excluded a target. If most are silent, the fault is more likely this node's.
bool HotShardMonitor::ExcludeSilentTargets(const ShardLoad& load, HotState& hot, TimePoint now) {
  absl::erase_if(hot.silent_targets,
                 [&](const auto& item) { return now - item.second >= ReadPlan::kLifetime; });
  if (now < hot.published_at + kReviewInterval) return false;
  std::vector<NodeId> silent = hot.targets;
  std::erase_if(silent, [&](NodeId node) { return load.reports.contains(node); });
  if (silent.empty() || 2 * silent.size() > hot.targets.size()) return false;
  RIDGEWAY_COVER("relay.silent_target_excluded");
  for (const NodeId node : silent) hot.silent_targets[node] = now;
  return true;
}

void HotShardMonitor::PublishPlan(ShardId shard, HotState& hot, double read_rate, TimePoint now) {
  absl::btree_set<NodeId> excluded_nodes;
  for (const auto& [node, time] : hot.silent_targets) excluded_nodes.insert(node);
  const ReadDemand demand{
      .read_rate = read_rate,
      .leader_headroom = (normal_rate_ - cold_rate_) / static_cast<double>(hot_count_),
      .rate_per_node = GetRatePerNode()};
  hot.targets = publisher_.PublishPlan(shard, demand, excluded_nodes);
  hot.planned_rate = read_rate;
  hot.published_at = now;
}

}  // namespace ridgeway
