#include "runtime/security/identity.h"

#include "base/check.h"
#include "base/coding.h"
#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

constexpr uint8_t kIdentityVersion = 1;

// In the arc of UUIDs (ITU-T X.667), which needs no registration.
OpenSslPointer<ASN1_OBJECT> CreateExtensionId() {
  return OpenSslPointer<ASN1_OBJECT>(OBJ_txt2obj("2.25.53741439076519082302593711781815746662", 1));
}

}  // namespace

std::string EncodeIdentity(const Identity& identity) {
  std::string bytes;
  AppendFixed(kIdentityVersion, bytes);
  AppendFixed(identity.serial, bytes);
  AppendFixed(identity.expires_at_s, bytes);
  AppendVarint(static_cast<uint64_t>(identity.principal.role), bytes);
  AppendBytes(identity.principal.name, bytes);
  for (const Grant& grant : identity.principal.grants) {
    AppendVarint(static_cast<uint64_t>(grant.access), bytes);
    AppendBytes(grant.prefix, bytes);
  }
  return bytes;
}

std::optional<Identity> DecodeIdentity(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadFixed<uint8_t>() != kIdentityVersion) return std::nullopt;
  Identity identity;
  identity.serial = reader.ReadFixed<SerialNumber>();
  identity.expires_at_s = reader.ReadFixed<int64_t>();
  identity.principal.serial = identity.serial;
  identity.principal.expires_at_s = identity.expires_at_s;
  identity.principal.role =
      static_cast<Role>(reader.ReadBoundedVarint(static_cast<uint64_t>(Role::kNode)));
  identity.principal.name = reader.ReadBytes();
  while (!reader.empty()) {
    Grant& grant = identity.principal.grants.emplace_back();
    grant.access =
        static_cast<Access>(reader.ReadBoundedVarint(static_cast<uint64_t>(Access::kWrite)));
    grant.prefix = reader.ReadBytes();
    if (!IsCanonicalPath(grant.prefix)) reader.Fail();
  }
  if (!reader.ok()) return std::nullopt;
  return identity;
}

void AddIdentityExtension(const Identity& identity, X509& certificate) {
  const std::string bytes = EncodeIdentity(identity);
  const OpenSslPointer<ASN1_STRING> content(ASN1_OCTET_STRING_new());
  RIDGEWAY_CHECK(ASN1_OCTET_STRING_set(content.get(), AsBytes(bytes.data()), bytes.size()) == 1);
  // The value of an extension must itself be DER.
  unsigned char* der = nullptr;
  const int der_size = i2d_ASN1_OCTET_STRING(content.get(), &der);
  RIDGEWAY_CHECK(der_size > 0);
  ASN1_STRING_set0(content.get(), der, der_size);
  const OpenSslPointer<X509_EXTENSION> extension(
      X509_EXTENSION_create_by_OBJ(nullptr, CreateExtensionId().get(), 0, content.get()));
  RIDGEWAY_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

Result<Identity> ReadIdentityExtension(const X509& certificate) {
  const int index = X509_get_ext_by_OBJ(&certificate, CreateExtensionId().get(), -1);
  if (index >= 0) {
    const ASN1_STRING* der = X509_EXTENSION_get_data(X509_get_ext(&certificate, index));
    const unsigned char* cursor = der->data;
    const OpenSslPointer<ASN1_STRING> content(d2i_ASN1_OCTET_STRING(nullptr, &cursor, der->length));
    if (content) {
      std::optional<Identity> identity = DecodeIdentity(
          {reinterpret_cast<const char*>(content->data), static_cast<size_t>(content->length)});
      if (identity) return *std::move(identity);
    }
  }
  return Status(ErrorCode::kInvalidArgument, "the certificate has no valid Ridgeway identity");
}

}  // namespace ridgeway
