#include "shard/state/intent_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/path.h"

namespace ridgeway {
namespace {

// The names are prefixes of each other, and continue with bytes on both sides of '/'.
std::string GeneratePath(std::mt19937& random) {
  constexpr std::array kNames = {"a", "a-", "a0", "b"};
  std::string path = "/";
  for (size_t depth = random() % 5; depth > 0; --depth) {
    path = JoinPath(path, kNames[random() % kNames.size()]);
  }
  return path;
}

bool IsWithinScope(std::string_view lock_path, std::string_view path, LockScope scope) {
  return HasPathPrefix(path, lock_path) ||
         (scope == LockScope::kChildren && GetParentPath(lock_path) == path) ||
         (scope == LockScope::kSubtree && HasPathPrefix(lock_path, path));
}

void ExpectSameLocksAsScan(const IntentTable& table, std::string_view path, LockScope scope) {
  std::multiset<uint64_t> expected_ids;
  for (const auto& [id, intent] : table.intents()) {
    if (IsWithinScope(intent.source().path(), path, scope)) expected_ids.insert(id);
  }
  std::multiset<uint64_t> ids;
  table.VisitLocks(path, scope,
                   [&](const pb::Intent& holder, std::string_view) { ids.insert(holder.id()); });
  EXPECT_EQ(ids, expected_ids) << "path " << path << ", scope " << static_cast<int>(scope);
}

TEST(IntentTableTest, IndexesAgreeWithAScanOfAllIntents) {
  constexpr uint64_t kOpenIntentCount = 20;
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  IntentTable table;
  for (uint64_t id = 1; id <= 2000; ++id) {
    pb::Intent intent;
    intent.set_id(id);
    intent.mutable_transaction()->set_number(id / 2);
    intent.mutable_source()->set_path(GeneratePath(random));
    table.Add(intent);
    EXPECT_EQ(table.FindByTransaction(intent.transaction()).size(), id == 1 ? 1 : 1 + id % 2);
    if (id > kOpenIntentCount) table.Remove(id - kOpenIntentCount);
    for (const LockScope scope : {LockScope::kPath, LockScope::kChildren, LockScope::kSubtree}) {
      ExpectSameLocksAsScan(table, GeneratePath(random), scope);
    }
  }
  EXPECT_TRUE(table.FindByTransaction(pb::TransactionId()).empty());
}

}  // namespace
}  // namespace ridgeway
