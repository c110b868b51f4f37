#pragma once

#include "ridgeway/status.h"

// The causes of an authentication failure that lie in one node's certificate, and so say nothing of
// the other nodes or of the local credentials.
namespace ridgeway {

inline constexpr char kRevokedPeerMessage[] = "its certificate is revoked";
inline constexpr char kExpiredPeerMessage[] =
    "its certificate has expired, or this machine's clock is ahead";

inline bool IsPeerCertificateError(const Status& error) {
  return error.message().find(kExpiredPeerMessage) != std::string::npos ||
         error.message().find(kRevokedPeerMessage) != std::string::npos;
}

}  // namespace ridgeway
