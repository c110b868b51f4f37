#include <gmock/gmock.h>

#include <thread>

#include "protocol/frame.h"
#include "runtime/linux/loop/slice_monitor.h"
#include "runtime/linux/server/spsc_ring.h"
#include "runtime/offload_policy.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

TEST(SpscRingTest, PassesEachSlotOnceAndInOrder) {
  constexpr int kSlotCount = 5000;
  SpscRing<std::string, 4> ring;
  std::jthread producer([&ring] {
    for (int number = 0; number < kSlotCount; ++number) {
      while (ring.FindFreeSlot() == nullptr) std::this_thread::sleep_for(1us);
      *ring.FindFreeSlot() = std::to_string(number);
      ring.Push();
    }
  });
  for (int number = 0; number < kSlotCount; ++number) {
    while (ring.FindOldestSlot() == nullptr) std::this_thread::sleep_for(1us);
    EXPECT_EQ(*ring.FindOldestSlot(), std::to_string(number));
    ring.Pop();
  }
  EXPECT_EQ(ring.FindOldestSlot(), nullptr);
}

// Returns the time until the policy starts under `utilization`, or 1 s.
Duration MeasureStartDelay(double utilization, bool is_batching) {
  OffloadPolicy policy;
  const TimePoint start_time(1h);
  for (Duration elapsed{}; elapsed < 1s; elapsed += 100us) {
    policy.AddIoTime(std::chrono::duration_cast<Duration>(100us * utilization));
    if (policy.ShouldStart(start_time + elapsed, is_batching)) return elapsed;
  }
  return 1s;
}

TEST(OffloadPolicyTest, StartsOnlyOnABusyLoopThatBatches) {
  EXPECT_EQ(MeasureStartDelay(0.15, /*is_batching=*/true), 1s);
  EXPECT_EQ(MeasureStartDelay(0.9, /*is_batching=*/false), 1s);
  EXPECT_LE(MeasureStartDelay(0.25, /*is_batching=*/true), 10ms);
  EXPECT_LE(MeasureStartDelay(0.9, /*is_batching=*/true), 3ms);
}

TEST(OffloadPolicyTest, StopsBelowTheLoadAtWhichItStarts) {
  OffloadPolicy policy;
  const TimePoint start_time(1h);
  policy.AddIoTime(5ms);
  ASSERT_TRUE(policy.ShouldStart(start_time, /*is_batching=*/true));
  policy.AddIoTime(15ms);
  EXPECT_FALSE(policy.ShouldStop(start_time + 100ms));
  policy.AddIoTime(5ms);
  EXPECT_TRUE(policy.ShouldStop(start_time + 200ms));
}

TEST(OffloadedTimeTest, CountsAgainstTheJobAndAsBusyTime) {
  const auto loop = *LinuxEventLoop::Create();
  SliceMonitor monitor;
  loop->SetMonitor(&monitor);
  int64_t offloading_count = 0;
  int64_t other_count = 0;
  Job offloading_job(loop->GetScheduler(), WorkClass::kLookup, 1, [&] {
    loop->ChargeOffloadedTime(1h);
    return ++offloading_count > 0;
  });
  Job other_job(loop->GetScheduler(), WorkClass::kLookup, 2, [&] { return ++other_count > 0; });
  offloading_job.Wake();
  other_job.Wake();
  ASSERT_TRUE(loop->RunUntil([&] { return other_count > 10'000; }, kTestTimeout));
  EXPECT_LT(offloading_count, other_count / 4);
  EXPECT_EQ(loop->GetBusyTime(), offloading_count * 1h);
}

// The node has a loop of its own, so that a test can stall it while the I/O thread continues.
class IoThreadTest : public LoopbackTest {
 protected:
  void StartNodeAndClient(const IoThreadOptions& io_thread) {
    NodeEndpointOptions options = MakeNodeOptions();
    options.io_thread = io_thread;
    node.endpoint = *NodeEndpoint::Open(*node_loop, options);
    node.address = node.endpoint->GetAddress();
    node.endpoint->GetClientPort().SetHandler(&node);
    client_options.unresponsive_timeout = 1h;  // Keeps the client on datagrams.
    client = &StartClient(client_options);
    SendFrames(1);
    ASSERT_TRUE(WaitForFrames(1));
  }

  bool RunLoopsUntil(absl::FunctionRef<bool()> is_done) {
    for (const TimePoint deadline = loop->Now() + kTestTimeout; !is_done();) {
      if (loop->Now() > deadline) return false;
      node_loop->RunOnce(50us);
      loop->RunOnce(0ns);
    }
    return true;
  }

  // Does not run the node's loop.
  void SendFrames(size_t frame_count, GroupId destination = 1) {
    client->frames.clear();
    for (size_t index = 0; index < frame_count; ++index) {
      client->SendDatagram(node.address, std::to_string(index), destination);
    }
    loop->RunOnce(0ns);
  }

  bool WaitForFrames(size_t frame_count) {
    return RunLoopsUntil([&] { return client->frames.size() >= frame_count; });
  }

  NodeEndpointStatistics GetStatistics() const { return node.endpoint->GetStatistics(); }

  // Returns once the I/O thread has decrypted a request that the loop has not seen.
  void QueueDecryptedRequest(GroupId destination = 1) {
    RunFor(20ms);  // The thread adds the time of a send after the client has its datagram.
    const Duration busy_time = GetStatistics().io_thread_busy_time;
    SendFrames(1, destination);
    ASSERT_TRUE(
        RepeatUntil([] {}, [&] { return GetStatistics().io_thread_busy_time > busy_time; }));
  }

  // Makes the node's loop batch.
  void CountManySenders() {
    for (uint64_t sender = 0; sender < 1000; ++sender) node_loop->CountArrival(sender);
  }

  void ExpectRejection() {
    ASSERT_TRUE(RunLoopsUntil([&] { return GetStatistics().rejected_datagram_count > 0; }));
    EXPECT_EQ(node.destinations.size(), 1U);
  }

  std::unique_ptr<LinuxEventLoop> node_loop = *LinuxEventLoop::Create();
  TestNode node;
  ClientNetworkOptions client_options = MakeClientOptions();
  TestClient* client = nullptr;
};

TEST_F(IoThreadTest, RevocationStopsADecryptedRequest) {
  StartNodeAndClient({.is_always_active = true});
  QueueDecryptedRequest();
  node.endpoint->SetRevokedSerials({client_options.credentials.identity.serial}, {});
  ExpectRejection();
}

TEST_F(IoThreadTest, RetirementOfItsKeyStopsADecryptedRequest) {
  StartNodeAndClient({.is_always_active = true});
  QueueDecryptedRequest();
  node.endpoint->SetTicketKeys({GenerateTicketKey()});
  ExpectRejection();
}

TEST_F(IoThreadTest, RotationUnderLoadRejectsNoRequest) {
  StartNodeAndClient({.is_always_active = true});
  const TicketKey initial_key = *MakeNodeOptions().credentials.ticket_key;
  for (int round = 0; round < 100; ++round) {
    SendFrames(20);
    node.endpoint->SetTicketKeys({GenerateTicketKey(), initial_key});
    ASSERT_TRUE(WaitForFrames(20));
  }
  EXPECT_EQ(GetStatistics().rejected_datagram_count, 0U);
  EXPECT_GT(GetStatistics().offloaded_datagram_count, 2000U);
}

TEST_F(IoThreadTest, BacklogBeyondTheRingsIsAnsweredOnce) {
  constexpr size_t kFrameCount = 200;
  StartNodeAndClient({.is_always_active = true});
  // A backlog is dropped if the host stalls the test for 200 ms, so count those datagrams too.
  SendFrames(kFrameCount);
  RunFor(5ms);
  ASSERT_TRUE(RunLoopsUntil(
      [&] { return client->frames.size() + GetStatistics().stale_datagram_count == kFrameCount; }));
  EXPECT_EQ(std::set(client->frames.begin(), client->frames.end()).size(), client->frames.size());
}

TEST_F(IoThreadTest, StaleBacklogIsDroppedAndNewRequestsAreAnswered) {
  StartNodeAndClient({.is_always_active = true});
  // The thread reads up to 128 at once. Both readers may end with a partial batch, which is served.
  constexpr size_t kFrameCount = 128 + 2 * 31 + 65;  // At least three full batches remain.
  SendFrames(kFrameCount);
  RunFor(300ms);
  ASSERT_TRUE(RunLoopsUntil(
      [&] { return client->frames.size() + GetStatistics().stale_datagram_count == kFrameCount; }));
  EXPECT_GE(GetStatistics().stale_datagram_count, 96U);
  SendFrames(10);
  EXPECT_TRUE(WaitForFrames(10));
}

TEST_F(IoThreadTest, RequestOfAReassignedSocketIsAnswered) {
  StartNodeAndClient({.is_always_active = true});
  ClientPort& port = node.endpoint->GetClientPort();
  port.OpenQueue(7);
  node_loop->RunUntil([] { return false; }, 2 * OffloadPolicy::kStopWindow);
  QueueDecryptedRequest(/*destination=*/7);
  // Runs after the thread's event has woken the socket's job, and before that job.
  node_loop->Yield([&port] {
    port.CloseQueue(7);
    port.OpenQueue(8);
  });
  EXPECT_TRUE(WaitForFrames(1));
}

TEST_F(IoThreadTest, IdleLoopSharesTheRepliesAndEachIsSentOnce) {
  node_loop->EnableBatching(1ms);
  StartNodeAndClient({.is_always_active = true});
  ASSERT_TRUE(RunLoopsUntil([&] {
    client->frames.clear();
    CountManySenders();
    node_loop->RunOnce(0ns);
    for (int index = 0; index < 150; ++index) {
      node.endpoint->GetClientPort().Send(node.last_origin, std::to_string(index));
    }
    EXPECT_TRUE(WaitForFrames(150));
    EXPECT_EQ(std::set(client->frames.begin(), client->frames.end()).size(), client->frames.size());
    return GetStatistics().stolen_datagram_count > 500;
  }));
}

TEST_F(IoThreadTest, ThreadTakesAllRepliesToTheWritesOfACommit) {
  constexpr size_t kReplyCount = 200;
  StartNodeAndClient({.poll_interval = 20ms, .is_always_active = true});
  client->frames.clear();
  client->SendDatagram(node.address, std::string(1, static_cast<char>(Operation::kCreate)));
  ASSERT_TRUE(WaitForFrames(1));
  const uint64_t initial_count = GetStatistics().offloaded_datagram_count;
  for (size_t index = 0; index < kReplyCount; ++index) {
    node.endpoint->GetClientPort().Send(node.last_origin, "reply");
  }
  ASSERT_TRUE(WaitForFrames(1 + kReplyCount));
  EXPECT_EQ(GetStatistics().offloaded_datagram_count - initial_count, kReplyCount);
}

TEST_F(IoThreadTest, WorksOnlyWhileTheNodeIsLoaded) {
  node_loop->EnableBatching(100us);
  StartNodeAndClient({});
  EXPECT_EQ(GetStatistics().offloaded_datagram_count, 0U);
  for (int round = 0; round < 2; ++round) {
    uint64_t offloaded_count = GetStatistics().offloaded_datagram_count;
    ASSERT_TRUE(RunLoopsUntil([&] {
      CountManySenders();
      SendFrames(32);
      return GetStatistics().offloaded_datagram_count > offloaded_count;
    }));
    node_loop->RunUntil([] { return false; }, 4 * OffloadPolicy::kStopWindow);
    RunFor(10ms);
    offloaded_count = GetStatistics().offloaded_datagram_count;
    SendFrames(1);
    ASSERT_TRUE(WaitForFrames(1));
    EXPECT_EQ(GetStatistics().offloaded_datagram_count, offloaded_count);
  }
}

}  // namespace
}  // namespace ridgeway
