#pragma once

#include <optional>

#include "runtime/host_cache.h"
#include "runtime/security/certificate_verifier.h"
#include "runtime/security/envelope.h"

// The ticket in a HostCache. It is stored with the revoked nodes that were known when it was
// issued, because a node that was revoked later can derive its key.
namespace ridgeway {

// Returns true if a ticket was stored at most `max_age` ago, even if it has expired.
bool HasSharedTicket(HostCache& cache, Duration max_age = Duration::max());

// Adds the stored revoked nodes to `verifier`. Returns the ticket with its remaining lifetime,
// unless it has expired or `verifier` knows of a later revocation.
std::optional<IssuedTicket> LoadSharedTicket(HostCache& cache, CertificateVerifier& verifier);

// `ticket` has just been issued. Does nothing if `cache` has a revocation that `verifier` lacks.
void StoreSharedTicket(const IssuedTicket& ticket, const CertificateVerifier& verifier,
                       HostCache& cache);

}  // namespace ridgeway
