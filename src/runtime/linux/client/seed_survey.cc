#include "runtime/linux/client/seed_survey.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>

#include "runtime/linux/net/referral.h"

namespace ridgeway {
namespace {

constexpr Duration kSurveyTimeout = 2s;

// After an answer, the other seeds get a few times as long as it took, and at least these times. A
// further answer cannot overturn a majority, but can still name a later incarnation.
constexpr int kWaitFactor = 3;
constexpr Duration kMinWaitWithMajority = 20ms;
constexpr Duration kMinWaitWithoutMajority = 200ms;

size_t CountVotes(const SeedAddresses& seeds, absl::FunctionRef<bool(const Address&)> is_counted) {
  size_t vote_count = 0;
  for (const std::vector<Address>& addresses : seeds) {
    std::array<size_t, 2> counts_by_family{};
    for (const Address& address : addresses) {
      if (is_counted(address)) ++counts_by_family[address.IsIpv4() ? 0 : 1];
    }
    vote_count += std::ranges::max(counts_by_family);
  }
  return vote_count;
}

size_t CountVotes(const SurveyResult& result, uint64_t cluster_id) {
  return CountVotes(result.seeds, [&](const Address& address) {
    const auto label = result.labels.find(address);
    return label != result.labels.end() && label->second.cluster_id == cluster_id;
  });
}

}  // namespace

bool SurveyResult::HasMajority(uint64_t cluster_id) const {
  const size_t seed_count = CountVotes(seeds, [](const Address&) { return true; }) +
                            std::ranges::count(seeds, std::vector<Address>());
  return cluster_id != ClusterLabel::kNoCluster && 2 * CountVotes(*this, cluster_id) > seed_count;
}

Result<uint64_t> SurveyResult::ChooseCluster() const {
  std::map<uint64_t, Address> leading_clusters;  // With one seed of each.
  size_t max_vote_count = 0;
  for (const auto& [node, label] : labels) {
    if (label.cluster_id == ClusterLabel::kNoCluster) continue;
    if (leading_clusters.contains(label.cluster_id)) continue;
    const size_t vote_count = CountVotes(*this, label.cluster_id);
    if (vote_count < max_vote_count) continue;
    if (std::exchange(max_vote_count, vote_count) < vote_count) leading_clusters.clear();
    leading_clusters.emplace(label.cluster_id, node);
  }
  if (leading_clusters.empty()) return ClusterLabel::kNoCluster;
  if (leading_clusters.size() == 1) return leading_clusters.begin()->first;
  std::vector<std::string> descriptions;
  descriptions.reserve(leading_clusters.size());
  for (const auto& [cluster_id, node] : leading_clusters) {
    descriptions.push_back(fmt::format("{:016x} at {}", cluster_id, node.ToString()));
  }
  return Status(ErrorCode::kUnavailable,
                fmt::format("the seeds belong to different clusters, and none has a majority: {}",
                            fmt::join(descriptions, ", ")));
}

ClusterLabel SurveyResult::GetLatestLabel(uint64_t cluster_id) const {
  ClusterLabel latest{.cluster_id = cluster_id};
  for (const auto& [node, label] : labels) {
    if (latest.Accepts(label)) latest = label;
  }
  return latest;
}

std::vector<Address> SurveyResult::FindNodes(const ClusterLabel& expected) const {
  std::vector<Address> nodes;
  for (const auto& [node, label] : labels) {
    if (expected.Accepts(label)) nodes.push_back(node);
  }
  return nodes;
}

SeedSurvey::SeedSurvey(LinuxEventLoop& loop, TicketFetcher& fetcher, SeedAddresses seeds,
                       std::span<const Address> other_nodes, Mode mode, Callback callback)
    : loop_(loop),
      fetcher_(fetcher),
      mode_(mode),
      callback_(std::move(callback)),
      result_{.seeds = std::move(seeds)},
      deadline_(started_at_ + kSurveyTimeout),
      timer_(loop) {
  const std::vector<Address> addresses = FlattenSeeds(result_.seeds);
  for (const Address& node : addresses) queries_.emplace_back(*this, node);
  for (const Address& node : other_nodes) {
    if (std::ranges::count(addresses, node) == 0) queries_.emplace_back(*this, node);
  }
  timer_.Start(kSurveyTimeout, [this] { Finish(); });
}

void SeedSurvey::Query::Connect() {
  dialer.emplace(survey.loop_, node, DialOptions(), [this](Descriptor connected, const auto&) {
    socket = std::move(connected);
    if (socket.IsOpen() &&
        send(socket.get(), kLabelQuery.data(), kLabelQuery.size(), MSG_NOSIGNAL) > 0 &&
        survey.loop_.Watch(socket.get(), EPOLLIN, this).ok()) {
      return;
    }
    survey.EndQuery(*this);
  });
}

void SeedSurvey::Query::OnReady(uint32_t /*events*/) {
  LabelReply reply;
  if (recv(socket.get(), &reply, sizeof(reply), 0) == sizeof(reply) && reply.query == kLabelQuery &&
      reply.label.cluster_id != ClusterLabel::kAnyCluster) {
    survey.result_.labels[node] = reply.label;
  } else {
    survey.AuthenticateNode(node);
  }
  survey.EndQuery(*this);
}

void SeedSurvey::EndQuery(Query& query) {
  queries_.remove_if([&query](const Query& other) { return &other == &query; });
  OnAnswer();
}

// No member of a cluster has the label that the request expects, so each answers with its own.
void SeedSurvey::AuthenticateNode(const Address& node) {
  ++handshake_count_;
  fetcher_.RequestTicket(
      node, {}, ClusterLabel(), this,
      guard_.Wrap([this](const Address& issuer, const IssuedTicket*, const ConnectionError& error) {
        --handshake_count_;
        if (error.kind == ConnectionError::Kind::kOtherCluster ||
            error.kind == ConnectionError::Kind::kAuthentication) {
          result_.labels[issuer] = error.node_label;
        }
        if (error.kind == ConnectionError::Kind::kAuthentication) {
          result_.unidentified_nodes.push_back(issuer);
        }
        OnAnswer();
      }));
}

void SeedSurvey::OnAnswer() {
  if (queries_.empty() && handshake_count_ == 0) return Finish();
  if (mode_ == Mode::kAllAnswers || has_checked_tie_ || result_.labels.empty()) return;
  const Result<uint64_t> cluster_id = result_.ChooseCluster();
  const Duration min_wait = cluster_id.ok() && result_.HasMajority(*cluster_id)
                                ? kMinWaitWithMajority
                                : kMinWaitWithoutMajority;
  const TimePoint now = loop_.Now();
  deadline_ = std::min(deadline_, now + std::max(kWaitFactor * (now - started_at_), min_wait));
  timer_.Start(std::max(deadline_ - now, Duration::zero()), [this] { Finish(); });
}

void SeedSurvey::Finish() {
  result_.has_silent_node |= !queries_.empty();
  for (const Query& query : queries_) {
    if (query.socket.IsOpen()) result_.unidentified_nodes.push_back(query.node);
  }
  queries_.clear();
  if (!result_.ChooseCluster().ok() && !std::exchange(has_checked_tie_, true)) {
    for (const auto& [node, label] : result_.labels) AuthenticateNode(node);
    return timer_.Start(kSurveyTimeout, [this] { Finish(); });
  }
  timer_.Cancel();
  fetcher_.CancelRequests(this);
  const SurveyResult result = std::move(result_);
  std::exchange(callback_, nullptr)(result);
}

}  // namespace ridgeway
