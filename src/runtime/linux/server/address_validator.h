#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <vector>

#include "runtime/client_port.h"

namespace ridgeway {

// Limits what a node sends to a source address that may be forged, as in RFC 9000, section 8.1.
//
// A request without a valid AddressToken gives its source a credit of kMaxAmplification times its
// size. A reply that exceeds the credit is withheld until a datagram from that source has the
// token. A request with a valid token needs no credit and leaves no state here.
class AddressValidator {
 public:
  static constexpr size_t kMaxAmplification = 3;
  static constexpr size_t kMaxWithheldBytes = 4 << 20;

  struct WithheldReply {
    ClientOrigin origin;
    std::string frame;
  };

  void AddCredit(const Address& source, size_t request_bytes);

  // Deducts `reply_bytes` and returns true, if that leaves a credit of at least `reserved_bytes`.
  bool SpendCredit(const Address& source, size_t reply_bytes, size_t reserved_bytes);

  // Above kMaxWithheldBytes the oldest replies are dropped, and their clients retransmit.
  void WithholdReply(const ClientOrigin& origin, std::string_view frame);

  // Removes and returns the replies for `source`, which has presented its token. Also gives it
  // credit for the replies to its earlier requests that are still in progress.
  std::vector<WithheldReply> TakeReplies(const Address& source);

 private:
  using CreditTable = absl::flat_hash_map<Address, size_t>;

  // A full `credit_bytes_` replaces `previous_credit_bytes_`, so recent credits are never lost.
  CreditTable credit_bytes_;
  CreditTable previous_credit_bytes_;
  std::deque<WithheldReply> withheld_replies_;
  size_t withheld_bytes_ = 0;
};

}  // namespace ridgeway
