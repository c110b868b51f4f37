#include "runtime/linux/client/client_network.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/prefetch.h"
#include "runtime/linux/client/client_streams.h"
#include "runtime/linux/client/cluster_binding.h"
#include "runtime/linux/client/connectivity_probe.h"
#include "runtime/linux/client/credential_renewer.h"
#include "runtime/linux/client/shared_ticket.h"
#include "runtime/linux/net/stream_message.h"
#include "runtime/security/identity.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxHeldFrameCount = 256;
constexpr Duration kMaxHoldTime = 2s;

// While a fetch is unanswered, a frame starts another after this time, which doubles. The node may
// be paused; if it is only busy, the other fetches are abandoned before they cost much.
constexpr Duration kMinFetchInterval = 10ms;
constexpr Duration kMaxFetchInterval = 3s;
// No frame waits for a renewal, and the clients of a job renew at about the same time.
constexpr Duration kMaxRenewalInterval = 3s;

// While another client of the host fetches a ticket, the host's cache is polled, at intervals that
// grow with the wait. After kMaxLockHoldTime, one more client fetches; after kMaxSharedFetchWait,
// all.
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxLockHoldTime = 500ms;
constexpr Duration kMaxSharedFetchWait = 5s;

// Far below the usage limits of AES-GCM, even if each request gets a reply of the maximum size.
constexpr uint32_t kMaxDatagramsPerTicket = 1 << 24;

// One lost datagram of an otherwise idle client does not make a node unresponsive.
constexpr uint32_t kMinUnansweredDatagramCount = 3;

// A node drops the datagrams of a ticket whose key it does not know. So a ticket from the host's
// cache is replaced if its first datagram has had no reply for this long.
constexpr Duration kSharedTicketTimeout = 100ms;

// An error message names a node that was refused at most this long ago.
constexpr Duration kMaxRefusalAge = 30s;

struct SharedState {
  SharedState(LinuxEventLoop& event_loop, TlsContext tls_context,
              const ClientNetworkOptions& options)
      : loop(event_loop),
        context(std::move(tls_context)),
        force_tcp(options.force_tcp),
        unresponsive_timeout(options.unresponsive_timeout),
        resources(loop),
        fetcher(loop, context, options.tickets_per_handshake),
        probe(resources, fetcher, options),
        survey(loop, fetcher, options.seeds),
        initial_identity(options.credentials.identity) {
    if (options.credential_file == nullptr) return;
    renewer = std::make_unique<CredentialRenewer>(loop, context, options.credentials,
                                                  options.credential_file, options.open_host_cache);
  }

  const Identity& GetIdentity() const {
    return renewer ? renewer->credentials().identity : initial_identity;
  }

  // Changes when all earlier tickets must be replaced. A revoked node can derive their session
  // keys.
  uint32_t GetTicketGeneration() const {
    return probe.GetTicketGeneration() + context.verifier().GetRevokedCount();
  }

  LinuxEventLoop& loop;
  TlsContext context;
  std::unique_ptr<CredentialRenewer> renewer;  // May be null.
  const bool force_tcp;
  const Duration unresponsive_timeout;
  DatagramChannel::Resources resources;
  TicketFetcher fetcher;
  ConnectivityProbe probe;
  SharedSurvey survey;
  const Identity initial_identity;
};

class LinuxClientTransport final : public ClientTransport,
                                   private DatagramChannel::Handler,
                                   private ClientStreams::Handler,
                                   private ClusterBinding::Handler {
 public:
  LinuxClientTransport(SharedState& shared, std::shared_ptr<HostCache> host_cache)
      : shared_(shared),
        channel_(shared.resources, *this),
        binding_(shared.survey, host_cache.get(), *this),
        streams_(shared.loop, shared.context, binding_.label(), *this),
        host_cache_(std::move(host_cache)) {}

  HostCache* GetHostCache() override { return binding_.GetClusterCache(); }

  void SetHandler(ClientTransport::Handler* handler) override { handler_ = handler; }

  void SetTicketSources(const std::vector<Address>& nodes) override { ticket_sources_ = nodes; }

  void ReportUnresponsive(const Address& node) override {
    if (ticket_expiry_ != TimePoint()) shared_.probe.ReportUnresponsive(node, channel_.GetTicket());
  }

  ClusterLabel GetConfirmedLabel() const override { return binding_.GetConfirmedLabel(); }

  void InheritCluster(const ClusterLabel& label, bool is_final) override {
    binding_.InheritCluster(label, is_final);
  }

  void AddKnownNode(const Address& node) override { binding_.AddKnownNode(node); }

  std::vector<Address> DropUnsentFrames(FramePredicate is_dropped) override {
    std::erase_if(held_frames_, [&](const HeldFrame& held) { return is_dropped(held.frame); });
    return streams_.DropUnsentFrames(is_dropped);
  }

  bool CanSendDatagrams() const override {
    return !shared_.force_tcp && HasTicket(shared_.loop.Now());
  }

  TimePoint GetLastUseOfFormerCredentials() const override { return former_credentials_used_at_; }

  std::string DescribeRefusedNode() const override {
    if (!rejecting_nodes_.empty()) {
      return fmt::format(
          "node {} has rejected the credentials, and the check of {} for new ones has not finished",
          rejecting_nodes_.front().ToString(), QuoteText(shared_.renewer->GetFilePath()));
    }
    return shared_.loop.Now() < refusal_time_ + kMaxRefusalAge ? refusal_ : std::string();
  }

  void PrefetchState() const override {
    const auto* const end = reinterpret_cast<const char*>(&binding_.label());
    PrefetchBytes(this, end - reinterpret_cast<const char*>(this));
  }

  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery delivery) override {
    if (shared_.renewer) {
      shared_.renewer->OnSend(node, shared_.loop.Now());
      AdoptRenewedCredentials();
    }
    if (!binding_.CheckChosen()) return HoldFrame(node, destination, frame, delivery);
    if (TrySendOnStream(node, destination, frame, delivery)) return;
    const TimePoint now = shared_.loop.Now();
    if (!HasTicket(now) || datagram_count_ >= kMaxDatagramsPerTicket ||
        IsSharedTicketSuspect(now)) {
      FetchTicket(node, now);
    } else if (now >= renewal_time_) {
      renewal_time_ = now + std::min(kMaxRenewalInterval, (ticket_expiry_ - now) / 4);
      FetchTicket(node, now);
    }
    if (HasTicket(now)) SendDatagram(node, destination, frame, now);
    if (!HasTicket(now) || IsSharedTicketSuspect(now)) {
      HoldFrame(node, destination, frame, delivery);
    }
  }

 private:
  struct HeldFrame {
    Address node;
    GroupId destination;
    std::string frame;
    Delivery delivery;
    TimePoint time;
  };

  void HoldFrame(const Address& node, GroupId destination, std::string_view frame,
                 Delivery delivery) {
    if (held_frames_.size() == kMaxHeldFrameCount) held_frames_.erase(held_frames_.begin());
    held_frames_.push_back({node, destination, std::string(frame), delivery, shared_.loop.Now()});
  }

  void OnClusterChosen(const Result<ClusterChoice>& choice) override {
    const std::vector<HeldFrame> frames = std::exchange(held_frames_, {});
    if (!binding_.label().Accepts(channel_.GetTicket().cluster)) DiscardTicket();
    has_loaded_shared_state_ = false;
    if (choice.ok() && choice->change != ClusterChoice::Change::kNone) {
      streams_.CloseConnections();
      shared_.probe.Reset();
      refusal_.clear();
    } else if (choice.ok()) {
      for (const HeldFrame& held : frames) {
        if (held.destination != kNodeService && shared_.loop.Now() - held.time < kMaxHoldTime) {
          Send(held.node, held.destination, held.frame, held.delivery);
        }
      }
    }
    if (handler_ != nullptr) handler_->OnClusterChosen(choice);
  }

  std::vector<Address> GetKnownNodes() const override {
    return handler_ != nullptr ? handler_->GetKnownNodes() : std::vector<Address>();
  }

  void OnNodeLabel(const ClusterLabel& label) override {
    AdoptLabel(label);
    binding_.OnReply();
  }

  void AdoptLabel(const ClusterLabel& label) {
    if (binding_.AdoptLabel(label) && ticket_expiry_ != TimePoint()) DiscardTicket();
  }

  // Replies under the ticket are no longer accepted either.
  void DiscardTicket() {
    channel_.DiscardSessionKey();
    ticket_expiry_ = {};
    EndFetches();
  }

  void EndFetches() {
    ++ticket_count_;
    if (std::exchange(fetch_count_, 0) > 0) shared_.fetcher.CancelRequests(this);
    fetch_interval_ = kMinFetchInterval;
    next_fetch_time_ = {};
    fetch_lock_.reset();
    poll_timer_.Cancel();
    waiting_since_ = TimePoint::max();
  }

  // The ticket stays in use until the next one arrives, so no frame waits.
  void AdoptRenewedCredentials() {
    const uint32_t generation = shared_.context.credential_generation();
    if (std::exchange(credential_generation_, generation) == generation) return;
    former_credentials_used_at_ = shared_.loop.Now();
    has_former_ticket_ = true;
    renewal_time_ = next_fetch_time_ = {};
    if (is_ticket_untested_) held_frames_.clear();  // They are copies of sent frames.
    if (host_cache_ == nullptr) return;
    fetch_lock_.reset();
    host_cache_ = shared_.renewer->OpenHostCache();
    binding_.SetHostCache(*host_cache_);
  }

  void RecordOtherCluster(const Address& node, const ConnectionError& error) {
    if (error.kind != ConnectionError::Kind::kOtherCluster ||
        binding_.label().Accepts(error.node_label)) {
      return;
    }
    binding_.OnOtherCluster(error.node_label);
    if (binding_.label().cluster_id == ClusterLabel::kNoCluster) return;
    refusal_ = "node " + node.ToString() + " " + error.message;
    refusal_time_ = shared_.loop.Now();
  }

  bool IsSharedTicketSuspect(TimePoint now) const {
    return is_ticket_untested_ && unanswered_count_ > 0 &&
           now - unresponsive_since_ >= kSharedTicketTimeout;
  }

  // Returns false if the frame must go in a datagram.
  //
  // All clients lose UDP together, and their handshakes can take the nodes far longer than the
  // outage. So a frame that waits for one is also sent as a datagram, whose reply cancels it.
  bool TrySendOnStream(const Address& node, GroupId destination, std::string_view frame,
                       Delivery delivery) {
    const bool needs_stream =
        delivery == Delivery::kStream || frame.size() > kMaxDatagramFrameBytes || shared_.force_tcp;
    if (!needs_stream && !shared_.probe.CheckUdpBlocked(node)) {
      // A ping may have been answered while the nodes drop the requests as stale.
      if (has_fallback_handshakes_) CancelFallbackHandshakes();
      return false;
    }
    LoadSharedStateOnce();
    if (needs_stream) {
      streams_.SendFrame(node, destination, frame);
    } else if (!streams_.SendFallbackFrame(node, destination, frame)) {
      has_fallback_handshakes_ = true;
      const TimePoint now = shared_.loop.Now();
      if (HasTicket(now)) SendDatagram(node, destination, frame, now);
    }
    return true;
  }

  void CancelFallbackHandshakes() {
    has_fallback_handshakes_ = false;
    streams_.CancelFallbackHandshakes([this](const Address& node) {
      const bool is_needed = shared_.probe.IsUdpBlocked(node);
      has_fallback_handshakes_ |= is_needed;
      return is_needed;
    });
  }

  bool HasTicket(TimePoint now) const {
    return now < ticket_expiry_ && ticket_generation_ == shared_.GetTicketGeneration();
  }

  void SendDatagram(const Address& node, GroupId destination, std::string_view frame,
                    TimePoint now) {
    channel_.Send(node, DatagramType::kRequestFrame, destination, frame);
    ++datagram_count_;
    if (has_former_ticket_) former_credentials_used_at_ = now;
    if (unanswered_count_++ == 0) unresponsive_since_ = now;
    if (unanswered_count_ >= kMinUnansweredDatagramCount &&
        now - unresponsive_since_ >= shared_.unresponsive_timeout) {
      shared_.probe.ReportUnresponsive(node, channel_.GetTicket());
      // A node of another cluster drops the datagrams, so only the probe's handshake reveals it.
      RecordOtherCluster(shared_.fetcher.rejecting_node(), shared_.fetcher.last_rejection());
    }
  }

  void FetchTicket(const Address& node, TimePoint now) {
    AdoptRenewedCredentials();
    if (now < next_fetch_time_ || (fetch_count_ > 0 && shared_.fetcher.IsSaturated())) return;
    if (host_cache_ && TryHostCache(node, now)) return;
    ++fetch_count_;
    next_fetch_time_ = now + fetch_interval_ + shared_.loop.GenerateDuration(fetch_interval_);
    fetch_interval_ = std::min(2 * fetch_interval_, kMaxFetchInterval);
    shared_.fetcher.RequestTicket(
        node, std::exchange(ticket_sources_, {}), binding_.label(), this,
        guard_.Wrap([this, replaced_count = ticket_count_](const Address& issuer,
                                                           const IssuedTicket* ticket,
                                                           const ConnectionError& error) {
          if (replaced_count != ticket_count_) return;  // A concurrent fetch was faster.
          --fetch_count_;
          AdoptRenewedCredentials();
          if (ticket == nullptr) return OnFetchFailed(issuer, error);
          if (!binding_.label().Accepts(ticket->cluster)) {
            return OnFetchFailed(issuer, MakeOtherClusterError(binding_.label(), ticket->cluster));
          }
          if (host_cache_) {
            StoreSharedTicket(*ticket, shared_.context.verifier(), *host_cache_);
          }
          InstallTicket(*ticket);
          binding_.OnReply();
          SendHeldFrames(issuer);
        }));
  }

  // Returns false if this client must make a handshake itself.
  bool TryHostCache(const Address& node, TimePoint now) {
    if (poll_timer_.IsRunning() || AdoptSharedTicket()) return true;
    if (fetch_lock_) return false;
    fetch_lock_ = host_cache_->TryLock(kMaxLockHoldTime);
    if (fetch_lock_) return AdoptSharedTicket();  // The previous holder may have just stored one.
    waiting_since_ = std::min(waiting_since_, now);
    if (now - waiting_since_ >= kMaxSharedFetchWait) return false;
    poll_timer_.Start(kMinPollInterval + (now - waiting_since_) / 8,
                      [this, node] { FetchTicket(node, shared_.loop.Now()); });
    return true;
  }

  // With the host's routes, the first connection may go to any node, before a ticket is needed.
  // The revoked nodes and the incarnation are stored with the ticket.
  void LoadSharedStateOnce() {
    if (!host_cache_ || std::exchange(has_loaded_shared_state_, true)) return;
    if (const auto ticket = LoadSharedTicket(*host_cache_, shared_.context.verifier())) {
      AdoptLabel(ticket->cluster);
    }
  }

  bool AdoptSharedTicket() {
    const std::optional<IssuedTicket> ticket =
        LoadSharedTicket(*host_cache_, shared_.context.verifier());
    if (!ticket || ticket->session_key == channel_.GetTicket().session_key ||
        !binding_.label().Accepts(ticket->cluster)) {
      return false;
    }
    InstallTicket(*ticket);
    is_ticket_untested_ = true;
    SendHeldFrames(std::nullopt);
    return true;
  }

  void InstallTicket(const IssuedTicket& ticket) {
    const TimePoint now = shared_.loop.Now();
    const Duration lifetime = ticket.lifetime_ms * 1ms;
    AdoptLabel(ticket.cluster);
    if (ticket_generation_ != shared_.GetTicketGeneration()) channel_.DiscardSessionKey();
    channel_.SetTicket(ticket);
    EndFetches();
    ticket_generation_ = shared_.GetTicketGeneration();
    ticket_expiry_ = now + lifetime;
    renewal_time_ = now + lifetime / 2 + shared_.loop.GenerateDuration(lifetime / 4);
    datagram_count_ = unanswered_count_ = 0;
    is_ticket_untested_ = has_former_ticket_ = false;
  }

  // The held frames for the node service are attempts of one query, which any node can answer. Only
  // the last is sent, to the node that has just proved responsive, if there is one.
  void SendHeldFrames(const std::optional<Address>& responsive_node) {
    if (!binding_.CheckChosen()) return;
    const TimePoint now = shared_.loop.Now();
    const std::vector<HeldFrame> frames = std::exchange(held_frames_, {});
    const HeldFrame* query = nullptr;
    for (const HeldFrame& held : frames) {
      if (now - held.time >= kMaxHoldTime) continue;
      if (TrySendOnStream(held.node, held.destination, held.frame, held.delivery)) continue;
      if (held.destination == kNodeService) {
        query = &held;
      } else {
        SendDatagram(held.node, held.destination, held.frame, now);
      }
    }
    if (query == nullptr) return;
    SendDatagram(responsive_node.value_or(query->node), kNodeService, query->frame, now);
  }

  void OnFetchFailed(const Address& issuer, const ConnectionError& error) {
    if (fetch_count_ == 0) fetch_lock_.reset();
    std::erase_if(held_frames_, [&issuer](const HeldFrame& held) { return held.node == issuer; });
    if (error.kind != ConnectionError::Kind::kOther) {
      // The failure was prompt, so another node can be tried at once.
      next_fetch_time_ = shared_.loop.Now();
      fetch_interval_ = kMinFetchInterval;
      if (!held_frames_.empty()) FetchTicket(held_frames_.back().node, next_fetch_time_);
    }
    OnConnectionError(issuer, error);
  }

  void OnReply(const Address& node, DatagramType type, std::string_view payload) override {
    unanswered_count_ = 0;
    is_ticket_untested_ = false;
    if (type != DatagramType::kTicketRejected) binding_.OnReply();
    shared_.probe.ReportReply(node, channel_.GetTicket());
    if (has_fallback_handshakes_) CancelFallbackHandshakes();
    if (type == DatagramType::kReplyFrame) {
      OnStreamFrame(node, payload);
    } else if (type == DatagramType::kIdentityRequired) {
      PresentIdentity(node);
    } else if (type == DatagramType::kTicketRejected) {
      FetchTicket(node, shared_.loop.Now());  // Meanwhile, other nodes may accept the old ticket.
    }
  }

  void PresentIdentity(const Address& node) {
    const std::string identity = EncodeIdentity(shared_.GetIdentity());
    if (identity.size() <= kMaxDatagramFrameBytes) {
      channel_.Send(node, DatagramType::kIdentity, kNodeService, identity);
    } else {
      streams_.Connect(node);  // The handshake presents the certificate.
    }
  }

  bool AwaitsReplies() const override { return handler_ == nullptr || handler_->AwaitsReplies(); }

  void PrefetchHandler() const override {
    PrefetchState();
    PrefetchBytes(handler_, 2 * kCacheLineBytes);
  }

  void PrefetchReplyState() const override {
    if (handler_ != nullptr) handler_->PrefetchReplyState();
  }

  // A firewall may refuse datagrams. The connection shows whether such a node is down.
  void OnRefused(const Address& node) override {
    if (!shared_.probe.IsUdpBlocked(node)) ReportUnreachable(node);
  }

  void ReportUnreachable(const Address& node) {
    if (handler_ != nullptr) handler_->OnUnreachable(node);
  }

  void OnStreamFrame(const Address& node, std::string_view frame) override {
    if (handler_ != nullptr) handler_->OnFrame(node, frame);
  }

  void OnConnectionError(const Address& node, const ConnectionError& error) override {
    RecordOtherCluster(node, error);
    if (error.kind == ConnectionError::Kind::kReset ||
        error.kind == ConnectionError::Kind::kOtherCluster) {
      return ReportUnreachable(node);
    }
    if (error.kind == ConnectionError::Kind::kAuthentication) OnRejection(node, error);
  }

  // The handler learns of a rejection only if the file has no credentials that `node` accepts.
  void OnRejection(const Address& node, const ConnectionError& error) {
    if (!shared_.renewer) return ReportRejection(node, error, {});
    if (std::ranges::count(rejecting_nodes_, node) > 0) return;
    rejecting_nodes_.push_back(node);
    shared_.renewer->OnRejection(
        node, guard_.Wrap([this, node, error](const CredentialCheckResult& result) {
          std::erase(rejecting_nodes_, node);
          ReportRejection(node, error, result);
        }));
  }

  void ReportRejection(const Address& node, ConnectionError error,
                       const CredentialCheckResult& check) {
    if (check.replacement) {
      AdoptRenewedCredentials();
      if (has_former_ticket_) ticket_expiry_ = {};
      if (!held_frames_.empty()) FetchTicket(node, shared_.loop.Now());
    }
    if (check.replacement || check.is_node_unreachable) return ReportUnreachable(node);
    if (!check.file_error.empty()) error.message += "; cannot renew them: " + check.file_error;
    if (handler_ != nullptr) {
      handler_->OnAuthenticationFailure(node, MakeAuthenticationStatus(node, error));
    }
  }

  SharedState& shared_;
  ClientTransport::Handler* handler_ = nullptr;
  TimePoint ticket_expiry_;
  TimePoint renewal_time_;
  TimePoint unresponsive_since_;
  uint32_t ticket_generation_ = 0;
  uint32_t credential_generation_ = 0;
  uint32_t ticket_count_ = 0;
  uint32_t fetch_count_ = 0;     // Unanswered.
  uint32_t datagram_count_ = 0;  // Sent with the current ticket.
  uint32_t unanswered_count_ = 0;
  bool is_ticket_untested_ = false;  // It is from the host's cache, and has had no reply.
  bool has_former_ticket_ = false;   // The ticket is from before the last renewal.
  bool has_fallback_handshakes_ = false;
  DatagramChannel channel_;
  ClusterBinding binding_;
  ClientStreams streams_;
  TimePoint next_fetch_time_;
  Duration fetch_interval_ = kMinFetchInterval;
  std::vector<HeldFrame> held_frames_;
  std::vector<Address> ticket_sources_;
  std::vector<Address> rejecting_nodes_;  // Their rejections wait for the renewer.
  TimePoint former_credentials_used_at_ = TimePoint::min();
  std::shared_ptr<HostCache> host_cache_;
  bool has_loaded_shared_state_ = false;
  std::string refusal_;
  TimePoint refusal_time_;
  std::unique_ptr<HostCache::Lock> fetch_lock_;
  TimePoint waiting_since_ = TimePoint::max();  // For the fetch of another client of the host.
  Timer poll_timer_{shared_.loop};
  CallbackGuard guard_;
};

class LinuxClientNetwork final : public ClientNetwork {
 public:
  LinuxClientNetwork(LinuxEventLoop& loop, TlsContext context, const ClientNetworkOptions& options)
      : shared_(loop, std::move(context), options) {}

  std::unique_ptr<ClientTransport> CreateTransport(std::shared_ptr<HostCache> host_cache) override {
    return std::make_unique<LinuxClientTransport>(shared_, std::move(host_cache));
  }

 private:
  SharedState shared_;
};

}  // namespace

Result<std::unique_ptr<ClientNetwork>> ClientNetwork::Create(LinuxEventLoop& loop,
                                                             const ClientNetworkOptions& options) {
  Result<TlsContext> context = options.defers_tls ? TlsContext::CreateDeferred(options.credentials)
                                                  : TlsContext::Create(options.credentials);
  if (!context.ok()) return context.status();
  return std::unique_ptr<ClientNetwork>(
      std::make_unique<LinuxClientNetwork>(loop, *std::move(context), options));
}

}  // namespace ridgeway
