#include "node/seed_list.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr size_t kAddressesPerAttempt = 4;

}  // namespace

std::vector<Address> SeedList::GetAddresses() const {
  std::vector<Address> addresses = options_.resolve_seeds();
  addresses.insert(addresses.end(), known_addresses_.begin(), known_addresses_.end());
  std::erase(addresses, options_.address);
  return addresses;
}

std::vector<Address> SeedList::TakeNextAddresses() {
  options_.refresh_seeds(/*max_wait=*/0s);
  const std::vector<Address> all_addresses = GetAddresses();
  std::vector<Address> addresses;
  while (addresses.size() < std::min(kAddressesPerAttempt, all_addresses.size())) {
    addresses.push_back(all_addresses[next_index_++ % all_addresses.size()]);
  }
  return addresses;
}

}  // namespace ridgeway
