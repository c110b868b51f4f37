#include "runtime/security/certificate_verifier.h"

#include <openssl/x509.h>

#include <ctime>

namespace ridgeway {
namespace {

int64_t ToUnixSeconds(const ASN1_TIME* time) {
  std::tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? timegm(&fields) : 0;
}

int IgnoreStartTime(int is_valid, X509_STORE_CTX* store) {
  if (X509_STORE_CTX_get_error(store) != X509_V_ERR_CERT_NOT_YET_VALID) return is_valid;
  X509_STORE_CTX_set_error(store, X509_V_OK);
  return 1;
}

}  // namespace

void CertificateVerifier::SetOwnCertificate(const X509& certificate) {
  const std::lock_guard lock(mutex_);
  own_start_time_s_ = ToUnixSeconds(X509_get0_notBefore(&certificate));
  own_expiry_time_s_ = ToUnixSeconds(X509_get0_notAfter(&certificate));
}

void CertificateVerifier::SetWallTime(TimePoint now, Duration wall_time) {
  const std::lock_guard lock(mutex_);
  wall_offset_ = wall_time - now.time_since_epoch();
}

void CertificateVerifier::AddRevokedSerials(std::span<const SerialNumber> serials) {
  const std::lock_guard lock(mutex_);
  revoked_serials_.insert(serials.begin(), serials.end());
  revoked_count_ = revoked_serials_.size();
}

bool CertificateVerifier::IsRevoked(SerialNumber serial) const {
  const std::lock_guard lock(mutex_);
  return revoked_serials_.contains(serial);
}

std::vector<SerialNumber> CertificateVerifier::GetRevokedSerials() const {
  const std::lock_guard lock(mutex_);
  return {revoked_serials_.begin(), revoked_serials_.end()};
}

bool CertificateVerifier::VerifyChain(X509_STORE_CTX& store) const {
  X509_STORE_CTX_set_time(&store, 0, GetVerificationTimeSeconds());
  X509_STORE_CTX_set_verify_cb(&store, IgnoreStartTime);
  if (X509_verify_cert(&store) != 1) return false;
  SerialNumber serial = 0;
  ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(X509_STORE_CTX_get0_cert(&store)));
  if (!IsRevoked(serial)) return true;
  X509_STORE_CTX_set_error(&store, X509_V_ERR_CERT_REVOKED);
  return false;
}

// If the local clock is past the expiry of the holder's own certificate, either that clock is wrong
// or the cluster refuses the holder. The certificate's start is then the best known time.
int64_t CertificateVerifier::GetVerificationTimeSeconds() const {
  const std::lock_guard lock(mutex_);
  if (wall_offset_) return (TimePoint::clock::now().time_since_epoch() + *wall_offset_) / 1s;
  const int64_t local_time_s = std::time(nullptr);
  return local_time_s < own_expiry_time_s_ ? local_time_s : own_start_time_s_;
}

}  // namespace ridgeway
