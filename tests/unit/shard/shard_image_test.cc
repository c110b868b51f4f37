#include "shard/state/shard_image.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include <random>

#include "base/path.h"
#include "shard/cut/audit.h"

namespace ridgeway {
namespace {

class ShardImageTest : public testing::Test {
 protected:
  // Makes `path` a boundary of the root partition, with two fragments.
  void AddPartition(const std::string& path) {
    const EntryId id = ++last_id_;
    Boundary boundary{id};
    boundary.hints.Assign({{}, kFirstShard, id});
    state_.name_space.partitions().FindFirstFragment("/")->AddBoundary(path, boundary);
    for (const HashRange range : {HashRange{0, 99}, HashRange{100, kMaxNameHash}}) {
      Partition partition{.prefix = path, .directory_id = id, .directory_key = id, .range = range};
      if (id % 2 == 0) partition.seal_id = partition.mtime_ns = 1000;
      if (id % 3 == 0) partition.quota.emplace().mutable_limits()->set_entry_count(id);
      state_.name_space.InsertPartition(std::move(partition));
    }
  }

  void AddRandomPartitions() {
    std::mt19937 random(1);
    for (int index = 0; index < 500; ++index) {
      std::string path;
      for (size_t depth = random() % 4; depth > 0; --depth)
        path += "/" + std::string(1 + random() % 3 * 100, 'a' + random() % 2);
      AddPartition(fmt::format("{}/{}", path, index));
    }
  }

  std::string SerializeMetadata(const ShardImage& image) const {
    pb::ShardMetadata metadata = image.metadata;
    *metadata.mutable_space() = state_.name_space.SaveState();
    return metadata.SerializeAsString();
  }

  static std::string ReadRanges(const MessageWithPartitions& message, size_t range_bytes) {
    std::string bytes;
    while (bytes.size() < message.GetSizeBytes())
      message.AppendRange(bytes.size(), range_bytes, bytes);
    return bytes;
  }

  ShardState state_{kFirstShard, 7};
  EntryId last_id_ = 100;
};

// The digests of all releases must be equal, and so must the bytes that they cover.
TEST_F(ShardImageTest, MetadataEqualsTheSerializedMessage) {
  AddRandomPartitions();
  state_.last_intent_id = 5;
  const ShardImage image(state_);
  const std::string expected = SerializeMetadata(image);
  for (const size_t range_bytes : {1, 7, 1000, 1 << 20})
    EXPECT_TRUE(ReadRanges(image.EncodeMetadata(), range_bytes) == expected) << range_bytes;

  uint64_t digest = XXH3_64bits_withSeed(expected.data(), expected.size(), 0);
  std::string block;
  for (RetryTableWriter writer(state_.retries); writer.AppendBlock(1 << 20, block); block.clear())
    digest = XXH3_64bits_withSeed(block.data(), block.size(), digest);
  EXPECT_EQ(ComputeDigest(image), digest);
}

TEST_F(ShardImageTest, StreamedAuditHasThePartitions) {
  AddRandomPartitions();
  const ShardImage image(state_);
  const MessageWithPartitions message(
      AuditShard(image, /*lists_partitions=*/false).SerializeAsString(),
      pb::ShardAudit::kSpaceFieldNumber, image.partitions);
  pb::ShardAudit audit;
  ASSERT_TRUE(audit.ParseFromString(ReadRanges(message, 999)));
  EXPECT_EQ(audit.space().partitions_size(), 1001);
  EXPECT_TRUE(audit.SerializeAsString() == AuditShard(image).SerializeAsString());
}

TEST_F(ShardImageTest, RootsAndQuotasAgreeWithTheState) {
  AddRandomPartitions();
  const ShardImage image(state_);
  const PartitionTable& table = state_.name_space.partitions();
  for (const Partition* partition : table.FindBelow("/")) {
    const auto directory = image.FindDirectory({partition->prefix, partition->range.last});
    ASSERT_TRUE(directory);
    EXPECT_EQ(directory->id, partition->directory_id);
    EXPECT_EQ(directory->children.range, partition->range);
    EXPECT_FALSE(image.FindDirectory({JoinPath(partition->prefix, "missing"), 0}));

    const std::vector<const Partition*> expected = table.ListQuotas(partition->prefix);
    const std::vector<pb::Quota> quotas = image.partitions.ListQuotas(partition->prefix);
    ASSERT_EQ(quotas.size(), expected.size());
    if (quotas.empty()) continue;
    EXPECT_EQ(quotas.back().SerializeAsString(),
              expected.back()->DescribeQuota().SerializeAsString());
  }
}

TEST_F(ShardImageTest, LongCommonPrefixIsStoredOnce) {
  std::string parent_path;
  for (int depth = 0; depth < 20; ++depth) parent_path += "/" + std::string(199, 'x');
  for (int index = 0; index < 1500; ++index) AddPartition(fmt::format("{}/{}", parent_path, index));
  const ShardImage image(state_);
  EXPECT_GT(image.EncodeMetadata().GetSizeBytes(), 17'000'000);
  EXPECT_LT(image.GetMemoryBytes(), 1'000'000);
}

}  // namespace
}  // namespace ridgeway
