#include <gtest/gtest-spi.h>
#include <sys/socket.h>

#include <list>

#include "runtime/linux/client/node_selector.h"
#include "runtime/linux/net/socket.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using KnownHandshakeIssueTest = LoopbackTest;

// The probes of a burst all end before its handshakes load the node that answered first.
TEST_F(KnownHandshakeIssueTest, ClientsThatStartTogetherSelectOneNode) {
  constexpr size_t kClientCount = 20;
  std::vector<Descriptor> listeners;
  std::vector<Address> addresses;
  for (int index = 0; index < 2; ++index) {
    const Descriptor& listener = listeners.emplace_back(*OpenSocket(AF_INET, SOCK_STREAM));
    ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
    ASSERT_EQ(listen(listener.get(), 2 * kClientCount), 0);
    addresses.push_back(GetLocalAddress(listener));
  }
  std::vector<Address> selected;
  std::list<NodeSelector> selectors;
  while (selectors.size() < kClientCount) {
    selectors.emplace_back(*loop, addresses,
                           [&](const Address& node) { selected.push_back(node); });
  }
  for (const Descriptor& listener : listeners) {
    RunFor(20ms);
    while (Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)).IsOpen()) {
    }
  }
  ASSERT_TRUE(WaitUntil([&] { return selected.size() == kClientCount; }));
  const size_t first_node_count = std::ranges::count(selected, addresses[0]);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(first_node_count, kClientCount * 3 / 4), "first_node_count");
}

}  // namespace
}  // namespace ridgeway
