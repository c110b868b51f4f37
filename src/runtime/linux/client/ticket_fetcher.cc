#include "runtime/linux/client/ticket_fetcher.h"

#include <algorithm>

#include "runtime/linux/net/stream_message.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxRunningFetchCount = 128;
constexpr Duration kFetchTimeout = 5s;

// A node's rejection is repeated from memory for this long, so that retries cost it no handshake.
constexpr Duration kRejectionLifetime = 1s;

// The fetch that a request can join is among the newest.
constexpr size_t kMaxSearchedFetchCount = 256;

}  // namespace

TicketFetcher::TicketFetcher(LinuxEventLoop& loop, const TlsContext& context,
                             size_t tickets_per_handshake)
    : loop_(loop),
      context_(context),
      tickets_per_handshake_(std::clamp<size_t>(tickets_per_handshake, 1, kMaxTicketsPerRequest)) {}

void TicketFetcher::RequestTicket(const Address& node, std::span<const Address> alternatives,
                                  const ClusterLabel& expected, const void* requester,
                                  Callback callback) {
  if (node == rejecting_node_ && loop_.Now() < rejection_expiry_ &&
      rejected_credential_generation_ == context_.credential_generation() &&
      last_rejection_.kind == ConnectionError::Kind::kAuthentication) {
    return loop_.Yield([node, callback = std::move(callback), error = last_rejection_]() mutable {
      callback(node, nullptr, error);
    });
  }
  for (std::list<Fetch>* fetches : {&running_fetches_, &waiting_fetches_}) {
    size_t count = 0;
    for (auto fetch = fetches->rbegin(); fetch != fetches->rend() && count < kMaxSearchedFetchCount;
         ++fetch, ++count) {
      // A fetch without candidates may be waiting for a paused node.
      if (fetch->node == node && fetch->expected == expected && !fetch->is_request_sent &&
          (alternatives.empty() || !fetch->candidates.empty()) &&
          fetch->requests.size() < tickets_per_handshake_) {
        return fetch->requests.push_back({requester, std::move(callback)});
      }
    }
  }
  Fetch& fetch = waiting_fetches_.emplace_back(*this, node);
  fetch.expected = expected;
  fetch.requests.push_back({requester, std::move(callback)});
  if (!alternatives.empty()) fetch.candidates.push_back(node);
  std::ranges::remove_copy(alternatives, std::back_inserter(fetch.candidates), node);
  StartWaitingFetches();
}

void TicketFetcher::CancelRequests(const void* requester) {
  for (std::list<Fetch>* fetches : {&running_fetches_, &waiting_fetches_}) {
    for (Fetch& fetch : *fetches) {
      std::erase_if(fetch.requests,
                    [&](const Request& request) { return request.requester == requester; });
    }
    fetches->remove_if([](const Fetch& fetch) { return fetch.requests.empty(); });
  }
  StartWaitingFetches();
}

void TicketFetcher::StartWaitingFetches() {
  while (!waiting_fetches_.empty() && running_fetches_.size() < kMaxRunningFetchCount) {
    running_fetches_.splice(running_fetches_.end(), waiting_fetches_, waiting_fetches_.begin());
    Fetch& fetch = running_fetches_.back();
    fetch.timer.Start(kFetchTimeout, [this, &fetch] {
      FinishFetch(fetch, {}, ConnectionError::FromErrno(ETIMEDOUT));
    });
    if (fetch.candidates.empty()) {
      fetch.Connect(fetch.node);
    } else {
      fetch.selector.emplace(loop_, fetch.candidates,
                             [&fetch](const Address& node) { fetch.Connect(node); });
    }
  }
}

void TicketFetcher::FinishFetch(Fetch& fetch, std::string_view tickets,
                                const ConnectionError& error) {
  if (error.kind == ConnectionError::Kind::kAuthentication ||
      error.kind == ConnectionError::Kind::kOtherCluster) {
    last_rejection_ = error;
    rejecting_node_ = fetch.issuer;
    rejected_credential_generation_ = fetch.credential_generation;
    rejection_expiry_ = loop_.Now() + kRejectionLifetime;
  }
  const Address issuer = fetch.issuer;
  std::vector<Request> requests = std::move(fetch.requests);
  running_fetches_.remove_if([&fetch](const Fetch& other) { return &other == &fetch; });
  StartWaitingFetches();
  ByteReader reader(tickets);
  for (Request& request : requests) {
    const auto ticket = reader.ReadFixed<IssuedTicket>();
    request.callback(issuer, reader.ok() ? &ticket : nullptr, error);
  }
}

void TicketFetcher::Fetch::Connect(const Address& address) {
  issuer = address;
  is_request_sent = false;
  credential_generation = fetcher.context_.credential_generation();
  tls = std::make_unique<TlsConnection>(
      fetcher.loop_, fetcher.context_.CreateClientSession(StreamProtocol::kClient), *this);
  tls->Connect(issuer, {});
}

bool TicketFetcher::Fetch::HasFormerCredentials() const {
  return credential_generation != fetcher.context_.credential_generation();
}

void TicketFetcher::Fetch::OnEstablished(TlsConnection& connection) {
  is_request_sent = true;
  SendClusterLabel(connection, expected);
  SendStreamMessage(connection,
                    {StreamHeader::Type::kTicketRequest, static_cast<uint32_t>(requests.size())});
}

void TicketFetcher::Fetch::OnMessage(TlsConnection& connection, std::string_view message) {
  if (HasFormerCredentials()) return Connect(issuer);
  ByteReader reader(message);
  const StreamHeader::Type type = reader.ReadFixed<StreamHeader>().type;
  if (type == StreamHeader::Type::kCluster) {
    const auto label = reader.ReadFixed<ClusterLabel>();
    if (!expected.Accepts(label)) OnClosed(connection, MakeOtherClusterError(expected, label));
    return;
  }
  if (type == StreamHeader::Type::kRevokedNodes) {
    return AddRevokedNodes(reader, fetcher.context_.verifier());
  }
  if (type == StreamHeader::Type::kRejected) {
    return OnClosed(connection,
                    {ConnectionError::Kind::kAuthentication, std::string(reader.remaining())});
  }
  fetcher.FinishFetch(*this, type == StreamHeader::Type::kTickets ? reader.remaining() : "",
                      {.message = "the node sent no ticket"});
}

void TicketFetcher::Fetch::OnClosed(TlsConnection& /*connection*/, const ConnectionError& error) {
  if (HasFormerCredentials()) return Connect(issuer);
  fetcher.FinishFetch(*this, {}, error);
}

}  // namespace ridgeway
