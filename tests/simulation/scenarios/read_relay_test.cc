#include <fmt/format.h>

#include <map>

#include "node/read_relay/messages.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

constexpr ShardId kShard = 2;

// Sends each read once, to a node that has no replica of kShard.
class RelayClient final : private ClientTransport::Handler {
 public:
  RelayClient(Scenario& test, size_t relay_index, Principal principal = {"admin", Role::kAdmin},
              uint8_t feature_version = kFeatureVersion)
      : transport_(test.simulator().AddMachine().Start().CreateClientTransport(std::move(principal),
                                                                               feature_version)),
        relay_(test.cluster().GetMachine(relay_index).GetAddress()) {
    transport_->SetHandler(this);
  }

  // Returns the request id.
  uint64_t SendRequest(Request request) {
    request.request_id = ++last_request_id_;
    request.timeout_ms = 10'000;
    request.allows_relay = true;
    std::string frame;
    AppendRequest(request, frame);
    SendFrame(frame);
    return request.request_id;
  }

  void SendFrame(std::string_view frame) {
    transport_->Send(relay_, kShard, frame, ClientTransport::Delivery::kDatagram);
  }

  const std::map<uint64_t, ReceivedReply>& replies() const { return replies_; }

 private:
  void OnFrame(const Address& /*node*/, std::string_view frame) override {
    Reply reply;
    for (ByteReader reader(frame); !reader.empty() && DecodeReply(reader, reply);) {
      ReceivedReply received{
          reply.disposition, reply.error, std::string(reply.entry), {}, std::string(reply.payload)};
      EXPECT_TRUE(received.routes.ParseFromString(std::string(reply.routes)));
      EXPECT_TRUE(replies_.emplace(reply.request_id, std::move(received)).second);
    }
  }
  void OnUnreachable(const Address& /*node*/) override {}
  void OnAuthenticationFailure(const Address& /*node*/, const Status& /*error*/) override {}

  const std::unique_ptr<ClientTransport> transport_;
  const Address relay_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, ReceivedReply> replies_;
};

bool HasType(const Message& message, HotReadMessage type) {
  std::string_view bytes = message.bytes;
  const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(bytes);
  return envelope && envelope->channel == PeerChannel::kHotReads &&
         bytes[0] == static_cast<char>(type);
}

class ReadRelayTest : public testing::Test {
 protected:
  ReadRelayTest() {
    test_.MkdirOnShard("/hot", kShard);
    test_.Create("/hot/file");
    while (test_.cluster().FindMember(relay_index_)->replicas().FindReplica(kShard) != nullptr) {
      ++relay_index_;
    }
  }

  HotReadMetrics GetMetrics() {
    return test_.cluster().FindMember(relay_index_)->GetMetrics().hot_reads;
  }
  void RunFor(Duration duration) { test_.simulator().RunFor(duration); }
  Network& GetNetwork() { return test_.simulator().GetNetwork(); }

  Scenario test_;
  size_t relay_index_ = 0;
};

TEST_F(ReadRelayTest, EqualRequestsReachTheReplicaOnce) {
  test_.Create("/hot/other");
  GetNetwork().GetConditions() = {.min_latency = 1ms, .max_latency = 1ms};
  const std::vector<Request> requests = {
      {.path = "/hot/file"},
      {.path = "/hot/missing"},
      {.path = "/hot"},
      {.operation = Operation::kList, .path = "/hot"},
      {.operation = Operation::kList, .path = "/hot", .max_entry_count = 1}};
  RelayClient client(test_, relay_index_);
  for (size_t index = 0; index < 30; ++index) client.SendRequest(requests[index % requests.size()]);
  RunFor(50ms);

  ASSERT_EQ(client.replies().size(), 30U);
  EXPECT_EQ(GetMetrics().relayed_read_count, 30U);
  EXPECT_LE(GetMetrics().batched_request_count, 2 * requests.size());
  for (const auto& [request_id, reply] : client.replies()) {
    const Result<ReceivedReply> expected = test_.cluster().Send(
        test_.GetLeaderIndex(kShard), kShard, requests[(request_id - 1) % requests.size()]);
    ASSERT_TRUE(expected.ok());
    EXPECT_EQ(reply.disposition, Disposition::kAnswered);
    EXPECT_EQ(std::tie(reply.error, reply.entry, reply.payload),
              std::tie(expected->error, expected->entry, expected->payload));
  }
}

TEST_F(ReadRelayTest, ClientsOfTwoVersionsShareNoAnswer) {
  std::set<int> batch_versions;
  GetNetwork().SetFilter([&](const Message& message) {
    if (!HasType(message, HotReadMessage::kBatchReply)) return true;
    std::string_view bytes = message.bytes;
    ConsumeEnvelope(bytes);
    ByteReader reader(bytes.substr(1));
    reader.ReadVarint();  // The shard.
    reader.ReadVarint();  // The batch id.
    batch_versions.insert(BatchKind::Decode(reader).client_version);
    return true;
  });
  GetNetwork().GetConditions() = {.min_latency = 1ms, .max_latency = 1ms};
  RelayClient old_client(test_, relay_index_, {"admin", Role::kAdmin}, kOldestFeatureVersion);
  // The replica may know no version above the cluster's.
  RelayClient new_client(test_, relay_index_, {"admin", Role::kAdmin}, kFeatureVersion + 1);
  for (int count = 0; count < 10; ++count) {
    old_client.SendRequest({.path = "/hot/file"});
    new_client.SendRequest({.path = "/hot/file"});
  }
  RunFor(50ms);
  GetNetwork().SetFilter(nullptr);
  EXPECT_EQ(old_client.replies().size(), 10U);
  EXPECT_EQ(new_client.replies().size(), 10U);
  EXPECT_EQ(batch_versions, (std::set<int>{kOldestFeatureVersion, kFeatureVersion}));
}

TEST_F(ReadRelayTest, ReadAfterDeleteIgnoresTheDelayedReplyToAnEarlierBatch) {
  std::string delayed_reply;
  Address replica;
  GetNetwork().SetFilter([&](const Message& message) {
    if (!delayed_reply.empty() || !HasType(message, HotReadMessage::kBatchReply)) return true;
    delayed_reply = message.bytes;
    replica = message.source;
    return false;
  });
  RelayClient client(test_, relay_index_);
  const uint64_t earlier_id = client.SendRequest({.path = "/hot/file"});
  RunFor(5ms);
  GetNetwork().SetFilter(nullptr);
  ASSERT_EQ(test_.Wait(test_.StartDelete("/hot/file")), ErrorCode::kOk);

  GetNetwork().GetConditions() = {.min_latency = 1ms, .max_latency = 1ms};
  const uint64_t later_id = client.SendRequest({.path = "/hot/file"});
  RunFor(1500us);
  for (int copy = 0; copy < 2; ++copy) {
    test_.cluster().FindMember(relay_index_)->HandlePeerMessage(replica, delayed_reply);
  }
  RunFor(100ms);
  EXPECT_EQ(client.replies().at(earlier_id).error, ErrorCode::kOk);
  EXPECT_EQ(client.replies().at(later_id).error, ErrorCode::kNotFound);
}

TEST_F(ReadRelayTest, EachClientNeedsItsOwnGrant) {
  RelayClient permitted(test_, relay_index_, {"permitted", Role::kClient, {{"/hot"}}});
  RelayClient denied(test_, relay_index_, {"denied", Role::kClient, {{"/other"}}});
  for (RelayClient* client : {&permitted, &denied}) client->SendRequest({.path = "/hot/file"});
  RunFor(10ms);
  EXPECT_FALSE(permitted.replies().at(1).entry.empty());
  EXPECT_EQ(denied.replies().at(1).error, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(denied.replies().at(1).entry.empty());
}

TEST_F(ReadRelayTest, PathLimitFollowsTheClientsRole) {
  std::string path = "/hot";
  while (path.size() <= kMaxPathBytes) path += '/' + std::string(199, 'd');
  RelayClient administrator(test_, relay_index_);
  RelayClient reader(test_, relay_index_, {"reader", Role::kClient, {{"/hot"}}});
  for (RelayClient* client : {&administrator, &reader}) client->SendRequest({.path = path});
  RunFor(10ms);
  EXPECT_EQ(administrator.replies().at(1).error, ErrorCode::kNotFound);
  EXPECT_EQ(reader.replies().at(1).error, ErrorCode::kNameTooLong);
}

TEST_F(ReadRelayTest, RedirectHasTheRoutesThatTheReplicaGivesThatClient) {
  test_.MkdirOnShard("/moved", 3);
  test_.MkdirOnShard("/moved/secret", 4);
  test_.Create("/moved/file");
  RunFor(2s);
  const Principal principal{"reader", Role::kClient, {{"/moved/file"}}};
  RelayClient client(test_, relay_index_, principal);
  client.SendRequest({.path = "/moved/file"});
  RunFor(10ms);
  Result<ReceivedReply> expected = test_.cluster().Send(test_.GetLeaderIndex(kShard), kShard,
                                                        {.path = "/moved/file"}, 1s, principal);
  ASSERT_TRUE(expected.ok());
  const ReceivedReply& reply = client.replies().at(1);
  EXPECT_EQ(reply.disposition, Disposition::kNotOwner);
  EXPECT_FALSE(reply.routes.table_routes().empty());
  expected->routes.set_issue_time_us(reply.routes.issue_time_us());
  EXPECT_EQ(reply.routes.DebugString(), expected->routes.DebugString());
}

TEST_F(ReadRelayTest, WriteInAFrameOfReadsIsRejected) {
  std::string frame;
  AppendRequest({.request_id = 1, .path = "/hot/file", .allows_relay = true}, frame);
  AppendRequest({.operation = Operation::kDelete, .request_id = 2, .path = "/hot/file"}, frame);
  RelayClient client(test_, relay_index_);
  client.SendFrame(frame);
  RunFor(10ms);
  EXPECT_EQ(client.replies().at(1).error, ErrorCode::kOk);
  EXPECT_EQ(client.replies().at(2).error, ErrorCode::kInvalidArgument);
  EXPECT_EQ(test_.Lookup("/hot/file"), ErrorCode::kOk);
}

TEST_F(ReadRelayTest, PausedFollowerGetsFewBatches) {
  size_t follower_index = 0;
  while (follower_index == test_.GetLeaderIndex(kShard) ||
         test_.cluster().FindMember(follower_index)->replicas().FindReplica(kShard) == nullptr) {
    ++follower_index;
  }
  test_.cluster().GetMachine(follower_index).Pause();
  RelayClient client(test_, relay_index_);
  for (size_t index = 0; index < 1000; ++index) {
    client.SendRequest({.path = "/hot/file"});
    RunFor(1ms);
  }
  EXPECT_GE(client.replies().size(), 980U);
  test_.cluster().GetMachine(follower_index).Resume();
}

TEST_F(ReadRelayTest, FullQueueRefusesReadsUntilItsBatchesTimeOut) {
  GetNetwork().SetFilter(
      [](const Message& message) { return !HasType(message, HotReadMessage::kBatch); });
  std::string directory = "/hot";
  while (directory.size() < 800) directory += '/' + std::string(199, 'd');
  RelayClient client(test_, relay_index_);
  constexpr size_t kReadCount = 12'000;
  for (size_t index = 0; index < kReadCount; ++index) {
    client.SendRequest({.path = fmt::format("{}/{}", directory, index)});
    RunFor(50us);
  }
  ASSERT_GT(client.replies().size(), 1000U);
  for (const auto& [id, reply] : client.replies())
    ASSERT_EQ(reply.disposition, Disposition::kOverloaded);

  GetNetwork().SetFilter(nullptr);
  RunFor(1500ms);
  EXPECT_EQ(GetMetrics().dropped_read_count, kReadCount);
  const uint64_t request_id = client.SendRequest({.path = "/hot/file"});
  RunFor(50ms);
  EXPECT_FALSE(client.replies().at(request_id).entry.empty());
}

}  // namespace
}  // namespace ridgeway::simulation
