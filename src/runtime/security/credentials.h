#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "ridgeway/status.h"
#include "runtime/principal.h"

namespace ridgeway {

// Identifies a certificate for revocation. Random, and below 2^63.
using SerialNumber = uint64_t;

// A secret that all nodes share. The key of each ticket is derived from it.
using TicketKey = std::array<uint8_t, 32>;

TicketKey GenerateTicketKey();

// The cluster's status warns of a certificate for this long before it expires.
inline constexpr std::chrono::days kExpiryWarningPeriod(30);

// What a certificate states about its holder.
struct Identity {
  Principal principal;
  SerialNumber serial = 0;
  int64_t expires_at_s = 0;  // Unix time.
};

// All that one holder needs to authenticate itself and the cluster. Stored as one PEM file.
struct Credentials {
  Identity identity;
  std::string private_key_pem;
  std::string certificate_chain_pem;    // The holder's certificate first.
  std::string authorities_pem;          // The trusted certificate authorities.
  std::optional<TicketKey> ticket_key;  // The cluster's initial key. For the node role only.
};

std::string EncodeCredentials(const Credentials& credentials);
Result<Credentials> DecodeCredentials(std::string_view pem);

// Atomically and durably replaces the file `path`, with mode 0600.
Status SaveCredentials(const Credentials& credentials, const std::string& path);

// Fails with permission_denied if users other than the file's owner and group can access it.
Result<Credentials> LoadCredentials(const std::string& path);

// Returns "client", "admin" or "node".
std::string_view GetRoleName(Role role);
Result<Role> ParseRole(std::string_view name);

}  // namespace ridgeway
