#pragma once

#include <array>

#include "base/address.h"
#include "runtime/cluster_label.h"

namespace ridgeway {

// What a node sends on a TCP connection that its client has half-closed without data: random
// members of the cluster, with one of which the client should make its handshake. It is not
// authenticated, but the handshake is.
using Referral = std::array<Address, 2>;

// What a client sends in place of a TLS handshake to learn the node's cluster. No TLS record starts
// with these bytes.
inline constexpr std::array<char, 8> kLabelQuery = {'c', 'l', 'u', 's', 't', 'e', 'r', '?'};

// The node's answer, which is not authenticated either.
struct LabelReply {
  std::array<char, 8> query = kLabelQuery;
  ClusterLabel label;
};

}  // namespace ridgeway
