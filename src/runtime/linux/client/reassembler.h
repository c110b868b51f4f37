#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "runtime/security/envelope.h"

namespace ridgeway {

// Joins the authenticated fragments of reply frames, in any order. A few replies can be incomplete
// at a time; one more displaces the oldest.
class Reassembler {
 public:
  // Returns the frame if `payload` completes it.
  std::optional<std::string> AddFragment(const Address& node, const ReplyHeader& header,
                                         std::string_view payload);

 private:
  struct PartialReply {
    Address node;
    uint32_t id = 0;  // It wraps, and starts at random when the node restarts.
    Nonce nonce{};    // Of any fragment. Those of one reply are consecutive.
    uint8_t fragment_count = 0;
    uint64_t missing_fragments = 0;  // One bit for each index.
    std::string frame;
  };

  std::vector<PartialReply> partial_replies_;
};

}  // namespace ridgeway
