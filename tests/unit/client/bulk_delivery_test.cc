#include <fmt/format.h>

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
