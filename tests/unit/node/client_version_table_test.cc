#include "node/reporting/client_version_table.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

class ClientVersionTableTest : public testing::Test {
 protected:
  void ObserveClient(const std::string& name, uint8_t version) {
    const Principal principal{name};
    table_.ObserveFrame({.principal = &principal, .feature_version = version});
  }

  pb::RecentClients CollectAt(Duration time) {
    return table_.CollectClients(TimePoint(time), time);
  }

  ClientVersionTable table_;
};

TEST_F(ClientVersionTableTest, KeepsEachVersionOfACredentialForTheRetention) {
  ObserveClient("job", kOldestFeatureVersion);
  ObserveClient("job", kFeatureVersion);
  ASSERT_EQ(CollectAt(61s).clients_size(), 2);
  ObserveClient("job", kFeatureVersion);
  const pb::RecentClients list = CollectAt(1h);
  ASSERT_EQ(list.clients_size(), 2);
  EXPECT_EQ(list.clients(0).last_seen_at_s(), 60);
  EXPECT_EQ(list.clients(1).last_seen_at_s(), 3600);

  const pb::RecentClients later_list = CollectAt(ClientVersionTable::kRetention + 2min);
  ASSERT_EQ(later_list.clients_size(), 1);
  EXPECT_EQ(later_list.clients(0).feature_version(), kFeatureVersion);
  EXPECT_EQ(MergeClientLists({&later_list, &list}, 10).DebugString(), list.DebugString());
}

TEST_F(ClientVersionTableTest, ManyNewClientsDoNotHideAnOldOne) {
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 10'000; ++index)
      ObserveClient(std::to_string(index), kFeatureVersion);
    if (round == 0) ObserveClient("old", kOldestFeatureVersion);
    const pb::RecentClients list = CollectAt(round * 1h);
    ASSERT_EQ(list.clients_size(), ClientVersionTable::kMaxReportedCount);
    EXPECT_EQ(list.clients(0).credential(), "old");
  }
  EXPECT_TRUE(CollectAt(2h).is_truncated());
  EXPECT_FALSE(CollectAt(ClientVersionTable::kRetention + 2h).is_truncated());
}

}  // namespace
}  // namespace ridgeway
