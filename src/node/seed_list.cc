#include "node/seed_list.h"

#include <algorithm>
#include <memory>

namespace ridgeway {
namespace {

constexpr size_t kAddressesPerAttempt = 4;
constexpr Duration kResolutionLifetime = 5s;

}  // namespace

SeedList::SeedList(EventLoop& loop, const NodeOptions& options,
                   std::vector<Address> known_addresses)
    : loop_(loop), options_(options), known_addresses_(std::move(known_addresses)) {
  Resolve();
}

std::vector<Address> SeedList::TakeNextAddresses() {
  if (resolution_time_ && loop_.Now() - *resolution_time_ > kResolutionLifetime) Resolve();
  std::vector<Address> addresses;
  while (addresses.size() < std::min(kAddressesPerAttempt, addresses_.size())) {
    addresses.push_back(addresses_[next_index_++ % addresses_.size()]);
  }
  return addresses;
}

void SeedList::Resolve() {
  resolution_time_.reset();
  auto resolved = std::make_shared<std::vector<Address>>();
  loop_.RunInBackground(
      BackgroundExecutor::kScan,
      [resolve = options_.resolve_seeds, resolved] { *resolved = resolve(); },
      guard_.Wrap([this, resolved] {
        addresses_ = std::move(*resolved);
        addresses_.insert(addresses_.end(), known_addresses_.begin(), known_addresses_.end());
        std::erase(addresses_, options_.address);
        resolution_time_ = loop_.Now();
      }));
}

}  // namespace ridgeway
