// A cluster grows from one node to three. The first node is then rolled back at block level, so it
// is the only voter of a fork, and still a voter in the intact map.

#include "base/coverage.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class ForkedClientTest : public ClusterFixture {
 protected:
  struct Client {
    AsyncClient* client;
    Address address;
  };

  void SetUp() override {
    StartCluster({.node_count = 1, .configure_node = [](size_t index, NodeOptions& options) {
                    options.failure_domain = std::to_string(index);
                  }});
    simulator_.RunFor(2s);
    image_ = cluster_->GetMachine(0).GetDisk().CopyImage();
    for (int count = 0; count < 2; ++count) cluster_->AddNode();
    simulator_.RunFor(2s);
    ASSERT_TRUE(cluster_->WaitUntilSettled());
    fork_addresses_ = {cluster_->GetMachine(0).GetAddress()};
    intact_addresses_ = {cluster_->GetMachine(1).GetAddress(),
                         cluster_->GetMachine(2).GetAddress()};
    ASSERT_EQ(Create("/current"), ErrorCode::kOk);
  }

  // Makes the result the fixture's client.
  Client AddClient(const std::vector<Address>& seeds) {
    Machine& machine = simulator_.AddMachine();
    Process& process = machine.Start();
    client_ = &process.Adopt(
        CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(), {seeds}, {}));
    return {client_, machine.GetAddress()};
  }

  // The fork has had no contact with the intact nodes, and has /forked.
  void StartFork() {
    cluster_->GetMachine(0).LosePower();
    cluster_->GetMachine(0).GetDisk().RollBack(*image_);
    simulator_.GetNetwork().Partition(fork_addresses_, intact_addresses_);
    cluster_->StartNode(0);
    simulator_.RunFor(5s);
    fork_client_ = AddClient(fork_addresses_).client;
    ASSERT_EQ(Create("/forked"), ErrorCode::kOk);
  }

  void ExpectNoServiceFromTheFork(const Client& client) {
    simulator_.GetNetwork().Partition(std::vector{client.address}, intact_addresses_);
    const uint64_t refusal_count = GetCoverageCounts().at("fork.client_of_other_log");
    client_ = client.client;
    EXPECT_EQ(Lookup("/current"), ErrorCode::kUnavailable);
    EXPECT_NE(Create("/misdirected"), ErrorCode::kOk);
    EXPECT_GT(GetCoverageCounts().at("fork.client_of_other_log"), refusal_count);

    simulator_.GetNetwork().Heal();
    EXPECT_EQ(Lookup("/current"), ErrorCode::kOk);
    EXPECT_EQ(Create("/after"), ErrorCode::kOk);
    client_ = fork_client_;
    EXPECT_EQ(Lookup("/forked"), ErrorCode::kOk);
    EXPECT_EQ(Lookup("/misdirected"), ErrorCode::kNotFound);
    EXPECT_EQ(Lookup("/after"), ErrorCode::kNotFound);
  }

  std::optional<DiskImage> image_;
  std::vector<Address> fork_addresses_;
  std::vector<Address> intact_addresses_;
  AsyncClient* fork_client_ = nullptr;
};

TEST_P(ForkedClientTest, ClientAvoidsAForkThatNoNodeHasDetected) {
  const Client client = AddClient(intact_addresses_);
  ASSERT_EQ(Lookup("/current"), ErrorCode::kOk);
  StartFork();
  ExpectNoServiceFromTheFork(client);
}

TEST_P(ForkedClientTest, ClientAvoidsADetectedFork) {
  const Client client = AddClient(intact_addresses_);
  ASSERT_EQ(Lookup("/current"), ErrorCode::kOk);
  StartFork();
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(10s);
  const uint64_t refusal_count = GetCoverageCounts().at("fork.client_of_other_map");
  ExpectNoServiceFromTheFork(client);
  EXPECT_GT(GetCoverageCounts().at("fork.client_of_other_map"), refusal_count);
}

// The operator has restored the first node on purpose, after the loss of the others.
TEST_P(ForkedClientTest, ClientFollowsItsSeedIntoARestoredHistory) {
  const Client client = AddClient(fork_addresses_);
  ASSERT_EQ(Lookup("/current"), ErrorCode::kOk);
  for (const size_t index : {1, 2}) cluster_->GetMachine(index).Kill();
  StartFork();
  client_ = client.client;
  EXPECT_EQ(Lookup("/forked"), ErrorCode::kOk);
  EXPECT_EQ(Create("/after"), ErrorCode::kOk);
}

TEST_P(ForkedClientTest, ErrorOfAClientWithoutARunningSeedNamesTheRefusal) {
  const Client client = AddClient(intact_addresses_);
  ASSERT_EQ(Lookup("/current"), ErrorCode::kOk);
  for (const size_t index : {1, 2}) cluster_->GetMachine(index).Kill();
  StartFork();
  std::string message;
  Await([&](auto done) {
    client.client->Lookup("/current", {}, [&message, done](const auto& result) {
      message = result.status().message();
      done(result);
    });
  });
  EXPECT_THAT(message, testing::HasSubstr("restored from an older disk"));
}

TEST_P(ForkedClientTest, ClientOfAStoppedForkMovesToItsOtherSeeds) {
  StartFork();
  const Client client = AddClient(cluster_->GetAddresses());
  simulator_.GetNetwork().Partition(std::vector{client.address}, intact_addresses_);
  ASSERT_EQ(Lookup("/forked"), ErrorCode::kOk);
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(10s);
  cluster_->GetMachine(0).Kill();
  EXPECT_EQ(Lookup("/current"), ErrorCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForkedClientTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
