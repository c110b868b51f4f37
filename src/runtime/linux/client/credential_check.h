#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "runtime/host_cache.h"
#include "runtime/security/credential_file.h"

namespace ridgeway {

// Returns the host's cache for the holders of `credentials`, or null if the client uses none.
using HostCacheFactory = std::function<std::shared_ptr<HostCache>(const Credentials& credentials)>;

struct CredentialCheck {
  std::shared_ptr<CredentialFile> file;
  HostCacheFactory open_host_cache;
  std::string current_key;  // GetCredentialsKey of the credentials in use.
  std::vector<SerialNumber> revoked_serials;
  Address node;              // Tests other credentials.
  bool is_rejected = false;  // `node` has rejected the credentials in use.
};

struct CredentialCheckResult {
  std::optional<Credentials> replacement;
  std::string file_error;            // Why the contents of the file cannot be used, or empty.
  bool is_node_unreachable = false;  // There are other credentials, but they remain untested.
};

// Reads the file, and returns its credentials as the replacement if they are new and have obtained
// a ticket. So neither an incomplete file, nor one that is expired, revoked or for another cluster
// replaces working credentials. After a rejection, the file's fallback is the second candidate.
//
// Waits for the disk and the network, so it must not run on a client's loop.
CredentialCheckResult RunCredentialCheck(const CredentialCheck& check);

}  // namespace ridgeway
