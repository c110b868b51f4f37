#include "simulation/cluster/cluster_fixture.h"
#include "simulation/cluster/domain_checker.h"

namespace ridgeway::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kDomainCount = 3;
constexpr Duration kLongOutage = 40s;  // Twice NodeOptions::replacement_delay.

// Three failure domains with two nodes each.
class FailureDomainTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartCluster({.node_count = 2 * kDomainCount, .domain_count = kDomainCount});
    FillAllShards("/a");
    checker_.emplace(simulator_, *cluster_);
  }

  static std::array<size_t, 2> GetIndexes(size_t domain) { return {domain, domain + kDomainCount}; }

  void StopDomain(size_t domain) {
    for (const size_t index : GetIndexes(domain)) cluster_->GetMachine(index).LosePower();
  }

  void StartDomain(size_t domain) {
    for (const size_t index : GetIndexes(domain)) cluster_->StartNode(index);
  }

  void EraseDomain(size_t domain) {
    for (const size_t index : GetIndexes(domain)) cluster_->GetMachine(index).GetDisk().Erase();
  }

  void ExpectDomainWarning() {
    EXPECT_THAT(GetStatus().warnings(),
                Contains(testing::AllOf(testing::StartsWith("failure domain \"domain-2\""),
                                        testing::EndsWith(": 0, 1, 2, 3, 4, 5, 6"))));
  }

  void ExpectRecovery() {
    ASSERT_TRUE(cluster_->WaitForStatus([](const pb::StatusReply& status) {
      return status.settled() && status.nodes_size() == 2 * kDomainCount &&
             status.warnings().empty();
    })) << GetStatus().DebugString();
    ExpectFilledDirectory("/a");
  }

  std::optional<DomainChecker> checker_;
};

TEST_P(FailureDomainTest, LongOutageOfOneDomainThenLossOfAnotherLosesNothing) {
  StopDomain(2);
  simulator_.RunFor(kLongOutage);
  ExpectDomainWarning();
  StopDomain(GetParam() % 2);
  EraseDomain(GetParam() % 2);
  StartDomain(2);
  StartDomain(GetParam() % 2);
  ExpectRecovery();
  EXPECT_THAT(checker_->violations(), IsEmpty());
}

TEST_P(FailureDomainTest, RemovalOfADomainSharesTheOthersUntilANewOneJoins) {
  const std::array ids = {GetId(2), GetId(2 + kDomainCount)};
  pb::ControlRequest request;
  for (const NodeId id : ids) {
    request.mutable_drain_node()->set_node(id);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }
  simulator_.RunFor(kLongOutage);
  ExpectDomainWarning();
  EXPECT_THAT(checker_->violations(), IsEmpty());

  StopDomain(2);
  simulator_.RunFor(5s);
  for (const NodeId id : ids) {
    request.mutable_remove_node()->set_node(id);
    ASSERT_TRUE(cluster_->Control(request).ok());
  }
  ASSERT_TRUE(cluster_->WaitUntilSettled()) << GetStatus().DebugString();
  EXPECT_THAT(GetStatus().warnings(), Contains(HasSubstr("more than one replica")));
  EXPECT_THAT(checker_->violations(), testing::Not(IsEmpty()));

  EraseDomain(2);
  StartDomain(2);
  ExpectRecovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailureDomainTest, GetTestSeeds());

}  // namespace
}  // namespace ridgeway::simulation
