#include "node/read_relay/peer_load_sampler.h"

#include <algorithm>
#include <array>

namespace ridgeway {
namespace {

constexpr size_t kSampleCount = 7;
constexpr Duration kQueryInterval = 100ms;
constexpr double kMinFrameRate = 1000;
constexpr double kRiseFactor = 1.15;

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
  const bool has_risen = load.frame_rate > kRiseFactor * queried_frame_rate_;
  if (!has_risen && now < queried_at_ + kQueryInterval) return;
  queried_frame_rate_ = load.frame_rate;
  queried_at_ = now;
  if (load.frame_rate < kMinFrameRate) return;
  std::vector<NodeId> peers = GetLivePeers(map_, messenger_.local_node());
  for (size_t count = has_risen ? kSampleCount / 2 + 1 : 1; count > 0 && !peers.empty(); --count) {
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
  sampled_at_ = loop_.Now();
  std::erase_if(samples_, [&](const PeerSample& sample) { return sample.node == sender; });
  if (samples_.size() == kSampleCount) samples_.erase(samples_.begin());
  samples_.push_back({sender, load});
  if (type == HotReadMessage::kLoadQuery) {
    return SendLoad(sender, HotReadMessage::kLoadAnswer, query_time_ns);
  }
  // The limit keeps a pause or a queue from raising the estimate much.
  const Duration sample = std::max(sampled_at_ - TimePoint(Duration(query_time_ns)), 1ns);
  round_trip_ =
      round_trip_ == 0ns ? sample : (7 * round_trip_ + std::min(sample, 2 * round_trip_)) / 8;
}

bool PeerLoadSampler::HasRecentSample() const {
  return !samples_.empty() && loop_.Now() < sampled_at_ + int{kSampleCount} * kQueryInterval;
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
