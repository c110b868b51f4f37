#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {

class TrashTest : public testing::Test {
 protected:
  using enum ErrorCode;

  explicit TrashTest(std::function<void(size_t index, NodeOptions&)> configure_node = nullptr,
                     uint32_t replica_count = 3)
      : test_(1, std::move(configure_node), replica_count) {}

  std::vector<std::string> ListTrashedPaths() {
    std::vector<std::string> paths;
    for (const TrashedTree& tree : test_.ListTrash()) paths.push_back(tree.path);
    return paths;
  }

  void TrashTree(const std::string& path) {
    ASSERT_EQ(test_.Wait(test_.StartTrashTree(path)), kOk);
  }

  uint64_t SumOverLeaders(absl::FunctionRef<uint64_t(const Replica&)> get_count) {
    uint64_t sum = 0;
    VisitReplicas(test_.cluster(), [&](size_t, raft::Group& group, const Replica& replica) {
      if (group.IsLeader()) sum += get_count(replica);
    });
    return sum;
  }

  uint64_t CountStoredEntries() {
    return SumOverLeaders(
        [](const Replica& replica) { return replica.state().name_space.tree().entry_count(); });
  }

  // Each file takes about 1 KB. Returns the number of files that got no_space.
  size_t CreateLargeFiles(const std::string& directory, size_t file_count) {
    test_.Mkdir(directory);
    size_t refused_count = 0;
    for (size_t index = 0; index < file_count; ++index) {
      CreateOptions options;
      for (uint32_t server = 0; server < 100; ++server) {
        options.locations.push_back(
            {server * 9, test_.simulator().GetRandom().GenerateBetween(1, UINT64_MAX - 1)});
      }
      const ErrorCode code =
          test_.Wait(test_.StartOnLoop([&](AsyncClient& client, const auto& done) {
            client.Create(fmt::format("{}/{}", directory, index), options,
                          [done](const Result<Entry>& entry) { done(entry.code()); });
          }));
      EXPECT_THAT(code, testing::AnyOf(kOk, kNoSpace));
      refused_count += code == kNoSpace ? 1 : 0;
    }
    return refused_count;
  }

  std::vector<pb::Event> ListEvents(std::string_view kind) {
    std::vector<pb::Event> events;
    pb::ControlRequest request;
    request.mutable_events();
    while (true) {
      const pb::EventsReply page = test_.cluster().Control(request)->events();
      std::ranges::copy_if(page.events(), std::inserter(events, events.begin()),
                           [&](const pb::Event& event) { return event.kind() == kind; });
      if (!page.has_older_events()) return events;
      request.mutable_events()->set_before_sequence(page.events(0).sequence());
    }
  }

  void JumpClocks(size_t first_index, size_t end_index, Duration offset) {
    for (size_t index = first_index; index < end_index; ++index) {
      test_.cluster().GetMachine(index).JumpWallClock(offset);
    }
    test_.simulator().RunFor(6min);  // The watermark is five minutes behind.
  }

  Scenario test_;
};

}  // namespace ridgeway::simulation
