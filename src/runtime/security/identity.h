#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>

#include "runtime/security/credentials.h"

namespace ridgeway {

// The encoding is canonical, so its hash identifies a credential.
std::string EncodeIdentity(const Identity& identity);
std::optional<Identity> DecodeIdentity(std::string_view bytes);

// A certificate carries the encoded identity in a private extension.
void AddIdentityExtension(const Identity& identity, X509& certificate);
Result<Identity> ReadIdentityExtension(const X509& certificate);

}  // namespace ridgeway
