#include <fmt/format.h>

#include <set>

#include "simulation/scenarios/open_loop_client.h"

namespace ridgeway::simulation {
namespace {

// Asks a follower to forward creates, each in a frame of its own, and repeats none.
class ForwardedWriter final : public OpenLoopClient {
 public:
  ForwardedWriter(Scenario& test, const Address& follower)
      : OpenLoopClient(test, follower, kFirstShard) {}

  size_t GetAnsweredCount() const { return answered_ids_.size(); }

  void SendCreate(uint64_t index) {
    const std::string path = fmt::format("/{}", index);
    Request request{
        .operation = Operation::kCreate,
        .request_id = GenerateRequestId(),
        .timeout_ms = 10'000,
        .path = path,
        .write_id = {.client = {1, index}, .issued_at_us = GetLoop().GetWallTimeNs() / 1000}};
    request.allows_relay = true;
    std::string frame;
    AppendRequest(request, frame);
    SendDatagram(frame);
  }

 private:
  void OnReply(const Reply& reply) override { answered_ids_.insert(reply.request_id); }

  std::set<uint64_t> answered_ids_;
};

// The follower forwards about 1,300 further frames while each one waits for its reply.
TEST(ForwardedReplyTest, EachReplyArrivesAtAHighRateOnASlowNetwork) {
  constexpr uint64_t kWriteCount = 4000;
  Scenario test;
  size_t follower_index = 0;
  VisitReplicas(test.cluster(), [&](size_t index, raft::Group& group, const Replica& replica) {
    if (replica.state().shard() == kFirstShard && !group.IsLeader()) follower_index = index;
  });
  ForwardedWriter writer(test, test.cluster().GetMachine(follower_index).GetAddress());
  NetworkConditions& conditions = test.simulator().GetNetwork().GetConditions();
  conditions = {.min_latency = 80ms, .max_latency = 80ms};
  for (uint64_t index = 1; index <= kWriteCount; ++index) {
    writer.SendCreate(index);
    test.simulator().RunFor(250us);
  }
  test.simulator().RunFor(1s);
  EXPECT_EQ(writer.GetAnsweredCount(), kWriteCount);
  conditions = {};
}

}  // namespace
}  // namespace ridgeway::simulation
