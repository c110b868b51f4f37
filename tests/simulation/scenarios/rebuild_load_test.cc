#include <fmt/format.h>

#include "protocol/request_id.h"
#include "protocol/required_entry.h"
#include "simulation/scenarios/large_files.h"
#include "simulation/scenarios/open_loop_load.h"

// Each node is a failure domain. One loses power for good, and slow transfers keep the learners of
// its shards empty while many slow clients use the other nodes.
namespace ridgeway::simulation {
namespace {

constexpr size_t kFileCount = 100;

class RebuildLoadTest : public testing::Test {
 protected:
  RebuildLoadTest() {
    for (ShardId shard = kFirstShard; shard <= Scenario::kShardCount; ++shard) {
      test_.MkdirOnShard(GetDirectory(shard), shard);
      CreateLargeFiles(test_, GetDirectory(shard), kFileCount);
    }
    test_.simulator().RunFor(2s);
  }

  static std::string GetDirectory(ShardId shard) { return fmt::format("/{}", shard); }

  // Returns the addresses of the learners, with their shards.
  std::set<std::pair<Address, GroupId>> ListLearners() {
    std::set<std::pair<Address, GroupId>> learners;
    SimulatedCluster& cluster = test_.cluster();
    VisitReplicas(cluster, [&](size_t, raft::Group& group, const Replica& replica) {
      for (const NodeId learner : group.GetMembership().learners) {
        learners.emplace(cluster.GetMachine(cluster.FindIndex(learner).value()).GetAddress(),
                         replica.state().shard());
      }
    });
    return learners;
  }

  void ExpectLearnerToNameLeader(const Address& learner, ShardId shard) {
    Process& process = test_.simulator().AddMachine().Start();
    std::string frame;
    AppendFramePrefix({.term = 1, .index = 1}, frame);
    AppendRequest({.request_id = 32, .timeout_ms = 1000, .path = "/"}, frame);
    std::string replies;
    network_.SetFilter([&](const Message& message) {
      if (message.destination == process.GetAddress()) replies = message.bytes;
      return true;
    });
    process.CreateClientTransport()->Send(learner, shard, frame,
                                          ClientTransport::Delivery::kDatagram);
    test_.simulator().RunFor(100ms);
    network_.SetFilter(nullptr);
    ByteReader reader(replies);
    Reply reply;
    ASSERT_TRUE(DecodeReply(reader, reply));
    EXPECT_EQ(reply.disposition, Disposition::kNotLeader);
    EXPECT_EQ(reply.error, ErrorCode::kOk);
    pb::RouteUpdate update;
    ASSERT_TRUE(update.ParseFromString(std::string(reply.routes)));
    ASSERT_EQ(update.groups_size(), 1);
    EXPECT_EQ(test_.cluster().FindIndex(update.groups(0).leader()), test_.GetLeaderIndex(shard));
  }

  // Sends `frame_count` retries of a lookup to the leader, from a client that knows `entry`.
  size_t CountNoticesToRetries(ShardId shard, RequiredEntry entry, size_t frame_count) {
    Process& process = test_.simulator().AddMachine().Start();
    size_t notice_count = 0;
    network_.SetFilter([&](const Message& message) {
      if (message.destination != process.GetAddress()) return true;
      Reply reply;
      for (ByteReader reader(message.bytes); !reader.empty() && DecodeReply(reader, reply);) {
        notice_count += reply.request_id == kLocationNoticeId;
      }
      return true;
    });
    const auto transport = process.CreateClientTransport();
    const std::string path = GetDirectory(shard) + "/0";
    for (size_t index = 1; index <= frame_count; ++index) {
      std::string frame;
      AppendFramePrefix(entry, frame);
      AppendRequest({.request_id = 32 * index + 2, .timeout_ms = 1000, .path = path}, frame);
      transport->Send(test_.GetLeaderMachine(shard).GetAddress(), shard, frame,
                      ClientTransport::Delivery::kDatagram);
    }
    test_.simulator().RunFor(100ms);
    network_.SetFilter(nullptr);
    return notice_count;
  }

  Scenario test_{1, [](size_t, NodeOptions& options) {
                   options.replacement_delay = 3s;
                   options.raft.min_snapshot_log_bytes = 64 << 10;
                 }};
  Network& network_ = test_.simulator().GetNetwork();
  size_t request_count_ = 0;
  const OpenLoopLoad::RequestStarter start_request_ = [this](AsyncClient& client,
                                                             const auto& done) {
    const uint64_t index = test_.simulator().GetRandom().GenerateBelow(Scenario::kShardCount);
    const std::string path =
        fmt::format("{}/new-{}", GetDirectory(kFirstShard + index), ++request_count_);
    if (request_count_ % 16 == 0) {
      return client.Create(path, {}, [done](const auto& entry) { done(entry.ok()); });
    }
    client.Lookup(path, {},
                  [done](const auto& entry) { done(entry.code() == ErrorCode::kNotFound); });
  };
};

// Lost requests stand for the late replies of a busy cluster, which make clients try other
// replicas.
TEST_F(RebuildLoadTest, ClientsAvoidEmptyLearnersAndTheLostNode) {
  constexpr double kRate = 4000;
  OpenLoopLoad load(test_, 1000);
  network_.GetConditions().bulk_byte_time = 40us;
  const TimePoint begin = load.OfferRequests(start_request_, kRate, 1s);
  const size_t lost_index = test_.GetLeaderIndex(2);
  Machine& lost_machine = test_.cluster().GetMachine(lost_index);
  lost_machine.LosePower();
  load.OfferRequests(start_request_, kRate, 6s);
  const auto learners = ListLearners();
  ASSERT_FALSE(learners.empty());

  // These are never idle. An idle client may hedge through any node, as through a relay.
  OpenLoopLoad new_load(test_, 20);
  size_t frame_count = 0;
  size_t misdirected_count = 0;
  network_.SetFilter([&](const Message& message) {
    if (message.kind != MessageKind::kClientRequest || message.group == kNodeService) return true;
    misdirected_count += message.source == new_load.address() &&
                         (message.destination == lost_machine.GetAddress() ||
                          learners.contains({message.destination, message.group}));
    return ++frame_count % 20 != 0;
  });
  const TimePoint measured_at = new_load.OfferRequests(start_request_, kRate, 2s);
  load.OfferRequests(start_request_, kRate, 2s);
  network_.SetFilter(nullptr);
  EXPECT_EQ(ListLearners(), learners);
  EXPECT_EQ(misdirected_count, 0U);
  EXPECT_EQ(new_load.Summarize(measured_at).failed_count, 0U);
  EXPECT_EQ(load.Summarize(begin).failed_count, 0U);

  // A client of an earlier release, or with an earlier list, may still ask a learner.
  const auto& [address, shard] = *learners.begin();
  ExpectLearnerToNameLeader(address, shard);

  network_.GetConditions() = {};
  test_.cluster().StartNode(lost_index);
  EXPECT_TRUE(test_.cluster().WaitUntilSettled(10min));
}

// A rebuild changes the membership of most shards at once, and its load causes retries.
TEST_F(RebuildLoadTest, EachRetryGetsANoticeOnlyAfterAChangeOfLeader) {
  constexpr ShardId kShard = 2;
  SimulatedCluster& cluster = test_.cluster();
  const size_t leader_index = test_.GetLeaderIndex(kShard);
  const RequiredEntry entry = cluster.FindMember(leader_index)->map_copy().GetRequiredEntry(kShard);
  size_t follower_index = 0;
  VisitReplicas(cluster, [&](size_t index, raft::Group& group, const Replica& replica) {
    if (replica.state().shard() == kShard && !group.IsLeader()) follower_index = index;
  });
  cluster.GetMachine(follower_index).LosePower();
  test_.simulator().RunFor(8s);
  ASSERT_EQ(test_.GetLeaderIndex(kShard), leader_index);
  EXPECT_EQ(CountNoticesToRetries(kShard, entry, 64), 4U);

  cluster.GetMachine(leader_index).LosePower();
  test_.simulator().RunFor(2s);
  EXPECT_EQ(CountNoticesToRetries(kShard, entry, 64), 64U);
  cluster.StartNode(follower_index);
  cluster.StartNode(leader_index);
  EXPECT_TRUE(cluster.WaitUntilSettled(10min));
}

}  // namespace
}  // namespace ridgeway::simulation
