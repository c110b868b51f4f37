#include "runtime/linux/server/address_validator.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(AddressValidatorTest, KeepsTheCreditsOfRecentSourcesOnly) {
  AddressValidator validator;
  for (uint16_t port = 1; port <= 20000; ++port) {
    validator.AddCredit({.port = port}, 100);
    if (port > 1000) {
      ASSERT_TRUE(validator.SpendCredit({.port = static_cast<uint16_t>(port - 1000)}, 100, 0));
    }
  }
  EXPECT_FALSE(validator.SpendCredit({.port = 1}, 1, 0));
  EXPECT_FALSE(validator.SpendCredit({.port = 20000}, 261, 40));
  EXPECT_TRUE(validator.SpendCredit({.port = 20000}, 260, 40));
  EXPECT_FALSE(validator.SpendCredit({.port = 20000}, 41, 0));
}

TEST(AddressValidatorTest, DropsTheOldestRepliesAboveTheByteLimit) {
  AddressValidator validator;
  const std::string frame(AddressValidator::kMaxWithheldBytes / 64, 'x');
  for (uint16_t port = 1; port <= 65; ++port) {
    validator.WithholdReply({.address = {.port = port}}, frame);
  }
  EXPECT_EQ(validator.TakeReplies({.port = 1}).size(), 0U);
  EXPECT_EQ(validator.TakeReplies({.port = 2}).size(), 1U);
  EXPECT_EQ(validator.TakeReplies({.port = 2}).size(), 0U);
}

}  // namespace
}  // namespace ridgeway
