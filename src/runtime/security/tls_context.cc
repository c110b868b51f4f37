#include "runtime/security/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <charconv>

#include "base/check.h"
#include "base/feature_version.h"
#include "runtime/peer_certificate_errors.h"
#include "runtime/security/identity.h"

namespace ridgeway {
namespace {

constexpr std::string_view kClientProtocol = "ridgeway-client/";
constexpr std::string_view kPeerProtocol = "ridgeway-peer/";

// Returns the names for the supported feature versions, newest first, in the
// ALPN wire format: a length byte before each.
std::string EncodeProtocols(std::string_view protocol) {
  std::string names;
  for (int version = kFeatureVersion; version >= kOldestFeatureVersion; --version) {
    const std::string name = fmt::format("{}{}", protocol, version);
    names += static_cast<char>(name.size()) + name;
  }
  return names;
}

int SelectProtocol(SSL* /*session*/, const unsigned char** selected, unsigned char* selected_size,
                   const unsigned char* offered, unsigned int offered_size, void* /*argument*/) {
  static const std::string supported =
      EncodeProtocols(kClientProtocol) + EncodeProtocols(kPeerProtocol);
  const int result =
      SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                            AsBytes(supported.data()), supported.size(), offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

int VerifyChain(X509_STORE_CTX* store, void* verifier) {
  return static_cast<const CertificateVerifier*>(verifier)->VerifyChain(*store) ? 1 : 0;
}

bool ConfigureProtocol(SSL_CTX* context) {
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_alpn_select_cb(context, SelectProtocol, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // Without NO_AUTO_CHAIN, each handshake would verify our own certificate and send the authority.
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_read_ahead(context, 1);  // One recv for a record's header and body.
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_num_tickets(context, 0) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1;
}

Status InstallCredentials(SSL_CTX* context, const Credentials& credentials) {
  const auto chain = DecodeCertificates(credentials.certificate_chain_pem);
  if (!chain.ok()) return chain.status();
  const auto authorities = DecodeCertificates(credentials.authorities_pem);
  if (!authorities.ok()) return authorities.status();
  const auto key = DecodePrivateKey(credentials.private_key_pem);
  if (!key.ok()) return key.status();
  bool ok = SSL_CTX_use_certificate(context, chain->front().get()) == 1 &&
            SSL_CTX_use_PrivateKey(context, key->get()) == 1;
  for (size_t index = 1; ok && index < chain->size(); ++index) {
    ok = SSL_CTX_add1_chain_cert(context, (*chain)[index].get()) == 1;
  }
  for (const OpenSslPointer<X509>& authority : *authorities) {
    ok = ok && X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1;
  }
  return ok ? Status() : Status(ErrorCode::kInvalidArgument, TakeOpenSslError());
}

}  // namespace

Result<TlsContext> TlsContext::Create(const Credentials& credentials) {
  TlsContext context;
  RIDGEWAY_RETURN_IF_ERROR(context.Initialize(credentials));
  return context;
}

TlsContext TlsContext::CreateDeferred(const Credentials& credentials) {
  TlsContext context;
  context.deferred_credentials_ = std::make_unique<Credentials>(credentials);
  return context;
}

// The authorities are installed last, so after a failure the context trusts no certificate.
Status TlsContext::Initialize(const Credentials& credentials) const {
  const ForkGuard fork_guard;
  context_.reset(SSL_CTX_new(TLS_method()));
  if (!context_ || !ConfigureProtocol(context_.get())) {
    return Status(ErrorCode::kIoError, "cannot configure TLS: " + TakeOpenSslError());
  }
  if (const Status status = InstallCredentials(context_.get(), credentials); !status.ok()) {
    return Status(status.code(), "invalid credentials: " + status.message());
  }
  verifier_->SetOwnCertificate(*SSL_CTX_get0_certificate(context_.get()));
  SSL_CTX_set_cert_verify_callback(context_.get(), VerifyChain, verifier_.get());
  return {};
}

OpenSslPointer<SSL> TlsContext::CreateSession() const {
  if (deferred_credentials_) (void)Initialize(*std::exchange(deferred_credentials_, nullptr));
  const ForkGuard fork_guard;
  return OpenSslPointer<SSL>(SSL_new(context_.get()));
}

OpenSslPointer<SSL> TlsContext::CreateServerSession() const {
  OpenSslPointer<SSL> session = CreateSession();
  if (session != nullptr) SSL_set_accept_state(session.get());
  return session;
}

OpenSslPointer<SSL> TlsContext::CreateClientSession(StreamProtocol protocol) const {
  OpenSslPointer<SSL> session = CreateSession();
  if (session == nullptr) return nullptr;
  SSL_set_connect_state(session.get());
  const std::string name =
      EncodeProtocols(protocol == StreamProtocol::kPeer ? kPeerProtocol : kClientProtocol);
  RIDGEWAY_CHECK(SSL_set_alpn_protos(session.get(), AsBytes(name.data()), name.size()) == 0);
  return session;
}

Result<RemoteParty> AuthorizeRemoteParty(const SSL& session) {
  const unsigned char* name = nullptr;
  unsigned int name_size = 0;
  SSL_get0_alpn_selected(&session, &name, &name_size);
  const X509* certificate = SSL_get0_peer_certificate(&session);
  if (certificate == nullptr || name_size == 0) {
    return Status(ErrorCode::kPermissionDenied, "the other end does not use a Ridgeway protocol");
  }
  Result<Identity> identity = ReadIdentityExtension(*certificate);
  if (!identity.ok()) return identity.status();
  const std::string_view protocol(reinterpret_cast<const char*>(name), name_size);
  const bool is_peer = protocol.starts_with(kPeerProtocol);
  const std::string_view version_text = protocol.substr(protocol.find('/') + 1);
  uint8_t feature_version = kOldestFeatureVersion;
  std::from_chars(version_text.begin(), version_text.end(), feature_version);
  if ((is_peer || SSL_is_server(&session) == 0) && identity->principal.role != Role::kNode) {
    return Status(ErrorCode::kPermissionDenied,
                  fmt::format("the credentials of {} do not have the node role",
                              QuoteText(identity->principal.name)));
  }
  return RemoteParty{*std::move(identity),
                     is_peer ? StreamProtocol::kPeer : StreamProtocol::kClient, feature_version};
}

std::optional<std::string> DescribeAuthenticationFailure(const SSL& session) {
  if (const long result = SSL_get_verify_result(&session); result != X509_V_OK) {
    if (result == X509_V_ERR_CERT_REVOKED) return kRevokedPeerMessage;
    if (result == X509_V_ERR_CERT_HAS_EXPIRED) return kExpiredPeerMessage;
    return fmt::format(
        "its certificate is not valid under the authority in our credentials ({}); the "
        "credentials may be for another cluster",
        X509_verify_cert_error_string(result));
  }
  switch (ERR_GET_REASON(ERR_peek_error())) {
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return kExpiredCredentialsMessage;
    case SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED:
      return kRevokedCredentialsMessage;
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
      return "it rejected our credentials, whose authority it does not trust";
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return "it rejected our credentials as invalid";
    case SSL_R_NO_PROTOCOLS_AVAILABLE:
    case SSL_R_NO_CIPHERS_AVAILABLE:
    case SSL_R_NO_SUITABLE_SIGNATURE_ALGORITHM:
    case SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE:
    case SSL_R_TLSV1_ALERT_PROTOCOL_VERSION:
      return fmt::format(
          "the OpenSSL configuration of one end forbids TLS 1.3 or a required algorithm ({})",
          TakeOpenSslError());
    default:
      return std::nullopt;
  }
}

}  // namespace ridgeway
