#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/security/credentials.h"

namespace ridgeway {

// Returns a string that is equal for two credentials exactly if they act alike in a handshake.
std::string GetCredentialsKey(const Credentials& credentials);

// The credentials file of a client, which an operator may replace at any time, and the last
// credentials from it that have worked. Thread-safe. A forked child may go on using it.
class CredentialFile {
 public:
  // A relative `path` starts at the present working directory, even if that changes later.
  explicit CredentialFile(const std::string& path);

  const std::string& path() const { return path_; }

  // Reads the file. If it is missing or invalid, returns the fallback, or fails without one. The
  // first result becomes the fallback.
  Result<Credentials> LoadOrFallBack();

  std::optional<Credentials> GetFallback() const;
  void SetFallback(const Credentials& credentials);

 private:
  const std::string path_;
  mutable std::mutex mutex_;
  std::optional<Credentials> fallback_;
};

}  // namespace ridgeway
