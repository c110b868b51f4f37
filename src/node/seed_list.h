#pragma once

#include <optional>
#include <vector>

#include "node/node_options.h"

namespace ridgeway {

// The addresses through which a node finds its cluster. Host names are resolved in the background,
// and again while the list is in use.
class SeedList {
 public:
  // `known_addresses` come from an earlier identity's map, and supplement the configured seeds.
  SeedList(EventLoop& loop, const NodeOptions& options, std::vector<Address> known_addresses);

  const std::vector<Address>& addresses() const { return addresses_; }

  // Returns the next few addresses, in rotation. Never the local one.
  std::vector<Address> TakeNextAddresses();

 private:
  void Resolve();

  EventLoop& loop_;
  const NodeOptions& options_;
  const std::vector<Address> known_addresses_;
  std::vector<Address> addresses_;
  size_t next_index_ = 0;
  std::optional<TimePoint> resolution_time_;  // Empty during a resolution.
  CallbackGuard guard_;
};

}  // namespace ridgeway
