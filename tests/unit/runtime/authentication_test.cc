#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "runtime/linux/client/file_host_cache.h"
#include "runtime/linux/net/stream_message.h"
#include "runtime/security/envelope.h"
#include "unit/runtime/datagram_sink.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Returns every truncation of `datagram`, every change of one byte, and two extensions.
std::vector<std::string> DamageDatagram(const std::string& datagram) {
  std::vector<std::string> variants = {datagram + "x", datagram + std::string(2000, 'x')};
  for (size_t index = 0; index < datagram.size(); ++index) {
    variants.push_back(datagram.substr(0, index));
    variants.emplace_back(datagram)[index] ^= 1;
  }
  return variants;
}

class AuthenticationTest : public LoopbackTest {
 protected:
  TestNode& StartWildcardNode() { return StartWildcardNode(MakeNodeOptions()); }

  TestNode& StartWildcardNode(NodeEndpointOptions options) {
    options.advertised_address = options.listen_address;
    options.listen_address = *Address::Parse("0.0.0.0:0");
    return StartNode(options);
  }

  void SetClockOffset(TestNode& node, Duration offset) {
    node.endpoint->SetWallTime(Duration(loop->GetWallTimeNs()) + offset);
  }

  std::string WaitForDatagram(DatagramSink& sink) {
    std::string datagram;
    RepeatUntil([] {}, [&] { return !datagram.empty() || !(datagram = sink.Receive()).empty(); });
    return datagram;
  }

  std::string WaitForRejection(TestClient& client, const TestNode& node) {
    RepeatUntil([&] { client.SendDatagram(node.address, "rejected"); },
                [&] { return !client.authentication_error.ok(); });
    EXPECT_EQ(client.authentication_error.code(), ErrorCode::kPermissionDenied);
    return client.authentication_error.message();
  }
};

TEST_F(AuthenticationTest, DamagedDatagramsAreIgnoredInBothDirections) {
  TestNode& node = StartWildcardNode();
  DatagramSink sink(node.address.port);
  TestClient& client = StartClient();
  client.SendDatagram(sink.GetAddress(), "secret path");
  const std::string request = WaitForDatagram(sink);
  const Address client_address = sink.GetLastSource();
  EXPECT_THAT(request, testing::Not(HasSubstr("secret")));

  const std::vector<std::string> variants = DamageDatagram(request);
  for (const std::string& variant : variants) {
    sink.Send(node.address, variant);
    loop->RunOnce(0s);
  }
  ASSERT_TRUE(WaitUntil(
      [&] { return node.endpoint->GetStatistics().rejected_datagram_count == variants.size(); }));
  EXPECT_THAT(node.destinations, IsEmpty());
  EXPECT_EQ(node.endpoint->GetStatistics().sent_datagram_count, 0U);

  sink.Send(node.address, request);
  const std::string reply = WaitForDatagram(sink);
  for (const std::string& variant : DamageDatagram(reply)) {
    sink.Send(client_address, variant);
    loop->RunOnce(0s);
  }
  sink.Send(client_address, request);  // A reflected request is no reply.
  sink.Send(client_address, reply);
  ASSERT_TRUE(WaitUntil([&] { return !client.frames.empty(); }));
  EXPECT_THAT(client.frames, testing::ElementsAre("secret path"));
}

TEST_F(AuthenticationTest, ClientIgnoresTheReplyToAnotherWithTheSameTicket) {
  TestNode& node = StartWildcardNode();
  DatagramSink sink(node.address.port);
  const ClientNetworkOptions options = MakeClientOptions();
  std::vector<std::string> replies;
  Address client_address;
  for (const char* frame : {"first", "second"}) {
    TestClient& client = StartClient(options);
    client.transport = client.network->CreateTransport(
        OpenHostCache(testing::TempDir() + "missing-directory", options.credentials, {}));
    client.transport->SetHandler(&client);
    client.SendDatagram(sink.GetAddress(), frame);
    const std::string request = WaitForDatagram(sink);
    client_address = sink.GetLastSource();
    sink.Send(node.address, request);
    replies.push_back(WaitForDatagram(sink));
  }
  ASSERT_EQ(node.endpoint->GetStatistics().issued_ticket_count, 1U);
  for (const std::string& reply : replies) sink.Send(client_address, reply);
  ASSERT_TRUE(WaitUntil([&] { return !clients.back()->frames.empty(); }));
  EXPECT_THAT(clients.back()->frames, testing::ElementsAre("second"));
}

// The sink forwards a request whose token is that of the client's address, and not of its own.
TEST_F(AuthenticationTest, UnvalidatedAddressGetsALargeReplyOnlyAfterItsProof) {
  constexpr size_t kMinIpv6PayloadBytes = 1280 - 40 - 8;
  TestNode& node = StartWildcardNode();
  DatagramSink sink(node.address.port);
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "validated"), "validated");
  client.SendDatagram(sink.GetAddress(), "size 20000");
  const std::string request = WaitForDatagram(sink);
  const Address client_address = sink.GetLastSource();

  sink.Send(node.address, request);
  const std::string challenge = WaitForDatagram(sink);
  for (int index = 0; index < 20; ++index) {
    node.endpoint->GetClientPort().Send(node.last_origin, "a further reply");
  }
  RunFor(50ms);
  size_t reply_bytes = challenge.size();
  while (const size_t size = sink.Receive().size()) reply_bytes += size;
  EXPECT_LE(reply_bytes, 3 * request.size());

  sink.Send(client_address, challenge);
  sink.Send(node.address, WaitForDatagram(sink));
  client.frames.clear();
  for (size_t index = 0; index <= 20000 / kFragmentBytes; ++index) {
    const std::string fragment = WaitForDatagram(sink);
    EXPECT_LE(fragment.size(), kMinIpv6PayloadBytes);
    sink.Send(client_address, fragment);
  }
  ASSERT_TRUE(WaitUntil([&] { return !client.frames.empty(); }));
  EXPECT_EQ(client.frames[0], MakePattern(20000));
}

TEST_F(AuthenticationTest, AddressTokenOfOneNodeSavesTheRoundTripAtAnother) {
  TestNode& node = StartNode();
  TestNode& other = StartNode();
  const ClientNetworkOptions options = MakeClientOptions();
  ASSERT_EQ(Call(StartClient(options), other.address, "identity"), "identity");
  TestClient& client = StartClient(options);
  ASSERT_EQ(Call(client, node.address, "small"), "small");
  EXPECT_EQ(node.endpoint->GetStatistics().received_datagram_count, 1U);
  EXPECT_EQ(Call(client, other.address, "size 60000"), MakePattern(60000));
  EXPECT_EQ(other.endpoint->GetStatistics().received_datagram_count, 2U);
}

TEST_F(AuthenticationTest, FirstRequestHasTheAddressTokenOfItsTicket) {
  TestNode& node = StartNode();
  EXPECT_EQ(Call(StartClient(), node.address, "size 60000"), MakePattern(60000));
  EXPECT_EQ(node.endpoint->GetStatistics().received_datagram_count, 1U);
}

TEST_F(AuthenticationTest, AnotherClusterRejectsTicketAndCredentials) {
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, StartNode().address, "own"), "own");
  authority = *CertificateAuthority::Create();
  TestNode& foreign = StartNode();
  EXPECT_THAT(WaitForRejection(client, foreign), HasSubstr("another cluster"));
  EXPECT_THAT(foreign.destinations, IsEmpty());
  EXPECT_EQ(foreign.endpoint->GetStatistics().sent_datagram_count, 0U);
}

TEST_F(AuthenticationTest, CertificateOfAnUnknownAuthorityIsRejected) {
  ClientNetworkOptions options = MakeClientOptions();
  authority = *CertificateAuthority::Create();
  options.credentials.authorities_pem = MakeClientOptions().credentials.authorities_pem;
  EXPECT_THAT(WaitForRejection(StartClient(options), StartNode()), HasSubstr("does not trust"));
}

TEST_F(AuthenticationTest, UnsupportedFeatureVersionIsAVersionMismatch) {
  struct Handler final : TlsConnection::Handler {
    void OnClosed(TlsConnection& /*connection*/, const ConnectionError& cause) override {
      error = cause;
    }
    std::optional<ConnectionError> error;
  };
  const TlsContext context = *TlsContext::Create(MakeNodeOptions().credentials);
  for (const std::string_view name :
       {"\x11ridgeway-client/1", "\x13ridgeway-client/200", "\x0fridgeway-peer/1",
        "\x11ridgeway-client/2", "\x0fridgeway-peer/2"}) {
    OpenSslPointer<SSL> session = context.CreateClientSession(StreamProtocol::kClient);
    ASSERT_EQ(SSL_set_alpn_protos(session.get(), AsBytes(name.data()), name.size()), 0);
    Handler handler;
    TlsConnection connection(*loop, std::move(session), handler);
    connection.Connect(StartNode().address, {});
    ASSERT_TRUE(loop->RunUntil([&] { return handler.error.has_value(); }, 30s));
    EXPECT_EQ(handler.error->kind, ConnectionError::Kind::kAuthentication);
    EXPECT_EQ(MakeAuthenticationStatus({}, *handler.error).code(), ErrorCode::kVersionMismatch);
  }
}

TEST_F(AuthenticationTest, ExpiredCertificateIsRejected) {
  TestClient& client = StartClient({.credentials = *authority.Issue({.name = "brief"}, 1s)});
  RunFor(2100ms);
  EXPECT_THAT(WaitForRejection(client, StartNode()), HasSubstr("expired"));
}

TEST_F(AuthenticationTest, RevocationStopsTicketsAndOpenConnections) {
  for (const bool force_tcp : {false, true}) {
    TestNode& node = StartNode();
    ClientNetworkOptions options = MakeClientOptions();
    options.force_tcp = force_tcp;
    TestClient& client = StartClient(options);
    ASSERT_EQ(Call(client, node.address, "before"), "before");
    node.endpoint->SetRevokedSerials({options.credentials.identity.serial}, {});
    EXPECT_THAT(WaitForRejection(client, node), HasSubstr("revoked"));
    EXPECT_EQ(node.destinations.size(), 1U);
    EXPECT_EQ(Call(StartClient(), node.address, "other"), "other");
  }
}

TEST_F(AuthenticationTest, ExpiryByTheClusterTimeStopsTicketsAndOpenConnections) {
  for (const bool force_tcp : {false, true}) {
    TestNode& node = StartNode();
    TestClient& client =
        StartClient({.credentials = *authority.Issue({.name = "job"}, 1h), .force_tcp = force_tcp});
    ASSERT_EQ(Call(client, node.address, "before"), "before");
    SetClockOffset(node, 1h);
    EXPECT_THAT(WaitForRejection(client, node), HasSubstr("expired"));
    EXPECT_EQ(node.destinations.size(), 1U);
  }
}

TEST_F(AuthenticationTest, TicketOfAnIssuerWithAWrongClockIsReplaced) {
  for (const Duration offset : {-20'000h, -9h, 9h, 20'000h}) {
    TestNode& wrong_node = StartNode();
    SetClockOffset(wrong_node, offset);
    const Address addresses[] = {wrong_node.address, StartNode().address};
    for (const size_t first_index : {0, 1}) {
      TestClient& client = StartClient();
      EXPECT_TRUE(CallWithRetries(client, addresses[first_index]));
      EXPECT_TRUE(CallWithRetries(client, addresses[1 - first_index]));
      EXPECT_TRUE(client.authentication_error.ok());
    }
  }
}

TEST_F(AuthenticationTest, TicketThatOneNodeRejectsStaysInUseAtAnother) {
  TestNode& node = StartNode();
  TestNode& wrong_node = StartNode();
  SetClockOffset(wrong_node, std::chrono::years(20));
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "before"), "before");
  WaitForRejection(client, wrong_node);
  EXPECT_EQ(Call(client, node.address, "after"), "after");
  EXPECT_EQ(node.endpoint->GetStatistics().issued_ticket_count, 1U);
}

// The revoked node knows nothing of its revocation, and would go on answering.
TEST_F(AuthenticationTest, ClientLearnsOfARevokedNodeFromAnother) {
  for (const bool force_tcp : {false, true}) {
    const NodeEndpointOptions revoked_options = MakeNodeOptions();
    const SerialNumber serial = revoked_options.credentials.identity.serial;
    TestNode& revoked = StartNode(revoked_options);
    TestNode& node = StartNode();
    // A ticket of the retired key must be rejected, and not just ignored.
    const ClientNetworkOptions options{.credentials = MakeClientOptions().credentials,
                                       .force_tcp = force_tcp,
                                       .unresponsive_timeout = 1h};
    TestClient& running_client = StartClient(options);
    ASSERT_EQ(Call(running_client, revoked.address, "before"), "before");
    ASSERT_EQ(Call(running_client, node.address, "before"), "before");
    node.endpoint->SetRevokedSerials({serial}, {serial});
    node.endpoint->SetTicketKeys({GenerateTicketKey()});
    for (TestClient* client : {&running_client, &StartClient(options)}) {
      ASSERT_TRUE(CallWithRetries(*client, node.address));
      client->transport->Send(revoked.address, 1, "rejected", ClientTransport::Delivery::kStream);
      EXPECT_THAT(WaitForRejection(*client, revoked), HasSubstr("its certificate is revoked"));
      EXPECT_THAT(client->frames, testing::Not(testing::Contains("rejected")));
    }
  }
}

TEST_F(AuthenticationTest, TicketSurvivesRotationAndIsReplacedOnceItsKeyIsGone) {
  const NodeEndpointOptions options = MakeNodeOptions();
  TestNode& node = StartNode(options);
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "first"), "first");
  const TicketKey new_key = GenerateTicketKey();
  node.endpoint->SetTicketKeys({new_key, options.credentials.ticket_key.value_or(new_key)});
  EXPECT_EQ(Call(client, node.address, "second"), "second");
  EXPECT_EQ(node.endpoint->GetStatistics().issued_ticket_count, 1U);
  node.endpoint->SetTicketKeys({new_key});
  EXPECT_TRUE(CallWithRetries(client, node.address));
  EXPECT_GT(node.endpoint->GetStatistics().rejected_datagram_count, 0U);
}

TEST_F(AuthenticationTest, OnlyATicketOfTheInitialKeyExpiresWithinMinutes) {
  const NodeEndpointOptions options = MakeNodeOptions();
  for (const bool is_initial_key : {true, false}) {
    TestNode& node = StartNode(options);
    node.endpoint->SetTicketKeys({is_initial_key
                                      ? options.credentials.ticket_key.value_or(TicketKey())
                                      : GenerateTicketKey()});
    TestClient& client = StartClient();
    EXPECT_TRUE(CallWithRetries(client, node.address));
    SetClockOffset(node, 2min);
    EXPECT_TRUE(CallWithRetries(client, node.address));
    EXPECT_EQ(node.endpoint->GetStatistics().rejected_datagram_count > 0, is_initial_key);
  }
}

TEST_F(AuthenticationTest, TicketIsRenewedWhileInUse) {
  NodeEndpointOptions options = MakeNodeOptions();
  options.ticket_lifetime = 1s;
  TestNode& node = StartNode(options);
  TestClient& client = StartClient();
  EXPECT_TRUE(RepeatUntil([&] { EXPECT_TRUE(CallWithRetries(client, node.address)); },
                          [&] { return node.endpoint->GetStatistics().issued_ticket_count >= 3; }));
}

TEST_F(AuthenticationTest, CredentialsInteroperateAcrossAnAuthorityRotation) {
  TestNode& old_node = StartNode();
  const ClientNetworkOptions old_options = MakeClientOptions();
  ASSERT_TRUE(authority.Rotate().ok());
  EXPECT_EQ(Call(StartClient(old_options), StartNode().address, "a"), "a");
  EXPECT_EQ(Call(StartClient(), old_node.address, "b"), "b");
  TestClient& rotated_client = StartClient();
  authority.RetirePreviousKeys();
  TestNode& final_node = StartNode();
  EXPECT_EQ(Call(rotated_client, final_node.address, "c"), "c");
  EXPECT_THAT(WaitForRejection(StartClient(old_options), final_node), HasSubstr("credentials"));
}

TEST_F(AuthenticationTest, BlockedUdpFallsBackToTcpAndReturns) {
  TestNode& node = StartWildcardNode();
  auto sink = std::make_unique<DatagramSink>(node.address.port);
  const Address address = sink->GetAddress();
  TestClient& client = StartClient();
  ASSERT_TRUE(CallWithRetries(client, address));
  EXPECT_NE(node.last_origin.connection_id, 0U);
  sink.reset();
  EXPECT_TRUE(RepeatUntil([&] { client.SendDatagram(address, "again"); },
                          [&] { return node.last_origin.connection_id == 0; }));
}

TEST_F(AuthenticationTest, ClientReturnsFromTcpWithoutAHandshakeOnceDatagramsPass) {
  TestNode& node = StartWildcardNode();
  auto sink = std::make_unique<DatagramSink>(node.address.port);
  const Address address = sink->GetAddress();
  ClientNetworkOptions options = MakeClientOptions();
  options.udp_retry_interval = 1h;
  TestClient& client = StartClient(options);
  ASSERT_TRUE(CallWithRetries(client, address));
  const uint64_t handshake_count = node.endpoint->GetStatistics().handshake_count;
  sink.reset();
  EXPECT_TRUE(RepeatUntil([&] { client.SendDatagram(address, "again"); },
                          [&] { return node.last_origin.connection_id == 0; }));
  EXPECT_EQ(node.endpoint->GetStatistics().handshake_count, handshake_count);
}

TEST_F(AuthenticationTest, KnownIssueClientsWithoutUdpEvictEachOther) {
  constexpr uint64_t kCallCount = 10;
  NodeEndpointOptions node_options = MakeNodeOptions();
  node_options.max_client_connection_count = 1;
  TestNode& node = StartWildcardNode(node_options);
  const DatagramSink sink(node.address.port);
  ClientNetworkOptions options = MakeClientOptions();
  options.udp_retry_interval = 1h;
  for (int count = 0; count < 2; ++count)
    ASSERT_TRUE(CallWithRetries(StartClient(options), sink.GetAddress()));
  const uint64_t initial_count = node.endpoint->GetStatistics().handshake_count;
  for (uint64_t index = 0; index < kCallCount; ++index) {
    TestClient& client = *clients[index % 2];
    const std::string frame = std::to_string(index);
    ASSERT_TRUE(RepeatUntil([&] { client.SendDatagram(sink.GetAddress(), frame); },
                            [&] { return node.stream_frames.contains(frame); }));
  }
  const uint64_t handshake_count = node.endpoint->GetStatistics().handshake_count - initial_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(handshake_count, kCallCount / 2), "handshake_count");
}

// An overloaded node loses pings too. Replies to other transports show that UDP works.
TEST_F(AuthenticationTest, RepliesDuringTheProbePreventTheChangeToTcp) {
  TestNode& node = StartWildcardNode();
  const DatagramSink sink(node.address.port);
  TestClient& client = StartClient();
  const auto unresponsive_transport = client.network->CreateTransport();
  for (int index = 0; index < 100; ++index) {
    unresponsive_transport->Send(sink.GetAddress(), 1, "lost",
                                 ClientTransport::Delivery::kDatagram);
    ASSERT_EQ(Call(client, node.address, "answered"), "answered");
    RunFor(20ms);
  }
  // The frames to the sink's address rightly change to TCP, and so reach the node too.
  EXPECT_FALSE(node.stream_frames.contains("answered"));
}

TEST_F(AuthenticationTest, OutageCausesNoHandshake) {
  TestNode& node = StartNode();
  TestClient& client = StartClient();
  ASSERT_EQ(Call(client, node.address, "before"), "before");
  node.endpoint.reset();
  ASSERT_TRUE(RepeatUntil(
      [&] {
        client.SendDatagram(node.address, "lost");
        RunFor(20ms);
      },
      [&] { return client.unreachable_nodes.size() >= 40; }));
  NodeEndpointOptions options = MakeNodeOptions();
  options.listen_address = node.address;
  TestNode& restarted = StartNode(options);
  EXPECT_EQ(Call(client, restarted.address, "after"), "after");
  EXPECT_EQ(restarted.endpoint->GetStatistics().handshake_count, 0U);
}

}  // namespace
}  // namespace ridgeway
