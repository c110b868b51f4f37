#include "shard/state/log_compression.h"

#include <gtest/gtest.h>

#include <random>

#include "shard/state/log_entry.h"

namespace ridgeway {
namespace {

TEST(LogCompressionTest, RestoresEveryEntryAndEnlargesNone) {
  std::mt19937 random(1);
  std::string compressed_buffer;
  std::string restored_buffer;
  for (const size_t entry_bytes : {1, 100, 70'000, 2047, 2048, 5000}) {
    for (const unsigned symbol_count : {1, 4, 256}) {
      std::string entry(1, static_cast<char>(LogEntryKind::kWriteBatch));
      while (entry.size() < entry_bytes) entry += static_cast<char>(random() % symbol_count);
      const std::string_view compressed = CompressLogEntry(entry, compressed_buffer);
      const bool is_repetitive = symbol_count == 1 && entry_bytes >= 2048;
      EXPECT_LE(compressed.size(), is_repetitive ? entry_bytes / 10 : entry_bytes);
      EXPECT_EQ(DecompressLogEntry(compressed, restored_buffer), entry);
    }
  }
}

}  // namespace
}  // namespace ridgeway
