#include <gmock/gmock.h>

#include "runtime/linux/client/file_host_cache.h"
#include "runtime/linux/net/socket.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using testing::HasSubstr;

constexpr ClusterLabel kOriginal{.cluster_id = 1};
constexpr ClusterLabel kRecovered{.cluster_id = 1, .incarnation = 2};
constexpr ClusterLabel kUnrelated{.cluster_id = 2};
constexpr ClusterLabel kRestored{.cluster_id = 2, .restored_cluster_id = 1};

// The parameter is ClientNetworkOptions::force_tcp.
class ClusterBindingTest : public LoopbackTest, public testing::WithParamInterface<bool> {
 protected:
  TestNode& StartMember(const ClusterLabel& label) {
    TestNode& node = StartNode();
    SetLabel(node, label);
    return node;
  }

  // The handshake of a client shows that the node's other thread has the label too.
  void SetLabel(TestNode& node, const ClusterLabel& label) {
    node.endpoint->SetClusterLabel(label);
    EXPECT_TRUE(CallWithRetries(StartClient(), node.address));
    clients.pop_back();
    node.destinations.clear();
  }

  TestClient& StartClientWithSeeds(const std::vector<Address>& seeds,
                                   std::shared_ptr<HostCache> cache = nullptr) {
    std::vector<std::string> names;
    std::ranges::transform(seeds, std::back_inserter(names), &Address::ToString);
    options_.seeds = *SeedResolver::Create(names);
    options_.force_tcp = GetParam();
    TestClient& client = StartClient(options_);
    client.transport = client.network->CreateTransport(std::move(cache));
    client.transport->SetHandler(&client);
    return client;
  }

  // Sends to `node` until the client names it as refused, and for `duration` after that.
  void ExpectRefusal(TestClient& client, const TestNode& node, Duration duration = 0s) {
    const auto send = [&] { client.SendDatagram(node.address, "refused", kRefusedDestination); };
    EXPECT_TRUE(RepeatUntil(send, [&] {
      return client.transport->DescribeRefusedNode().find(node.address.ToString()) !=
             std::string::npos;
    }));
    const TimePoint end = loop->Now() + duration;
    RepeatUntil(send, [&] { return loop->Now() >= end; });
    EXPECT_EQ(std::ranges::count(node.destinations, kRefusedDestination), 0);
  }

  static constexpr GroupId kRefusedDestination = 99;
  ClientNetworkOptions options_ = MakeClientOptions();
};

TEST_P(ClusterBindingTest, NewClientTakesTheMajorityOfTheAnsweringSeeds) {
  TestNode& other = StartMember(kUnrelated);
  TestNode& member = StartMember(kOriginal);
  std::vector<Address> seeds{other.address, member.address, StartMember(kOriginal).address};
  std::vector<Descriptor> silent_seeds;
  for (int count = 0; count < 3; ++count) {
    const Descriptor& listener = silent_seeds.emplace_back(*OpenSocket(AF_INET, SOCK_STREAM));
    ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
    ASSERT_EQ(listen(listener.get(), 8), 0);
    seeds.push_back(GetLocalAddress(listener));
  }
  TestClient& client = StartClientWithSeeds(seeds);
  ExpectRefusal(client, other);
  EXPECT_TRUE(CallWithRetries(client, member.address));
  ExpectRefusal(client, other, 200ms);
}

TEST_P(ClusterBindingTest, SeedOfAnotherAuthorityCausesNoTie) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.credentials = *CertificateAuthority::Create()->Issue({"node", Role::kNode});
  TestNode& other = StartNode(options);
  other.endpoint->SetClusterLabel(kUnrelated);
  TestNode& member = StartMember(kOriginal);
  EXPECT_TRUE(
      CallWithRetries(StartClientWithSeeds({other.address, member.address}), member.address));
}

TEST_P(ClusterBindingTest, RevocationsOfAnotherClusterAreIgnored) {
  const NodeEndpointOptions options = MakeNodeOptions();
  TestNode& member = StartNode(options);
  SetLabel(member, kOriginal);
  TestNode& other = StartMember(kUnrelated);
  const SerialNumber serial = options.credentials.identity.serial;
  other.endpoint->SetRevokedSerials({serial}, {serial});
  TestClient& client = StartClientWithSeeds({member.address});
  ExpectRefusal(client, other);
  EXPECT_TRUE(CallWithRetries(client, member.address));
}

TEST_P(ClusterBindingTest, ClientThatHasSeenALaterIncarnationRefusesTheEarlier) {
  TestNode& lost = StartMember(kOriginal);
  TestNode& survivor = StartMember(kOriginal);
  TestClient& client = StartClientWithSeeds({lost.address});
  ASSERT_TRUE(CallWithRetries(client, lost.address));
  SetLabel(survivor, kRecovered);
  ASSERT_TRUE(RepeatUntil([&] { client.SendDatagram(survivor.address, "frame"); },
                          [&] { return client.last_sender == survivor.address; }));
  ExpectRefusal(client, lost);
  EXPECT_THAT(client.transport->DescribeRefusedNode(), HasSubstr("earlier incarnation"));
  ExpectRefusal(StartClientWithSeeds({lost.address, survivor.address}), lost);
}

// The client has learned the address from a route, and the node there was removed.
TEST_P(ClusterBindingTest, RunningClientRefusesARestoredClusterAtAKnownAddress) {
  TestNode& seed = StartMember(kOriginal);
  NodeEndpointOptions options = MakeNodeOptions();
  options.listen_address = StartMember(kOriginal).address;
  TestClient& client = StartClientWithSeeds({seed.address});
  ASSERT_TRUE(CallWithRetries(client, options.listen_address));
  nodes.pop_back();
  TestNode& other = StartNode(options);
  SetLabel(other, kRestored);
  ExpectRefusal(client, other, 500ms);
  EXPECT_TRUE(CallWithRetries(client, seed.address));
}

TEST_P(ClusterBindingTest, RunningClientFollowsOnlyIfNoFormerNodeAnswers) {
  std::vector<Address> seeds(3);
  for (Address& seed : seeds) seed = StartMember(kOriginal).address;
  TestClient& client = StartClientWithSeeds(seeds);
  ASSERT_TRUE(CallWithRetries(client, seeds[0]));
  SetLabel(*nodes[0], kRestored);
  SetLabel(*nodes[1], kRestored);
  ExpectRefusal(client, *nodes[0], 1s);
  nodes.pop_back();
  EXPECT_TRUE(CallWithRetries(client, seeds[0]));
}

TEST_P(ClusterBindingTest, RunningClientFollowsARepeatedRestoreButNeverReturns) {
  const ClusterLabel repeated{kRestored.cluster_id + 100, 0, kOriginal.cluster_id};
  TestNode& seed = StartMember(kOriginal);
  TestClient& client = StartClientWithSeeds({seed.address});
  for (const ClusterLabel& label : {kOriginal, kRestored, repeated}) {
    SetLabel(seed, label);
    ASSERT_TRUE(CallWithRetries(client, seed.address));
  }
  SetLabel(seed, kRestored);
  ExpectRefusal(client, seed, 1s);
}

TEST_P(ClusterBindingTest, RunningClientFollowsNoMinorityOfItsSeeds) {
  const std::vector<Address> seeds{StartMember(kOriginal).address, StartMember(kOriginal).address};
  TestClient& client = StartClientWithSeeds(seeds);
  ASSERT_TRUE(CallWithRetries(client, seeds[0]));
  nodes.pop_back();
  SetLabel(*nodes[0], kRestored);
  ExpectRefusal(client, *nodes[0], 1s);
}

// The seeds' names, which select the cache, resolve to other addresses.
TEST_P(ClusterBindingTest, HostCacheDoesNotLeadToTheFormerCluster) {
  // Without a directory, the records stay in the memory of the process.
  const auto cache = OpenHostCache("/dev/null", options_.credentials, {"seed:1"});
  TestNode& former = StartMember(kOriginal);
  TestNode& member = StartMember(kRestored);
  TestClient& former_client = StartClientWithSeeds({former.address}, cache);
  ASSERT_TRUE(CallWithRetries(former_client, former.address));
  former_client.transport->GetHostCache()->Store("routes", "former");

  TestClient& client = StartClientWithSeeds({member.address}, cache);
  EXPECT_FALSE(client.transport->GetHostCache()->Load("routes").has_value());
  ExpectRefusal(client, former);
  EXPECT_TRUE(CallWithRetries(client, member.address));
}

INSTANTIATE_TEST_SUITE_P(Transports, ClusterBindingTest, testing::Bool());

}  // namespace
}  // namespace ridgeway
