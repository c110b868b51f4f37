#include <fmt/format.h>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

// The parameter is the size in bytes of the largest reply that arrives, as on a link whose queue
// drops the last fragments of a burst.
class LossyScanTest : public testing::TestWithParam<size_t> {
 protected:
  void DropLargeReplies() {
    test_.simulator().GetNetwork().SetFilter([](const Message& message) {
      return message.kind != MessageKind::kClientReply || message.bytes.size() <= GetParam();
    });
  }

  Scenario test_;
};

INSTANTIATE_TEST_SUITE_P(, LossyScanTest, testing::Values(600, 3000, 16'000));

TEST_P(LossyScanTest, ListReturnsEachEntryOnce) {
  test_.MkdirOnShard("/a", 2);
  test_.CreateFiles("/a", 3000, /*location_count=*/3);
  const std::multiset<std::string> expected_names = test_.ReadAll(*test_.StartList("/a"), [] {});
  DropLargeReplies();
  EXPECT_EQ(test_.ReadAll(*test_.StartList("/a"), [] {}), expected_names);
}

TEST_P(LossyScanTest, WalkReturnsEachEntryOnce) {
  test_.MkdirOnShard("/a", 2);
  for (size_t index = 0; index < 80; ++index) {
    const std::string directory = fmt::format("/a/{}/{}/{}", index % 3, index % 7, index);
    test_.Mkdir(directory);
    test_.CreateFiles(directory, index, /*location_count=*/3);
  }
  test_.MkdirOnShard("/a/0/0", 3);
  const std::multiset<std::string> expected_paths = test_.Walk("/a");
  DropLargeReplies();
  EXPECT_EQ(test_.Walk("/a"), expected_paths);
}

}  // namespace
}  // namespace ridgeway::simulation
