// What the commands report after a rollback, in a cluster whose garbage queue was never enabled.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {
namespace {

class RollbackReportTest : public testing::Test {
 protected:
  static constexpr NodeId kRolledBackNode = 2;
  static constexpr NodeId kStaleNode = 3;

  void SetUp() override {
    world_.CreateCluster([](size_t, NodeOptions&) {});  // Only the actors need it.
    ASSERT_TRUE(cluster_.WaitUntilSettled());
    const Result<pb::StatusReply> status = cluster_.GetStatus();
    ASSERT_TRUE(status.ok());
    for (const pb::GroupStatus& shard : status->shards()) {
      const bool forks = std::ranges::count(shard.replicas(), kRolledBackNode) > 0 &&
                         std::ranges::count(shard.replicas(), kStaleNode) > 0;
      (forks ? forked_shard_ : intact_shard_) = shard.id();
    }
    RunSuccessfully("admin balancer off");
    RunSuccessfully("mkdir /forked");
    RunSuccessfully("mkdir /intact");
    RunSuccessfully(fmt::format("admin migrate /forked --to {}", forked_shard_));
    RunSuccessfully(fmt::format("admin migrate /intact --to {}", intact_shard_));
    RunSuccessfully("create /forked/file --location 1:1");
  }

  void TearDown() override {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index)
      cluster_.GetMachine(index).Kill();
    world_.DrainActors();
  }

  CommandRecord RunCommand(const std::string& command_line) {
    CommandRecord command;
    const Actor& administrator = world_.StartActor(
        [&](Actor& actor) { command = world_.RunCommand(actor, command_line, nullptr, &cluster_); },
        &cluster_);
    EXPECT_TRUE(simulator_.RunUntil([&] { return administrator.is_finished(); }, 20min));
    return command;
  }

  std::string RunSuccessfully(const std::string& command_line) {
    const CommandRecord command = RunCommand(command_line);
    EXPECT_TRUE(command.has_succeeded())
        << command_line << ": " << command.errors << command.output;
    return command.output;
  }

  // The forked shard loses the effect of `lost_command`, and then executes `kept_command`.
  void EraseCommand(const std::string& lost_command, const std::string& kept_command) {
    const size_t rolled_back_index = cluster_.FindIndex(kRolledBackNode).value_or(SIZE_MAX);
    const size_t stale_index = cluster_.FindIndex(kStaleNode).value_or(SIZE_MAX);
    simulator_.RunFor(2s);
    cluster_.GetMachine(stale_index).Kill();
    const DiskImage image = cluster_.GetMachine(rolled_back_index).GetDisk().CopyImage();
    simulator_.RunFor(4s);
    RunSuccessfully(lost_command);
    simulator_.RunFor(2s);
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index)
      cluster_.GetMachine(index).LosePower();
    simulator_.RunFor(2s);
    cluster_.GetMachine(rolled_back_index).GetDisk().RollBack(image);
    cluster_.StartNode(rolled_back_index);
    cluster_.StartNode(stale_index);
    simulator_.RunFor(5s);
    RunSuccessfully(kept_command);
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      if (index != rolled_back_index && index != stale_index) cluster_.StartNode(index);
    }
    simulator_.RunFor(10s);
    EmptyWitnesses();
  }

  // The first node is the witness of the controller.
  void EmptyWitnesses() {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      if (std::ranges::none_of(cluster_.FindMember(index)->replicas().host().GetGroupStatuses(),
                               &raft::GroupStatus::has_diverged)) {
        continue;
      }
      cluster_.GetMachine(index).Kill();
      simulator_.RunFor(2s);
      cluster_.GetMachine(index).GetDisk().Erase();
      cluster_.StartNode(index);
      simulator_.RunFor(60s);
    }
  }

  World world_{/*seed=*/1, /*prints_trace=*/false};
  Simulator& simulator_ = world_.simulator();
  SimulatedCluster cluster_{simulator_,
                            {.node_count = 7, .configure_node = [](size_t, NodeOptions& options) {
                               options.replacement_delay = 1h;
                             }}};
  ShardId forked_shard_ = 0;
  ShardId intact_shard_ = 0;
};

TEST_F(RollbackReportTest, RecoveryNamesTwoVersionsOfAFileThatShareALocation) {
  EraseCommand(fmt::format("admin migrate /forked --to {}", intact_shard_),
               "update /forked/file --size 5");
  const nlohmann::json report = nlohmann::json::parse(
      RunSuccessfully(fmt::format("admin recover-shard {} --accept-data-loss", intact_shard_)));
  std::vector<std::string> shared_paths;
  for (const nlohmann::json& finding : report["findings"]) {
    if (finding["kind"] == "shared_location") shared_paths.push_back(finding["path"]);
  }
  EXPECT_THAT(shared_paths,
              testing::UnorderedElementsAre("/forked/file", testing::StartsWith("/lost+found-")))
      << report;
}

// An expected failure, for the known issues in README.md.
TEST_F(RollbackReportTest, KnownIssueCheckFindsAFileAtBothPaths) {
  EraseCommand("mv /forked/file /intact/file", "create /forked/kept");
  const auto get_id = [&](const std::string& path) {
    return nlohmann::json::parse(RunSuccessfully("lookup " + path))["id"].dump();
  };
  ASSERT_EQ(get_id("/forked/file"), get_id("/intact/file"));
  const CommandRecord check = RunCommand("admin check");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(check.has_succeeded()), "has_succeeded");
}

}  // namespace
}  // namespace ridgeway::simulation
