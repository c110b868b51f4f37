#include "runtime/security/envelope.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using ClientVersionTest = LoopbackTest;

TEST_F(ClientVersionTest, ReachesTheNodeOverBothTransports) {
  for (const bool force_tcp : {false, true}) {
    TestNode& node = StartNode();
    auto options = MakeClientOptions();
    options.force_tcp = force_tcp;
    TestClient& client = StartClient(options);
    // The first frames may use the connection that fetches the ticket.
    for (int count = 0; count < 10; ++count)
      ASSERT_EQ(Call(client, node.address, "frame"), "frame");
    EXPECT_EQ(node.last_origin.connection_id != 0, force_tcp);
    EXPECT_EQ(node.last_origin.feature_version, kFeatureVersion);
  }
}

TEST_F(ClientVersionTest, RandomSaltMeansTheVersionOfTheHeader) {
  RequestHeader header;
  FillRandom(header.salt.data(), header.salt.size());
  header.salt.back() = kFeatureVersion;
  EXPECT_EQ(GetNewestClientVersion(header), kOldestFeatureVersion);
}

}  // namespace
}  // namespace ridgeway
