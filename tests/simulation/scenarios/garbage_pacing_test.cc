// A verification covers millions of locations, and its scan gives way to the clients.

#include <numeric>

#include "client/control.h"
#include "simulation/scenarios/garbage_fixture.h"
#include "simulation/scenarios/open_loop_load.h"

namespace ridgeway::simulation {
namespace {

constexpr uint64_t kFileLocationCount = 1000;

class GarbagePacingTest : public GarbageScenarioTest {
 protected:
  // Gives the files `directory`/N the objects from N * kFileLocationCount on.
  void CreateWideFiles(const std::string& directory, uint64_t first, uint64_t end,
                       uint64_t stride = 1) {
    test_.Mkdir(directory);
    Objects objects(kFileLocationCount);
    for (uint64_t number = first; number < end; number += stride) {
      std::iota(objects.begin(), objects.end(), number * kFileLocationCount);
      Create(fmt::format("{}/{}", directory, number), objects);
    }
  }

  void ReleaseWideFiles(const std::string& directory, uint64_t first, uint64_t end) {
    CreateWideFiles(directory, first, end);
    for (uint64_t number = first; number < end; ++number)
      ASSERT_EQ(test_.Wait(test_.StartDelete(fmt::format("{}/{}", directory, number))), kOk);
  }

  const pb::GarbageQueueHeader& GetHeader(ShardId shard) {
    return test_.FindLeaderState(shard)->name_space.store().garbage_queue().header();
  }

  void StartRead() {
    StartCall([](auto& client, const auto& done) { client.ReadGarbage(1, done); });
  }

  // Each lookup takes 0.5 ms of a loop.
  void OfferLookups(Duration duration, double rate = 3000) {
    test_.simulator().GetCpuCosts() = {.client_frame = 500us};
    const auto start_lookup = [](AsyncClient& client, const OpenLoopLoad::Completion& done) {
      client.Lookup("/a/missing", {}, [done](const auto&) { done(true); });
    };
    load_.OfferRequests(start_lookup, rate, duration);
  }

  // Calls `poll` twice a second.
  Duration MeasureVerificationTime(const std::function<void()>& poll) {
    const TimePoint start_time = test_.simulator().Now();
    for (int count = 0; count < 600 && GetHeader(2).verified_end() < GetHeader(2).next_sequence();
         ++count) {
      if (count % 5 == 0) poll();
      OfferLookups(100ms);
    }
    return test_.simulator().Now() - start_time;
  }

  OpenLoopLoad load_{test_, /*client_count=*/4};
};

TEST_F(GarbagePacingTest, OneVerificationCoversOverAMillionLocations) {
  constexpr uint64_t kFileCount = 1100;
  CreateWideFiles("/b/holders", 0, kFileCount, /*stride=*/2);
  ReleaseWideFiles("/a/released", 0, kFileCount);
  StartRead();
  test_.WaitForState(2, [&](const ShardState&) { return GetHeader(2).verified_end() > 0; });
  const uint64_t verification_id = GetHeader(2).verification_id();
  test_.simulator().RunFor(2s);
  EXPECT_EQ(GetHeader(2).verification_id(), verification_id);
  ASSERT_EQ(GetHeader(2).verified_end(), kFileCount * kFileLocationCount);
  Objects objects;
  for (GarbageBatch batch; !(batch = *ReadGarbage(100'000)).locations.empty();) {
    std::ranges::copy(GetObjects(batch), std::back_inserter(objects));
    ASSERT_EQ(AcknowledgeGarbage(batch), kOk);
  }
  EXPECT_EQ(objects.size(), kFileCount * kFileLocationCount / 2);
  EXPECT_TRUE(std::ranges::all_of(
      objects, [](uint64_t object) { return object / kFileLocationCount % 2 == 1; }));
}

TEST_F(GarbagePacingTest, BusyLeaderPausesItsScanUnlessACommandWaits) {
  CreateWideFiles("/b/live", 1000, 3000);
  CreateWideFiles("/a/holder", 0, 1);
  ReleaseWideFiles("/a/released", 0, 1000);
  OfferLookups(1s);
  const Duration paced_time = MeasureVerificationTime([this] { StartRead(); });
  EXPECT_GT(paced_time, 1s);  // Without pauses, it takes 0.4 s.
  EXPECT_LT(paced_time, 6s);

  // The reader has not got all due entries, and a suspension now makes them unverified.
  OfferLookups(3s);
  pb::GarbageCommand command;
  command.set_suspend("restore-1");
  RunCommand(command);
  command.set_resume("restore-1");
  RunCommand(command);
  const Duration urgent_time = MeasureVerificationTime([this] {
    pb::ControlRequest status_request;
    status_request.mutable_garbage();
    test_.Wait(test_.StartControl(status_request));
    StartRead();
  });
  EXPECT_LT(urgent_time, 1s);
  test_.simulator().RunFor(10s);  // The reads end.
}

// The scan of /b takes about 0.12 s, so a verification starts every 6 s, and takes 4 s.
TEST_F(GarbagePacingTest, DueBacklogOfABusyClusterStaysBelowTwoIntervalsOfReleases) {
  constexpr uint64_t kReleasesPerSecond = 10 * kFileLocationCount;
  CreateWideFiles("/b/live", 1000, 7000);
  OfferLookups(1s, /*rate=*/4500);
  Objects objects(kFileLocationCount);
  std::vector<uint64_t> max_counts(3);  // Of the backlog, in each 20 s.
  for (uint64_t number = 0; number < 200 * max_counts.size(); ++number) {
    std::iota(objects.begin(), objects.end(), (10'000 + number) * kFileLocationCount);
    StartCreate("/a/replaced", objects, /*replace=*/true);
    StartCall([](auto& client, const auto& done) {
      client.ReadGarbage(100'000, [&client, done](const Result<GarbageBatch>& batch) {
        batch.ok() ? client.AcknowledgeGarbage(*batch, done) : done(batch);
      });
    });
    OfferLookups(100ms, /*rate=*/4500);
    max_counts[number / 200] = std::max(max_counts[number / 200], GetHeader(2).location_count());
  }
  for (const uint64_t count : max_counts) {
    EXPECT_GT(count, 5 * kReleasesPerSecond);  // The pacing applies.
    EXPECT_LT(count, 13 * kReleasesPerSecond);
  }
  test_.simulator().RunFor(10s);  // The reads end.
}

// With the full pauses, the verifications of 16,384 locations drain less than the writes queue.
TEST_F(GarbagePacingTest, PausesShrinkUntilTheBacklogStopsGrowing) {
  CreateWideFiles("/b/live", 1000, 3000);
  for (size_t index = 0; index < test_.cluster().GetNodeCount(); ++index) {
    for (const auto& [id, member] : test_.cluster().FindMember(index)->replicas().members()) {
      if (member->context) member->context->max_verification_bytes = 0;
    }
  }
  ReleaseWideFiles("/a/backlog", 0, 100);
  OfferLookups(1s, /*rate=*/4500);
  Objects objects(kFileLocationCount);
  const auto count_unverified = [this] {
    return GetHeader(2).next_sequence() - GetHeader(2).verified_end();
  };
  for (uint64_t number = 0; number < 1000 && count_unverified() > 50'000; ++number) {
    std::iota(objects.begin(), objects.end(), (10'000 + number) * kFileLocationCount);
    StartCreate("/a/replaced", objects, /*replace=*/true);
    if (number % 5 == 0) StartRead();
    OfferLookups(20ms, /*rate=*/4500);
  }
  EXPECT_LE(count_unverified(), 50'000);
  test_.simulator().RunFor(10s);  // The reads end.
}

}  // namespace
}  // namespace ridgeway::simulation
