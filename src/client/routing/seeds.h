#pragma once

#include <functional>
#include <vector>

#include "base/address.h"

namespace ridgeway {

// The nodes that a client contacts first.
struct Seeds {
  std::vector<Address> addresses;  // Not empty.

  // Returns the latest addresses of the seeds, and has their host names resolved again. It never
  // waits, and is called while no node answers. Null if the seeds have no host name.
  std::function<std::vector<Address>()> resolve;
};

}  // namespace ridgeway
