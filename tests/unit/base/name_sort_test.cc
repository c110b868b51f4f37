#include "base/name_sort.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <string>

namespace ridgeway {
namespace {

TEST(NameSortTest, EqualsABytewiseSort) {
  std::mt19937 random(1);
  for (const size_t prefix_bytes : {0, 7, 8, 300}) {
    std::vector<std::string> names(3000, std::string(prefix_bytes, 'p'));
    for (std::string& name : names) {
      for (size_t count = random() % 20; count > 0; --count) name += "\x01z\xff"[random() % 3];
    }
    const std::vector<std::string_view> views(names.begin(), names.end());
    std::vector<std::string> actual;
    for (const size_t index : SortNameIndexes(views)) actual.push_back(names[index]);
    std::ranges::sort(names);
    EXPECT_EQ(actual, names);
  }
}

}  // namespace
}  // namespace ridgeway
