#include "node/cluster_map/relay_tree.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace ridgeway {
namespace {

constexpr size_t kFanOut = 16;

RelayTree BuildTree(NodeId node_count, const std::set<NodeId>& down_nodes = {}) {
  ClusterMap map;
  for (NodeId id = 1; id <= node_count; ++id) {
    pb::MapChange change;
    change.mutable_node()->set_id(id);
    change.mutable_node()->set_up(!down_nodes.contains(id));
    map.ApplyChange(change);
  }
  RelayTree tree(kFanOut);
  tree.Rebuild(map);
  return tree;
}

TEST(RelayTreeTest, EachLiveNodeHasOneParentWhichIsItsReportTarget) {
  for (const NodeId node_count : {3, 18, 19, 274, 275, 1000, 5000}) {
    const RelayTree tree = BuildTree(node_count, {1, node_count});
    std::vector<NodeId> reached_nodes = {kNoNode};
    for (size_t index = 0; index < reached_nodes.size(); ++index) {
      const std::vector<NodeId> children = tree.GetChildren(reached_nodes[index]);
      EXPECT_LE(children.size(), kFanOut);
      for (const NodeId child : children) {
        EXPECT_EQ(tree.GetReportTarget(child, 0), reached_nodes[index]);
        EXPECT_LE(tree.GetAncestors(child).size(), node_count <= 1000 ? 2 : 3);
        reached_nodes.push_back(child);
      }
    }
    std::ranges::sort(reached_nodes);
    ASSERT_EQ(reached_nodes.size(), node_count - 1);
    for (NodeId id = 2; id < node_count; ++id) EXPECT_EQ(reached_nodes[id - 1], id);
  }
}

TEST(RelayTreeTest, ChildrenOfAFailedRelayScatterOverItsLevel) {
  const RelayTree tree = BuildTree(1000);
  const std::vector<NodeId> top_nodes = tree.GetChildren(kNoNode);
  std::map<NodeId, int> child_counts;
  for (const NodeId child : tree.GetChildren(top_nodes[0])) {
    const std::set<NodeId> targets = {tree.GetReportTarget(child, 0),
                                      tree.GetReportTarget(child, 1),
                                      tree.GetReportTarget(child, 2)};
    EXPECT_EQ(targets.size(), 3);
    EXPECT_THAT(targets, testing::IsSubsetOf(top_nodes));
    EXPECT_LE(++child_counts[tree.GetReportTarget(child, 1)], 2);
  }
}

TEST(RelayTreeTest, FailureOfARelayChangesOnlyItsOwnEdges) {
  const RelayTree before = BuildTree(1000);
  const NodeId failed_node = before.GetChildren(kNoNode)[3];
  const RelayTree after = BuildTree(1000, {failed_node});
  size_t change_count = 0;
  for (NodeId id = 1; id <= 1000; ++id) {
    change_count +=
        id != failed_node && before.GetReportTarget(id, 0) != after.GetReportTarget(id, 0);
  }
  EXPECT_EQ(change_count, kFanOut + 1);
}

TEST(RelayTreeTest, NodeThatIsDownTriesEveryLiveNode) {
  const RelayTree tree = BuildTree(40, {7});
  std::set<NodeId> targets;
  for (size_t count = 0; count < 39; ++count) targets.insert(tree.GetReportTarget(7, count));
  EXPECT_EQ(targets.size(), 39);
  EXPECT_FALSE(targets.contains(7));
}

}  // namespace
}  // namespace ridgeway
