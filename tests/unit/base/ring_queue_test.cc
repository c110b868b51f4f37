#include "base/ring_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace ridgeway {
namespace {

TEST(RingQueueTest, MatchesADequeWhileItGrowsAndEmpties) {
  std::mt19937 random(1);
  RingQueue<int> queue;
  std::deque<int> expected;
  for (int step = 0; step < 20'000; ++step) {
    const bool is_growing = step / 2000 % 2 == 0;
    if (expected.empty() || random() % 10 < (is_growing ? 8U : 1U)) {
      const bool is_front = random() % 4 == 0;
      (is_front ? queue.PushFront() : queue.PushBack()) = step;
      expected.insert(is_front ? expected.begin() : expected.end(), step);
    } else if (expected.size() > 2 && random() % 4 == 0) {
      const auto index = static_cast<ptrdiff_t>(random() % (expected.size() - 1));
      queue.Erase(index, 2);
      expected.erase(expected.begin() + index, expected.begin() + index + 2);
    } else {
      queue.PopFront();
      expected.pop_front();
    }
    ASSERT_EQ(queue.size(), expected.size());
    for (size_t index = 0; index < queue.size(); ++index) ASSERT_EQ(queue[index], expected[index]);
  }
}

}  // namespace
}  // namespace ridgeway
