#include "client/calls/control_caller.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "client/flow/backoff.h"
#include "protocol/change_history.h"
#include "runtime/peer_certificate_errors.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxNodeCount = 4096;
constexpr size_t kTicketSourceCount = 3;

// A majority of the known nodes is final too. The nodes of one host share a certificate and a
// clock, and this many random nodes are not all on one host of three.
constexpr size_t kFinalRejectionCount = 16;

constexpr Duration kHedgeDelay = 10ms;
constexpr Duration kMinHedgeInterval = 5s;
constexpr Duration kPreferenceLifetime = 10ms;

constexpr Duration kAttemptTimeout = 2s;
// Each expiry multiplies this timeout for the whole client, so a slow cluster gets few copies.
constexpr Duration kMinFirstPhaseTimeout = 50ms;
constexpr int kFirstPhaseTimeoutFactor = 4;

// After this many failed attempts, all known nodes may have been replaced.
constexpr uint32_t kAttemptCountBeforeResolution = 4;

// Returns a duration between half and all of min(`initial` * 2^`exponent`,
// kMaxOutageProbeInterval).
Duration GenerateInterval(EventLoop& loop, Duration initial, uint32_t exponent) {
  const Duration limit =
      std::min(initial * (1 << std::min(exponent, 10U)), kMaxOutageProbeInterval);
  return limit / 2 + loop.GenerateDuration(limit / 2);
}

std::string EncodeStamp(const pb::ChangeStamp& stamp) {
  pb::ControlRequest request;
  *request.mutable_stamp() = stamp;
  return request.SerializeAsString();
}

// A node answers this request from its own memory.
std::string EncodeProbe() {
  pb::ControlRequest request;
  request.mutable_locate()->set_path("/");
  return request.SerializeAsString();
}

Duration GetFirstPhaseTimeout(Duration latency) {
  return std::clamp(kFirstPhaseTimeoutFactor * latency, kMinFirstPhaseTimeout, kAttemptTimeout);
}

}  // namespace

ControlCaller::ControlCaller(EventLoop& loop, ClientTransport& transport,
                             const CircuitBreakers& breakers, const Seeds& seeds,
                             ClientStatistics& statistics)
    : loop_(loop),
      transport_(transport),
      breakers_(breakers),
      statistics_(statistics),
      first_phase_timeout_(kMinFirstPhaseTimeout),
      next_request_id_(static_cast<uint32_t>(loop.GenerateRandom()) | 1),
      resolve_seeds_(seeds.resolve) {
  RIDGEWAY_CHECK(!seeds.addresses.empty());
  for (const Address& seed : seeds.addresses) AddSeed(seed);
}

void ControlCaller::AddSeed(const Address& seed) {
  if (!IsSeed(seed) && seeds_.size() < kMaxNodeCount) seeds_.push_back(seed);
  AddNode(seed);
}

void ControlCaller::AddNode(const Address& node) {
  silent_seeds_.erase(node);
  if (nodes_.size() == kMaxNodeCount || !known_nodes_.insert(node).second) return;
  nodes_.push_back(node);
  transport_.AddKnownNode(node);
}

void ControlCaller::OnClusterChosen(const ClusterChoice& choice) {
  if (choice.change != ClusterChoice::Change::kNone) {
    nodes_.clear();
    known_nodes_.clear();
    untried_seed_indexes_.clear();
    seeds_.clear();
    map_entry_ = {};
    preferred_index_ = 0;
    preference_expiry_ = {};
  }
  for (const Address& seed : choice.seeds) AddSeed(seed);
  silent_seeds_.clear();
  has_responsive_seed_ = !choice.responsive_seeds.empty();
  if (has_responsive_seed_) silent_seeds_.insert(choice.seeds.begin(), choice.seeds.end());
  for (const Address& seed : choice.responsive_seeds) silent_seeds_.erase(seed);
  for (auto& [request_id, request] : requests_) {
    request.node_index = ChooseNodeIndex({});
    request.rejecting_indexes.clear();
    request.refusal_count = 0;
    request.attempt_count = 0;
    request.is_in_flight = false;
    if (choice.change == ClusterChoice::Change::kSuccessor &&
        request.kind != pb::ControlRequest::kRouteQuery) {
      request.timer.Start(0s, [this, id = request_id] {
        CompleteRequest(id, Status(ErrorCode::kUnavailable, kClusterReplacedMessage));
      });
    } else if (loop_.Now() < request.deadline) {
      SendAttempt(request_id);
    }
  }
}

std::string ControlCaller::AddRefusedNode(const std::string& cause) const {
  std::string description = cause;
  for (const std::string& refusal : {last_certificate_error_, transport_.DescribeRefusedNode()}) {
    if (description.find(refusal) == std::string::npos) description += "; " + refusal;
  }
  return description;
}

size_t ControlCaller::ChooseNodeIndex(std::span<const Address> avoided_nodes) {
  size_t index = loop_.GenerateRandom() % nodes_.size();
  for (size_t step = 0; step < nodes_.size(); ++step, index = (index + 1) % nodes_.size()) {
    if (std::ranges::count(avoided_nodes, nodes_[index]) == 0 &&
        !silent_seeds_.contains(nodes_[index]) &&
        !breakers_.IsSuspected(nodes_[index], loop_.Now())) {
      break;
    }
  }
  return index;
}

void ControlCaller::AvoidNodes(std::span<const Address> nodes) {
  preferred_index_ = ChooseNodeIndex(nodes);
  preference_expiry_ = loop_.Now() + kPreferenceLifetime;
}

void ControlCaller::SendRequest(const pb::ControlRequest& request, Duration timeout, Callback done,
                                AbandonmentFlag abandonment) {
  const uint64_t request_id = next_request_id_ += 2;  // Odd; see CallPool.
  PendingRequest& pending = requests_.try_emplace(request_id, loop_).first->second;
  pending.payload = request.SerializeAsString();
  pending.kind = request.kind_case();
  pending.awaits_stamp = GetChangeKind(request) != ChangeKind::kNone;
  if (!request.has_route_query() && !pending.payload.empty()) {
    pb::ChangeStamp stamp;  // The id also keeps a copy of any request from adding an event.
    stamp.set_id(loop_.GenerateRandom() | 1);
    pending.encoded_stamp = EncodeStamp(stamp);
  }
  // No call waits for a probe of the cluster, or for a query with a short timeout.
  pending.allows_hedge =
      !request.route_query().directory().empty() && timeout > kMaxOutageProbeInterval;
  pending.deadline = loop_.Now() + timeout;
  pending.done = std::move(done);
  pending.abandonment = std::move(abandonment);
  // A new client's second query goes to the node that answered its first, which is not paused.
  const bool has_preferred_node = loop_.Now() < preference_expiry_;
  pending.node_index = has_preferred_node ? preferred_index_ : ChooseNodeIndex({});
  pending.awaits_probe = !has_preferred_node && !pending.awaits_stamp &&
                         !request.has_route_query() && nodes_.size() > 1;
  if (request.has_route_query() && std::exchange(asks_seeds_, false)) {
    pending.takes_history_of_seed = true;
    const auto seed = std::ranges::find(nodes_, seeds_[next_seed_index_++ % seeds_.size()]);
    if (seed != nodes_.end()) pending.node_index = seed - nodes_.begin();
  }
  SendAttempt(request_id);
}

void ControlCaller::RetryAtNextNode(uint64_t request_id) {
  PendingRequest& request = requests_.at(request_id);
  if (request.attempt_count >= kAttemptCountBeforeResolution) {
    request.takes_history_of_seed = true;
    if (resolve_seeds_) AddSeeds(resolve_seeds_());
  }
  if (request.allows_hedge) next_hedge_at_ = loop_.Now() + kMinHedgeInterval;
  // Neighbours in the list tend to be replicas of one shard, which may all be down.
  constexpr size_t kPrimeStride = 4099;
  static_assert(kPrimeStride > kMaxNodeCount);
  // A silent seed may have returned, and be the only node left. So every second retry goes to one,
  // and both groups are tried in rotation.
  const bool tries_silent_seed = !silent_seeds_.empty() && request.attempt_count % 2 == 0;
  if (silent_seeds_.contains(nodes_[request.node_index]) != tries_silent_seed) {
    std::swap(request.node_index, request.other_group_index);
  }
  for (size_t step = 0; step < nodes_.size(); ++step) {
    request.node_index = (request.node_index + kPrimeStride) % nodes_.size();
    if (silent_seeds_.contains(nodes_[request.node_index]) == tries_silent_seed) break;
  }
  if (!untried_seed_indexes_.empty()) {
    request.node_index = untried_seed_indexes_.back();
    untried_seed_indexes_.pop_back();
  }
  SendAttempt(request_id);
}

// The new request id keeps a late reply of the previous phase from counting for this one.
void ControlCaller::StartNextPhase(uint64_t request_id) {
  auto entry = requests_.extract(request_id);
  entry.key() = next_request_id_ += 2;
  PendingRequest& request = requests_.insert(std::move(entry)).position->second;
  request.node_index = preferred_index_;
  if (loop_.Now() >= request.deadline) return ScheduleAttempt(next_request_id_, 0s);
  SendAttempt(next_request_id_);
}

void ControlCaller::AddSeeds(const std::vector<Address>& addresses) {
  size_t index = nodes_.size();
  for (const Address& address : addresses) AddSeed(address);
  for (; index < nodes_.size(); ++index) untried_seed_indexes_.push_back(index);
}

void ControlCaller::SendAttempt(uint64_t request_id) {
  PendingRequest& request = requests_.at(request_id);
  if (IsAbandoned(request.abandonment)) {
    request.is_in_flight = false;
    return request.timer.Start(Duration::zero(), [this, request_id] {
      CompleteRequest(request_id,
                      Status(ErrorCode::kOutcomeUnknown, std::string(kAbandonmentCause)));
    });
  }
  const auto remaining =
      std::chrono::ceil<std::chrono::milliseconds>(request.deadline - loop_.Now());
  const std::string payload =
      request.awaits_probe ? EncodeProbe() : request.payload + request.encoded_stamp;
  std::string frame;
  if (!request.takes_history_of_seed || !IsSeed(nodes_[request.node_index]))
    AppendFramePrefix(map_entry_, frame);
  request.has_required_entry = !frame.empty();
  AppendRequest(
      {.operation = Operation::kControl,
       .request_id = request_id,
       .timeout_ms = static_cast<uint32_t>(std::clamp<int64_t>(remaining.count(), 1, UINT32_MAX)),
       .path = "/",
       .payload = payload},
      frame);
  const bool is_route_query = request.kind == pb::ControlRequest::kRouteQuery;
  if (is_route_query) ++statistics_.route_query_count;
  if (is_route_query && request.attempt_count == 0 && preference_expiry_ == TimePoint()) {
    // At random: the replicas of a shard, which may all be paused, lie at a fixed stride.
    std::vector<Address> sources{nodes_[request.node_index]};
    while (!has_responsive_seed_ && sources.size() < std::min(kTicketSourceCount, nodes_.size())) {
      const Address& node = nodes_[loop_.GenerateRandom() % nodes_.size()];
      if (std::ranges::count(sources, node) == 0) sources.push_back(node);
    }
    transport_.SetTicketSources(sources);
  }
  transport_.Send(
      nodes_[request.node_index], kNodeService, frame,
      is_route_query ? ClientTransport::Delivery::kDatagram : ClientTransport::Delivery::kStream);
  request.is_in_flight = true;
  request.sent_at = loop_.Now();
  ScheduleAttempt(request_id, CanHedge(request) ? kHedgeDelay : GetAttemptTimeout(request));
  ++request.attempt_count;
}

// The first node is random, and may be paused. While a frame waits for a handshake, a hedge would
// only add another.
bool ControlCaller::CanHedge(const PendingRequest& request) const {
  return request.allows_hedge && request.attempt_count == 0 && loop_.Now() >= next_hedge_at_ &&
         transport_.CanSendDatagrams();
}

// A paused node keeps its connections open, so even a request over TCP needs a timeout.
Duration ControlCaller::GetAttemptTimeout(const PendingRequest& request) {
  if (request.IsInFirstPhase()) return nodes_.size() > 1 ? first_phase_timeout_ : kAttemptTimeout;
  switch (request.kind) {
    case pb::ControlRequest::kRouteQuery:
      return GenerateInterval(loop_, 200ms, request.attempt_count);
    case pb::ControlRequest::kRelay:
    case pb::ControlRequest::kMigrate:
    case pb::ControlRequest::kSplit:
    case pb::ControlRequest::kMerge:
      return 10s;
    default:
      return kAttemptTimeout;
  }
}

void ControlCaller::ScheduleAttempt(uint64_t request_id, Duration delay) {
  PendingRequest& request = requests_.at(request_id);
  const Duration remaining = std::max(request.deadline - loop_.Now(), Duration::zero());
  request.timer.Start(std::min(delay, remaining), [this, request_id] {
    const PendingRequest& request = requests_.at(request_id);
    if (request.is_in_flight) {
      last_failure_ = fmt::format("node {} did not reply", nodes_[request.node_index].ToString());
      if (request.IsInFirstPhase()) {
        first_phase_timeout_ = GetFirstPhaseTimeout(loop_.Now() - request.sent_at);
      }
    }
    if (loop_.Now() < request.deadline) return RetryAtNextNode(request_id);
    CompleteRequest(request_id,
                    Status(ErrorCode::kUnavailable, AddRefusedNode("timed out: " + last_failure_)));
  });
}

// The first few failures are retried almost at once: a node that is down says nothing of the next.
void ControlCaller::BackOff(uint64_t request_id) {
  PendingRequest& request = requests_.at(request_id);
  request.is_in_flight = false;
  ScheduleAttempt(request_id, GenerateInterval(loop_, 1ms, request.attempt_count));
}

void ControlCaller::PreferNode(const Address& node) {
  silent_seeds_.erase(node);
  if (const auto responder = std::ranges::find(nodes_, node); responder != nodes_.end()) {
    preferred_index_ = responder - nodes_.begin();
    preference_expiry_ = loop_.Now() + kPreferenceLifetime;
  }
}

// The transport sends a new client's first query to a node that a seed has only referred to.
bool ControlCaller::AcceptHistory(const PendingRequest& request, const Address& node,
                                  pb::RouteUpdate& update) {
  const bool is_seed = IsSeed(node);
  if (update.has_map_conflict() && !request.has_required_entry && !is_seed) return false;
  update.clear_has_map_conflict();
  has_taken_history_of_seed_ = request.takes_history_of_seed && is_seed;
  if (has_taken_history_of_seed_) map_entry_ = {};
  AdvanceMapEntry(update);
  return true;
}

bool ControlCaller::AdvanceMapEntry(const pb::RouteUpdate& update) {
  const RequiredEntry entry{update.map_term(), update.map_version()};
  if (entry < map_entry_) return false;
  map_entry_ = entry;
  return true;
}

void ControlCaller::OnReply(const Address& node, const Reply& reply) {
  const auto position = requests_.find(reply.request_id);
  if (position == requests_.end()) return;
  const bool is_answered = reply.disposition == Disposition::kAnswered;
  PendingRequest& request = position->second;
  const bool is_last_attempt = request.is_in_flight && nodes_[request.node_index] == node;
  if (is_last_attempt && request.IsInFirstPhase()) {
    first_phase_timeout_ = GetFirstPhaseTimeout(loop_.Now() - request.sent_at);
  }
  if (is_answered && std::exchange(request.awaits_probe, false)) {
    PreferNode(node);
    return StartNextPhase(reply.request_id);
  }
  if (!is_answered || reply.error == ErrorCode::kUnavailable) {
    last_failure_ = fmt::format("node {}: {}", node.ToString(),
                                is_answered ? reply.payload : "the request was shed");
    if (is_last_attempt) BackOff(reply.request_id);
    return;
  }
  last_failure_.clear();
  last_certificate_error_.clear();
  PreferNode(node);
  if (reply.error != ErrorCode::kOk) {
    return CompleteRequest(reply.request_id, Status(reply.error, std::string(reply.payload)));
  }
  pb::ControlReply message;
  if (!message.ParseFromArray(reply.payload.data(), static_cast<int>(reply.payload.size()))) {
    return CompleteRequest(reply.request_id,
                           Status(ErrorCode::kCorruption,
                                  fmt::format("node {} sent a malformed reply", node.ToString())));
  }
  if (message.has_routes() && !AcceptHistory(request, node, *message.mutable_routes())) {
    last_failure_ = fmt::format("node {} is no seed, and may be part of a fork", node.ToString());
    preference_expiry_ = loop_.Now();
    return BackOff(reply.request_id);
  }
  if (message.has_stamp()) {
    request.encoded_stamp = EncodeStamp(message.stamp());
    request.awaits_stamp = message.stamp().sequence() == 0;
    return StartNextPhase(reply.request_id);
  }
  CompleteRequest(reply.request_id, std::move(message));
  has_taken_history_of_seed_ = false;
}

void ControlCaller::OnUnreachable(const Address& node) {
  for (const auto& [request_id, request] : requests_) {
    if (!request.is_in_flight || nodes_[request.node_index] != node) continue;
    last_failure_ = fmt::format("node {} is unreachable", node.ToString());
    BackOff(request_id);
  }
}

bool ControlCaller::RecordRejection(const Address& node, const Status& error) {
  last_failure_ = error.message();
  const bool is_peer_error = IsPeerCertificateError(error);
  if (is_peer_error) last_certificate_error_ = error.message();
  for (auto& [request_id, request] : requests_) {
    if (!request.is_in_flight || nodes_[request.node_index] != node) continue;
    if (request.rejecting_indexes.insert(request.node_index).second && !is_peer_error)
      ++request.refusal_count;
    if (request.rejecting_indexes.size() == nodes_.size() ||
        request.refusal_count >= std::min(nodes_.size() / 2 + 1, kFinalRejectionCount)) {
      return true;
    }
    while (request.rejecting_indexes.contains(request.node_index)) {
      request.node_index = loop_.GenerateRandom() % nodes_.size();
    }
    --request.attempt_count;  // A rejection is no reason to back off.
    SendAttempt(request_id);
  }
  return false;
}

void ControlCaller::FailRequests(const Status& error) {
  const uint64_t last_request_id = next_request_id_;  // Callbacks may send new requests.
  while (!requests_.empty() && requests_.begin()->first <= last_request_id) {
    CompleteRequest(requests_.begin()->first, error);
  }
}

bool ControlCaller::FailAbandonedRequests() {
  bool has_abandoned_request = false;
  for (const auto& [request_id, request] : requests_) {
    if (!IsAbandoned(request.abandonment)) continue;
    has_abandoned_request = true;
    SendAttempt(request_id);  // Fails instead of sending.
  }
  return has_abandoned_request;
}

bool ControlCaller::IsRequestActive(uint64_t request_id) const {
  const auto position = requests_.find(request_id);
  return position != requests_.end() && !IsAbandoned(position->second.abandonment);
}

void ControlCaller::CompleteRequest(uint64_t request_id, Result<pb::ControlReply> result) {
  Callback done = std::move(requests_.at(request_id).done);
  const OperationScope scope(requests_.at(request_id).abandonment);
  requests_.erase(request_id);
  done(std::move(result));
}

}  // namespace ridgeway
