#include "runtime/security/credentials.h"

#include <fmt/format.h>

#include <mutex>

#include "base/check.h"
#include "runtime/security/aead.h"
#include "runtime/security/identity.h"
#include "runtime/security/openssl.h"
#include "runtime/security/secret_file.h"

namespace ridgeway {
namespace {

constexpr std::string_view kFileKind = "credentials";
constexpr char kAuthorityLabel[] = "RIDGEWAY AUTHORITY";
constexpr std::array<std::string_view, 3> kRoleNames = {"client", "admin", "node"};

// Remembers the last result, because each forked worker loads its parent's file again, and OpenSSL
// takes half a millisecond to decode a certificate.
Result<Credentials> DecodeCredentialsOnce(const std::string& pem) {
  const ForkGuard fork_guard;
  static std::mutex mutex;
  static auto& last = *new std::pair<std::string, Credentials>;
  const std::lock_guard lock(mutex);
  if (!pem.empty() && pem == last.first) return last.second;
  Result<Credentials> credentials = DecodeCredentials(pem);
  if (credentials.ok()) last = {pem, *credentials};
  return credentials;
}

}  // namespace

TicketKey GenerateTicketKey() {
  TicketKey key;
  FillRandom(key.data(), key.size());
  return key;
}

std::string EncodeCredentials(const Credentials& credentials) {
  return EncodeFormatBlock(kFileKind) + credentials.private_key_pem +
         credentials.certificate_chain_pem +
         RelabelPemBlocks(credentials.authorities_pem, PEM_STRING_X509, kAuthorityLabel) +
         (credentials.ticket_key ? EncodeTicketKeyBlock(*credentials.ticket_key) : "");
}

Result<Credentials> DecodeCredentials(std::string_view pem) {
  const ForkGuard fork_guard;
  RIDGEWAY_RETURN_IF_ERROR(CheckFormatBlock(pem, kFileKind));
  Credentials credentials{
      .private_key_pem = RelabelPemBlocks(pem, PEM_STRING_PKCS8INF, PEM_STRING_PKCS8INF),
      .certificate_chain_pem = RelabelPemBlocks(pem, PEM_STRING_X509, PEM_STRING_X509),
      .authorities_pem = RelabelPemBlocks(pem, kAuthorityLabel, PEM_STRING_X509),
      .ticket_key = FindTicketKeyBlock(pem)};
  if (credentials.private_key_pem.empty() || credentials.authorities_pem.empty()) {
    return Status(ErrorCode::kInvalidArgument, "the private key or the authority is missing");
  }
  const auto chain = DecodeCertificates(credentials.certificate_chain_pem);
  if (!chain.ok()) return chain.status();
  Result<Identity> identity = ReadIdentityExtension(*chain->front());
  if (!identity.ok()) return identity.status();
  credentials.identity = *std::move(identity);
  return credentials;
}

Status SaveCredentials(const Credentials& credentials, const std::string& path) {
  return WriteSecretFile(path, EncodeCredentials(credentials));
}

Result<Credentials> LoadCredentials(const std::string& path) {
  const Result<std::string> pem = ReadSecretFile(path);
  if (!pem.ok()) return pem.status();
  Result<Credentials> credentials = DecodeCredentialsOnce(*pem);
  if (credentials.ok()) return credentials;
  return Status(credentials.code(), fmt::format("credentials file {}: {}", QuoteText(path),
                                                credentials.status().message()));
}

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Role> ParseRole(std::string_view name) {
  for (const Role role : {Role::kClient, Role::kAdmin, Role::kNode}) {
    if (name == GetRoleName(role)) return role;
  }
  return Status(ErrorCode::kInvalidArgument,
                fmt::format("role {} is not client, admin or node", QuoteText(name)));
}

}  // namespace ridgeway
