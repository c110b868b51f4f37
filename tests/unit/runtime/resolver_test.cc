#include "runtime/linux/net/resolver.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(ResolverTest, ResolvesNamesAndLiterals) {
  EXPECT_EQ(ResolveAddress("localhost:7000")->front().ToString(), "127.0.0.1:7000");
  EXPECT_EQ(ResolveAddress("[::1]:7000")->front().ToString(), "[::1]:7000");
}

TEST(ResolverTest, RefusesMalformedAddresses) {
  for (const char* text : {"", "localhost", ":7000", "localhost:", "localhost:70000", "::1:7000"}) {
    EXPECT_EQ(ResolveAddress(text).code(), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace ridgeway
