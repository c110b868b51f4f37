#pragma once

#include <absl/container/flat_hash_set.h>
#include <openssl/types.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "runtime/security/credentials.h"

namespace ridgeway {

// Verifies the other end's certificate chain in a handshake: its signatures, expiry and revocation.
// The start of a certificate's validity is ignored: none is issued for later use, so that test
// could only fail a party whose clock is behind. Thread-safe.
class CertificateVerifier {
 public:
  // Must precede VerifyChain.
  void SetOwnCertificate(const X509& certificate);

  // Expiry is from now on decided by a clock that shows `wall_time` at `now`, and not by this
  // machine's wall clock.
  void SetWallTime(TimePoint now, Duration wall_time);

  void AddRevokedSerials(std::span<const SerialNumber> serials);
  bool IsRevoked(SerialNumber serial) const;
  std::vector<SerialNumber> GetRevokedSerials() const;

  // Never decreases. Takes no lock.
  uint32_t GetRevokedCount() const { return revoked_count_; }

  // On failure, `store` has the error.
  bool VerifyChain(X509_STORE_CTX& store) const;

 private:
  int64_t GetVerificationTimeSeconds() const;

  int64_t own_start_time_s_ = 0;
  int64_t own_expiry_time_s_ = 0;
  std::atomic<uint32_t> revoked_count_ = 0;
  mutable std::mutex mutex_;
  std::optional<Duration> wall_offset_;  // From the monotonic time.
  absl::flat_hash_set<SerialNumber> revoked_serials_;
};

}  // namespace ridgeway
