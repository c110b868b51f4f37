#include "simulation/cluster/cluster_fixture.h"

namespace ridgeway::simulation {
namespace {

class RequestSizeTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 3});
    FillDirectory("/public");
  }

  const Principal reader_{.name = "reader", .grants = {{"/public"}}};
};

TEST_P(RequestSizeTest, PaddingOfAQuotaReadIsRefusedOrDropped) {
  const std::string marker(100, 'p');
  bool is_forwarded = false;
  simulator_.GetNetwork().SetFilter([&](const Message& message) {
    is_forwarded |= message.kind != MessageKind::kClientRequest &&
                    message.bytes.find(marker) != std::string_view::npos;
    return true;
  });
  pb::ControlRequest request;
  pb::QuotaRequest& quota = *request.mutable_quota();
  quota.set_path("/public");
  std::string& padding =
      *pb::QuotaRequest::GetReflection()->MutableUnknownFields(&quota)->AddLengthDelimited(15);
  for (size_t index = 0; index < 3; ++index) {
    padding = marker;
    EXPECT_EQ(cluster_->ControlAt(index, request, 10s, reader_).code(), ErrorCode::kOk);
    padding.resize(kMaxRequestFrameBytes);
    EXPECT_EQ(cluster_->ControlAt(index, request, 10s, reader_).code(),
              ErrorCode::kPermissionDenied);
  }
  simulator_.GetNetwork().SetFilter(nullptr);
  EXPECT_FALSE(is_forwarded);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RequestSizeTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
