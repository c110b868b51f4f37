#include "base/trash_path.h"

#include <gtest/gtest.h>

#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

TEST(TrashPathTest, PathHoldsTheIdTheCredentialAndTheOriginalPath) {
  for (const std::string& credential :
       {std::string("alice"), std::string(), std::string("a/%2F\0-b", 8)}) {
    const std::string path = FormatTrashPath({17, 3}, credential, "/data/run");
    ASSERT_TRUE(IsCanonicalPath(path)) << QuoteText(path);
    const TrashPath parsed = ParseTrashPath(path).value();
    EXPECT_EQ(FormatTrashId(parsed.id), "3-17");
    EXPECT_EQ(parsed.GetCredential(), credential);
    EXPECT_TRUE(parsed.IsTreeRoot());
    EXPECT_EQ(GetOriginalPath(path + "/file"), "/data/run/file");
    EXPECT_FALSE(ParseTrashPath(path + "/file")->IsTreeRoot());
    EXPECT_FALSE(ParseTrashPath(GetParentPath(path))->IsInTree());
  }
}

TEST(TrashPathTest, LengthLimitAppliesToTheOriginalPath) {
  std::string original_path;
  while (original_path.size() < kMaxPathBytes) original_path += "/d";
  const std::string path = FormatTrashPath({17, 3}, std::string(300, 'c'), original_path);
  EXPECT_TRUE(NormalizePath(path).ok());
  EXPECT_EQ(NormalizePath(path + "d").code(), ErrorCode::kNameTooLong);
}

TEST(TrashPathTest, RefusesEveryOtherUseOfDotDot) {
  for (const char* path :
       {"/..", "/../a", "/../trash-", "/../trash-0", "/../trash-03", "/../trash-65536",
        "/../trash-3x", "/../trash-3/x", "/../trash-3/17/alice", "/../trash-3/17/0-alice",
        "/../trash-3/17/1-alice/..", "/../trash-3/17/1-alice/a/../b", "/a/../trash-3"}) {
    EXPECT_EQ(NormalizePath(path).code(), ErrorCode::kInvalidArgument) << path;
  }
}

}  // namespace
}  // namespace ridgeway
