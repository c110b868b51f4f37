#pragma once

#include <vector>

#include "node/node_options.h"

namespace ridgeway {

// The addresses through which a node finds its cluster. Host names are resolved in the background,
// and again while the list is in use.
class SeedList {
 public:
  // `known_addresses` come from an earlier identity's map, and supplement the configured seeds.
  SeedList(const NodeOptions& options, std::vector<Address> known_addresses)
      : options_(options), known_addresses_(std::move(known_addresses)) {}

  std::vector<Address> GetAddresses() const;

  // Returns the next few addresses, in rotation. Never the local one.
  std::vector<Address> TakeNextAddresses();

 private:
  const NodeOptions& options_;
  const std::vector<Address> known_addresses_;
  size_t next_index_ = 0;
};

}  // namespace ridgeway
