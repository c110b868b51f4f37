#include "node/read_relay/peer_load_sampler.h"

#include <algorithm>
#include <array>

#include "node/read_relay/arrival_rate.h"

namespace ridgeway {
namespace {

constexpr Duration kQueryInterval = 100ms;
constexpr double kMinFrameRate = 1000;
constexpr Duration kSampleLifetime = 2 * int{PeerLoadSampler::kSampleCount} * kQueryInterval;
// A load is rising above this multiple of its baseline, so until an ArrivalRate has settled.
constexpr double kRiseFactor = 1.15;
constexpr Duration kBaselineTimeConstant = 3 * ArrivalRate::kLongTimeConstant;
constexpr double kLocalRiseFactor = 1.3;
constexpr Duration kKnownRateLifetime = 10s;

}  // namespace

std::vector<NodeId> GetLivePeers(const ClusterMap& map, NodeId local_node) {
  std::vector<NodeId> peers;
  for (const auto& [id, node] : map.nodes()) {
    if (id != local_node && node.up() && IsClusterMember(node)) peers.push_back(id);
  }
  return peers;
}

void PeerLoadSampler::SetLocalLoad(const NodeLoadSample& load, double served_rate) {
  const TimePoint now = loop_.Now();
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const double rate = std::exchange(served_rate_, served_rate);
  local_load_ = load;
  average_frame_rate_ +=
      GetAveragingGain(elapsed, ArrivalRate::kLongTimeConstant) * (rate - average_frame_rate_);
  baseline_frame_rate_ +=
      GetAveragingGain(elapsed, kBaselineTimeConstant) * (rate - baseline_frame_rate_);
  std::erase_if(samples_, [&](const PeerSample& sample) {
    return now - sample.queried_at > kSampleLifetime;
  });
  if (load.frame_rate >= kMinFrameRate && now >= queried_at_ + kQueryInterval) QueryPeers(1);
}

void PeerLoadSampler::QueryPeers(size_t count) {
  queried_at_ = loop_.Now();
  std::vector<NodeId> peers = GetLivePeers(map_, messenger_.local_node());
  peer_count_ = peers.size();
  for (; count > 0 && !peers.empty(); --count) {
    std::swap(peers[loop_.GenerateRandom() % peers.size()], peers.back());
    SendHotReadMessage(messenger_, peers.back(), PeerPriority::kDatagram,
                       HotReadMessage::kLoadQuery,
                       {static_cast<uint64_t>(queried_at_.time_since_epoch().count()),
                        static_cast<uint64_t>(average_frame_rate_)});
    peers.pop_back();
  }
}

void PeerLoadSampler::HandleMessage(NodeId sender, HotReadMessage type, ByteReader& reader) {
  type == HotReadMessage::kLoadQuery ? AnswerQuery(sender, reader) : RecordAnswer(sender, reader);
}

// While the load rises everywhere, an ArrivalRate cannot tell the backlog of a stall from a burst.
// The average then counts the frames since the rise began, to which a stall adds none. The peer's
// average is the older one, so a slow network errs towards a shared rise.
void PeerLoadSampler::AnswerQuery(NodeId peer, ByteReader& reader) {
  const uint64_t query_time_ns = reader.ReadVarint();
  const auto peer_average_rate = static_cast<double>(reader.ReadVarint());
  if (!reader.ok()) return;
  const bool shares_rise = local_load_.frame_rate > kRiseFactor * baseline_frame_rate_ &&
                           peer_average_rate < kLocalRiseFactor * average_frame_rate_;
  const bool has_queue = loop_.Now() < queue_expiry_;
  SendHotReadMessage(messenger_, peer, PeerPriority::kDatagram, HotReadMessage::kLoadAnswer,
                     {query_time_ns, static_cast<uint64_t>(local_load_.frame_rate),
                      static_cast<uint64_t>(local_load_.utilization * 1000), shares_rise ? 1U : 0U,
                      has_queue ? 1U : 0U});
}

void PeerLoadSampler::RecordAnswer(NodeId peer, ByteReader& reader) {
  const PeerSample answer{.node = peer,
                          .queried_at = TimePoint(Duration(reader.ReadBoundedVarint(INT64_MAX))),
                          .load = {static_cast<double>(reader.ReadVarint()),
                                   static_cast<double>(reader.ReadVarint()) / 1000},
                          .shares_rise = reader.ReadBoundedVarint(1) != 0,
                          .has_queue = !reader.empty() && reader.ReadVarint() != 0};
  if (!reader.ok()) return;
  RecordFrameRate(peer, answer.load.frame_rate);
  std::erase_if(samples_, [&](const PeerSample& sample) { return sample.node == peer; });
  if (samples_.size() == kSampleCount) samples_.erase(samples_.begin());
  samples_.push_back(answer);
  // The limit keeps a pause or a queue from raising the estimate much.
  const Duration sample = std::max(loop_.Now() - answer.queried_at, 1ns);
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

bool PeerLoadSampler::IsRiseLocal(TimePoint since) const {
  const size_t vote_count = std::ranges::count_if(samples_, [&](const PeerSample& sample) {
    return sample.queried_at >= since && !sample.shares_rise;
  });
  return vote_count > 0 && 2 * vote_count >= std::min(peer_count_, kSampleCount);
}

bool PeerLoadSampler::IsQueueLocal(TimePoint since) const {
  const size_t vote_count = std::ranges::count_if(samples_, [&](const PeerSample& sample) {
    return sample.queried_at >= since && !sample.has_queue;
  });
  return vote_count > 0 && 3 * vote_count >= 2 * std::min(peer_count_, kSampleCount);
}

NodeLoadSample PeerLoadSampler::GetTypicalLoad() const {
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
