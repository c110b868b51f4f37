#include "runtime/security/ticket_key_ring.h"

#include <algorithm>
#include <bit>
#include <string>

#include "base/check.h"

namespace ridgeway {
namespace {

// A ticket of a retired key gets a prompt rejection. One of an unknown key gets no reply.
constexpr size_t kMaxRetiredKeyCount = 16;

}  // namespace

TicketKeyRing::TicketKeyRing(const std::vector<TicketKey>& keys, const TicketKeyRing* previous) {
  RIDGEWAY_CHECK(!keys.empty());
  address_token_key_ = HashToLabel(std::string("address token").append(ViewBytes(keys[0])));
  for (const TicketKey& key : keys) {
    IdentifiedKey& entry = keys_.emplace_back(IdentifiedKey{.key = key});
    std::memcpy(&entry.id, HashToLabel(ViewBytes(key)).data(), sizeof(entry.id));
  }
  if (previous == nullptr) return;
  for (const IdentifiedKey& entry : previous->keys_) {
    if (keys_.size() < keys.size() + kMaxRetiredKeyCount &&
        std::ranges::count(keys, entry.key) == 0) {
      keys_.push_back({entry.id, entry.key, /*is_retired=*/true});
    }
  }
}

bool TicketKeyRing::IsKeyAccepted(uint32_t key_id) const {
  const auto key = std::ranges::find(keys_, key_id, &IdentifiedKey::id);
  return key != keys_.end() && !key->is_retired;
}

std::optional<SecretKey> TicketKeyRing::DeriveCredentialKey(const Ticket& ticket) const {
  const auto key = std::ranges::find(keys_, ticket.key_id, &IdentifiedKey::id);
  if (key == keys_.end()) return std::nullopt;
  return DeriveKey(key->key, ticket.credential_id);
}

AddressToken TicketKeyRing::ComputeAddressToken(const Address& client) const {
  return std::max<AddressToken>(HashWithKey(address_token_key_, ViewBytes(client.ip)), 1);
}

void SessionKeyDeriver::SetKeys(std::shared_ptr<const TicketKeyRing> keys) {
  if (keys == keys_) return;
  keys_ = std::move(keys);
  credential_key_.reset();
}

std::optional<SecretKey> SessionKeyDeriver::DeriveSessionKey(const Ticket& ticket) {
  if (!credential_key_ || ticket.key_id != last_ticket_.key_id ||
      ticket.credential_id != last_ticket_.credential_id) {
    last_ticket_ = ticket;
    credential_key_ = keys_->DeriveCredentialKey(ticket);
  }
  if (!credential_key_) return std::nullopt;
  return DeriveKey(*credential_key_, std::bit_cast<KeyLabel>(ticket.session));
}

}  // namespace ridgeway
