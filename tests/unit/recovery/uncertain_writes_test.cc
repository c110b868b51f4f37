#include "shard/recovery/uncertain_writes.h"

#include <gmock/gmock.h>

#include "shard/state/command_entry.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;

TEST(UncertainWritesTest, AncestorsReplaceThePathsThatDoNotFit) {
  const ShardState state(kFirstShard, /*hash_seed=*/1);
  std::vector<std::string> entries;
  for (const char* path : {"/a/b/1", "/a/b/2", "/c", "/a/b/3"}) {
    pb::ShardCommand command;
    command.mutable_quota()->mutable_request()->set_path(path);
    command.mutable_quota()->mutable_request()->set_clears(true);
    entries.push_back(EncodeCommandEntry(command));
  }
  const std::vector<std::string_view> commands(entries.begin(), entries.end());
  const auto list_paths = [&](size_t max_bytes) {
    return DescribeUncertainWrites(state, commands, max_bytes)
        .value_or(pb::UncertainWrites())
        .paths();
  };
  EXPECT_THAT(list_paths(20), ElementsAre("/c", "/a/b/1", "/a/b/2", "/a/b/3"));
  EXPECT_THAT(list_paths(6), ElementsAre("/c", "/a/b"));
  EXPECT_THAT(list_paths(0), ElementsAre("/"));
}

TEST(UncertainWritesTest, MaintenanceIsNoWrite) {
  const ShardState state(kFirstShard, /*hash_seed=*/1);
  pb::ShardCommand command;
  command.set_watermark_us(1);
  const std::string entry = EncodeCommandEntry(command);
  EXPECT_FALSE(DescribeUncertainWrites(state, std::vector<std::string_view>{entry}).has_value());
}

}  // namespace
}  // namespace ridgeway
