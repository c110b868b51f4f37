#include <fmt/format.h>

#include "client/client_factory.h"
#include "simulation/scenarios/scenario.h"

// New clients of a table that takes several scopes, and therefore reaches them as hints.
namespace ridgeway::simulation {
namespace {

class ColdClientTest : public testing::Test {
 protected:
  static constexpr int kDirectoryCount = 48;

  ColdClientTest() {
    for (int index = 0; index < kDirectoryCount; ++index) {
      test_.Mkdir(fmt::format("/{}", index));
      test_.Split(fmt::format("/{}", index), 64);
    }
    test_.MkdirOnShard("/moved", 2);
    test_.Create("/moved/file");
    test_.simulator().RunFor(2s);
  }

  ~ColdClientTest() override { test_.simulator().GetNetwork().SetFilter(nullptr); }

  void UseNewClient() {
    Process& process = test_.simulator().AddMachine().Start();
    client_ = &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                               {test_.cluster().GetAddresses()}, {}));
    test_.UseClient(client_);
    received_bytes_ = 0;
    test_.simulator().GetNetwork().SetFilter(
        [this, address = process.GetAddress()](const Message& message) {
          if (message.destination == address) received_bytes_ += message.bytes.size();
          return true;
        });
  }

  void ExpectOneSmallQuery() {
    EXPECT_EQ(client_->GetStatistics().route_query_count, 1);
    EXPECT_EQ(client_->GetStatistics().redirect_count, 0);
    EXPECT_LT(received_bytes_, kMaxDatagramFrameBytes);
  }

  void LookUpInEachDirectory(int round) {
    for (int index = 0; index < kDirectoryCount; ++index) {
      ASSERT_EQ(test_.Lookup(fmt::format("/{}/{}", index, round)), ErrorCode::kNotFound);
    }
  }

  Scenario test_;
  AsyncClient* client_ = nullptr;
  size_t received_bytes_ = 0;
};

TEST_F(ColdClientTest, FirstCallNeedsOneSmallQuery) {
  for (int index = 0; index < 8; ++index) {
    UseNewClient();
    test_.Create(fmt::format("/{}/file", index));
    ExpectOneSmallQuery();
    UseNewClient();
    EXPECT_EQ(test_.Lookup(fmt::format("/{}/file", index)), ErrorCode::kOk);
    ExpectOneSmallQuery();
  }
}

TEST_F(ColdClientTest, HintsCostNothingUntilTheyAreObsolete) {
  UseNewClient();
  LookUpInEachDirectory(0);
  EXPECT_LT(received_bytes_, kDirectoryCount * 64 * 3);
  received_bytes_ = 0;
  for (int round = 1; round <= 5; ++round) LookUpInEachDirectory(round);
  EXPECT_EQ(client_->GetStatistics().redirect_count, 0);
  EXPECT_LT(received_bytes_, 5 * kDirectoryCount * 30);

  ASSERT_EQ(test_.Lookup("/moved/file"), ErrorCode::kOk);
  pb::ControlRequest request;
  request.mutable_migrate()->set_path("/moved");
  request.mutable_migrate()->set_destination(3);
  ASSERT_TRUE(test_.cluster().Control(request).ok());
  // The correction must not depend on the ancestor's shard.
  test_.simulator().GetNetwork().SetFilter([](const Message& message) {
    return message.kind != MessageKind::kClientRequest || message.group != kFirstShard;
  });
  EXPECT_EQ(test_.Lookup("/moved/file"), ErrorCode::kOk);
  test_.Create("/moved/next");
  EXPECT_LE(client_->GetStatistics().redirect_count, 2);
}

}  // namespace
}  // namespace ridgeway::simulation
