#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

using LookupCacheTest = ClientFixture;

TEST_F(LookupCacheTest, WriteEndsTheAbsenceOfItsAncestors) {
  ASSERT_EQ(Lookup("/run", 1h).code(), ErrorCode::kNotFound);
  const std::unique_ptr<AsyncClient> other = CreateClient();
  ASSERT_TRUE(Await([&](auto done) { other->Mkdir("/run", {}, done); }).ok());
  ASSERT_TRUE(Mkdir("/run/rank-1", {.parents = true}).ok());
  EXPECT_EQ(Lookup("/run", 1h).code(), ErrorCode::kOk);
}

TEST_F(LookupCacheTest, AgeIncludesASuspendOfTheHost) {
  ASSERT_EQ(Lookup("/file", 1min).code(), ErrorCode::kNotFound);
  cluster_.AddEntry("/file");
  ASSERT_EQ(Lookup("/file", 1min).code(), ErrorCode::kNotFound);
  client_machine_.JumpWallClock(2min);
  EXPECT_EQ(Lookup("/file", 1min).code(), ErrorCode::kOk);
}

}  // namespace
}  // namespace ridgeway
