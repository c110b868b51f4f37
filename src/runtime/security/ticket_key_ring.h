#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/address.h"
#include "runtime/security/credentials.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

// The ticket keys that a node knows at one time. Immutable, so any thread may use it. A node keeps
// nothing for a client:
//
//   credential key = DeriveKey(ticket key, credential id)
//   session key    = DeriveKey(credential key, expiry and random session id)
//
// so any node derives the session key from the ticket, and a changed ticket gives a useless key.
class TicketKeyRing {
 public:
  // The first of `keys` issues tickets. Those of `previous` that are not in `keys` are retired.
  explicit TicketKeyRing(const std::vector<TicketKey>& keys,
                         const TicketKeyRing* previous = nullptr);

  uint32_t GetIssuingKeyId() const { return keys_.front().id; }

  // False for a retired key, whose session keys may only seal the rejection of the ticket.
  bool IsKeyAccepted(uint32_t key_id) const;

  // Returns nothing if `ticket.key_id` is neither accepted nor retired.
  std::optional<SecretKey> DeriveCredentialKey(const Ticket& ticket) const;

  // Returns a nonzero token for the IP address of `client`. All nodes with the same issuing key
  // return the same token, and no client can compute it.
  AddressToken ComputeAddressToken(const Address& client) const;

 private:
  struct IdentifiedKey {
    uint32_t id = 0;
    TicketKey key{};
    bool is_retired = false;
  };

  std::vector<IdentifiedKey> keys_;  // The issuing key first, and the retired keys last.
  KeyLabel address_token_key_{};
};

// Derives the session keys of tickets, and caches the last credential key. For one thread.
class SessionKeyDeriver {
 public:
  void SetKeys(std::shared_ptr<const TicketKeyRing> keys);
  const TicketKeyRing& GetKeys() const { return *keys_; }

  // Returns nothing if the ticket key is unknown. The ticket is authentic only once the result has
  // opened a datagram.
  std::optional<SecretKey> DeriveSessionKey(const Ticket& ticket);

 private:
  std::shared_ptr<const TicketKeyRing> keys_;
  Ticket last_ticket_;
  std::optional<SecretKey> credential_key_;  // Of `last_ticket_`.
};

}  // namespace ridgeway
