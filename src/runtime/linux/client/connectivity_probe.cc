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
  if (step_ != Step::kIdle || resources_.loop.Now() < next_probe_time_) return;
  step_ = Step::kConnect;
  node_ = node;
  old_ticket_ = ticket;
  has_reply_ = false;
  timer_.Start(resources_.loop.GenerateDuration(unresponsive_timeout_), [this] { Connect(); });
}

bool ConnectivityProbe::CheckUdpBlocked(const Address& node) {
  if (is_udp_blocked_ && step_ == Step::kIdle && resources_.loop.Now() >= next_probe_time_) {
    node_ = node;
    FetchTicket();
  }
  return is_udp_blocked_;
}

void ConnectivityProbe::Connect() {
  if (has_reply_) return Finish();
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
  if (has_reply_) {
    is_udp_blocked_ = false;
    Finish();
  } else if (remaining_count > 0) {
    channel_->Send(node_, DatagramType::kPing, kNodeService, {});
    timer_.Start(kPingInterval, [this, remaining_count] { SendPing(remaining_count - 1); });
  } else if (step_ == Step::kPingWithOldTicket) {
    FetchTicket();
  } else {
    is_udp_blocked_ = true;
    Finish();
  }
}

void ConnectivityProbe::FetchTicket() {
  step_ = Step::kFetch;
  channel_.reset();
  fetcher_.RequestTicket(
      node_, {}, this,
      guard_.Wrap([this](const Address&, const IssuedTicket* ticket, const ConnectionError& error) {
        if (ticket != nullptr) return StartPings(Step::kPingWithNewTicket, *ticket);
        // Each transport then fetches for itself, and reports the rejection to its handler.
        if (error.kind == ConnectionError::Kind::kAuthentication) ++ticket_generation_;
        Finish();
      }));
}

void ConnectivityProbe::OnReply(const Address& /*node*/, DatagramType /*type*/,
                                std::string_view /*payload*/) {
  if (channel_->GetTicket().ticket.key_id != old_ticket_.ticket.key_id) ++ticket_generation_;
  is_udp_blocked_ = false;
  Finish();
}

// A firewall may refuse datagrams too, so a refusal counts as silence.
void ConnectivityProbe::OnRefused(const Address& /*node*/) {}

void ConnectivityProbe::Finish() {
  step_ = Step::kIdle;
  channel_.reset();
  dialer_.reset();
  timer_.Cancel();
  const Duration pause = is_udp_blocked_ ? udp_retry_interval_ : unresponsive_timeout_;
  next_probe_time_ = resources_.loop.Now() + pause + resources_.loop.GenerateDuration(pause);
}

}  // namespace ridgeway
