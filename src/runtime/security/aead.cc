#include "runtime/security/aead.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <atomic>
#include <cstring>

#include "base/check.h"
#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

void InitializeSodium() {
  // A dynamic initializer would hold a lock while it waits for the ForkGuard.
  static constinit std::atomic<bool> is_initialized = false;
  if (is_initialized) return;
  const ForkGuard fork_guard;
  RIDGEWAY_CHECK(sodium_init() >= 0);
  is_initialized = true;
}

OpenSslPointer<EVP_CIPHER_CTX> CreateCipherContext() {
  const ForkGuard fork_guard;
  OpenSslPointer<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new());
  RIDGEWAY_CHECK(context && EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, nullptr,
                                              nullptr, 1) == 1);
  return context;
}

// Encrypts `input` and writes `tag`, or decrypts it and checks `tag`.
bool RunOpenSslCipher(bool encrypt, const SecretKey& key, const Nonce& nonce,
                      std::string_view associated_data, std::string_view input, char* output,
                      char* tag) {
  thread_local const OpenSslPointer<EVP_CIPHER_CTX> thread_context = CreateCipherContext();
  EVP_CIPHER_CTX* context = thread_context.get();
  int size = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, key.data(), nonce.data(), encrypt) == 1 &&
         EVP_CipherUpdate(context, nullptr, &size, AsBytes(associated_data.data()),
                          associated_data.size()) == 1 &&
         EVP_CipherUpdate(context, AsBytes(output), &size, AsBytes(input.data()), input.size()) ==
             1 &&
         (encrypt || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, AsBytes(output), &size) == 1 &&
         (!encrypt || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

template <typename Digest>
Digest ComputeDigest(std::string_view bytes) {
  InitializeSodium();
  Digest digest;
  crypto_generichash(digest.data(), digest.size(), AsBytes(bytes.data()), bytes.size(), nullptr, 0);
  return digest;
}

}  // namespace

void FillRandom(void* output, size_t byte_count) {
  InitializeSodium();
  randombytes_buf(output, byte_count);
}

SecretKey DeriveKey(const SecretKey& parent, const KeyLabel& label) {
  SecretKey key;
  crypto_core_hchacha20(key.data(), label.data(), parent.data(), nullptr);
  return key;
}

uint64_t HashWithKey(const KeyLabel& key, std::string_view bytes) {
  uint64_t hash = 0;
  static_assert(sizeof(hash) == crypto_shorthash_BYTES && sizeof(key) == crypto_shorthash_KEYBYTES);
  crypto_shorthash(reinterpret_cast<uint8_t*>(&hash),
                   reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), key.data());
  return hash;
}

KeyLabel HashToLabel(std::string_view bytes) { return ComputeDigest<KeyLabel>(bytes); }

SecretKey HashToKey(std::string_view bytes) { return ComputeDigest<SecretKey>(bytes); }

AeadLibrary GetPreferredAeadLibrary() {
  InitializeSodium();
  return crypto_aead_aes256gcm_is_available() == 1 ? AeadLibrary::kSodium : AeadLibrary::kOpenSsl;
}

void SealMessage(const SecretKey& key, const Nonce& nonce, std::string_view associated_data,
                 std::string_view plaintext, char* output, AeadLibrary library) {
  if (library == AeadLibrary::kOpenSsl) {
    RIDGEWAY_CHECK(RunOpenSslCipher(true, key, nonce, associated_data, plaintext, output,
                                    output + plaintext.size()));
    return;
  }
  crypto_aead_aes256gcm_encrypt(AsBytes(output), nullptr, AsBytes(plaintext.data()),
                                plaintext.size(), AsBytes(associated_data.data()),
                                associated_data.size(), nullptr, nonce.data(), key.data());
}

bool OpenMessage(const SecretKey& key, const Nonce& nonce, std::string_view associated_data,
                 std::string_view sealed, char* output, AeadLibrary library) {
  if (sealed.size() < kTagBytes) return false;
  if (library == AeadLibrary::kOpenSsl) {
    char tag[kTagBytes];
    sealed.copy(tag, kTagBytes, sealed.size() - kTagBytes);
    sealed.remove_suffix(kTagBytes);
    return RunOpenSslCipher(false, key, nonce, associated_data, sealed, output, tag);
  }
  return crypto_aead_aes256gcm_decrypt(AsBytes(output), nullptr, nullptr, AsBytes(sealed.data()),
                                       sealed.size(), AsBytes(associated_data.data()),
                                       associated_data.size(), nonce.data(), key.data()) == 0;
}

NonceSequence::NonceSequence(Direction direction) {
  FillRandom(&counter_, sizeof(counter_));
  FillRandom(&prefix_, sizeof(prefix_));
  prefix_ = prefix_ << 1 | static_cast<uint32_t>(direction);
}

bool NonceSequence::AreAdjacent(const Nonce& left, const Nonce& right, uint64_t max_distance) {
  const auto get_counter = [](const Nonce& nonce) {
    uint64_t counter = 0;
    std::memcpy(&counter, nonce.data() + sizeof(prefix_), sizeof(counter));
    return counter;
  };
  return std::memcmp(left.data(), right.data(), sizeof(prefix_)) == 0 &&
         get_counter(left) - get_counter(right) + max_distance <= 2 * max_distance;
}

Nonce NonceSequence::GenerateNonce() {
  ++counter_;
  Nonce nonce;
  std::memcpy(nonce.data(), &prefix_, sizeof(prefix_));
  std::memcpy(nonce.data() + sizeof(prefix_), &counter_, sizeof(counter_));
  return nonce;
}

}  // namespace ridgeway
