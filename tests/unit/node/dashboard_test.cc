#include "node/dashboard/dashboard.h"

#include <gmock/gmock.h>

#include <future>
#include <semaphore>

namespace ridgeway {
namespace {

using testing::HasSubstr;

HttpRequest MakeRequest(std::string_view client, std::string_view host) {
  return {.path = "/dashboard.json", .host = host, .client = *Address::Parse(client)};
}

TEST(DashboardTest, AcceptsOnlyLoopbackHostHeaders) {
  for (const char* host : {"localhost", "LocalHost:80", "127.0.0.1:7001", "[::1]", "[::1]:7001"}) {
    EXPECT_TRUE(IsLocalRequest(MakeRequest("127.0.0.1:5000", host))) << host;
  }
  for (const char* host : {"", "rebound.example:7001", "localhost.example", "127.0.0.1.example:1",
                           "localhost:1@rebound.example:1", "192.0.2.1:7001", "[2001:db8::1]"}) {
    EXPECT_FALSE(IsLocalRequest(MakeRequest("127.0.0.1:5000", host))) << host;
  }
}

TEST(DashboardTest, RefusesRemoteClientsWithoutCollectingData) {
  testing::MockFunction<std::optional<ClusterSnapshot>(uint64_t)> source;
  EXPECT_CALL(source, Call).Times(0);
  Dashboard dashboard(source.AsStdFunction(), "secret");
  const auto response = dashboard.Serve(MakeRequest("192.0.2.1:5000", "localhost"));
  EXPECT_THAT(response, testing::Optional(testing::Field(&HttpResponse::status_code, 403)));
}

TEST(DashboardTest, ServesDataOnlyWithItsOwnToken) {
  const auto source = [](uint64_t /*after_sequence*/) { return ClusterSnapshot(); };
  Dashboard dashboard(source, "secret");
  const auto get_status_code = [&](const std::string& authorization) {
    HttpRequest request = MakeRequest("127.0.0.1:5000", "localhost");
    request.authorization = authorization;
    return dashboard.Serve(request).value_or(HttpResponse{404}).status_code;
  };
  const auto get_token = [](const Dashboard& owner) {
    const std::string url = Dashboard::BindUrl(owner.GetUrl(*Address::Parse("127.0.0.1:7001")),
                                               {.serial = 7, .expires_at_s = 100});
    return url.substr(url.find('#') + 1);
  };
  EXPECT_EQ(get_status_code("Bearer " + get_token(dashboard)), 200);
  EXPECT_EQ(get_status_code("Bearer " + get_token(Dashboard(source, "other"))), 403);
  EXPECT_EQ(get_status_code("Bearer " + get_token(Dashboard(source, "secret"))), 200);
  EXPECT_EQ(get_status_code("Bearer "), 403);
  EXPECT_EQ(get_status_code(""), 403);
  EXPECT_EQ(get_status_code("Bearer 8" + get_token(dashboard).substr(1)), 403);
  dashboard.SetWallTime(100s);
  EXPECT_EQ(get_status_code("Bearer " + get_token(dashboard)), 403);
}

// Its first refresh lasts until `refresh_permit_` is released.
class RefreshingDashboardTest : public testing::Test {
 protected:
  void SetUp() override {
    first_reader_ = StartReader();
    refresh_started_.acquire();
  }

  std::future<int> StartReader() {
    return std::async(std::launch::async, [this] {
      const std::string url = Dashboard::BindUrl(
          dashboard_.GetUrl(*Address::Parse("127.0.0.1:7001")), {.serial = 7, .expires_at_s = 100});
      const std::string authorization = "Bearer " + url.substr(url.find('#') + 1);
      HttpRequest request = MakeRequest("127.0.0.1:5000", "localhost");
      request.authorization = authorization;
      return dashboard_.Serve(request).value_or(HttpResponse{404}).status_code;
    });
  }

  std::binary_semaphore refresh_started_{0};
  std::binary_semaphore refresh_permit_{0};
  Dashboard dashboard_{[this](uint64_t /*after_sequence*/) {
                         refresh_started_.release();
                         refresh_permit_.acquire();
                         return ClusterSnapshot();
                       },
                       "secret"};
  std::future<int> first_reader_;
};

TEST_F(RefreshingDashboardTest, SecondReaderGetsTheResultOfTheRefresh) {
  std::future<int> second_reader = StartReader();
  second_reader.wait_for(20ms);
  refresh_permit_.release();
  EXPECT_EQ(second_reader.get(), 200);
  EXPECT_EQ(first_reader_.get(), 200);
}

TEST_F(RefreshingDashboardTest, StalledRefreshBlocksNoSecondThread) {
  EXPECT_EQ(StartReader().get(), 503);
  refresh_permit_.release();
  EXPECT_EQ(first_reader_.get(), 200);
}

TEST(DashboardTest, UnmeasuredPartitionsShareTheRestOfTheShard) {
  ClusterSnapshot snapshot;
  pb::GroupStatus& shard = *snapshot.status.add_shards();
  shard.set_id(1);
  shard.mutable_summary()->set_entry_count(1000);
  for (const EntryId directory_id : {1, 2, 3}) {
    pb::Route& route = snapshot.routes.emplace_back();
    route.set_shard(1);
    route.set_directory_id(directory_id);
  }
  pb::ShardLoad& load = *snapshot.reports.emplace_back().add_loads();
  load.set_shard(1);
  load.add_partitions()->set_directory_id(2);
  load.mutable_partitions(0)->set_entry_count(400);
  const std::string json = FormatSnapshotJson(snapshot);
  EXPECT_THAT(json, HasSubstr(R"("entry_count":400,"first_hash":0,"is_measured":true)"));
  EXPECT_THAT(json, HasSubstr(R"("entry_count":300,"first_hash":0,"is_measured":false)"));
}

}  // namespace
}  // namespace ridgeway
