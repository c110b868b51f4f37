#include "runtime/security/credential_file.h"

#include <filesystem>

#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

std::string MakeAbsolutePath(const std::string& path) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  return error ? path : absolute_path.native();  // After an error, opening `path` fails too.
}

}  // namespace

std::string GetCredentialsKey(const Credentials& credentials) {
  return credentials.private_key_pem + credentials.certificate_chain_pem +
         credentials.authorities_pem;
}

CredentialFile::CredentialFile(const std::string& path) : path_(MakeAbsolutePath(path)) {}

Result<Credentials> CredentialFile::LoadOrFallBack() {
  Result<Credentials> credentials = LoadCredentials(path_);
  std::optional<Credentials> fallback = GetFallback();
  if (!credentials.ok() && fallback) return *std::move(fallback);
  if (credentials.ok() && !fallback) SetFallback(*credentials);
  return credentials;
}

std::optional<Credentials> CredentialFile::GetFallback() const {
  const ForkGuard fork_guard;
  const std::lock_guard lock(mutex_);
  return fallback_;
}

void CredentialFile::SetFallback(const Credentials& credentials) {
  const ForkGuard fork_guard;
  const std::lock_guard lock(mutex_);
  fallback_ = credentials;
}

}  // namespace ridgeway
