#include "runtime/security/access_control.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "runtime/security/identity.h"

namespace ridgeway {
namespace {

// A ticket of a retired key gets a prompt rejection. One of an unknown key gets no reply.
constexpr size_t kMaxRetiredKeyCount = 16;

size_t EstimateCachedBytes(const Identity& identity) {
  constexpr size_t kIndexBytes = 96;
  size_t bytes =
      kIndexBytes + sizeof(AccessControl::KnownCredential) + identity.principal.name.size();
  for (const Grant& grant : identity.principal.grants) bytes += sizeof(grant) + grant.prefix.size();
  return bytes;
}

}  // namespace

void AccessControl::SetTicketKeys(const std::vector<TicketKey>& keys) {
  if (keys.empty()) return;
  address_token_key_ = HashToLabel(std::string("address token").append(ViewBytes(keys[0])));
  const std::vector<IdentifiedKey> previous_keys = std::exchange(keys_, {});
  for (const TicketKey& key : keys) {
    IdentifiedKey& entry = keys_.emplace_back(IdentifiedKey{.key = key});
    std::memcpy(&entry.id, HashToLabel(ViewBytes(key)).data(), sizeof(entry.id));
  }
  for (const IdentifiedKey& previous : previous_keys) {
    if (keys_.size() < keys.size() + kMaxRetiredKeyCount &&
        std::ranges::count(keys, previous.key) == 0) {
      keys_.push_back({previous.id, previous.key, /*is_retired=*/true});
    }
  }
  for (auto& [id, credential] : credentials_) credential->cached_key_id.reset();
}

AddressToken AccessControl::ComputeAddressToken(const Address& client) const {
  return std::max<AddressToken>(HashWithKey(address_token_key_, ViewBytes(client.ip)), 1);
}

void AccessControl::SetRevokedSerials(const std::vector<SerialNumber>& serials) {
  revoked_serials_ = {serials.begin(), serials.end()};
  for (auto& [id, credential] : credentials_) {
    credential->is_revoked = IsRevoked(credential->identity.serial);
  }
}

const AccessControl::KnownCredential& AccessControl::AddCredential(const Identity& identity) {
  const KeyLabel id = HashToLabel(EncodeIdentity(identity));
  if (const auto known = credentials_.find(id); known != credentials_.end()) return *known->second;
  cache_bytes_ += EstimateCachedBytes(identity);
  EvictCredentials();
  KnownCredential& credential = *eviction_queue_.emplace_back(std::make_shared<KnownCredential>());
  credential.id = id;
  credential.identity = identity;
  credential.is_revoked = IsRevoked(identity.serial);
  credentials_[id] = &credential;
  return credential;
}

// Keeps the credentials of connections and pending requests, which a revocation must still reach.
void AccessControl::EvictCredentials() {
  for (size_t count = eviction_queue_.size(); count > 0 && cache_bytes_ > max_cache_bytes_;
       --count) {
    std::shared_ptr<KnownCredential> oldest = std::move(eviction_queue_.front());
    eviction_queue_.pop_front();
    if (oldest.use_count() > 1) {
      eviction_queue_.push_back(std::move(oldest));
    } else {
      cache_bytes_ -= EstimateCachedBytes(oldest->identity);
      credentials_.erase(oldest->id);
    }
  }
}

const AccessControl::KnownCredential* AccessControl::AddPresentedCredential(
    const Ticket& ticket, std::string_view encoded_identity) {
  if (HashToLabel(encoded_identity) != ticket.credential_id) return nullptr;
  const std::optional<Identity> identity = DecodeIdentity(encoded_identity);
  return identity ? &AddCredential(*identity) : nullptr;
}

IssuedTicket AccessControl::IssueTicket(const KnownCredential& credential, int64_t wall_time_ns,
                                        Duration lifetime) const {
  const Duration now(wall_time_ns);
  const int64_t expires_at_s =
      std::min({(now + lifetime) / 1s + 1, credential.identity.expires_at_s, int64_t{UINT32_MAX}});
  IssuedTicket issued{.ticket = {.key_id = keys_[0].id, .credential_id = credential.id}};
  Ticket::Session& session = issued.ticket.session;
  session.expires_at_s = expires_at_s;
  FillRandom(session.random_id.data(), session.random_id.size());
  issued.session_key =
      DeriveKey(DeriveKey(keys_[0].key, credential.id), std::bit_cast<KeyLabel>(session));
  issued.lifetime_ms = std::clamp<int64_t>((expires_at_s * 1s - now) / 1ms, 0, UINT32_MAX);
  return issued;
}

std::optional<AccessControl::ResolvedTicket> AccessControl::ResolveTicket(const Ticket& ticket) {
  const auto key = std::ranges::find(keys_, ticket.key_id, &IdentifiedKey::id);
  if (key == keys_.end()) return std::nullopt;
  const auto session_label = std::bit_cast<KeyLabel>(ticket.session);
  const auto position = credentials_.find(ticket.credential_id);
  if (position == credentials_.end()) {
    return ResolvedTicket{DeriveKey(DeriveKey(key->key, ticket.credential_id), session_label),
                          nullptr, key->is_retired};
  }
  KnownCredential& credential = *position->second;
  if (credential.cached_key_id != key->id) {
    credential.cached_key_id = key->id;
    credential.cached_credential_key = DeriveKey(key->key, credential.id);
  }
  return ResolvedTicket{DeriveKey(credential.cached_credential_key, session_label), &credential,
                        key->is_retired};
}

}  // namespace ridgeway
