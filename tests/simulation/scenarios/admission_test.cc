#include <fmt/format.h>

#include "simulation/scenarios/open_loop_client.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

constexpr ShardId kShard = 2;

// Sends creates to the leader of kShard at a fixed interval, and ignores its flow control.
class OpenLoopWriter final : public OpenLoopClient {
 public:
  struct Options {
    std::string directory;
    Duration interval{};
    size_t write_count = 0;
    size_t attempt_count = 1;  // Copies of each write, sent together.
    size_t writes_per_frame = 1;
  };

  OpenLoopWriter(Scenario& test, Options options)
      : OpenLoopClient(test, test.GetLeaderMachine(kShard).GetAddress(), kShard),
        options_(std::move(options)),
        timer_(GetLoop()),
        client_id_(GetLoop().GenerateRandom()) {
    SendFrame();
  }

  size_t created_count() const { return created_count_; }
  size_t refused_count() const { return refused_count_; }

 private:
  // Each write has a client of its own.
  void AppendCreate(std::string& frame) {
    const std::string path = fmt::format("{}/{}", options_.directory, ++sent_count_);
    AppendRequest({.operation = Operation::kCreate,
                   .request_id = GenerateRequestId(),
                   .timeout_ms = 10'000,
                   .path = path,
                   .write_id = {.client = {client_id_, sent_count_},
                                .issued_at_us = GetLoop().GetWallTimeNs() / 1000}},
                  frame);
  }

  void SendFrame() {
    std::string frame;
    for (size_t index = 0; index < options_.writes_per_frame; ++index) AppendCreate(frame);
    for (size_t attempt = 0; attempt < options_.attempt_count; ++attempt) {
      SendDatagram(frame);
    }
    if (sent_count_ < options_.write_count)
      timer_.Start(options_.interval, [this] { SendFrame(); });
  }

  void OnReply(const Reply& reply) override {
    if (reply.disposition == Disposition::kOverloaded) ++refused_count_;
    if (!reply.entry.empty()) ++created_count_;
    RecordLatency(reply);
  }

  const Options options_;
  Timer timer_;
  const uint64_t client_id_;
  size_t sent_count_ = 0;
  size_t created_count_ = 0;
  size_t refused_count_ = 0;
};

void SetDiskLatency(Scenario& test, Duration latency) {
  for (size_t index = 0; index < Scenario::kShardCount; ++index) {
    DiskConditions& conditions = test.cluster().GetMachine(index).GetDisk().GetConditions();
    conditions.min_latency = conditions.max_latency = latency;
  }
}

// Long paths and a slow disk make the log the limit, and not the CPU: 36 MB/s are offered.
TEST(AdmissionScenarioTest, DirectoryThatSaturatesTheLogDelaysOnlyItself) {
  Scenario test;
  test.MkdirOnShard("/cold", kShard);
  std::string hot_directory = "/cold";
  for (int depth = 0; depth < 4; ++depth) test.Mkdir(hot_directory += "/" + std::string(210, 'h'));
  SetDiskLatency(test, 40ms);

  const OpenLoopWriter hot_writer(test, {hot_directory, 25us, 80'000});
  const OpenLoopWriter cold_writer(test, {"/cold", 5ms, 400});
  test.simulator().RunFor(1s);
  const size_t ramp_up_count = hot_writer.created_count();
  test.simulator().RunFor(1500ms);

  EXPECT_EQ(cold_writer.created_count(), 400);
  // A commit takes up to three syncs here. A write waits for one to free the window, then for its
  // own.
  EXPECT_LT(ToMilliseconds(cold_writer.max_latency()), 250);
  EXPECT_GT(hot_writer.created_count() - ramp_up_count, 8000);  // 1 MiB for each commit.
  EXPECT_GT(hot_writer.refused_count(), 0);
  EXPECT_EQ(hot_writer.created_count() + hot_writer.refused_count(), 80'000);
  EXPECT_LT(ToMilliseconds(hot_writer.max_latency()), 500);
  SetDiskLatency(test, 1ms);
}

// A cold window would admit these 500 KB in four commits.
TEST(AdmissionScenarioTest, BulkWritesNeitherWaitForTheWindowNorFillIt) {
  Scenario test;
  const std::string directory = "/" + std::string(200, 'b');
  test.MkdirOnShard(directory, kShard);
  test.MkdirOnShard("/other", kShard);
  SetDiskLatency(test, 40ms);
  const OpenLoopWriter bulk_writer(
      test,
      {.directory = directory, .interval = 1ms, .write_count = 2000, .writes_per_frame = 100});
  const OpenLoopWriter writer(test, {"/other", 5ms, 6});
  test.simulator().RunFor(130ms);
  EXPECT_EQ(bulk_writer.created_count(), 2000);
  EXPECT_EQ(writer.created_count(), 6);
  SetDiskLatency(test, 1ms);
}

TEST(AdmissionScenarioTest, RetransmissionsOfAnUnansweredWriteAreNotLogged) {
  Scenario test;
  test.MkdirOnShard("/data", kShard);
  const auto count_applied_writes = [&] {
    const size_t leader_index = test.GetLeaderIndex(kShard);
    return test.cluster().FindMember(leader_index)->GetMetrics().requests.applied_write_count;
  };
  SetDiskLatency(test, 2ms);
  const uint64_t initial_count = count_applied_writes();
  const OpenLoopWriter writer(test, {"/data", 1ms, 100, /*attempt_count=*/3});
  test.simulator().RunFor(200ms);
  EXPECT_EQ(writer.created_count(), 100);
  EXPECT_EQ(count_applied_writes() - initial_count, 100);
}

// Each rename leaves its old copy as garbage, and many renames share one commit.
TEST(AdmissionScenarioTest, ReclamationKeepsUpWithDirectoryRenames) {
  constexpr size_t kDirectoryCount = 128;
  constexpr size_t kFileCount = 200;
  const std::array<std::string, 2> parents = {"/a", "/b"};
  Scenario test;
  test.MkdirOnShard(parents[0], kShard);
  test.MkdirOnShard(parents[1], kShard + 1);
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    test.Mkdir(fmt::format("/a/{}", index));
    test.CreateFiles(fmt::format("/a/{}", index), kFileCount);
  }
  SetDiskLatency(test, 5ms);

  for (size_t round = 0; round < 20; ++round) {
    std::vector<Future> renames;
    renames.reserve(kDirectoryCount);
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      renames.push_back(test.StartRename(fmt::format("{}/{}", parents[round % 2], index),
                                         fmt::format("{}/{}", parents[1 - round % 2], index)));
    }
    for (const Future& rename : renames) ASSERT_EQ(test.Wait(rename), ErrorCode::kOk);
    ASSERT_LT(test.FindLeaderState(kShard)->name_space.tree().entry_count(),
              3 * kDirectoryCount * kFileCount);
  }
}

}  // namespace
}  // namespace ridgeway::simulation
