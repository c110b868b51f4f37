#include "storage/tree/record.h"

#include <gtest/gtest.h>

#include "storage/tree/leaf.h"
#include "unit/entry_tree/random_entries.h"

namespace ridgeway::tree {
namespace {

TEST(RecordTest, RebasedRecordEqualsItsNewEncoding) {
  RandomEntries random(1);
  const auto make_base = [&](std::string_view name_template) {
    const Entry attributes = random.GenerateEntry().attributes;
    return RunBase{1, attributes.id, static_cast<uint64_t>(attributes.mtime_ns), name_template};
  };
  std::vector<char> buffer(kMaxLeafBytes);
  size_t plain_count = 0;
  for (int count = 0; count < 20'000; ++count) {
    const std::string name = std::get<2>(random.GenerateKey());
    const std::string old_template = std::get<2>(random.GenerateKey());
    const std::string new_template =
        count % 4 == 0 ? old_template : std::get<2>(random.GenerateKey());
    const RunBase old_base = make_base(old_template);
    const RunBase new_base = make_base(new_template);
    const StoredEntry entry = random.GenerateEntry();
    std::vector<char> old_buffer(kMaxLeafBytes);
    const std::string_view record(old_buffer.data(),
                                  EncodeRecord(old_base, name, entry, old_buffer.data()));
    if (!IsPlainRecord(record)) continue;
    ++plain_count;
    const std::string expected(buffer.data(), EncodeRecord(new_base, name, entry, buffer.data()));
    std::ranges::fill(buffer, '\0');
    ASSERT_EQ(std::string(buffer.data(), RebaseRecord(old_base, record, new_base, buffer.data())),
              expected);
  }
  EXPECT_GT(plain_count, 4000);
}

}  // namespace
}  // namespace ridgeway::tree
