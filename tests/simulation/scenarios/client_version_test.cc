#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/attribute_block.h"
#include "client/client_core.h"
#include "client/client_factory.h"
#include "client/scans/tree_scan.h"
#include "client/write_check.h"
#include "namespace/operations/write_executor.h"
#include "simulation/scenarios/scenario.h"

// Clients and clusters of different feature versions. The parameter is that of the cluster.
namespace ridgeway::simulation {
namespace {

class ClientVersionTest : public testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override {
    scenario_.Mkdir("/a");
    scenario_.WaitForState(
        kFirstShard, [](const ShardState& state) { return state.feature_version == GetParam(); });
  }

  template <typename Start>
  Future StartCall(const Start& start) {
    return scenario_.StartOnLoop([start](AsyncClient& client, const auto& report) {
      start(client, [report](const auto& result) { report(result.code()); });
    });
  }

  Future StartCreate(const std::string& path, const CreateOptions& options) {
    return StartCall(
        [=](AsyncClient& client, const auto& done) { client.Create(path, options, done); });
  }

  Future StartOldReplacement(const std::string& path) {
    const auto future = std::make_shared<std::optional<ErrorCode>>();
    old_process_.GetLoop().StartTimer({}, [=, this] {
      old_client_.Create(path, {.replace = true},
                         [future](const Result<Entry>& entry) { *future = entry.code(); });
    });
    return future;
  }

  ErrorCode CheckWriteOf(const std::string& path) {
    return scenario_.Wait(
        StartCall([=](AsyncClient& client, const auto& done) { CheckWrite(client, path, done); }));
  }

  Scenario scenario_{/*seed=*/1, [](size_t /*index*/, NodeOptions& options) {
                       options.feature_versions.newest = GetParam();
                     }};
  Process& old_process_ = scenario_.simulator().AddMachine().Start();
  AsyncClient& old_client_ = old_process_.Adopt(CreateAsyncClient(
      old_process_.GetLoop(),
      old_process_.CreateClientTransport({"admin", Role::kAdmin}, kOldestFeatureVersion),
      {scenario_.cluster().GetAddresses()}, {}));
};

TEST_P(ClientVersionTest, OldClientReplacesNoFileWithAttributes) {
  const std::vector<Attributes> kept_attributes = {
      {.mode = 0600}, {.uid = 1}, {.gid = 1}, {.user_attributes = {{{"a", "1"}}}}};
  for (const Attributes& attributes : kept_attributes) {
    ASSERT_EQ(scenario_.Wait(StartCreate("/a/f", {.replace = true, .attributes = attributes})),
              ErrorCode::kOk);
    EXPECT_EQ(scenario_.Wait(StartOldReplacement("/a/f")), ErrorCode::kPermissionDenied);
  }
  // A current client's replacement inherits nothing, and a layout need not be kept.
  EXPECT_EQ(scenario_.Wait(StartCreate("/a/f", {.replace = true})), ErrorCode::kOk);
  EXPECT_EQ(scenario_.Wait(StartOldReplacement("/a/f")), ErrorCode::kOk);
  ASSERT_EQ(scenario_.Wait(StartCreate(
                "/a/f", {.replace = true, .attributes = {.layout = {{LayoutKind::kCopies}}}})),
            ErrorCode::kOk);
  EXPECT_EQ(scenario_.Wait(StartOldReplacement("/a/f")), ErrorCode::kOk);
}

TEST_P(ClientVersionTest, OldClientDropsNoModeThatIsNotAppliedYet) {
  size_t loss_count = 0;
  ASSERT_EQ(scenario_.Wait(StartOldReplacement("/a/f")), ErrorCode::kOk);
  scenario_.simulator().GetNetwork().GetConditions() = {.min_latency = 2ms, .max_latency = 2ms};
  for (Duration delay = 0ms; delay < 10ms; delay += 1ms) {
    ASSERT_EQ(scenario_.Wait(StartCreate("/a/f", {.replace = true})), ErrorCode::kOk);
    const Future update = StartCall([](AsyncClient& client, const auto& done) {
      client.Update("/a/f", {.attributes = {.mode = 0600}}, done);
    });
    scenario_.simulator().RunFor(delay);
    scenario_.Wait(StartOldReplacement("/a/f"));
    ASSERT_EQ(scenario_.Wait(update), ErrorCode::kOk);
    scenario_.Wait(scenario_.StartOnLoop([&](AsyncClient& client, const auto& report) {
      client.Lookup("/a/f", {}, [&, report](const Result<Entry>& entry) {
        loss_count += entry->GetAttributes().mode != 0600U;
        report(entry.code());
      });
    }));
  }
  if (GetParam() >= kAttributeLossFeatureVersion) {
    EXPECT_EQ(loss_count, 0U);
  } else {  // A known issue: only the leader checks, from its applied state.
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss_count, 0U), "loss_count");
  }
}

TEST_P(ClientVersionTest, WriteCheckFindsASealAndChangesNothing) {
  scenario_.Create("/a/f");
  for (const char* path : {"/a/f", "/a/new"}) EXPECT_EQ(CheckWriteOf(path), ErrorCode::kOk);
  ASSERT_EQ(scenario_.Wait(StartCall(
                [](AsyncClient& client, const auto& done) { client.SealTree("/a", done); })),
            ErrorCode::kOk);
  for (const char* path : {"/a/f", "/a/new"}) EXPECT_EQ(CheckWriteOf(path), ErrorCode::kReadOnly);
  EXPECT_THAT(scenario_.Walk("/a"), testing::ElementsAre("/a/f"));
}

// fsspec's `open` makes this check.
TEST_P(ClientVersionTest, WriteCheckFindsAFullQuota) {
  ASSERT_EQ(scenario_.Wait(StartCall([](AsyncClient& client, const auto& done) {
    client.SetQuota("/a", {.entry_count = 1}, done);
  })),
            ErrorCode::kOk);
  scenario_.Create("/a/f");
  ASSERT_EQ(scenario_.Wait(scenario_.StartCreate("/a/new")), ErrorCode::kQuotaExceeded);
  const ErrorCode code = CheckWriteOf("/a/new");
  if (GetParam() >= kWriteCheckFeatureVersion) {
    EXPECT_EQ(code, ErrorCode::kQuotaExceeded);
  } else {  // A known issue: the check is an update, which no quota refuses.
    ASSERT_THAT(code, testing::AnyOf(ErrorCode::kOk, ErrorCode::kQuotaExceeded));
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, ErrorCode::kQuotaExceeded), "kQuotaExceeded");
  }
}

TEST_P(ClientVersionTest, ListLinksFindsEachLinkAndCountsAllEntries) {
  constexpr size_t kFileCount = 5000;
  scenario_.MkdirOnShard("/a/b", kFirstShard + 1);
  scenario_.CreateFiles("/a/b", kFileCount);
  for (const char* path : {"/a/link", "/a/b/link"}) {
    ASSERT_EQ(scenario_.Wait(StartCreate(path, {.attributes = {.link_target = "target"}})),
              ErrorCode::kOk);
  }
  scenario_.Wait(scenario_.StartOnLoop([&](AsyncClient& client, const auto& report) {
    ListLinks(client.core(), "/a", [&, report](const Result<TreeLinks>& links) {
      EXPECT_THAT(links->paths, testing::UnorderedElementsAre("/a/link", "/a/b/link"));
      EXPECT_EQ(links->usage.file_count, kFileCount + 2);
      report(links.code());
    });
  }));
}

INSTANTIATE_TEST_SUITE_P(ClusterVersions, ClientVersionTest,
                         testing::Values(kAttributeFeatureVersion, kFeatureVersion));

}  // namespace
}  // namespace ridgeway::simulation
