// The hand-written histories are too small to make the search backtrack far. These are generated
// from a known order, so they must pass however much their operations overlap.
#include <gtest/gtest.h>

#include <algorithm>

#include "bench/verify/contended_tree.h"
#include "unit/verify/history_builder.h"

namespace ridgeway::verify {
namespace {

constexpr uint64_t kSeedCount = 100;
constexpr uint64_t kOperationCount = 300;
constexpr uint64_t kMaxOverlapCount = 6;

void ExecuteOperation(OperationRecord& operation, Model& model) {
  const ErrorSet errors = model.GetErrors(operation);
  if (!errors.IsEmpty()) {
    int number = 1;
    while (!errors.Contains(static_cast<ErrorCode>(number))) ++number;
    operation.error = static_cast<ErrorCode>(number);
    return;
  }
  operation.error = ErrorCode::kOk;
  if (const std::optional<ModelEntry> entry = model.GetResult(operation)) {
    operation.entry = entry->is_directory ? MakeDirectory(entry->creation_value)
                                          : MakeFile(entry->creation_value, entry->written_value);
    if (entry->version != kUnobservedVersion) operation.entry->version = entry->version;
  }
  model.Apply(operation);
}

History GenerateHistory(uint64_t seed) {
  History history{.roots = {"/r"}};
  Model model(history.roots);
  ContendedTree tree(history.roots, "/r", false);
  bench::Random random(seed);
  for (uint64_t value = 1; value <= kOperationCount; ++value) {
    OperationRecord operation = tree.GenerateOperation(random);
    if (operation.kind == OperationKind::kList) continue;
    operation.value = value;
    operation.invoked_at = Duration(value) - Duration(random.GenerateBelow(kMaxOverlapCount));
    operation.returned_at = Duration(value) + Duration(random.GenerateBelow(kMaxOverlapCount));
    const bool is_unknown = random.GenerateChance(0.02);
    if (!is_unknown || random.GenerateChance(0.5)) ExecuteOperation(operation, model);
    if (is_unknown) {
      operation.error = ErrorCode::kOutcomeUnknown;
      operation.entry.reset();
      operation.returned_at = operation.invoked_at;
    }
    tree.RecordResult(operation);
    history.operations.push_back(std::move(operation));
  }
  return history;
}

TEST(RandomHistoryTest, AcceptsOverlappingOperationsOfAValidOrder) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const CheckResult result = CheckHistory(GenerateHistory(seed));
    ASSERT_TRUE(result.passed()) << "seed " << seed << ": " << result.explanation;
  }
}

TEST(RandomHistoryTest, RejectsTheLossOfAnObservedWrite) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    History history = GenerateHistory(seed);
    const auto lookup = std::ranges::find_if(history.operations, [&](const auto& operation) {
      return operation.kind == OperationKind::kLookup && operation.entry;
    });
    ASSERT_NE(lookup, history.operations.end());
    const uint64_t value = GetCreationValue(lookup->entry.value_or(Entry()));
    std::erase_if(history.operations, [&](const auto& write) { return write.value == value; });
    ASSERT_EQ(CheckHistory(history).verdict, Verdict::kViolated) << "seed " << seed;
  }
}

}  // namespace
}  // namespace ridgeway::verify
