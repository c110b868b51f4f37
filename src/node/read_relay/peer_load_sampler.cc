#include "node/read_relay/peer_load_sampler.h"

#include <algorithm>
#include <array>

#include "node/read_relay/arrival_rate.h"

namespace ridgeway {
namespace {

constexpr size_t kSampleCount = 7;
constexpr Duration kQueryInterval = 100ms;
constexpr double kMinFrameRate = 1000;
constexpr double kRiseFactor = 1.15;
constexpr double kGeneralRiseFactor = 1.5;
constexpr Duration kAverageTimeConstant = 300ms;
// After a general rise, an ArrivalRate needs this long to tell a stall's backlog from a rise.
constexpr Duration kSettlingTime = 500ms;
constexpr Duration kKnownRateLifetime = 10s;

}  // namespace

std::vector<NodeId> GetLivePeers(const ClusterMap& map, NodeId local_node) {
  std::vector<NodeId> peers;
  for (const auto& [id, node] : map.nodes()) {
    if (id != local_node && node.up() && IsClusterMember(node)) peers.push_back(id);
  }
  return peers;
}

void PeerLoadSampler::SetLocalLoad(const NodeLoadSample& load) {
  local_load_ = load;
  const TimePoint now = loop_.Now();
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const double median = GetMedianLoad().frame_rate;
  average_frame_rate_ +=
      GetAveragingGain(elapsed, kAverageTimeConstant) * (median - average_frame_rate_);
  if (median >= kGeneralRiseFactor * average_frame_rate_) general_rise_at_ = now;
  const bool has_risen = load.frame_rate > kRiseFactor * queried_frame_rate_;
  if (!has_risen && now < queried_at_ + kQueryInterval) return;
  queried_frame_rate_ = load.frame_rate;
  queried_at_ = now;
  if (load.frame_rate >= kMinFrameRate) has_risen ? QuerySeveralPeers() : QueryPeers(1);
}

void PeerLoadSampler::QuerySeveralPeers() { QueryPeers(kSampleCount / 2 + 1); }

void PeerLoadSampler::QueryPeers(size_t count) {
  const TimePoint now = loop_.Now();
  std::vector<NodeId> peers = GetLivePeers(map_, messenger_.local_node());
  for (; count > 0 && !peers.empty(); --count) {
    std::swap(peers[loop_.GenerateRandom() % peers.size()], peers.back());
    SendLoad(peers.back(), HotReadMessage::kLoadQuery, now.time_since_epoch().count());
    peers.pop_back();
  }
}

void PeerLoadSampler::SendLoad(NodeId peer, HotReadMessage type, uint64_t query_time_ns) {
  SendHotReadMessage(messenger_, peer, PeerPriority::kDatagram, type,
                     {query_time_ns, static_cast<uint64_t>(local_load_.frame_rate),
                      static_cast<uint64_t>(local_load_.utilization * 1000)});
}

void PeerLoadSampler::HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader) {
  const uint64_t query_time_ns = reader.ReadBoundedVarint(INT64_MAX);
  const NodeLoadSample load{static_cast<double>(reader.ReadVarint()),
                            static_cast<double>(reader.ReadVarint()) / 1000};
  if (!reader.ok()) return;
  RecordFrameRate(sender, load.frame_rate);
  if (type == HotReadMessage::kLoadQuery) {
    SendLoad(sender, HotReadMessage::kLoadAnswer, query_time_ns);
    // In a quiet cluster only the loaded nodes ask, and they are not typical.
    if (local_load_.frame_rate < kMinFrameRate) return;
  }
  sampled_at_ = loop_.Now();
  std::erase_if(samples_, [&](const PeerSample& sample) { return sample.node == sender; });
  if (samples_.size() == kSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({sender, load});
  if (type == HotReadMessage::kLoadQuery) return;
  samples_.back().queried_at = TimePoint(Duration(query_time_ns));
  // The limit keeps a pause or a queue from raising the estimate much.
  const Duration sample = std::max(sampled_at_ - samples_.back().queried_at, 1ns);
  round_trip_ =
      round_trip_ == 0ns ? sample : (7 * round_trip_ + std::min(sample, 2 * round_trip_)) / 8;
}

absl::btree_set<NodeId> PeerLoadSampler::FindLoadedNodes(double frame_rate) {
  absl::erase_if(known_rates_, [this](const auto& item) {
    return loop_.Now() - item.second.second > kKnownRateLifetime;
  });
  absl::btree_set<NodeId> nodes;
  for (const auto& [node, known] : known_rates_) {
    if (known.first > frame_rate) nodes.insert(node);
  }
  return nodes;
}

NodeLoadSample PeerLoadSampler::GetTypicalLoad() const {
  const NodeLoadSample median = GetMedianLoad();
  return {std::max(median.frame_rate, average_frame_rate_), median.utilization};
}

// Loaded peers announce their own rise. Quiet ones must have been asked since the local one.
bool PeerLoadSampler::IsRiseLocal(TimePoint since) const {
  if (GetMedianLoad().frame_rate >= kMinFrameRate) {
    return loop_.Now() >= general_rise_at_ + kSettlingTime &&
           loop_.Now() < sampled_at_ + int{kSampleCount} * kQueryInterval;
  }
  const auto answer_count = std::ranges::count_if(
      samples_, [&](const PeerSample& sample) { return sample.queried_at >= since; });
  return 3 * answer_count > std::ssize(samples_);
}

NodeLoadSample PeerLoadSampler::GetMedianLoad() const {
  if (samples_.empty()) return {};
  const auto get_median = [this](double NodeLoadSample::*field) {
    std::array<double, kSampleCount> values{};
    for (size_t index = 0; index < samples_.size(); ++index)
      values[index] = samples_[index].load.*field;
    auto* const median = values.begin() + (samples_.size() - 1) / 2;
    std::nth_element(values.begin(), median, values.begin() + samples_.size());
    return *median;
  };
  return {get_median(&NodeLoadSample::frame_rate), get_median(&NodeLoadSample::utilization)};
}

}  // namespace ridgeway
