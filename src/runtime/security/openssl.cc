#include "runtime/security/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <pthread.h>

#include "base/check.h"

namespace ridgeway {
namespace {

// Readers are preferred, so guards may nest.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

// Not a local variable: a fork during its initialization would leave it locked in the child.
[[maybe_unused]] const int registration = pthread_atfork(
    [] { pthread_rwlock_wrlock(&fork_lock); }, [] { pthread_rwlock_unlock(&fork_lock); },
    [] { pthread_rwlock_init(&fork_lock, nullptr); });

OpenSslPointer<BIO> OpenInput(std::string_view text) {
  return OpenSslPointer<BIO>(BIO_new_mem_buf(text.empty() ? "" : text.data(), text.size()));
}

template <typename Writer>
std::string CollectOutput(Writer writer) {
  const OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
  RIDGEWAY_CHECK(bio && writer(bio.get()) > 0);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

}  // namespace

ForkGuard::ForkGuard() {
  pthread_rwlock_rdlock(&fork_lock);
  // Every use of OpenSSL starts here. The destructor of a global object may be the last.
  [[maybe_unused]] static const int result = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

ForkGuard::~ForkGuard() { pthread_rwlock_unlock(&fork_lock); }

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown OpenSSL error" : reason;
}

std::string EncodePem(const char* label, std::string_view bytes) {
  return CollectOutput(
      [&](BIO* bio) { return PEM_write_bio(bio, label, "", AsBytes(bytes.data()), bytes.size()); });
}

std::vector<std::string> FindPemBlocks(std::string_view pem, std::string_view label) {
  std::vector<std::string> blocks;
  const OpenSslPointer<BIO> bio = OpenInput(pem);
  char* name = nullptr;
  char* header = nullptr;
  unsigned char* data = nullptr;
  long size = 0;
  while (PEM_read_bio(bio.get(), &name, &header, &data, &size) == 1) {
    if (name == label) blocks.emplace_back(data, data + size);
    OPENSSL_free(name);
    OPENSSL_free(header);
    OPENSSL_clear_free(data, size);
  }
  ERR_clear_error();  // The end of the input is reported as an error.
  return blocks;
}

std::string RelabelPemBlocks(std::string_view pem, const char* label, const char* new_label) {
  std::string result;
  for (const std::string& block : FindPemBlocks(pem, label)) {
    if (!block.empty()) result += EncodePem(new_label, block);
  }
  return result;
}

std::string EncodeCertificate(X509& certificate) {
  return CollectOutput([&](BIO* bio) { return PEM_write_bio_X509(bio, &certificate); });
}

std::string EncodePrivateKey(EVP_PKEY& key) {
  return CollectOutput([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

Result<std::vector<OpenSslPointer<X509>>> DecodeCertificates(std::string_view pem) {
  std::vector<OpenSslPointer<X509>> certificates;
  for (const std::string& block : FindPemBlocks(pem, PEM_STRING_X509)) {
    const unsigned char* cursor = AsBytes(block.data());
    if (!certificates.emplace_back(d2i_X509(nullptr, &cursor, block.size()))) {
      return Status(ErrorCode::kInvalidArgument, "malformed certificate: " + TakeOpenSslError());
    }
  }
  if (certificates.empty()) return Status(ErrorCode::kInvalidArgument, "a certificate is missing");
  return certificates;
}

Result<OpenSslPointer<EVP_PKEY>> DecodePrivateKey(std::string_view pem) {
  const std::vector<std::string> blocks = FindPemBlocks(pem, PEM_STRING_PKCS8INF);
  if (blocks.empty()) return Status(ErrorCode::kInvalidArgument, "the private key is missing");
  const unsigned char* cursor = AsBytes(blocks[0].data());
  OpenSslPointer<EVP_PKEY> key(d2i_PrivateKey(EVP_PKEY_EC, nullptr, &cursor, blocks[0].size()));
  if (!key) {
    return Status(ErrorCode::kInvalidArgument, "malformed private key: " + TakeOpenSslError());
  }
  return key;
}

}  // namespace ridgeway
