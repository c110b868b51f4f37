#include "controller/host_table.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

struct NodeDescription {
  std::string address;
  std::string boot_id;
  bool is_up = true;
};

// The ids start at 1.
HostTable CreateTable(const std::vector<NodeDescription>& descriptions) {
  pb::MapDelta delta;
  delta.set_version(1);
  for (const NodeDescription& description : descriptions) {
    pb::NodeRecord& node = *delta.add_changes()->mutable_node();
    node.set_id(delta.changes_size());
    node.set_lifecycle(pb::NodeRecord::ACTIVE);
    node.set_up(description.is_up);
    node.set_address(description.address);
    node.mutable_process()->set_boot_id(description.boot_id);
  }
  ClusterMap map;
  map.ApplyDelta(delta);
  return HostTable(map);
}

TEST(HostTableTest, ContainersWithOneBootIdShareAHost) {
  const HostTable hosts =
      CreateTable({{"10.0.0.1:1", "a"}, {"10.0.0.2:1", "a"}, {"10.0.0.3:1", "b"}});
  EXPECT_EQ(hosts.GetHostIndex(1), hosts.GetHostIndex(2));
  EXPECT_NE(hosts.GetHostIndex(1), hosts.GetHostIndex(3));
}

TEST(HostTableTest, AddressDecidesIfAllBootIdsAreEqual) {
  const HostTable hosts = CreateTable({{"[::1]:1", "a"}, {"[::1]:2", "a"}, {"[::2]:1", "a"}});
  EXPECT_EQ(hosts.GetHostIndex(1), hosts.GetHostIndex(2));
  EXPECT_NE(hosts.GetHostIndex(1), hosts.GetHostIndex(3));
  EXPECT_TRUE(hosts.CanMoveRelieve(pb::NODE_FAULT_CPU_STARVATION));
}

TEST(HostTableTest, NoMoveRelievesTheCoresOrTheDiskOfOneRebootedMachine) {
  const HostTable hosts =
      CreateTable({{"127.0.0.1:1", "new"}, {"127.0.0.1:2", "old", /*is_up=*/false}});
  EXPECT_FALSE(hosts.CanMoveRelieve(pb::NODE_FAULT_CPU_STARVATION));
  EXPECT_FALSE(hosts.CanMoveRelieve(pb::NODE_FAULT_SLOW_DISK));
  EXPECT_TRUE(hosts.CanMoveRelieve(pb::NODE_FAULT_FLAPPING));
}

}  // namespace
}  // namespace ridgeway
