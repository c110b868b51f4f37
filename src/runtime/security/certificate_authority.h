#pragma once

#include <chrono>
#include <string>

#include "ridgeway/status.h"
#include "runtime/principal.h"
#include "runtime/security/credentials.h"

namespace ridgeway {

inline constexpr std::chrono::seconds kDefaultCredentialLifetime = std::chrono::days(3650);

// A cluster's certificate authority. Only the issuer of credentials needs it; nodes do not.
// Revocation is by serial number: see NodeEndpoint::SetRevokedSerials.
class CertificateAuthority {
 public:
  static Result<CertificateAuthority> Create();

  // The authority is one PEM file, with the same access rules as a credentials file.
  static Result<CertificateAuthority> Load(const std::string& path);
  Status Save(const std::string& path) const;

  // Normalizes the prefixes of the grants. Fails with invalid_argument unless the name has 1 to 64
  // bytes of UTF-8, only the client role has grants, and they take at most 32 KiB.
  Result<Credentials> Issue(const Principal& principal,
                            std::chrono::seconds lifetime = kDefaultCredentialLifetime) const;

  // Replaces the signing key. The previous key certifies the new one, so credentials issued before
  // and after the rotation accept each other, and can be replaced one at a time.
  Status Rotate();

  // Credentials issued after this call reject those issued before the last Rotate. They contain a
  // new initial ticket key, so set the cluster's ticket keys explicitly before nodes use them.
  void RetirePreviousKeys();

  bool HasPreviousKeys() const { return !previous_certificates_pem_.empty(); }

 private:
  CertificateAuthority() = default;

  std::string private_key_pem_;
  std::string certificate_pem_;
  std::string cross_certificates_pem_;  // Each key, certified by its predecessor. Newest first.
  std::string previous_certificates_pem_;
  TicketKey ticket_key_{};
};

}  // namespace ridgeway
