#include "node/clock_synchronizer.h"

#include <algorithm>
#include <set>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "raft/core/membership.h"

namespace ridgeway {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr Duration kUnsynchronizedRoundInterval = 50ms;
constexpr Duration kReadingLifetime = 30s;

// Bounds use only recent readings, and allow for a local monotonic clock whose rate is off by 1/8.
constexpr Duration kMaxBoundReadingAge = 3s;
constexpr int kRateErrorDivisor = 8;

// A shard lowers a timestamp with this date as soon as it has a closer bound.
constexpr Duration kDistantFuture = std::chrono::years(250);

// A smaller step of the issue time only aligns it with another node's.
constexpr Duration kMaxSteadyStep = 10ms;

// After a restart of all nodes, shards refuse a client that is 24 hours ahead of the stored issue
// time. So clients learn of a larger step than this one only once the controller or this node has
// stored it.
constexpr Duration kMaxUnstoredStep = 12h;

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

using ValuesByClock = std::map<std::string_view, std::vector<Duration>>;

// A domain may have several machines, so it votes with their median.
template <typename Chooser>
std::vector<Duration> CollectVotes(const ValuesByClock& values_by_clock, Chooser choose_median) {
  std::vector<Duration> votes;
  votes.reserve(values_by_clock.size());
  for (const auto& [name, values] : values_by_clock) {
    votes.push_back(std::invoke(choose_median, FindMedians(values)));
  }
  return votes;
}

}  // namespace

ClockSynchronizer::ClockSynchronizer(EventLoop& loop, FileSystem& file_system, uint64_t cluster_id,
                                     PeerMessenger& messenger, const MapCopy& copy,
                                     const LocalReplicas& replicas, const std::string& boot_id,
                                     std::function<void(const ClusterTime&)> on_estimated)
    : loop_(loop),
      messenger_(messenger),
      copy_(copy),
      replicas_(replicas),
      on_estimated_(std::move(on_estimated)),
      attribution_(copy, messenger.local_node(), boot_id),
      wall_offset_(ReadLocalOffset(loop.Now())),
      issue_time_file_(loop, file_system, cluster_id),
      timer_(loop) {}

void ClockSynchronizer::Start() {
  issue_time_file_.Load();
  AdvanceIssueTime(issue_time_file_.time_us());
  RunRound();
}

// A clock that is right is more precise than the estimate.
Duration ClockSynchronizer::GetWallTime(TimePoint now) const {
  const Duration local_offset = ReadLocalOffset(now);
  return now.time_since_epoch() +
         (abs(local_offset - wall_offset_) <= kMaxClockSkew ? local_offset : wall_offset_);
}

std::optional<TimeBounds> ClockSynchronizer::GetWallTimeBounds(TimePoint now) const {
  if (IsBugInjected("expiry_uses_issue_time")) {
    const Duration issue_time = GetIssueTimeUs(now) * 1us;
    return TimeBounds{issue_time, issue_time};
  }
  if (!attribution_.IsScopeCurrent()) return std::nullopt;  // The map changed after the estimate.
  if (attribution_.IsLastHost() && !IsBugInjected("last_host_trusts_its_clock")) {
    return TimeBounds{.latest = kDistantFuture, .steady_duration = now - issue_time_stepped_at_};
  }
  ValuesByClock earliest = {
      {attribution_.GetClockName(messenger_.local_node()), {Duration(loop_.GetWallTimeNs())}}};
  ValuesByClock latest = earliest;
  for (const auto& [node, reading] : readings_) {
    const Duration min_age = now - reading.received_at;
    const Duration max_age = min_age + reading.round_trip;
    if (min_age > kMaxBoundReadingAge) continue;
    if (!attribution_.CanCompareWith(node)) continue;
    const std::string_view name = attribution_.GetClockName(node);
    earliest[name].push_back(reading.wall_time + min_age - min_age / kRateErrorDivisor);
    latest[name].push_back(reading.wall_time + max_age + max_age / kRateErrorDivisor);
  }
  if (earliest.size() < 2 && !attribution_.IsOnlyNode() &&
      !IsBugInjected("expiry_trusts_one_clock")) {
    return std::nullopt;
  }
  // Of three or more clocks, either median lies between two right ones. Using the same one for both
  // bounds lets data expire even if several clocks stay wrong.
  const auto median = latest.size() > 2 ? &Medians::lower : &Medians::upper;
  return TimeBounds{FindMedians(CollectVotes(earliest, &Medians::lower)).lower,
                    FindMedians(CollectVotes(latest, median)).*median};
}

void ClockSynchronizer::AdvanceIssueTime(int64_t time_us) {
  const int64_t step_us = time_us - GetIssueTimeUs(loop_.Now());
  if (step_us <= 0) return;
  issue_offset_us_ += step_us;
  if (step_us > kMaxSteadyStep / 1us) issue_time_stepped_at_ = loop_.Now();
  if (step_us > kMaxClockSkew / 1us) timer_.Start({}, [this] { RunRound(); });
}

// Deletes need the time on a full disk too.
bool ClockSynchronizer::CanReportIssueTime() const {
  return IsSynchronized() && (!HasUnstoredStep() || issue_time_file_.has_failed());
}

bool ClockSynchronizer::HasUnstoredStep() const {
  // It is 0 in a new cluster, and under the controller of an earlier release.
  const int64_t map_time_us = copy_.map().settings().min_issue_time_us();
  return map_time_us != 0 &&
         GetIssueTimeUs(loop_.Now()) - std::max(map_time_us, issue_time_file_.time_us()) >
             kMaxUnstoredStep / 1us;
}

bool ClockSynchronizer::LeadsWithoutOtherClocks() const {
  return std::ranges::any_of(replicas_.members(), [this](const auto& item) {
    const raft::Group& group = *item.second->group;
    const auto is_local = [this](NodeId voter) { return attribution_.SharesLocalClock(voter); };
    return group.IsLeader() && raft::HasQuorum(group.GetMembership(), is_local);
  });
}

void ClockSynchronizer::ExtendSynchronization(TimePoint end_time) {
  synchronized_until_ = std::max(synchronized_until_, end_time);
}

void ClockSynchronizer::RunRound() {
  EraseReadings([this](NodeId node) {
    return loop_.Now() - readings_.at(node).received_at > kReadingLifetime;
  });
  attribution_.UpdateScope();
  has_replayed_logs_ =
      has_replayed_logs_ ||
      std::ranges::none_of(replicas_.host().GetGroupStatuses(), &raft::GroupStatus::is_loading);
  if (has_replayed_logs_ && LeadsWithoutOtherClocks()) {
    ExtendSynchronization(loop_.Now() + kReadingLifetime);
  }
  EstimateWallTime();
  if (HasUnstoredStep()) issue_time_file_.Store(GetIssueTimeUs(loop_.Now()));
  SendQueries();
  timer_.Start(IsSynchronized() && HasWallTime() ? kRoundInterval : kUnsynchronizedRoundInterval,
               [this] { RunRound(); });
}

void ClockSynchronizer::SendQueries() {
  const TimePoint now = loop_.Now();
  pb::NodeMessage message;
  message.mutable_clock_query()->set_sent_at_ns(now.time_since_epoch().count());
  message.mutable_clock_query()->set_issue_time_us(GetIssueTimeUs(now));
  messenger_.BroadcastNodeMessage(ChoosePeers(), message);
}

// The receiving task's cached time may precede a pause of the process, which would make the
// sender's clocks seem ahead. A deferred task reads the time again.
void ClockSynchronizer::HandleQuery(NodeId sender, const pb::ClockQuery& query) {
  loop_.Defer(guard_.Wrap([this, sender, query] { AnswerQuery(sender, query); }));
}

void ClockSynchronizer::HandleAnswer(NodeId sender, const pb::ClockAnswer& answer) {
  loop_.Defer(guard_.Wrap([this, sender, answer] { AddReading(sender, answer); }));
}

void ClockSynchronizer::AnswerQuery(NodeId sender, const pb::ClockQuery& query) {
  AdvanceIssueTime(query.issue_time_us());
  pb::NodeMessage message;
  pb::ClockAnswer& answer = *message.mutable_clock_answer();
  answer.set_query_sent_at_ns(query.sent_at_ns());
  answer.set_wall_time_ns(loop_.GetWallTimeNs());
  answer.set_issue_time_us(GetIssueTimeUs(loop_.Now()));
  answer.set_boot_id(attribution_.local_boot_id());
  if (is_confirmed_) {
    answer.set_confirmed_time_ns((loop_.Now().time_since_epoch() + wall_offset_).count());
  }
  if (IsSynchronized()) {
    answer.set_synchronization_lifetime_ns((synchronized_until_ - loop_.Now()).count());
  }
  messenger_.SendNodeMessage(sender, message);
}

void ClockSynchronizer::AddReading(NodeId sender, const pb::ClockAnswer& answer) {
  AdvanceIssueTime(answer.issue_time_us());
  const TimePoint now = loop_.Now();
  const Duration round_trip = now.time_since_epoch() - Duration(answer.query_sent_at_ns());
  if (round_trip < 0s || round_trip > kMaxClockSkew) return;
  const Duration answer_time = now.time_since_epoch() - round_trip / 2;
  UpdateBootId(sender, answer.boot_id());
  Reading& reading = readings_[sender];
  reading = {.wall_offset = Duration(answer.wall_time_ns()) - answer_time,
             .received_at = now,
             .wall_time = Duration(answer.wall_time_ns()),
             .round_trip = round_trip};
  // The nodes of a host that is cut off must not keep each other synchronized.
  const bool is_independent = (has_replayed_logs_ && !attribution_.SharesLocalClock(sender)) ||
                              IsBugInjected("expiry_uses_issue_time");
  ExtendSynchronization(
      now - round_trip +
      (is_independent ? kReadingLifetime : Duration(answer.synchronization_lifetime_ns())));
  if (answer.has_confirmed_time_ns()) {
    reading.confirmed_offset = Duration(answer.confirmed_time_ns()) - answer_time;
  }
  EstimateWallTime();
}

// The readings from before a reboot would make the machine of `node` count as two clocks.
void ClockSynchronizer::UpdateBootId(NodeId node, const std::string& boot_id) {
  const std::string previous_id(attribution_.GetBootId(node));
  if (previous_id != boot_id) {
    EraseReadings([&](NodeId other) { return attribution_.GetBootId(other) == previous_id; });
  }
  attribution_.SetBootId(node, boot_id);
}

void ClockSynchronizer::EraseReadings(absl::FunctionRef<bool(NodeId)> predicate) {
  std::erase_if(readings_, [&](const auto& item) {
    if (!predicate(item.first)) return false;
    attribution_.EraseBootId(item.first);
    return true;
  });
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
  std::set<std::string_view> domains = {attribution_.GetClockName(local_node)};
  bool is_first = true;
  auto position = nodes.upper_bound(local_node);
  for (size_t count = 0; count < nodes.size() && domains.size() <= kSuccessorDomainCount; ++count) {
    if (position == nodes.end()) position = nodes.begin();
    const pb::NodeRecord& node = (position++)->second;
    if (!node.up() || node.id() == local_node) continue;
    if (domains.insert(attribution_.GetClockName(node.id())).second || is_first)
      peers.push_back(node.id());
    is_first = false;
  }
}

void ClockSynchronizer::EstimateWallTime() {
  const TimePoint now = loop_.Now();
  attribution_.UpdateScope();
  ValuesByClock offsets_by_domain = {
      {attribution_.GetClockName(messenger_.local_node()), {ReadLocalOffset(now)}}};
  for (const auto& [node, reading] : readings_) {
    if (!attribution_.CanCompareWith(node)) continue;
    offsets_by_domain[attribution_.GetClockName(node)].push_back(reading.wall_offset);
  }
  const int64_t issue_time_us =
      std::max(GetIssueTimeUs(now), copy_.map().settings().min_issue_time_us());
  if (issue_time_us - GetIssueTimeUs(now) > kMaxSteadyStep / 1us) issue_time_stepped_at_ = now;
  issue_offset_us_ = issue_time_us - now.time_since_epoch() / 1us;
  // If no node has a confirmed estimate, the only evidence is the issue time from the logs: a clock
  // that is behind it is wrong.
  const std::optional<Duration> confirmed_offset = FindConfirmedOffset();
  const auto break_tie = [&](const Medians& medians) {
    return confirmed_offset ? medians.GetNearest(*confirmed_offset)
                            : medians.GetEarliestFrom(issue_offset_us_ * 1us);
  };
  const std::vector<Duration> votes = CollectVotes(offsets_by_domain, break_tie);
  const Medians medians = FindMedians(votes);
  const bool clocks_disagree = medians.upper - medians.lower > kMaxClockSkew;
  if (clocks_disagree) RIDGEWAY_COVER("clock.tie_broken");
  const bool has_other_clock = votes.size() >= 2;
  const bool keeps_estimate = confirmed_offset && !has_other_clock && !attribution_.IsOnlyNode() &&
                              !IsBugInjected("expiry_uses_issue_time");
  wall_offset_ = keeps_estimate ? *confirmed_offset : break_tie(medians);
  const auto agrees = [this](Duration offset) {
    return abs(offset - wall_offset_) <= kMaxClockSkew;
  };
  is_confirmed_ =
      (confirmed_offset && agrees(*confirmed_offset)) || std::ranges::count_if(votes, agrees) >= 2;
  is_tied_ = clocks_disagree && !is_confirmed_;
  const bool has_enough_clocks = has_other_clock || LeadsWithoutOtherClocks();
  has_wall_time_ |= is_confirmed_ || has_enough_clocks || IsBugInjected("expiry_uses_issue_time");
  // The nodes of one host must not make their clock the evidence for a later tie.
  if (has_enough_clocks) {
    const int64_t time_us = (now.time_since_epoch() + std::min(medians.lower, wall_offset_)) / 1us;
    // On the last host, each step restarts all delays, so the error of a reading must cause none.
    const int64_t step_us = time_us - issue_time_us;
    if (step_us > kMaxClockSkew / 1us || (step_us > 0 && !attribution_.IsLastHost())) {
      AdvanceIssueTime(time_us);
    }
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

Duration ClockSynchronizer::ReadLocalOffset(TimePoint now) const {
  return Duration(loop_.GetWallTimeNs()) - now.time_since_epoch();
}

}  // namespace ridgeway
