#include "runtime/linux/client/node_selector.h"

#include <sys/socket.h>

#include <list>

#include "runtime/linux/net/socket.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using HandshakeSpreadTest = LoopbackTest;

// The probes of a burst all end before its handshakes load the node that answered first.
TEST_F(HandshakeSpreadTest, ClientsThatStartTogetherDoNotAllSelectTheFastestNode) {
  constexpr size_t kClientCount = 20;
  constexpr size_t kBurstCount = 10;  // A stall of the test can decide a burst.
  std::vector<Descriptor> listeners;
  std::vector<Address> addresses;
  for (int index = 0; index < 2; ++index) {
    const Descriptor& listener = listeners.emplace_back(*OpenSocket(AF_INET, SOCK_STREAM));
    ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
    ASSERT_EQ(listen(listener.get(), 2 * kClientCount), 0);
    addresses.push_back(GetLocalAddress(listener));
  }
  std::vector<Address> selected;
  for (size_t burst_count = 1; burst_count <= kBurstCount; ++burst_count) {
    std::list<NodeSelector> selectors;
    for (std::vector<Address> candidates = addresses; selectors.size() < kClientCount;) {
      std::ranges::reverse(candidates);  // A client's order is random.
      selectors.emplace_back(*loop, candidates,
                             [&](const Address& node) { selected.push_back(node); });
    }
    for (const Descriptor& listener : listeners) {
      RunFor(20ms);
      while (Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)).IsOpen()) {
      }
    }
    ASSERT_TRUE(WaitUntil([&] { return selected.size() == burst_count * kClientCount; }));
  }
  EXPECT_LT(std::ranges::count(selected, addresses[0]), selected.size() * 3 / 4);
}

}  // namespace
}  // namespace ridgeway
