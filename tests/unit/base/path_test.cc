#include "base/path.h"

#include <gtest/gtest.h>

#include "base/name_hash.h"

namespace ridgeway {
namespace {

// The lengths cover the vectorized check, with the defect at each offset of a vector.
TEST(PathTest, FindsADefectAtEveryOffset) {
  for (size_t head_length = 1; head_length < 40; ++head_length) {
    for (size_t tail_length = 1; tail_length < 40; ++tail_length) {
      const std::string head = '/' + std::string(head_length, 'h');
      const std::string tail(tail_length, 't');
      const auto join = [&](std::string_view infix) {
        return std::string(head).append(infix).append(tail);
      };
      ASSERT_TRUE(IsCanonicalPath(join("/")) && IsCanonicalPath(join("/.")));
      for (const std::string& path : {join("//"), join("/./"), join("/../"), join({"\0", 1}),
                                      join("/") + '/', join("/") + "/.", join("/") + '\0'}) {
        ASSERT_FALSE(IsCanonicalPath(path)) << QuoteText(path);
      }
    }
  }
}

TEST(PathTest, NormalizeIgnoresRedundantComponents) {
  EXPECT_EQ(*NormalizePath("//a/./b//"), "/a/b");
  EXPECT_EQ(*NormalizePath("/."), "/");
  EXPECT_EQ(*NormalizePath("/.../\xff"), "/.../\xff");
}

TEST(PathTest, NormalizeRefusesMalformedPaths) {
  EXPECT_EQ(NormalizePath("").code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(NormalizePath("a/b").code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(NormalizePath("/a/../b").code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(NormalizePath(std::string_view("/a\0b", 4)).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(NormalizePath("/" + std::string(256, 'n')).code(), ErrorCode::kNameTooLong);
  EXPECT_EQ(NormalizePath(std::string(4097, '/')).code(), ErrorCode::kNameTooLong);
}

TEST(PathTest, PrefixMatchesWholeComponents) {
  EXPECT_TRUE(HasPathPrefix("/a/b", "/a"));
  EXPECT_TRUE(HasPathPrefix("/a", "/"));
  EXPECT_FALSE(HasPathPrefix("/ab", "/a"));
  EXPECT_EQ(JoinPath("/", GetRelativePath("/a/b", "/")), "/a/b");
}

TEST(PathTest, QuoteEscapesInvalidUtf8ByteByByte) {
  EXPECT_EQ(QuoteText("\xff"), R"("\xff")");
  EXPECT_EQ(QuoteText("/caf\xe9"), R"("/caf\xe9")");
  EXPECT_EQ(QuoteText("\xe9\"\xf0\x9f"), R"("\xe9\"\xf0\x9f")");
  EXPECT_EQ(QuoteText("\xc3\xa9\xc2\x9b"), "\"\xc3\xa9\\u009b\"");
}

TEST(PathTest, QuoteEscapesControlCharacters) { EXPECT_EQ(QuoteText("a\n\x1b"), R"("a\n\x1b")"); }

TEST(NameHashTest, IgnoresOneTemporarySuffix) {
  EXPECT_EQ(HashName(7, "model.pt.tmp"), HashName(7, "model.pt"));
  EXPECT_NE(HashName(7, "model.pt.tmp.tmp"), HashName(7, "model.pt"));
  EXPECT_NE(HashName(7, "model.pt"), HashName(8, "model.pt"));
}

}  // namespace
}  // namespace ridgeway
