#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {

using Objects = std::vector<uint64_t>;

inline std::vector<Location> MakeLocations(const Objects& objects) {
  std::vector<Location> locations;
  for (const uint64_t object : objects) locations.push_back({7, object});
  return locations;
}

inline Objects GetObjects(const GarbageBatch& batch) {
  Objects objects;
  for (const Location& location : batch.locations) objects.push_back(location.object);
  return objects;
}

class GarbageScenarioTest : public testing::Test {
 protected:
  using enum ErrorCode;

  GarbageScenarioTest() {
    test_.MkdirOnShard("/a", 2);
    test_.MkdirOnShard("/b", 3);
    Configure(/*enabled=*/true, /*delay_s=*/0);
  }

  void RunCommand(const pb::GarbageCommand& command) {
    pb::ControlRequest request;
    *request.mutable_garbage()->mutable_command() = command;
    EXPECT_EQ(test_.Wait(test_.StartControl(request)), kOk);
  }

  void Configure(bool enabled, uint64_t delay_s) {
    pb::GarbageCommand command;
    command.mutable_configure()->set_version(++version_);
    command.mutable_configure()->set_enabled(enabled);
    command.mutable_configure()->set_delay_s(delay_s);
    RunCommand(command);
  }

  // `start` gets the client and a callback for any result.
  template <typename Start>
  Future StartCall(const Start& start) {
    return test_.StartOnLoop([start](AsyncClient& client, const auto& done) {
      start(client, [done](const auto& result) { done(result.code()); });
    });
  }

  Future StartCreate(const std::string& path, const Objects& objects, bool replace = false) {
    return StartCall([=](auto& client, const auto& done) {
      client.Create(path, {.locations = MakeLocations(objects), .replace = replace}, done);
    });
  }

  void Create(const std::string& path, const Objects& objects) {
    EXPECT_EQ(test_.Wait(StartCreate(path, objects)), kOk);
  }

  // Returns their objects, one for each.
  Objects CreateFiles(const std::string& directory, size_t file_count) {
    test_.Mkdir(directory);
    Objects objects;
    std::vector<Future> futures;
    while (objects.size() < file_count) {
      objects.push_back(++last_object_);
      futures.push_back(StartCreate(fmt::format("{}/{}", directory, last_object_), {last_object_}));
    }
    for (const Future& future : futures) EXPECT_EQ(test_.Wait(future), kOk);
    return objects;
  }

  void ReleaseObjects(const std::string& directory, const Objects& objects) {
    Create(directory + "/file", objects);
    EXPECT_EQ(test_.Wait(test_.StartDelete(directory + "/file")), kOk);
  }

  Result<GarbageBatch> ReadGarbage(size_t limit = 1000) {
    Result<GarbageBatch> result = GarbageBatch();
    test_.Wait(StartCall([&](auto& client, const auto& done) {
      client.ReadGarbage(
          limit, [&result, done](Result<GarbageBatch> batch) { done(result = std::move(batch)); });
    }));
    return result;
  }

  ErrorCode AcknowledgeGarbage(const GarbageBatch& batch) {
    return test_.Wait(
        StartCall([&](auto& client, const auto& done) { client.AcknowledgeGarbage(batch, done); }));
  }

  uint64_t CountQueuedLocations() {
    uint64_t count = 0;
    VisitReplicas(test_.cluster(), [&](size_t, raft::Group& group, const Replica& replica) {
      if (group.IsLeader())
        count += replica.state().name_space.store().garbage_queue().header().location_count();
    });
    return count;
  }

  // Sorted. The verification may drop `held_count` entries. Any other would be a wrong release.
  Objects DrainGarbage(uint64_t held_count = 0) {
    test_.WaitUntilQuiescent();
    const uint64_t queued_count = CountQueuedLocations();
    Objects objects;
    for (GarbageBatch batch; !(batch = *ReadGarbage()).locations.empty();) {
      std::ranges::copy(GetObjects(batch), std::back_inserter(objects));
      EXPECT_EQ(AcknowledgeGarbage(batch), kOk);
    }
    EXPECT_LE(queued_count, objects.size() + CountQueuedLocations() + held_count);
    std::ranges::sort(objects);
    return objects;
  }

  void RestartAllNodes() {
    for (size_t index = 0; index < Scenario::kShardCount; ++index)
      test_.cluster().GetMachine(index).LosePower();
    for (size_t index = 0; index < Scenario::kShardCount; ++index) test_.cluster().StartNode(index);
    ASSERT_TRUE(test_.cluster().WaitUntilSettled());
  }

  Scenario test_;
  uint64_t version_ = 0;
  uint64_t last_object_ = 1000;
};

}  // namespace ridgeway::simulation
