#include "base/coding.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

TEST(CodingTest, ReadsVarintsOfEachLengthAtEachDistanceFromTheEnd) {
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t value :
         {UINT64_MAX >> shift, uint64_t{1} << shift, uint64_t{0x1e3779b97f4a7c15} >> shift}) {
      std::string bytes;
      AppendVarint(value, bytes);
      ByteReader truncated(std::string_view(bytes).substr(0, bytes.size() - 1));
      EXPECT_EQ(truncated.ReadVarint(), 0);
      EXPECT_FALSE(truncated.ok());
      for (size_t trailing_bytes = 0; trailing_bytes <= 8; ++trailing_bytes, bytes += '\xff') {
        ByteReader reader(bytes);
        EXPECT_EQ(reader.ReadVarint(), value);
        EXPECT_EQ(reader.remaining().size(), trailing_bytes);
      }
    }
  }
}

}  // namespace
}  // namespace ridgeway
