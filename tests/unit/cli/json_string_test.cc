#include "admin/json_string.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace ridgeway {
namespace {

TEST(JsonStringTest, KeepsValidUtf8AndEscapesTheRest) {
  EXPECT_EQ(FormatJsonString("caf\xc3\xa9 \xf0\x9f\x98\x80"), "\"caf\xc3\xa9 \xf0\x9f\x98\x80\"");
  EXPECT_EQ(FormatJsonString("a\"b\\c\n\x1b\x7f"), R"("a\"b\\c\u000a\u001b\u007f")");
  EXPECT_EQ(FormatJsonString("\xc2\x9b\xe2\x80\xa8"), R"("\u009b\u2028")");
  EXPECT_EQ(FormatJsonString("caf\xe9"), R"("caf\udce9")");
  // An overlong slash, and a surrogate encoded as UTF-8.
  EXPECT_EQ(FormatJsonString("\xc0\xaf\xed\xb2\x80"), R"("\udcc0\udcaf\udced\udcb2\udc80")");
}

TEST(JsonStringTest, DecodesASurrogatePairWhoseSecondHalfLooksLikeAByte) {
  EXPECT_EQ(*UnescapeJsonString(R"(\ud83d\udc80\udc80\/\t\u00e9)"),
            "\xf0\x9f\x92\x80\x80/\t\xc3\xa9");
}

TEST(JsonStringTest, RefusesMalformedEscapes) {
  for (const char* text :
       {R"(\)", R"(\x41)", R"(\u12)", R"(\u12g4)", R"(\ud83d)", R"(\ud83d\u0041)", R"(\udc2f)"}) {
    EXPECT_EQ(UnescapeJsonString(text).code(), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(JsonStringTest, RoundTripsRandomBytes) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::string bytes(random() % 12, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    const std::string json_text = FormatJsonString(bytes);
    ASSERT_EQ(*UnescapeJsonString(json_text.substr(1, json_text.size() - 2)), bytes) << json_text;
  }
}

}  // namespace
}  // namespace ridgeway
