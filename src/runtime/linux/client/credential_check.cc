#include "runtime/linux/client/credential_check.h"

#include <fmt/format.h>

#include <thread>

#include "base/check.h"
#include "base/errors.h"
#include "runtime/linux/client/shared_ticket.h"
#include "runtime/linux/client/ticket_fetcher.h"

namespace ridgeway {
namespace {

constexpr Duration kHandshakeTimeout = 3s;

// The processes of a host find a new file together, and one makes the handshake for all.
constexpr Duration kMaxLockHoldTime = 500ms;
constexpr Duration kLockPollInterval = 2ms;

// Fails with permission_denied if either end rejects the other.
Result<IssuedTicket> FetchTicket(const TlsContext& context, const Address& node) {
  RIDGEWAY_ASSIGN_OR_RETURN(loop, LinuxEventLoop::Create());
  std::optional<Result<IssuedTicket>> result;
  TicketFetcher fetcher(*loop, context, /*tickets_per_handshake=*/1);
  fetcher.RequestTicket(
      node, {}, {.cluster_id = ClusterLabel::kAnyCluster}, &fetcher,
      [&result](const Address&, const IssuedTicket* ticket, const ConnectionError& error) {
        if (ticket != nullptr) {
          result.emplace(*ticket);
        } else if (error.kind == ConnectionError::Kind::kAuthentication) {
          result.emplace(Status(ErrorCode::kPermissionDenied, error.message));
        } else {
          result.emplace(Status(ErrorCode::kUnavailable, error.message));
        }
      });
  loop->RunUntil([&result] { return result.has_value(); }, kHandshakeTimeout);
  return result.value_or(Status(ErrorCode::kUnavailable, "the handshake timed out"));
}

// Succeeds if `credentials` obtain a ticket, or have just obtained one in another process. The
// client then finds that ticket in the host's cache.
Status TestCredentials(const CredentialCheck& check, const Credentials& credentials) {
  RIDGEWAY_ASSIGN_OR_RETURN(context, TlsContext::Create(credentials));
  context.verifier().AddRevokedSerials(check.revoked_serials);
  const std::shared_ptr<HostCache> cache = check.open_host_cache(credentials);
  std::unique_ptr<HostCache::Lock> lock;
  for (Duration waited{}; cache && !lock && waited < kMaxLockHoldTime;
       waited += kLockPollInterval) {
    lock = cache->TryLock(kMaxLockHoldTime);
    if (HasSharedTicket(*cache, /*max_age=*/kMaxLockHoldTime)) return {};
    if (!lock) std::this_thread::sleep_for(kLockPollInterval);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(ticket, FetchTicket(context, check.node));
  if (cache) StoreSharedTicket(ticket, context.verifier(), *cache);
  return {};
}

}  // namespace

CredentialCheckResult RunCredentialCheck(const CredentialCheck& check) {
  CredentialCheckResult result;
  const auto try_candidate = [&](const Credentials& candidate) {
    Status status = TestCredentials(check, candidate);
    if (status.ok()) result.replacement = candidate;
    result.is_node_unreachable |= status.code() == ErrorCode::kUnavailable;
    return status;
  };
  if (const Result<Credentials> loaded = LoadCredentials(check.file->path()); !loaded.ok()) {
    result.file_error = loaded.status().message();
  } else if (GetCredentialsKey(*loaded) == check.current_key) {
    if (!check.is_rejected) check.file->SetFallback(*loaded);
  } else if (const Status status = try_candidate(*loaded); !status.ok()) {
    result.file_error =
        fmt::format("credentials file {}: {}", QuoteText(check.file->path()), status.message());
  }
  if (const std::optional<Credentials> fallback = check.file->GetFallback();
      check.is_rejected && !result.replacement && fallback &&
      GetCredentialsKey(*fallback) != check.current_key) {
    (void)try_candidate(*fallback);
  }
  return result;
}

}  // namespace ridgeway
