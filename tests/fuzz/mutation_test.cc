// Drives every fuzz target with seeded mutations, so that they also run without libFuzzer.

#include <gtest/gtest.h>

#include "fuzz/targets.h"
#include "simulation/environment/random.h"

namespace ridgeway::fuzz {
namespace {

void Mutate(simulation::Random& random, std::string& input) {
  if (input.empty()) return;
  const size_t offset = random.GenerateBelow(input.size());
  const size_t byte_count = random.GenerateBetween(1, 12);
  switch (random.GenerateBelow(5)) {
    case 0:
      input[offset] = static_cast<char>(input[offset] ^ (1 << random.GenerateBelow(8)));
      break;
    case 1:  // The largest varints and lengths.
      input.insert(offset, byte_count, '\xff');
      break;
    case 2:
      input.erase(offset, byte_count);
      break;
    case 3:
      input.insert(offset, input.substr(random.GenerateBelow(input.size()), byte_count));
      break;
    default:
      input.resize(offset);
  }
}

class MutationTest : public testing::TestWithParam<const Target*> {};

TEST_P(MutationTest, AcceptsValidInputAndSurvivesMutations) {
  const Target& target = *GetParam();
  const std::string valid_input = target.make_valid_input();
  ASSERT_TRUE(target.run(valid_input));
  simulation::Random random(1);
  int rejected_count = 0;
  for (int trial = 0; trial < 20000; ++trial) {
    std::string input = valid_input;
    do {
      Mutate(random, input);
    } while (random.GenerateBool(0.4));
    if (!target.run(input)) ++rejected_count;
  }
  EXPECT_GT(rejected_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Decoders, MutationTest, testing::ValuesIn(kTargets),
                         [](const auto& info) { return std::string(info.param->name); });

}  // namespace
}  // namespace ridgeway::fuzz
