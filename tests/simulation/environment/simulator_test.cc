#include "simulation/environment/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace ridgeway::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Records peer events and echoes client frames.
struct Server final : PeerNetwork::Handler, ClientPort::Handler {
  explicit Server(Process& owner) : process(owner) {
    process.GetPeerNetwork().SetHandler(this);
    process.GetClientPort().SetHandler(this);
  }
  void OnPeerMessage(const Address& /*sender*/, std::string_view message) override {
    events.emplace_back(message);
  }
  void OnPeerDisconnected(const Address& /*peer*/) override { events.emplace_back("disconnected"); }
  void OnClientFrame(GroupId /*destination*/, const ClientOrigin& origin, std::string_view frame,
                     TimePoint /*arrival*/) override {
    process.GetClientPort().Send(origin, frame);
  }
  void Send(const Machine& peer, std::string_view message) {
    process.GetPeerNetwork().Send(peer.GetAddress(), PeerPriority::kUrgent, {}, message);
  }

  Process& process;
  std::vector<std::string> events;
};

struct ClientRecorder final : ClientTransport::Handler {
  void OnFrame(const Address& /*node*/, std::string_view frame) override {
    events.emplace_back(frame);
  }
  void OnUnreachable(const Address& /*node*/) override { events.emplace_back("unreachable"); }
  void OnAuthenticationFailure(const Address& /*node*/, const Status& error) override {
    ADD_FAILURE() << error.ToString();
  }

  std::vector<std::string> events;
};

Server& StartServer(Machine& machine) {
  Process& process = machine.Start();
  return process.Emplace<Server>(process);
}

struct TwoServers {
  explicit TwoServers(uint64_t seed = 1) : simulator(seed) {}

  Simulator simulator;
  Machine& first_machine = simulator.AddMachine();
  Machine& second_machine = simulator.AddMachine();
  Server& first = StartServer(first_machine);
  Server& second = StartServer(second_machine);
};

class SimulatorTest : public testing::Test, public TwoServers {};

TEST_F(SimulatorTest, RunsDeferredTasksBeforeYieldedTasksAndTimers) {
  EventLoop& loop = first.process.GetLoop();
  std::string order;
  loop.StartTimer(1ms, [&] { order += 't'; });
  loop.CancelTimer(loop.StartTimer(1ms, [&] { order += 'c'; }));
  loop.Yield([&] { order += 'y'; });
  loop.Defer([&] { loop.Defer([&] { order += 'd'; }); });
  simulator.RunFor(1s);
  EXPECT_EQ(order, "dyt");
}

TEST_F(SimulatorTest, PausedProcessReceivesMessagesInOrderAfterResume) {
  second_machine.Pause();
  for (const char* message : {"a", "b", "c"}) first.Send(second_machine, message);
  simulator.RunFor(1s);
  EXPECT_THAT(second.events, IsEmpty());
  second_machine.Resume();
  simulator.RunFor(1s);
  EXPECT_THAT(second.events, ElementsAre("a", "b", "c"));
}

TEST_F(SimulatorTest, OneWayPartitionDropsOneDirection) {
  simulator.GetNetwork().BlockOneWay(first_machine.GetAddress(), second_machine.GetAddress());
  first.Send(second_machine, "dropped");
  second.Send(first_machine, "delivered");
  simulator.RunFor(1s);
  EXPECT_THAT(second.events, IsEmpty());
  EXPECT_THAT(first.events, ElementsAre("delivered"));
}

TEST_F(SimulatorTest, FilterDropsSelectedMessages) {
  simulator.GetNetwork().SetFilter([](const Message& message) { return message.bytes != "b"; });
  for (const char* message : {"a", "b"}) first.Send(second_machine, message);
  simulator.RunFor(1s);
  EXPECT_THAT(second.events, ElementsAre("a"));
}

TEST_F(SimulatorTest, KillResetsConnections) {
  first.Send(second_machine, "a");
  simulator.RunFor(1s);
  second_machine.Kill();
  simulator.RunFor(1s);
  EXPECT_THAT(first.events, ElementsAre("disconnected"));
}

TEST_F(SimulatorTest, PowerLossIsSilent) {
  second.Send(first_machine, "a");
  second_machine.LosePower();
  first.Send(second_machine, "b");
  simulator.RunFor(1s);
  EXPECT_THAT(first.events, ElementsAre("a"));
}

TEST_F(SimulatorTest, ClientGetsReplyThenUnreachableAfterKill) {
  ClientRecorder recorder;
  const auto transport = first.process.CreateClientTransport();
  transport->SetHandler(&recorder);
  for (int attempt = 0; attempt < 2; ++attempt) {
    transport->Send(second_machine.GetAddress(), 1, "a", ClientTransport::Delivery::kDatagram);
    simulator.RunFor(1s);
    second_machine.Kill();
  }
  EXPECT_THAT(recorder.events, ElementsAre("a", "unreachable"));
}

TEST_F(SimulatorTest, StalledDiskDelaysBackgroundWork) {
  bool is_done = false;
  first_machine.GetDisk().GetConditions().is_stalled = true;
  first.process.GetLoop().RunInBackground(
      BackgroundExecutor::kLog, [] {}, [&] { is_done = true; });
  EXPECT_FALSE(simulator.RunUntil([&] { return is_done; }, 1s));
  first_machine.GetDisk().GetConditions().is_stalled = false;
  EXPECT_TRUE(simulator.RunUntil([&] { return is_done; }, 1s));
}

TEST_F(SimulatorTest, RestoredCopyHasNewIdentityAndRollbackKeepsIt) {
  Disk& disk = first_machine.GetDisk();
  const FileIdentity identity =
      *(*disk.Open("file", FileSystem::OpenMode::kCreateOrTruncate))->GetIdentity();
  ASSERT_TRUE(disk.SyncDirectory().ok());
  const DiskImage image = disk.CopyImage();
  first_machine.Kill();
  disk.RestoreCopy(image);
  EXPECT_NE(*(*disk.Open("file", FileSystem::OpenMode::kExisting))->GetIdentity(), identity);
  disk.RollBack(image);
  EXPECT_EQ(*(*disk.Open("file", FileSystem::OpenMode::kExisting))->GetIdentity(), identity);
}

TEST(PowerLossTest, InterruptedTaskLeavesAnySubsetOfItsBlocksAndAllSyncedData) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    TwoServers servers(seed);
    Disk& disk = servers.first_machine.GetDisk();
    disk.GetConditions().block_bytes = 1;
    const auto file = *disk.Open("file", FileSystem::OpenMode::kCreateOrTruncate);
    ASSERT_TRUE(file->Write(0, "s--").ok() && file->Sync().ok() && disk.SyncDirectory().ok());
    servers.first.process.GetLoop().RunInBackground(
        BackgroundExecutor::kLog,
        [&] { EXPECT_TRUE(file->Write(1, "ab").ok() && file->Sync().ok()); },
        [] { ADD_FAILURE() << "completion ran after the power loss"; });
    servers.first_machine.LosePower();
    servers.simulator.RunFor(1s);
    outcomes.insert(*file->Read(0, 3));
  }
  EXPECT_THAT(outcomes, ElementsAre("s--", "s-b", "sa-", "sab"));
}

uint64_t RunWithNetworkFaults(uint64_t seed) {
  TwoServers servers(seed);
  servers.simulator.GetNetwork().GetConditions() = {.loss_probability = 0.1,
                                                    .duplication_probability = 0.1,
                                                    .reorder_probability = 0.1,
                                                    .long_delay_probability = 0.1};
  constexpr size_t kMessageCount = 200;
  for (size_t index = 0; index < kMessageCount; ++index) {
    servers.first.Send(servers.second_machine, std::to_string(1000 + index));
  }
  servers.simulator.RunFor(10s);
  const std::vector<std::string>& received = servers.second.events;
  const size_t distinct_count = std::set(received.begin(), received.end()).size();
  EXPECT_LT(distinct_count, kMessageCount);
  EXPECT_GT(received.size(), distinct_count);
  EXPECT_FALSE(std::ranges::is_sorted(received));
  return servers.simulator.GetTraceHash();
}

TEST(DeterminismTest, TraceHashDependsOnlyOnSeed) {
  EXPECT_EQ(RunWithNetworkFaults(1), RunWithNetworkFaults(1));
  EXPECT_NE(RunWithNetworkFaults(1), RunWithNetworkFaults(2));
}

TEST_F(SimulatorTest, OnlyADatagramBeyondTheSizeLimitTakesTheConnection) {
  std::vector<MessageKind> kinds;
  simulator.GetNetwork().SetFilter([&](const Message& message) {
    kinds.push_back(message.kind);
    return true;
  });
  for (const size_t size : {kMaxPeerDatagramBytes, kMaxPeerDatagramBytes + 1}) {
    first.process.GetPeerNetwork().Send(second_machine.GetAddress(), PeerPriority::kDatagram, {},
                                        std::string(size, 'a'));
  }
  EXPECT_THAT(kinds, ElementsAre(MessageKind::kPeerDatagram, MessageKind::kUrgentPeer));
}

}  // namespace
}  // namespace ridgeway::simulation
