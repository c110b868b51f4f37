#pragma once

#include <string>

#include "protocol/control.pb.h"

namespace ridgeway::verify {

// Returns read plans that send half of each shard's reads through the nodes that have no replica of
// it. The load of a fault test is too low to make a shard hot.
std::string EncodeRelayPlans(const pb::StatusReply& status);

}  // namespace ridgeway::verify
