// A paused or cut-off node executes its copy of a control request long after the client has had its
// answer from another node.

#include "client/control.h"
#include "protocol/required_entry.h"
#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

using Copies = std::vector<pb::ControlRequest>;

pb::ControlRequest MakeQuotaRequest(std::optional<uint64_t> entry_count) {
  pb::ControlRequest request;
  request.mutable_quota()->set_path("/data");
  if (entry_count) {
    request.mutable_quota()->mutable_set()->set_entry_count(*entry_count);
  } else {
    request.mutable_quota()->set_clears(true);
  }
  return request;
}

pb::ControlRequest MakeMigrateRequest(ShardId destination) {
  pb::ControlRequest request;
  request.mutable_migrate()->set_path("/data");
  request.mutable_migrate()->set_destination(destination);
  return request;
}

class LateCopyTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 4});
    FillDirectory("/data");
  }

  // Sends `request` with the production client, and returns all that it has sent. With
  // `delivered_count`, the nodes get only that many of those, and the request times out.
  Copies Execute(const pb::ControlRequest& request, size_t delivered_count = SIZE_MAX) {
    Copies copies;
    simulator_.GetNetwork().SetFilter([&](const Message& message) {
      std::string_view requests = message.bytes;
      RemoveFramePrefix(requests);
      ByteReader reader(requests);
      Request frame;
      if (message.kind != MessageKind::kClientRequest || !DecodeRequest(reader, frame) ||
          frame.operation != Operation::kControl) {
        return true;
      }
      EXPECT_TRUE(copies.emplace_back().ParseFromString(std::string(frame.payload)));
      return copies.size() <= delivered_count;
    });
    last_code_ = Await([&](auto done) { SendControlRequest(*client_, request, 10s, done); });
    simulator_.GetNetwork().SetFilter(nullptr);
    return copies;
  }

  Copies ExpectSuccess(const pb::ControlRequest& request) {
    Copies copies = Execute(request);
    EXPECT_EQ(last_code_, ErrorCode::kOk) << request.ShortDebugString();
    return copies;
  }

  void Deliver(const Copies& copies) {
    for (const pb::ControlRequest& copy : copies) {
      EXPECT_NE(cluster_->ControlAt(1, copy).code(), ErrorCode::kUnavailable);
    }
    simulator_.RunFor(3s);
  }

  uint64_t GetEntryLimit() {
    pb::ControlRequest request;
    request.mutable_quota()->set_path("/data");
    return cluster_->Control(request)->quota().limits().entry_count();
  }

  ShardId GetOwner() {
    pb::ControlRequest request;
    request.mutable_locate()->set_path("/data");
    return cluster_->Control(request)->locate().fragments(0).shard();
  }

  ptrdiff_t CountEvents(const std::string& kind) {
    pb::ControlRequest request;
    request.mutable_events();
    const Result<pb::ControlReply> reply = cluster_->Control(request);
    return std::ranges::count(reply->events().events(), kind, &pb::Event::kind);
  }

  ErrorCode last_code_ = ErrorCode::kOk;
};

TEST_P(LateCopyTest, QuotaChangeUndoesNoLaterOne) {
  const Copies needless_clear = ExpectSuccess(MakeQuotaRequest(std::nullopt));
  const Copies first_limit = ExpectSuccess(MakeQuotaRequest(1));
  const Copies timed_out_limit = Execute(MakeQuotaRequest(2), /*delivered_count=*/1);
  ExpectSuccess(MakeQuotaRequest(1000));
  for (const Copies& copies : {needless_clear, first_limit, timed_out_limit}) {
    Deliver(copies);
    EXPECT_EQ(GetEntryLimit(), 1000);
  }
  EXPECT_EQ(CountEvents("quota"), 3);
}

TEST_P(LateCopyTest, QuotaChangeUndoesNoneThatAnotherShardHasApplied) {
  ExpectSuccess(MakeMigrateRequest(2));
  const Copies copies = Execute(MakeQuotaRequest(1), /*delivered_count=*/1);
  ExpectSuccess(MakeMigrateRequest(3));
  ExpectSuccess(MakeQuotaRequest(1000));
  ExpectSuccess(MakeMigrateRequest(2));
  Deliver(copies);
  EXPECT_EQ(GetEntryLimit(), 1000);
}

TEST_P(LateCopyTest, ConcurrentChangesOfOneSubjectAllSucceed) {
  constexpr int kRoundCount = 8;
  int success_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    pb::ControlRequest balancer;
    balancer.mutable_set_balancer()->set_enabled(round % 2 == 0);
    for (const auto& request : {balancer, MakeQuotaRequest(100 + round), MakeMigrateRequest(2)}) {
      SendControlRequest(*client_, request, 10s,
                         [&](const auto& reply) { success_count += reply.ok() ? 1 : 0; });
    }
  }
  simulator_.RunFor(11s);
  EXPECT_EQ(success_count, 3 * kRoundCount);
}

TEST_P(LateCopyTest, ControllerExecutesACommandOnceAcrossARestart) {
  pb::ControlRequest balancer;
  balancer.mutable_set_balancer()->set_enabled(true);
  pb::ControlRequest drain;
  drain.mutable_drain_node()->set_node(GetId(3));
  pb::ControlRequest rotation;
  rotation.mutable_rotate_ticket_keys()->set_retire_previous(true);
  const std::vector<Copies> commands{ExpectSuccess(balancer), ExpectSuccess(drain),
                                     ExpectSuccess(rotation),
                                     Execute(balancer, /*delivered_count=*/1)};
  balancer.mutable_set_balancer()->set_enabled(false);
  ExpectSuccess(balancer);
  drain.mutable_drain_node()->set_cancel(true);
  ExpectSuccess(drain);
  const ptrdiff_t key_count = CountEvents("ticket_key_added");
  for (size_t index = 0; index < 4; ++index) cluster_->GetMachine(index).LosePower();
  for (size_t index = 0; index < 4; ++index) cluster_->StartNode(index);
  ASSERT_TRUE(cluster_->WaitUntilSettled());

  for (const Copies& copies : commands) Deliver(copies);
  const pb::StatusReply status = GetStatus();
  EXPECT_FALSE(status.balancer_enabled());
  for (const pb::NodeStatus& node : status.nodes()) EXPECT_EQ(node.state(), pb::NODE_STATE_UP);
  EXPECT_EQ(CountEvents("ticket_key_added"), key_count);
}

TEST_P(LateCopyTest, RefusedRemovalDoesNotSucceedLater) {
  pb::ControlRequest request;
  request.mutable_remove_node()->set_node(GetId(3));
  const Copies copies = Execute(request);
  ASSERT_EQ(last_code_, ErrorCode::kInvalidArgument);
  cluster_->GetMachine(3).LosePower();
  simulator_.RunFor(10s);
  Deliver(copies);
  EXPECT_EQ(GetStatus().nodes_size(), 4);
}

TEST_P(LateCopyTest, MigrationUndoesNoLaterOneAndIsNotRepeated) {
  const Copies first = ExpectSuccess(MakeMigrateRequest(2));
  const Copies timed_out = Execute(MakeMigrateRequest(4), /*delivered_count=*/1);
  const Copies last = ExpectSuccess(MakeMigrateRequest(3));
  Deliver(first);
  Deliver(timed_out);
  EXPECT_EQ(GetOwner(), 3);

  ASSERT_EQ(Await([&](auto done) { client_->RemoveTree("/data", done); }), ErrorCode::kOk);
  FillDirectory("/data");
  Deliver(last);
  EXPECT_EQ(GetOwner(), 1);
}

// The node has the controller's permission already, and retries its first step.
TEST_P(LateCopyTest, ShardRefusesTheStepOfAReplacedMigration) {
  const size_t index = (GetLeaderIndex(kFirstShard) + 1) % 4;
  const Address address = cluster_->GetAddresses()[index];
  Process& process = simulator_.AddMachine().Start();
  AsyncClient& client = process.Adopt(
      CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(), {{address}}, {}));
  pb::ShardAdminRequest step;
  step.mutable_split()->set_path("/data");
  bool is_step_dropped = false;
  simulator_.GetNetwork().SetFilter([&, bytes = step.SerializeAsString()](const Message& message) {
    if (message.source == address && message.bytes.find(bytes) != std::string_view::npos) {
      is_step_dropped = true;
    }
    return !is_step_dropped || (message.source != address && message.destination != address);
  });
  std::optional<ErrorCode> code;
  SendControlRequest(client, MakeMigrateRequest(2), 120s,
                     [&code](const auto& reply) { code = reply.code(); });
  ASSERT_TRUE(simulator_.RunUntil([&] { return is_step_dropped; }, 10s));
  simulator_.RunFor(3s);
  ExpectSuccess(MakeMigrateRequest(3));
  ASSERT_TRUE(simulator_.RunUntil([&] { return code.has_value(); }, 120s));
  EXPECT_EQ(code, ErrorCode::kOutcomeUnknown);
  simulator_.RunFor(10s);
  EXPECT_EQ(GetOwner(), 3);
}

TEST_P(LateCopyTest, RunningMigrationUndoesNoLaterOne) {
  std::vector<NewFile> files(5000);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index].path = "/data/file-" + std::to_string(index);
  }
  client_->CreateMany(std::move(files), [](const auto&) {});
  simulator_.RunFor(5s);
  simulator_.GetNetwork().GetConditions().bulk_byte_time = 2us;
  SendControlRequest(*client_, MakeMigrateRequest(2), 60s, [](const auto&) {});
  simulator_.RunFor(50ms);
  ASSERT_EQ(GetOwner(), 1);
  ExpectSuccess(MakeMigrateRequest(1));
  simulator_.RunFor(10s);
  EXPECT_EQ(GetOwner(), 1);
}

TEST_P(LateCopyTest, ResumptionEndsNoLaterSuspension) {
  pb::ControlRequest request;
  request.mutable_garbage()->mutable_command()->set_resume("restore");
  const Copies copies = ExpectSuccess(request);
  request.mutable_garbage()->mutable_command()->set_suspend("restore");
  ExpectSuccess(request);
  Deliver(copies);
  request.mutable_garbage()->clear_command();
  const Result<pb::ControlReply> reply = cluster_->Control(request);
  ASSERT_EQ(reply->garbage().replies_size(), 4);
  for (const pb::GarbageReply& queue : reply->garbage().replies()) {
    EXPECT_THAT(queue.header().suspensions(), testing::ElementsAre("restore"));
  }
}

TEST_P(LateCopyTest, SuspensionOutlastsNoLaterResumption) {
  pb::ControlRequest request;
  request.mutable_garbage()->mutable_command()->set_suspend("restore");
  const Copies acknowledged = ExpectSuccess(request);
  const Copies timed_out = Execute(request, /*delivered_count=*/1);
  request.mutable_garbage()->mutable_command()->set_resume("restore");
  ExpectSuccess(request);
  Deliver(acknowledged);
  Deliver(timed_out);
  request.mutable_garbage()->clear_command();
  const Result<pb::ControlReply> reply = cluster_->Control(request);
  ASSERT_EQ(reply->garbage().replies_size(), 4);
  for (const pb::GarbageReply& queue : reply->garbage().replies()) {
    EXPECT_THAT(queue.header().suspensions(), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateCopyTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
