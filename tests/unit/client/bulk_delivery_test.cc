#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

class BulkDeliveryTest : public ClientFixture {
 protected:
  void LookUpBatch(size_t path_count) {
    const auto results = Await<std::vector<Result<Entry>>>([&](auto done) {
      client_->LookupMany(std::vector<std::string>(path_count, "/"), {}, done);
    });
    EXPECT_EQ(std::ranges::count_if(results, &Result<Entry>::ok), path_count);
  }

  void CreateBatch(size_t file_count) {
    std::vector<NewFile> files(file_count);
    for (NewFile& file : files) file.path = fmt::format("/file-{}", created_count_++);
    const auto results = Await<std::vector<Result<Entry>>>(
        [&](auto done) { client_->CreateMany(std::move(files), done); });
    EXPECT_EQ(std::ranges::count_if(results, &Result<Entry>::ok), file_count);
  }

  // Creates 50 files every 10 ms for `duration`. Returns how many batches took 100 ms or longer.
  size_t CountSlowBatches(Duration duration) {
    size_t slow_count = 0;
    for (const TimePoint end = simulator_.Now() + duration; simulator_.Now() < end;) {
      const TimePoint start = simulator_.Now();
      CreateBatch(50);
      if (simulator_.Now() - start >= 100ms) ++slow_count;
      simulator_.RunFor(10ms);
    }
    return slow_count;
  }

  size_t created_count_ = 0;
};

TEST_F(BulkDeliveryTest, OccasionalBatchesOpenNoConnection) {
  for (int count = 0; count < 20; ++count) {
    LookUpBatch(4096);
    simulator_.RunFor(1s);
  }
  EXPECT_EQ(stream_frame_count_, 0);
}

TEST_F(BulkDeliveryTest, SustainedBatchesUseAConnectionWhileTheyLast) {
  LookUpBatch(50'000);
  EXPECT_GT(std::exchange(stream_frame_count_, 0), 0);
  simulator_.RunFor(5s);
  LookUpBatch(4096);
  EXPECT_EQ(stream_frame_count_, 0);
}

TEST_F(BulkDeliveryTest, WritesUseAConnectionFromALowerRateOn) {
  const auto create_for_five_seconds = [&](size_t files_per_batch) {
    for (int count = 0; count < 50; ++count) {
      CreateBatch(files_per_batch);
      simulator_.RunFor(100ms);
    }
  };
  create_for_five_seconds(50);
  EXPECT_EQ(stream_frame_count_, 0);
  create_for_five_seconds(200);
  EXPECT_GT(stream_frame_count_, 0);
}

// The suspensions take 5, 10 and 20 s, so three batches test the stream.
TEST_F(BulkDeliveryTest, WritesReturnToDatagramsWhileConnectionsFail) {
  drops_stream_frames_ = true;
  EXPECT_EQ(CountSlowBatches(25s), 3);
}

// A known issue: above 5,000 calls a second, a stalled stream does not return calls to datagrams.
TEST_F(BulkDeliveryTest, KnownIssueSustainedBatchesStayFastWhileConnectionsFail) {
  const auto measure_batches = [this] {
    const TimePoint start = simulator_.Now();
    for (int count = 0; count < 20; ++count) LookUpBatch(4096);
    return simulator_.Now() - start;
  };
  measure_batches();
  ASSERT_GT(stream_frame_count_, 0);
  const Duration normal_duration = measure_batches();
  drops_stream_frames_ = true;
  const Duration duration = measure_batches();
  // One attempt has to find the failure.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration, 2 * normal_duration + 500ms), "normal_duration");
}

// TCP retransmits a lost segment after 200 ms, which is before the timeout of the attempt.
TEST_F(BulkDeliveryTest, WritesUseDatagramsForALimitedTimeAfterARetransmission) {
  stream_delay_ = 200ms;
  EXPECT_EQ(CountSlowBatches(4s), 1);
  EXPECT_EQ(client_->GetStatistics().timeout_count, 0);
  stream_delay_ = 0s;
  stream_frame_count_ = 0;
  EXPECT_EQ(CountSlowBatches(4s), 0);
  EXPECT_GT(stream_frame_count_, 0);
}

TEST_F(BulkDeliveryTest, ListingOfFragmentsOpensNoConnection) {
  cluster_.AssignRoute("/d", 2);
  cluster_.AssignRoute("/d", 3, {0, kMaxNameHash / 2});
  cluster_.PublishRoutes();
  for (int index = 0; index < 5000; ++index) cluster_.AddEntry(fmt::format("/d/{}", index));
  const std::unique_ptr<AsyncScan> scan = client_->List("/d", {});
  size_t entry_count = 0;
  while (const size_t count =
             Await<Result<EntryPage>>([&](auto done) { scan->ReadPage(done); })->size()) {
    entry_count += count;
  }
  EXPECT_EQ(entry_count, 5000);
  EXPECT_EQ(stream_frame_count_, 0);
}

}  // namespace
}  // namespace ridgeway
