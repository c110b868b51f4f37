#include <set>

#include "client/client_factory.h"
#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

// Fails the authentication with `rejecting_nodes`, and passes all other frames on.
class RejectingTransport final : public ClientTransport {
 public:
  RejectingTransport(simulation::Process& process, const std::set<Address>& rejecting_nodes)
      : loop_(process.GetLoop()),
        transport_(process.CreateClientTransport()),
        rejecting_nodes_(rejecting_nodes) {}

  void SetHandler(Handler* handler) override {
    handler_ = handler;
    transport_->SetHandler(handler);
  }

  TimePoint GetLastUseOfFormerCredentials() const override { return renewed_at_; }
  void RenewCredentials() { renewed_at_ = loop_.Now(); }

  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery delivery) override {
    if (!rejecting_nodes_.contains(node))
      return transport_->Send(node, destination, frame, delivery);
    loop_.StartTimer(1ms, guard_.Wrap([this, node] {
      handler_->OnAuthenticationFailure(node, Status(ErrorCode::kPermissionDenied, "rejected"));
    }));
  }

 private:
  EventLoop& loop_;
  const std::unique_ptr<ClientTransport> transport_;
  const std::set<Address>& rejecting_nodes_;
  Handler* handler_ = nullptr;
  TimePoint renewed_at_ = TimePoint::min();
  CallbackGuard guard_;
};

class ClientAuthenticationTest : public ClientFixture {
 protected:
  void ReplaceClient() {
    auto transport = std::make_unique<RejectingTransport>(client_process_, rejecting_nodes_);
    transport_ = transport.get();
    client_ = CreateAsyncClient(client_process_.GetLoop(), std::move(transport), {nodes_}, {});
  }

  const std::vector<Address> nodes_ = cluster_.GetAddresses();
  std::set<Address> rejecting_nodes_;
  RejectingTransport* transport_ = nullptr;
};

TEST_F(ClientAuthenticationTest, RejectionByAMinorityWithTheLeaderFailsNoCall) {
  rejecting_nodes_ = {nodes_[0], nodes_[3], nodes_[6], nodes_[9], nodes_[10]};
  for (int index = 0; index < 50; ++index) {
    ReplaceClient();
    cluster_.leaders[1] = 1;
    simulator_.Schedule(200ms, [&] { cluster_.leaders[1] = 2; });
    const std::string path = "/" + std::to_string(index);
    EXPECT_EQ(Lookup(path).code(), ErrorCode::kNotFound);
    EXPECT_EQ(Create(path).code(), ErrorCode::kOk);
  }
}

TEST_F(ClientAuthenticationTest, RejectionByAllRunningNodesIsFinal) {
  ReplaceClient();
  ASSERT_EQ(Create("/before").code(), ErrorCode::kOk);
  rejecting_nodes_ = {nodes_.begin() + 1, nodes_.end()};
  cluster_.GetMachine(1).Kill();
  const TimePoint start_time = simulator_.Now();
  EXPECT_EQ(Lookup("/before").code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(Create("/after").code(), ErrorCode::kPermissionDenied);
  EXPECT_LT(simulator_.Now() - start_time, 100ms);
}

TEST_F(ClientAuthenticationTest, RetryThatRenewedCredentialsDoNotGrantHasAnUnknownOutcome) {
  ReplaceClient();
  bool is_renewed = false;
  cluster_.script = [&](const FakeCluster::Attempt& attempt, Reply& reply) {
    if (attempt.operation != Operation::kCreate) return false;
    if (std::exchange(is_renewed, true)) {
      reply.error = ErrorCode::kPermissionDenied;
    } else {
      transport_->RenewCredentials();
      reply.disposition = Disposition::kNotLeader;  // The next leader may commit the write.
    }
    return true;
  };
  EXPECT_EQ(Create("/during").code(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(Create("/after").code(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace ridgeway
