#pragma once

#include <functional>
#include <vector>

#include "base/address.h"

namespace ridgeway {

// The nodes that a client contacts first.
struct Seeds {
  std::vector<Address> addresses;  // Not empty.

  // Returns the present addresses of the seeds' host names, and may block. It runs on a background
  // thread while no node answers. Null if the seeds have no host name.
  std::function<std::vector<Address>()> resolve;
};

}  // namespace ridgeway
