#include <fmt/format.h>
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

// Cuts the power of each role's leader after each log entry that any role applies during an
// operation. The operation must still take effect exactly once.
namespace ridgeway::simulation {
namespace {

struct CrashCase {
  std::string name;
  std::function<Future(Scenario&)> start;
  std::multiset<std::string> expected_paths;
  size_t expected_trash_count = 0;
};

void PrintTo(const CrashCase& crash_case, std::ostream* output) { *output << crash_case.name; }

// Shard 2 owns /a, shard 3 owns /b, and shard 4 owns /a/sub.
constexpr ShardId kRoles[] = {2, 3, 4};

void BuildNamespace(Scenario& test) {
  test.MkdirOnShard("/a", 2);
  test.MkdirOnShard("/b", 3);
  test.MkdirOnShard("/a/sub", 4);
  test.Create("/a/f");
  test.WaitUntilQuiescent();
}

std::vector<LogIndex> GetAppliedIndexes(Scenario& test) {
  std::vector<LogIndex> indexes;
  for (const ShardId shard : kRoles) {
    ClusterMember& node = *test.cluster().FindMember(test.GetLeaderIndex(shard));
    indexes.push_back(node.replicas().host().FindGroup(shard)->GetAppliedIndex());
  }
  return indexes;
}

// Returns false if the operation has fewer steps.
bool CrashAtStep(const CrashCase& crash_case, ShardId role, int step) {
  SCOPED_TRACE(fmt::format("shard {}, step {}", role, step));
  Scenario test(step);
  BuildNamespace(test);
  const Future operation = crash_case.start(test);
  for (int index = 0; index < step; ++index) {
    const std::vector<LogIndex> before = GetAppliedIndexes(test);
    if (!test.simulator().RunUntil([&] { return GetAppliedIndexes(test) != before; }, 100ms)) {
      return false;
    }
  }
  test.GetLeaderMachine(role).LosePower();
  EXPECT_EQ(test.Wait(operation), ErrorCode::kOk);
  EXPECT_EQ(test.Walk("/"), crash_case.expected_paths);
  EXPECT_EQ(test.ListTrash().size(), crash_case.expected_trash_count);
  return true;
}

std::string TrashTree(Scenario& test, const std::string& path) {
  EXPECT_EQ(test.Wait(test.StartTrashTree(path)), ErrorCode::kOk);
  test.WaitUntilQuiescent();
  return test.ListTrash().at(0).id;
}

class CrashStepTest : public testing::TestWithParam<CrashCase> {};

TEST_P(CrashStepTest, OperationTakesEffectOnce) {
  for (const ShardId role : kRoles) {
    int step = 0;
    while (CrashAtStep(GetParam(), role, step)) ++step;
    EXPECT_GE(step, 5);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Transactions, CrashStepTest,
    testing::Values(
        CrashCase{"FileRename",
                  [](Scenario& test) { return test.StartRename("/a/f", "/b/f"); },
                  {"/a", "/a/sub", "/b", "/b/f"}},
        CrashCase{"DirectoryRename",
                  [](Scenario& test) { return test.StartRename("/a/sub", "/b/sub"); },
                  {"/a", "/a/f", "/b", "/b/sub"}},
        CrashCase{"Rmdir",
                  [](Scenario& test) { return test.StartRmdir("/a/sub"); },
                  {"/a", "/a/f", "/b"}},
        CrashCase{"RemoveTree", [](Scenario& test) { return test.StartRemoveTree("/a"); }, {"/b"}},
        CrashCase{"TrashTree", [](Scenario& test) { return test.StartTrashTree("/a"); }, {"/b"}, 1},
        CrashCase{"Restore",
                  [](Scenario& test) { return test.StartRestore(TrashTree(test, "/a"), {"/b/a"}); },
                  {"/b", "/b/a", "/b/a/f", "/b/a/sub"}},
        CrashCase{
            "Purge", [](Scenario& test) { return test.StartPurge(TrashTree(test, "/a")); }, {"/b"}},
        CrashCase{"Migration",
                  [](Scenario& test) { return test.StartMigrate("/a", 3); },
                  {"/a", "/a/f", "/a/sub", "/b"}}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace ridgeway::simulation
