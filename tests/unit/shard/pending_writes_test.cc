#include "shard/serving/pending_writes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ridgeway {
namespace {

// The first phase enlarges the index, and the second lets it shrink.
TEST(PendingWritesTest, MatchesModelAndKeepsAddresses) {
  PendingWrites writes;
  std::map<uint64_t, PendingWrite*> model;
  std::mt19937_64 random(1);
  for (const uint64_t sequence_count : {5000, 20}) {
    while (!model.empty()) writes.Remove(*model.extract(model.begin()).mapped());
    for (int step = 0; step < 50'000; ++step) {
      const uint64_t sequence = random() % sequence_count;
      const auto [write, is_new] = writes.FindOrAdd({.sequence = sequence});
      ASSERT_EQ(is_new, model.emplace(sequence, &write).second);
      ASSERT_EQ(&write, model[sequence]);
      ASSERT_LT(write.record_index, sequence_count);
      if (random() % 2 == 0) writes.Remove(*model.extract(sequence).mapped());
    }
    std::map<uint64_t, PendingWrite*> visited;
    writes.VisitAll([&](PendingWrite& write) { visited[std::get<2>(write.key)] = &write; });
    EXPECT_EQ(visited, model);
  }
}

}  // namespace
}  // namespace ridgeway
