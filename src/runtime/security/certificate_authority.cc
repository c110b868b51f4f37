#include "runtime/security/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <ctime>

#include "base/check.h"
#include "base/time.h"
#include "runtime/security/aead.h"
#include "runtime/security/identity.h"
#include "runtime/security/openssl.h"
#include "runtime/security/secret_file.h"
#include "runtime/security/serial_number.h"

namespace ridgeway {
namespace {

constexpr std::string_view kFileKind = "authority";
constexpr char kCrossLabel[] = "RIDGEWAY CROSS CERTIFICATE";
constexpr char kPreviousLabel[] = "RIDGEWAY PREVIOUS AUTHORITY";
constexpr std::chrono::seconds kAuthorityLifetime = std::chrono::years(30);
constexpr std::chrono::seconds kBackdating = 24h;  // Tolerates hosts whose clocks are behind.
constexpr size_t kMaxPrincipalNameBytes = 64;
constexpr size_t kMaxIdentityBytes = 32 << 10;

struct Signer {
  OpenSslPointer<X509> certificate;
  OpenSslPointer<EVP_PKEY> key;
};

Result<Signer> DecodeSigner(std::string_view certificate_pem, std::string_view private_key_pem) {
  auto certificates = DecodeCertificates(certificate_pem);
  if (!certificates.ok()) return certificates.status();
  auto key = DecodePrivateKey(private_key_pem);
  if (!key.ok()) return key.status();
  return Signer{std::move(certificates->front()), *std::move(key)};
}

// P-256, because a handshake verifies twice as often as it signs, and OpenSSL verifies P-256 in
// half the time of Ed25519.
OpenSslPointer<EVP_PKEY> GenerateKey() {
  OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  RIDGEWAY_CHECK(key != nullptr);
  return key;
}

// Returns an unsigned certificate, or null if `name` is not valid UTF-8.
OpenSslPointer<X509> PrepareCertificate(std::string_view name, EVP_PKEY& key, SerialNumber serial,
                                        int64_t expires_at_s) {
  OpenSslPointer<X509> result(X509_new());
  X509* certificate = result.get();
  RIDGEWAY_CHECK(certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
                 ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
                 X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdating.count()) &&
                 ASN1_TIME_set(X509_getm_notAfter(certificate), expires_at_s) &&
                 X509_set_pubkey(certificate, &key) == 1);
  if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 AsBytes(name.data()), name.size(), -1, 0) != 1) {
    ERR_clear_error();
    return nullptr;
  }
  return result;
}

void AddExtension(X509& certificate, int extension_id, const char* value) {
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_nconf_nid(nullptr, nullptr, extension_id, value));
  RIDGEWAY_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

std::string SignCertificate(X509& certificate, const Signer& signer) {
  RIDGEWAY_CHECK(
      X509_set_issuer_name(&certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
      X509_sign(&certificate, signer.key.get(), EVP_sha256()) > 0);
  return EncodeCertificate(certificate);
}

// Returns a new key with an unsigned certificate. The name is unique, because chains are built by
// name.
Signer GenerateSigner() {
  Signer signer{.key = GenerateKey()};
  const SerialNumber serial = GenerateSerial(Role::kAdmin);
  signer.certificate = PrepareCertificate(fmt::format("Ridgeway CA {:016x}", serial), *signer.key,
                                          serial, std::time(nullptr) + kAuthorityLifetime.count());
  AddExtension(*signer.certificate, NID_basic_constraints, "critical,CA:TRUE");
  AddExtension(*signer.certificate, NID_key_usage, "critical,keyCertSign");
  return signer;
}

Result<Identity> CreateIdentity(const Principal& principal, std::chrono::seconds lifetime) {
  if (principal.role != Role::kClient && !principal.grants.empty()) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("the {} role has full access and takes no grants",
                              GetRoleName(principal.role)));
  }
  if (lifetime <= 0s || lifetime > kAuthorityLifetime) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("lifetime is {} s, outside the range of 1 to {} s", lifetime.count(),
                              kAuthorityLifetime.count()));
  }
  Identity identity{principal, GenerateSerial(principal.role),
                    std::time(nullptr) + lifetime.count()};
  for (Grant& grant : identity.principal.grants) {
    Result<std::string> prefix = NormalizePath(grant.prefix);
    if (!prefix.ok()) return prefix.status();
    grant.prefix = *std::move(prefix);
  }
  if (const size_t size = EncodeIdentity(identity).size(); size > kMaxIdentityBytes) {
    return Status(
        ErrorCode::kInvalidArgument,
        fmt::format("the grants take {} bytes, above the limit of {}", size, kMaxIdentityBytes));
  }
  return identity;
}

}  // namespace

Result<CertificateAuthority> CertificateAuthority::Create() {
  const ForkGuard fork_guard;
  const Signer signer = GenerateSigner();
  CertificateAuthority authority;
  authority.private_key_pem_ = EncodePrivateKey(*signer.key);
  authority.certificate_pem_ = SignCertificate(*signer.certificate, signer);
  authority.ticket_key_ = GenerateTicketKey();
  return authority;
}

Result<CertificateAuthority> CertificateAuthority::Load(const std::string& path) {
  const ForkGuard fork_guard;
  const Result<std::string> pem = ReadSecretFile(path);
  if (!pem.ok()) return pem.status();
  CertificateAuthority authority;
  authority.private_key_pem_ = RelabelPemBlocks(*pem, PEM_STRING_PKCS8INF, PEM_STRING_PKCS8INF);
  authority.certificate_pem_ = RelabelPemBlocks(*pem, PEM_STRING_X509, PEM_STRING_X509);
  authority.cross_certificates_pem_ = RelabelPemBlocks(*pem, kCrossLabel, PEM_STRING_X509);
  authority.previous_certificates_pem_ = RelabelPemBlocks(*pem, kPreviousLabel, PEM_STRING_X509);
  Status status = CheckFormatBlock(*pem, kFileKind);
  if (status.ok()) {
    status = DecodeSigner(authority.certificate_pem_, authority.private_key_pem_).status();
  }
  if (const std::optional<TicketKey> key = FindTicketKeyBlock(*pem); key && status.ok()) {
    authority.ticket_key_ = *key;
    return authority;
  }
  return Status(ErrorCode::kInvalidArgument,
                fmt::format("authority file {}: {}", QuoteText(path),
                            status.ok() ? "the ticket key is missing" : status.message()));
}

Status CertificateAuthority::Save(const std::string& path) const {
  return WriteSecretFile(
      path, EncodeFormatBlock(kFileKind) + private_key_pem_ + certificate_pem_ +
                RelabelPemBlocks(cross_certificates_pem_, PEM_STRING_X509, kCrossLabel) +
                RelabelPemBlocks(previous_certificates_pem_, PEM_STRING_X509, kPreviousLabel) +
                EncodeTicketKeyBlock(ticket_key_));
}

Result<Credentials> CertificateAuthority::Issue(const Principal& principal,
                                                std::chrono::seconds lifetime) const {
  const ForkGuard fork_guard;
  const Result<Identity> identity = CreateIdentity(principal, lifetime);
  if (!identity.ok()) return identity.status();
  const Result<Signer> signer = DecodeSigner(certificate_pem_, private_key_pem_);
  if (!signer.ok()) return signer.status();
  const OpenSslPointer<EVP_PKEY> key = GenerateKey();
  const OpenSslPointer<X509> certificate =
      PrepareCertificate(principal.name, *key, identity->serial, identity->expires_at_s);
  if (!certificate || principal.name.empty() || principal.name.size() > kMaxPrincipalNameBytes) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("name {} is not 1 to {} bytes of UTF-8", QuoteText(principal.name),
                              kMaxPrincipalNameBytes));
  }
  const bool is_node = principal.role == Role::kNode;
  AddExtension(*certificate, NID_basic_constraints, "critical,CA:FALSE");
  AddExtension(*certificate, NID_ext_key_usage, is_node ? "clientAuth,serverAuth" : "clientAuth");
  AddIdentityExtension(*identity, *certificate);
  return Credentials{
      .identity = *identity,
      .private_key_pem = EncodePrivateKey(*key),
      .certificate_chain_pem = SignCertificate(*certificate, *signer) + cross_certificates_pem_,
      .authorities_pem = certificate_pem_ + previous_certificates_pem_,
      .ticket_key = is_node ? std::optional(ticket_key_) : std::nullopt};
}

Status CertificateAuthority::Rotate() {
  const ForkGuard fork_guard;
  const Result<Signer> previous = DecodeSigner(certificate_pem_, private_key_pem_);
  if (!previous.ok()) return previous.status();
  const Signer signer = GenerateSigner();
  cross_certificates_pem_.insert(0, SignCertificate(*signer.certificate, *previous));
  previous_certificates_pem_.insert(0, certificate_pem_);
  certificate_pem_ = SignCertificate(*signer.certificate, signer);
  private_key_pem_ = EncodePrivateKey(*signer.key);
  return {};
}

void CertificateAuthority::RetirePreviousKeys() {
  cross_certificates_pem_.clear();
  previous_certificates_pem_.clear();
  ticket_key_ = GenerateTicketKey();
}

}  // namespace ridgeway
