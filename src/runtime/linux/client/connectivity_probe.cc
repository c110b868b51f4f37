#include "runtime/linux/client/connectivity_probe.h"

namespace ridgeway {
namespace {

constexpr int kPingCount = 4;
constexpr Duration kPingInterval = 100ms;

// Shorter than TCP's first SYN retransmission, so no connect spans the end of an outage.
constexpr DialOptions kDialOptions{.timeout = 900ms};

}  // namespace

ConnectivityProbe::ConnectivityProbe(DatagramChannel::Resources& resources, TicketFetcher& fetcher,
                                     const ClientNetworkOptions& options)
    : resources_(resources),
      fetcher_(fetcher),
      unresponsive_timeout_(options.unresponsive_timeout),
      udp_retry_interval_(options.udp_retry_interval),
      timer_(resources.loop) {}

void ConnectivityProbe::ReportUnresponsive(const Address& node, const IssuedTicket& ticket) {
  const bool is_busy = step_ != Step::kIdle && step_ != Step::kPingWhileBlocked;
  if (is_busy || resources_.loop.Now() < next_probe_time_ || CheckUdpBlocked(node)) return;
  channel_.reset();
  StartTest(node);
  step_ = Step::kConnect;
  old_ticket_ = ticket;
  timer_.Start(resources_.loop.GenerateDuration(unresponsive_timeout_), [this] { Connect(); });
}

bool ConnectivityProbe::CheckUdpBlocked(const Address& node) {
  if (!IsUdpBlocked(node)) return false;
  const TimePoint test_at = all_blocked_until_ ? *all_blocked_until_ : blocked_nodes_.at(node);
  if (step_ == Step::kIdle && resources_.loop.Now() >= std::max(test_at, next_probe_time_)) {
    StartTest(node);
    FetchTicket();
  } else if (step_ == Step::kIdle && resources_.loop.Now() >= next_ping_time_) {
    StartTest(node);
    StartPings(Step::kPingWhileBlocked, old_ticket_);
  }
  return true;
}

void ConnectivityProbe::RefuteEvidence(const Address& node, const IssuedTicket& ticket) {
  all_blocked_until_.reset();
  blocked_nodes_.erase(node);
  // A reply under another key leaves open whether the tested ticket is obsolete.
  if (step_ == Step::kIdle || ticket.ticket.key_id != old_ticket_.ticket.key_id) return;
  if (node == node_) return Finish();
  has_other_reply_ = true;
}

void ConnectivityProbe::StartTest(const Address& node) {
  node_ = node;
  // A repeated test of one blocked node is no evidence about the others.
  has_other_reply_ = !all_blocked_until_ && blocked_nodes_.contains(node);
}

void ConnectivityProbe::Connect() {
  dialer_.emplace(resources_.loop, node_, kDialOptions,
                  [this](Descriptor socket, const ConnectionError& /*error*/) {
                    if (!socket.IsOpen()) return Finish();
                    StartPings(Step::kPingWithOldTicket, old_ticket_);
                  });
}

void ConnectivityProbe::StartPings(Step step, const IssuedTicket& ticket) {
  step_ = step;
  DatagramChannel::Handler& handler = *this;
  channel_ = std::make_unique<DatagramChannel>(resources_, handler);
  channel_->SetTicket(ticket);
  SendPing(kPingCount);
}

void ConnectivityProbe::SendPing(int remaining_count) {
  if (remaining_count > 0) {
    channel_->Send(node_, DatagramType::kPing, kNodeService, {});
    timer_.Start(kPingInterval, [this, remaining_count] { SendPing(remaining_count - 1); });
  } else if (step_ == Step::kPingWithOldTicket) {
    FetchTicket();
  } else if (step_ == Step::kPingWhileBlocked) {
    StopTest();
  } else {
    RecordResult(/*is_blocked=*/true);
  }
}

void ConnectivityProbe::FetchTicket() {
  step_ = Step::kFetch;
  channel_.reset();
  fetcher_.RequestTicket(
      node_, {}, old_ticket_.cluster, this,
      guard_.Wrap([this](const Address&, const IssuedTicket* ticket, const ConnectionError& error) {
        if (step_ != Step::kFetch) return;  // An earlier callback of the fetch has ended the test.
        if (ticket != nullptr) return StartPings(Step::kPingWithNewTicket, *ticket);
        // Each transport then fetches for itself, and reports the rejection to its handler.
        if (error.kind == ConnectionError::Kind::kAuthentication) ++ticket_generation_;
        Finish();
      }));
}

void ConnectivityProbe::OnReply(const Address& /*node*/, DatagramType /*type*/,
                                std::string_view /*payload*/) {
  if (channel_->GetTicket().ticket.key_id != old_ticket_.ticket.key_id) ++ticket_generation_;
  RecordResult(/*is_blocked=*/false);
}

// A firewall may refuse datagrams too, so a refusal counts as no response.
void ConnectivityProbe::OnRefused(const Address& /*node*/) {}

void ConnectivityProbe::RecordResult(bool is_blocked) {
  all_blocked_until_.reset();
  blocked_nodes_.erase(node_);
  if (is_blocked) {
    const TimePoint test_at = resources_.loop.Now() + udp_retry_interval_ +
                              resources_.loop.GenerateDuration(udp_retry_interval_);
    blocked_nodes_[node_] = test_at;
    if (!has_other_reply_) all_blocked_until_ = test_at;
  }
  Finish();
}

void ConnectivityProbe::Reset() {
  all_blocked_until_.reset();
  blocked_nodes_.clear();
  Finish();
}

void ConnectivityProbe::Finish() {
  StopTest();
  next_probe_time_ = next_ping_time_;
}

void ConnectivityProbe::StopTest() {
  if (std::exchange(step_, Step::kIdle) == Step::kFetch) fetcher_.CancelRequests(this);
  channel_.reset();
  dialer_.reset();
  timer_.Cancel();
  next_ping_time_ = resources_.loop.Now() + unresponsive_timeout_ +
                    resources_.loop.GenerateDuration(unresponsive_timeout_);
}

}  // namespace ridgeway
