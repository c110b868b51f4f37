#include "node/clock_synchronizer.h"

#include <algorithm>
#include <set>

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kUnsynchronizedRoundInterval = 50ms;
constexpr Duration kReadingLifetime = 30s;

// With its own, a node has the three failure domains that a median needs.
constexpr size_t kSuccessorDomainCount = 2;

// The two middle values of a list, which are equal if its length is odd.
struct Medians {
  Duration GetNearest(Duration target) const {
    return abs(lower - target) <= abs(upper - target) ? lower : upper;
  }

  // Returns the earliest value that is not behind `minimum`, or `lower` if both are.
  Duration GetEarliestFrom(Duration minimum) const {
    return lower + kMaxClockSkew < minimum && minimum <= upper + kMaxClockSkew ? upper : lower;
  }

  Duration lower;
  Duration upper;
};

Medians FindMedians(std::vector<Duration> values) {
  std::ranges::sort(values);
  return {values[(values.size() - 1) / 2], values[values.size() / 2]};
}

}  // namespace

ClockSynchronizer::ClockSynchronizer(EventLoop& loop, PeerMessenger& messenger, const MapCopy& copy,
                                     const LocalReplicas& replicas,
                                     std::function<void(const ClusterTime&)> on_estimated)
    : loop_(loop),
      messenger_(messenger),
      copy_(copy),
      replicas_(replicas),
      on_estimated_(std::move(on_estimated)),
      wall_offset_(ReadLocalOffset(loop.Now())),
      timer_(loop) {}

// A clock that is right is more precise than the estimate.
Duration ClockSynchronizer::GetWallTime(TimePoint now) const {
  const Duration local_offset = ReadLocalOffset(now);
  return now.time_since_epoch() +
         (abs(local_offset - wall_offset_) <= kMaxClockSkew ? local_offset : wall_offset_);
}

void ClockSynchronizer::AdvanceIssueTime(int64_t time_us) {
  const int64_t step_us = time_us - GetIssueTimeUs(loop_.Now());
  if (step_us <= 0) return;
  issue_offset_us_ += step_us;
  if (step_us > kMaxClockSkew / 1us) timer_.Start({}, [this] { RunRound(); });
}

bool ClockSynchronizer::IsSoleVoter() const {
  return std::ranges::any_of(replicas_.members(), [](const auto& item) {
    const raft::Group& group = *item.second->group;
    return group.IsLeader() && group.GetMembership().voters.size() == 1;
  });
}

void ClockSynchronizer::RunRound() {
  std::erase_if(readings_, [now = loop_.Now()](const auto& item) {
    return now - item.second.received_at > kReadingLifetime;
  });
  EstimateWallTime();
  SendQueries();
  timer_.Start(is_synchronized_ ? kRoundInterval : kUnsynchronizedRoundInterval,
               [this] { RunRound(); });
}

void ClockSynchronizer::SendQueries() {
  const TimePoint now = loop_.Now();
  pb::NodeMessage message;
  message.mutable_clock_query()->set_sent_at_ns(now.time_since_epoch().count());
  message.mutable_clock_query()->set_issue_time_us(GetIssueTimeUs(now));
  messenger_.BroadcastNodeMessage(ChoosePeers(), message);
}

void ClockSynchronizer::HandleQuery(NodeId sender, const pb::ClockQuery& query) {
  AdvanceIssueTime(query.issue_time_us());
  pb::NodeMessage message;
  pb::ClockAnswer& answer = *message.mutable_clock_answer();
  answer.set_query_sent_at_ns(query.sent_at_ns());
  answer.set_wall_time_ns(loop_.GetWallTimeNs());
  answer.set_issue_time_us(GetIssueTimeUs(loop_.Now()));
  if (is_confirmed_) {
    answer.set_confirmed_time_ns((loop_.Now().time_since_epoch() + wall_offset_).count());
  }
  messenger_.SendNodeMessage(sender, message);
}

void ClockSynchronizer::HandleAnswer(NodeId sender, const pb::ClockAnswer& answer) {
  AdvanceIssueTime(answer.issue_time_us());
  const TimePoint now = loop_.Now();
  const Duration round_trip = now.time_since_epoch() - Duration(answer.query_sent_at_ns());
  if (round_trip < 0s || round_trip > kMaxClockSkew) return;
  const Duration answer_time = now.time_since_epoch() - round_trip / 2;
  Reading& reading = readings_[sender];
  reading = {.wall_offset = Duration(answer.wall_time_ns()) - answer_time, .received_at = now};
  if (answer.has_confirmed_time_ns()) {
    reading.confirmed_offset = Duration(answer.confirmed_time_ns()) - answer_time;
  }
  EstimateWallTime();
}

// The voters of the local replicas need no new connection, and one of them answers while any of
// those groups has a majority.
std::vector<NodeId> ClockSynchronizer::ChoosePeers() const {
  std::vector<NodeId> peers;
  for (const auto& [id, member] : replicas_.members()) {
    std::ranges::remove_copy(member->group->GetMembership().voters, std::back_inserter(peers),
                             messenger_.local_node());
  }
  AddSuccessors(peers);
  std::ranges::sort(peers);
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  return peers;
}

// Adds the next node by id that is up, which joins all nodes in a ring, and the next ones of other
// failure domains.
void ClockSynchronizer::AddSuccessors(std::vector<NodeId>& peers) const {
  const NodeId local_node = messenger_.local_node();
  const auto& nodes = copy_.map().nodes();
  std::set<std::string_view> domains = {GetFailureDomain(local_node)};
  bool is_first = true;
  auto position = nodes.upper_bound(local_node);
  for (size_t count = 0; count < nodes.size() && domains.size() <= kSuccessorDomainCount; ++count) {
    if (position == nodes.end()) position = nodes.begin();
    const pb::NodeRecord& node = (position++)->second;
    if (!node.up() || node.id() == local_node) continue;
    if (domains.insert(node.failure_domain()).second || is_first) peers.push_back(node.id());
    is_first = false;
  }
}

void ClockSynchronizer::EstimateWallTime() {
  const TimePoint now = loop_.Now();
  std::map<std::string_view, std::vector<Duration>> offsets_by_domain = {
      {GetFailureDomain(messenger_.local_node()), {ReadLocalOffset(now)}}};
  for (const auto& [node, reading] : readings_) {
    offsets_by_domain[GetFailureDomain(node)].push_back(reading.wall_offset);
  }
  const int64_t issue_time_us =
      std::max(GetIssueTimeUs(now), copy_.map().settings().min_issue_time_us());
  issue_offset_us_ = issue_time_us - now.time_since_epoch() / 1us;
  // If no node has a confirmed estimate, the only evidence is the issue time from the logs: a clock
  // that is behind it is wrong.
  const std::optional<Duration> confirmed_offset = FindConfirmedOffset();
  const auto break_tie = [&](const Medians& medians) {
    return confirmed_offset ? medians.GetNearest(*confirmed_offset)
                            : medians.GetEarliestFrom(issue_offset_us_ * 1us);
  };
  // A domain may have several machines, so it votes with their median.
  std::vector<Duration> votes;
  votes.reserve(offsets_by_domain.size());
  for (const auto& [domain, offsets] : offsets_by_domain) {
    votes.push_back(break_tie(FindMedians(offsets)));
  }
  const Medians medians = FindMedians(votes);
  if (medians.upper - medians.lower > kMaxClockSkew) RIDGEWAY_COVER("clock.tie_broken");
  wall_offset_ = break_tie(medians);
  const auto agrees = [this](Duration offset) {
    return abs(offset - wall_offset_) <= kMaxClockSkew;
  };
  const bool has_one_domain = votes.size() == 1 && HasOneFailureDomain();
  const std::vector<Duration>& independent_offsets =
      has_one_domain ? offsets_by_domain.begin()->second : votes;
  is_confirmed_ = (confirmed_offset && agrees(*confirmed_offset)) ||
                  std::ranges::count_if(independent_offsets, agrees) >= 2;
  is_synchronized_ = !readings_.empty() || IsSoleVoter();
  // The nodes of one host must not make their clock the evidence for a later tie.
  if (independent_offsets.size() >= 2 || IsSoleVoter()) {
    AdvanceIssueTime((now.time_since_epoch() + medians.lower) / 1us);
  }
  if (on_estimated_) on_estimated_(*this);
}

std::optional<Duration> ClockSynchronizer::FindConfirmedOffset() const {
  if (is_confirmed_) return wall_offset_;
  std::vector<Duration> offsets;
  for (const auto& [node, reading] : readings_) {
    if (reading.confirmed_offset) offsets.push_back(*reading.confirmed_offset);
  }
  if (offsets.empty()) return std::nullopt;
  return FindMedians(std::move(offsets)).lower;
}

bool ClockSynchronizer::HasOneFailureDomain() const {
  const std::string_view domain = GetFailureDomain(messenger_.local_node());
  return copy_.map().version() > 0 &&
         std::ranges::all_of(copy_.map().nodes(), [&](const auto& item) {
           return !IsClusterMember(item.second) || item.second.failure_domain() == domain;
         });
}

Duration ClockSynchronizer::ReadLocalOffset(TimePoint now) const {
  return Duration(loop_.GetWallTimeNs()) - now.time_since_epoch();
}

std::string_view ClockSynchronizer::GetFailureDomain(NodeId node) const {
  const pb::NodeRecord* record = copy_.map().FindNode(node);
  return record == nullptr ? std::string_view() : record->failure_domain();
}

}  // namespace ridgeway
