// Random writes and crashes against a model: each group must recover to one of its states from the
// last acknowledged write on.

#include <gtest/gtest.h>

#include "unit/storage/log_harness.h"

namespace ridgeway {
namespace {

constexpr GroupId kGroupCount = 3;

class LogModel : public LogHarness {
 public:
  using LogHarness::LogHarness;

  void WriteRandomRecord() {
    const GroupId id = random_.GenerateBelow(kGroupCount);
    RecoveredGroup group = histories_[id].rbegin()->second;
    const LogSequence sequence =
        random_.GenerateBool(0.7) ? Append(id, group) : ChangeState(id, group);
    histories_[id][sequence] = std::move(group);
    if (random_.GenerateBool(0.6)) simulator.RunFor(random_.GenerateDuration(0ms, 2ms));
    if (random_.GenerateBool(0.01)) simulator.RunFor(300ms);
  }

  void CrashAndVerify() {
    const auto acknowledged = durable_sequences;
    const uint64_t position = log == nullptr ? 0 : log->GetSyncedPosition();
    Crash();
    while (random_.GenerateBool(0.3)) {
      disk.SetCrashPoint(random_.GenerateBelow(10));
      ASSERT_EQ(Restart().message(), "");
      Crash();
    }
    ASSERT_EQ(Restart().message(), "");
    ASSERT_GE(recovered.synced_position, position);
    ASSERT_TRUE(recovered.has_same_files || recovered.is_new);
    for (GroupId id = 0; id < kGroupCount; ++id) {
      VerifyGroup(id, acknowledged.contains(id) ? acknowledged.at(id) : 0);
    }
  }

 private:
  void Crash() { random_.GenerateBool(0.7) ? machine.LosePower() : machine.Kill(); }

  void VerifyGroup(GroupId id, LogSequence acknowledged) {
    auto& history = histories_[id];
    history.try_emplace(0);
    const RecoveredGroup& group = recovered.groups[id];
    ASSERT_TRUE(std::any_of(history.lower_bound(acknowledged), history.end(),
                            [&](const auto& state) { return state.second == group; }));
    history = {{0, group}};
    if (group.entries.empty()) return;
    const size_t skipped_count = random_.GenerateBelow(group.entries.size());
    EXPECT_EQ(*ReadEntries(id, group.base_index + 1 + skipped_count, UINT64_MAX),
              std::vector(group.entries.begin() + skipped_count, group.entries.end()));
  }

  LogSequence Append(GroupId id, RecoveredGroup& group) {
    if (random_.GenerateBool(0.1))
      group.entries.resize(random_.GenerateBetween(0, group.entries.size()));
    const size_t data_bytes = random_.GenerateBelow(random_.GenerateBool(0.02) ? 3000 : 200);
    const LogEntry& entry = group.entries.emplace_back(
        LogEntry{group.base_index + group.entries.size() + 1, random_.Generate(),
                 static_cast<uint8_t>(random_.Generate()), std::string(data_bytes, 'x')});
    return log->Append(id, entry.index, entry.term, entry.type, entry.data);
  }

  LogSequence ChangeState(GroupId id, RecoveredGroup& group) {
    const uint64_t choice = random_.GenerateBelow(20);
    if (choice == 0) {
      group = {};
      return log->RemoveGroup(id);
    }
    if (choice == 1) {
      group = {group.hard_state, group.metadata, random_.GenerateBelow(100), random_.Generate()};
      return log->Reset(id, group.base_index, group.base_term);
    }
    if (choice < 5) {
      group.metadata = std::to_string(random_.Generate());
      return log->SetGroupMetadata(id, group.metadata);
    }
    if (choice < 12) {
      group.hard_state = {random_.Generate(), static_cast<NodeId>(random_.Generate()), choice};
      return log->SetHardState(id, group.hard_state);
    }
    group.base_index += random_.GenerateBelow(group.entries.size() + 3);
    group.base_term = random_.Generate();
    std::erase_if(group.entries,
                  [&](const auto& entry) { return entry.index <= group.base_index; });
    return log->Compact(id, group.base_index, group.base_term);
  }

  simulation::Random& random_ = simulator.GetRandom();
  std::map<GroupId, std::map<LogSequence, RecoveredGroup>> histories_;
};

// The parameter is SharedLogOptions::min_packing_bytes.
class LogCrashTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Packing, LogCrashTest, testing::Values(0, 8192, UINT64_MAX));

TEST_P(LogCrashTest, RecoversEveryAcknowledgedWrite) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    LogModel model(seed);
    model.options.min_packing_bytes = GetParam();
    for (int round = 0; round < 20; ++round) {
      ASSERT_NO_FATAL_FAILURE(model.CrashAndVerify());
      const uint64_t write_count = model.simulator.GetRandom().GenerateBelow(60);
      for (uint64_t index = 0; index < write_count; ++index) model.WriteRandomRecord();
    }
  }
}

}  // namespace
}  // namespace ridgeway
