#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/peer_network.h"
#include "runtime/security/peer_cipher.h"

namespace ridgeway {

// A bundle is a sequence of messages for one peer, each preceded by its size as a varint. Its
// fragments have consecutive sequence numbers. Each is this header and the next bytes.
struct FragmentHeader {
  uint8_t index = 0;
  uint8_t count = 0;
};

inline constexpr size_t kMaxPeerPayloadBytes = kMaxDatagramBytes - GetDatagramSize<PeerHeader>(0);
// All fragments but the last have exactly this many bytes of their bundle.
inline constexpr size_t kBundleFragmentBytes = kMaxPeerPayloadBytes - sizeof(FragmentHeader);
inline constexpr size_t kMaxBundleFragmentCount = kMaxPeerDatagramBytes / kBundleFragmentBytes + 1;

// Joins the fragments of one peer's newest bundle. An older, incomplete one is lost.
class BundleAssembler {
 public:
  // `fragment` is the authentic payload of the datagram `sequence`, which is no duplicate. Returns
  // the bundle that it completes, as a view of `fragment` or of `storage`.
  std::optional<std::string_view> AddFragment(uint64_t sequence, std::string_view fragment,
                                              std::string& storage);

 private:
  uint64_t first_sequence_ = 0;
  size_t missing_count_ = 0;
  std::string bytes_;
};

}  // namespace ridgeway
