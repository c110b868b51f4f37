#include "routing/route_feed.h"

#include <gtest/gtest.h>

#include <vector>

namespace ridgeway {
namespace {

const Principal kAdmin{.role = Role::kAdmin};

pb::Route MakeFeedRoute(const std::string& prefix, EntryId directory_id, ShardId shard,
                        uint64_t version = 1) {
  pb::Route route;
  route.set_prefix(prefix);
  route.set_directory_id(directory_id);
  route.set_last_hash(kMaxNameHash);
  route.set_shard(shard);
  route.set_version(version);
  return route;
}

// Returns the shards of the routes of one reply, and advances `position`.
std::vector<ShardId> ReadShards(const RouteFeed& feed, uint64_t& position,
                                const Principal& principal = kAdmin) {
  std::string packed;
  position = feed.AppendChanges(position, principal, packed);
  std::vector<ShardId> shards;
  EXPECT_TRUE(DecodePackedRoutes(
      packed, [&](PrefixHash, const CompactRoute& route) { shards.push_back(route.shard); }));
  return shards;
}

TEST(RouteFeedTest, DeliversOnlyTheLatestChangeOfAFragment) {
  RouteFeed feed;
  uint64_t position = feed.GetEndPosition();
  feed.StartVersion(1);
  feed.AddRoute(MakeFeedRoute("/a", 10, 2, 1));
  feed.AddRoute(MakeFeedRoute("/b", 11, 3));
  feed.StartVersion(2);
  feed.AddRoute(MakeFeedRoute("/a", 10, 4, 2));
  EXPECT_FALSE(feed.HasChanges(0));
  ASSERT_TRUE(feed.HasChanges(position));
  EXPECT_EQ(ReadShards(feed, position), (std::vector<ShardId>{3, 4}));
  EXPECT_FALSE(feed.HasChanges(position));
}

// The second node missed version 1, and got it in a snapshot.
TEST(RouteFeedTest, PositionIsValidOnAnotherNode) {
  RouteFeed first;
  RouteFeed second;
  first.StartVersion(1);
  first.AddRoute(MakeFeedRoute("/a", 10, 2));
  uint64_t position = 1;
  ReadShards(first, position);
  for (RouteFeed* feed : {&first, &second}) {
    feed->StartVersion(2);
    for (ShardId shard = 1; shard <= RouteFeed::kMaxRoutesPerReply + 1; ++shard) {
      feed->AddRoute(MakeFeedRoute("/d" + std::to_string(shard), 100 + shard, shard));
    }
  }
  EXPECT_EQ(ReadShards(second, position).size(), RouteFeed::kMaxRoutesPerReply);
  EXPECT_EQ(ReadShards(first, position), std::vector<ShardId>{RouteFeed::kMaxRoutesPerReply + 1});
  EXPECT_FALSE(second.HasChanges(position));
}

TEST(RouteFeedTest, WithholdsRoutesOutsideTheGrants) {
  RouteFeed feed;
  feed.StartVersion(1);
  feed.AddRoute(MakeFeedRoute("/public/a", 10, 2));
  feed.AddRoute(MakeFeedRoute("/secret", 11, 3));
  uint64_t position = 1;
  EXPECT_EQ(ReadShards(feed, position, {.grants = {{"/public"}}}), std::vector<ShardId>{2});
  EXPECT_FALSE(feed.HasChanges(position));
}

TEST(RouteFeedTest, DropsTheOldestChanges) {
  RouteFeed feed;
  for (ShardId shard = 1; shard <= RouteFeed::kMaxRouteCount + 5; ++shard) {
    feed.StartVersion(shard);
    feed.AddRoute(MakeFeedRoute("/d" + std::to_string(shard), 100 + shard, shard));
  }
  uint64_t position = 1;
  EXPECT_EQ(ReadShards(feed, position).front(), 6);
}

}  // namespace
}  // namespace ridgeway
