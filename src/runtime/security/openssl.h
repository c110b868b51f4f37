#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/status.h"

// Ownership, errors and PEM coding for OpenSSL. Private to the runtime.
namespace ridgeway {

struct OpenSslDeleter {
  void operator()(ASN1_OBJECT* object) const { ASN1_OBJECT_free(object); }
  void operator()(ASN1_STRING* string) const { ASN1_STRING_free(string); }
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

// Delays fork in other threads while it exists. OpenSSL takes process-wide locks, which would stay
// locked for ever in the child.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};

// Describes the oldest error in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

inline const unsigned char* AsBytes(const char* data) {
  return reinterpret_cast<const unsigned char*>(data);
}
inline unsigned char* AsBytes(char* data) { return reinterpret_cast<unsigned char*>(data); }

std::string EncodePem(const char* label, std::string_view bytes);

// Returns the decoded content of every block with `label`, up to the first malformed block.
std::vector<std::string> FindPemBlocks(std::string_view pem, std::string_view label);

// Returns every block with `label` as PEM text again, labelled `new_label`.
std::string RelabelPemBlocks(std::string_view pem, const char* label, const char* new_label);

std::string EncodeCertificate(X509& certificate);
std::string EncodePrivateKey(EVP_PKEY& key);

// Both fail unless `pem` holds at least one.
Result<std::vector<OpenSslPointer<X509>>> DecodeCertificates(std::string_view pem);
Result<OpenSslPointer<EVP_PKEY>> DecodePrivateKey(std::string_view pem);

}  // namespace ridgeway
