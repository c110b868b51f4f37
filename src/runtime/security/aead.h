#pragma once

#include <array>
#include <cstdint>
#include <string_view>

// AES-256-GCM and key derivation. Nothing keeps state for a key: the key schedule costs less than
// the cache misses of a table of 25,000 schedules would.
namespace ridgeway {

using SecretKey = std::array<uint8_t, 32>;
using Nonce = std::array<uint8_t, 12>;
using KeyLabel = std::array<uint8_t, 16>;

inline constexpr size_t kTagBytes = 16;

// Fills `output` from the operating system's generator. Safe across fork.
void FillRandom(void* output, size_t byte_count);

// A pseudorandom function: HChaCha20.
SecretKey DeriveKey(const SecretKey& parent, const KeyLabel& label);

// SipHash-2-4: a keyed hash for short inputs.
uint64_t HashWithKey(const KeyLabel& key, std::string_view bytes);

// BLAKE2b with 128 bits of output.
KeyLabel HashToLabel(std::string_view bytes);

// BLAKE2b with 256 bits of output.
SecretKey HashToKey(std::string_view bytes);

// All produce the same bytes. In the order of their speed for short messages: Intel's IPsec-MB
// needs AVX2, libsodium needs AES-NI, and OpenSSL runs anywhere. See
// journal/design/aead-library.md.
enum class AeadLibrary : uint8_t { kIpsecMb, kSodium, kOpenSsl };
AeadLibrary GetPreferredAeadLibrary();

// Writes plaintext.size() + kTagBytes bytes to `output`.
void SealMessage(const SecretKey& key, const Nonce& nonce, std::string_view associated_data,
                 std::string_view plaintext, char* output,
                 AeadLibrary library = GetPreferredAeadLibrary());

// Writes sealed.size() - kTagBytes bytes to `output`, which are valid only if it returns true.
bool OpenMessage(const SecretKey& key, const Nonce& nonce, std::string_view associated_data,
                 std::string_view sealed, char* output,
                 AeadLibrary library = GetPreferredAeadLibrary());

// A client and every node seal with the same key. One bit separates the two directions, and each
// sequence starts at a random point of the other 95 bits, so sequences of different nodes and
// restarts do not meet. A forked child must create its own.
class NonceSequence {
 public:
  enum class Direction : uint8_t { kRequest, kReply };

  explicit NonceSequence(Direction direction);
  NonceSequence(const NonceSequence&) = delete;
  NonceSequence& operator=(const NonceSequence&) = delete;

  Nonce GenerateNonce();

  // Returns true if one sequence has generated both nonces, at most `max_distance` apart.
  static bool AreAdjacent(const Nonce& left, const Nonce& right, uint64_t max_distance);

 private:
  uint64_t counter_ = 0;
  uint32_t prefix_ = 0;
};

}  // namespace ridgeway
