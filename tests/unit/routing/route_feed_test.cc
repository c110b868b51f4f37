#include "routing/route_feed.h"

#include <gtest/gtest.h>

#include <set>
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

pb::RouteAnnouncement MakeAnnouncement(const pb::Route& route) {
  pb::RouteAnnouncement announcement;
  announcement.set_path(route.prefix());
  announcement.set_source(kFirstShard);
  *announcement.add_fragments() = route;
  return announcement;
}

TEST(RouteFeedTest, RepeatsAnAnnouncedRouteUntilTheMapHasIt) {
  RouteFeed feed;
  uint64_t position = feed.GetEndPosition();
  const pb::Route route = MakeFeedRoute("/a", 7, 5, /*version=*/3);
  feed.announced_routes().Add(MakeAnnouncement(route), TimePoint(1s));
  EXPECT_EQ(ReadShards(feed, position), std::vector<ShardId>{5});
  EXPECT_EQ(ReadShards(feed, position, Principal()), std::vector<ShardId>{});
  feed.StartVersion(1);
  feed.AddRoute(MakeFeedRoute("/a", 7, 1, /*version=*/2));
  EXPECT_EQ(ReadShards(feed, position), (std::vector<ShardId>{5, 1}));
  feed.StartVersion(2);
  feed.AddRoute(route);
  EXPECT_EQ(ReadShards(feed, position), std::vector<ShardId>{5});
  EXPECT_FALSE(feed.HasChanges(position));
}

TEST(RouteFeedTest, ManyAnnouncementsRotateAndExpire) {
  RouteFeed feed;
  uint64_t position = feed.GetEndPosition();
  for (ShardId shard = 1; shard <= 60; ++shard) {
    const pb::Route route = MakeFeedRoute("/" + std::to_string(shard), shard << 20, shard, 1 << 30);
    feed.announced_routes().Add(MakeAnnouncement(route), TimePoint(1s));
  }
  std::set<ShardId> delivered;
  for (int reply_index = 0; reply_index < 60; ++reply_index) {
    const std::vector<ShardId> shards = ReadShards(feed, position);
    EXPECT_LT(shards.size(), 60);
    delivered.insert(shards.begin(), shards.end());
  }
  EXPECT_EQ(delivered.size(), 60);
  EXPECT_EQ(feed.announced_routes().RemoveExpired(TimePoint(1s)), std::nullopt);
  EXPECT_FALSE(feed.HasChanges(position));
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
