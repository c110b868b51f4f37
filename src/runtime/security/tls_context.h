#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "runtime/security/certificate_verifier.h"
#include "runtime/security/credentials.h"
#include "runtime/security/openssl.h"

namespace ridgeway {

// Negotiated by ALPN, whose protocol names also carry the feature version.
enum class StreamProtocol : uint8_t { kClient, kPeer };

// Mutual TLS 1.3 with one holder's credentials. Thread-safe.
class TlsContext {
 public:
  static Result<TlsContext> Create(const Credentials& credentials);

  // Saves the milliseconds that Create takes, until the first session, before which the context is
  // not thread-safe. If Create would reject `credentials`, every handshake fails.
  static TlsContext CreateDeferred(const Credentials& credentials);

  // Later sessions use `credentials`, as after CreateDeferred. Not thread-safe.
  void ReplaceCredentials(const Credentials& credentials) {
    deferred_credentials_ = std::make_unique<Credentials>(credentials);
    ++credential_generation_;
  }

  // Counts the calls of ReplaceCredentials.
  uint32_t credential_generation() const { return credential_generation_; }

  // Each returns null if OpenSSL fails.
  OpenSslPointer<SSL> CreateServerSession() const;
  OpenSslPointer<SSL> CreateClientSession(StreamProtocol protocol) const;

  // Keeps its address when the context is moved.
  CertificateVerifier& verifier() const { return *verifier_; }

 private:
  TlsContext() = default;

  Status Initialize(const Credentials& credentials) const;
  OpenSslPointer<SSL> CreateSession() const;

  mutable OpenSslPointer<SSL_CTX> context_;
  mutable std::unique_ptr<Credentials> deferred_credentials_;
  uint32_t credential_generation_ = 0;
  std::unique_ptr<CertificateVerifier> verifier_ = std::make_unique<CertificateVerifier>();
};

struct RemoteParty {
  Identity identity;
  StreamProtocol protocol = StreamProtocol::kClient;
  uint8_t feature_version = 0;  // The newest that both ends support.
};

// Call it after the handshake. Fails unless the other end has the role for its part: a server and
// both ends of the peer protocol must be nodes.
Result<RemoteParty> AuthorizeRemoteParty(const SSL& session);

inline constexpr char kExpiredCredentialsMessage[] =
    "it rejected our credentials, which have expired";
inline constexpr char kRevokedCredentialsMessage[] =
    "it rejected our credentials, which are revoked";

// If the error that OpenSSL has just queued for `session` is about credentials, describes it.
std::optional<std::string> DescribeAuthenticationFailure(const SSL& session);

}  // namespace ridgeway
