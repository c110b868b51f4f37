#include "node/rpc/connection_warmer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace ridgeway {
namespace {

ClusterMap CreateMap(NodeId node_count, NodeId nodes_per_host) {
  ClusterMap map;
  for (NodeId index = 0; index < node_count; ++index) {
    const NodeId host = index / nodes_per_host;
    pb::MapChange change;
    change.mutable_node()->set_id(index + 1);
    change.mutable_node()->set_up(true);
    change.mutable_node()->set_address(
        fmt::format("10.0.{}.{}:{}", host / 256, host % 256, 7000 + index));
    map.ApplyChange(change);
  }
  return map;
}

TEST(ConnectionWarmerTest, SelectsBothPrioritiesToEachOfAThousandHosts) {
  std::set<std::pair<NodeId, PeerPriority>> links;
  for (const PeerLink& link : SelectWarmLinks(CreateMap(1000, 1), 7, 4096)) {
    EXPECT_NE(link.node, 7);
    links.emplace(link.node, link.priority);
  }
  EXPECT_EQ(links.size(), 2 * 999);
}

TEST(ConnectionWarmerTest, NodesOfOneHostShareItsBudget) {
  EXPECT_EQ(SelectWarmLinks(CreateMap(1000, 100), 7, 4096).size(), 40);
}

TEST(ConnectionWarmerTest, PrefersTheUrgentPriorityToTheNearestIds) {
  EXPECT_THAT(SelectWarmLinks(CreateMap(10, 1), 1, 4),
              testing::ElementsAre(PeerLink{2}, PeerLink{10}, PeerLink{3}, PeerLink{9}));
}

}  // namespace
}  // namespace ridgeway
