// Costs of the Linux runtime on loopback. The echo benchmarks time only the server's share.

#include <benchmark/benchmark.h>
#include <sys/epoll.h>

#include "base/check.h"
#include "runtime/linux/client/client_network.h"
#include "runtime/linux/net/receive_batch.h"
#include "runtime/linux/net/send_batch.h"
#include "runtime/linux/server/node_endpoint.h"
#include "runtime/security/access_control.h"
#include "runtime/security/certificate_authority.h"

namespace ridgeway {
namespace {

constexpr size_t kRequestBytes = 96;
constexpr size_t kReplyBytes = 64;
constexpr size_t kBatchSize = 32;
constexpr size_t kSocketCount = 8192;

Address GetLoopbackAddress() { return *Address::Parse("127.0.0.1:0"); }

// A node and a client network, each on its own loop.
struct EchoCluster final : ClientPort::Handler, PeerNetwork::Handler, ClientTransport::Handler {
  explicit EchoCluster(size_t tickets_per_handshake = 256)
      : network(*ClientNetwork::Create(*client_loop,
                                       {.credentials = *authority.Issue({.name = "client"}),
                                        .tickets_per_handshake = tickets_per_handshake})) {}

  std::unique_ptr<NodeEndpoint> OpenNode() {
    auto endpoint = *NodeEndpoint::Open(
        *node_loop, {.listen_address = GetLoopbackAddress(),
                     .credentials = *authority.Issue({.name = "node", .role = Role::kNode})});
    endpoint->GetClientPort().SetHandler(this);
    endpoint->GetPeerNetwork().SetHandler(this);
    return endpoint;
  }

  void OnClientFrame(GroupId, const ClientOrigin& origin, std::string_view frame,
                     TimePoint) override {
    node->GetClientPort().Send(origin, frame.substr(0, kReplyBytes));
  }
  void OnPeerMessage(const Address&, std::string_view) override { ++reply_count; }
  void OnFrame(const Address&, std::string_view) override { ++reply_count; }
  void OnPeerDisconnected(const Address&) override {}
  void OnUnreachable(const Address&) override {}
  void OnAuthenticationFailure(const Address& /*node*/, const Status&) override {}

  void SendRequest(ClientTransport& transport) {
    transport.SetHandler(this);
    transport.Send(node->GetAddress(), 1, request, ClientTransport::Delivery::kDatagram);
    ++request_count;
  }

  void WaitForReplies() {
    while (reply_count < request_count) {
      node_loop->RunOnce(0s);
      client_loop->RunOnce(20us);
    }
  }

  const std::string request = std::string(kRequestBytes, 'r');
  CertificateAuthority authority = *CertificateAuthority::Create();
  std::unique_ptr<LinuxEventLoop> node_loop = *LinuxEventLoop::Create();
  std::unique_ptr<LinuxEventLoop> client_loop = *LinuxEventLoop::Create();
  std::unique_ptr<NodeEndpoint> node = OpenNode();
  std::unique_ptr<ClientNetwork> network;
  size_t request_count = 0;
  size_t reply_count = 0;
};

// Reports the time of `serve_batch` for each datagram.
void TimeBatch(benchmark::State& state, absl::FunctionRef<void()> serve_batch) {
  const TimePoint start = std::chrono::steady_clock::now();
  serve_batch();
  state.SetIterationTime(ToSeconds(std::chrono::steady_clock::now() - start) / kBatchSize);
}

void MeasureAuthenticatedEcho(benchmark::State& state) {
  EchoCluster cluster;
  cluster.node->GetClientPort().OpenQueue(1);
  std::vector<std::unique_ptr<ClientTransport>> transports;
  while (transports.size() < kSocketCount) {
    cluster.SendRequest(*transports.emplace_back(cluster.network->CreateTransport()));
    if (transports.size() % 128 == 0) cluster.WaitForReplies();
  }
  while (state.KeepRunning()) {
    for (size_t count = 0; count < kBatchSize; ++count) {
      cluster.SendRequest(*transports[cluster.client_loop->GenerateRandom() % kSocketCount]);
    }
    TimeBatch(state, [&] { cluster.node_loop->RunOnce(0s); });
    cluster.WaitForReplies();
  }
}
BENCHMARK(MeasureAuthenticatedEcho)->UseManualTime()->Iterations(5000);

// The floor: recvmmsg and sendmmsg alone, with datagrams of the same sizes.
void MeasureBareEcho(benchmark::State& state) {
  struct IdleWatcher final : LinuxEventLoop::Watcher {
    void OnReady(uint32_t /*events*/) override {}
  } watcher;
  const auto loop = *LinuxEventLoop::Create();
  const auto client_loop = *LinuxEventLoop::Create();
  const Descriptor server = *OpenSocket(AF_INET, SOCK_DGRAM);
  RIDGEWAY_CHECK(BindSocket(server, GetLoopbackAddress()).ok());
  const SocketAddress name = SocketAddress::FromAddress(GetLocalAddress(server), AF_INET);
  std::vector<Descriptor> clients;
  while (clients.size() < kSocketCount) {
    const int client = clients.emplace_back(*OpenSocket(AF_INET, SOCK_DGRAM)).get();
    RIDGEWAY_CHECK(client_loop->Watch(client, EPOLLIN, &watcher).ok());
  }
  ReceiveBatch requests(kBatchSize, kMaxDatagramBytes);
  SendBatch replies(server);
  char datagram[GetDatagramSize<RequestHeader>(kRequestBytes)] = {};
  std::array<int, kBatchSize> senders{};
  while (state.KeepRunning()) {
    for (int& sender : senders) {
      sender = clients[loop->GenerateRandom() % kSocketCount].get();
      sendto(sender, datagram, sizeof(datagram), 0, &name.generic, name.GetSize());
    }
    TimeBatch(state, [&] {
      for (size_t index = 0, count = requests.Receive(server); index < count; ++index) {
        replies.AddDatagrams(requests.GetSource(index), {},
                             GetDatagramSize<ReplyHeader>(kReplyBytes));
      }
      replies.SendAll();
    });
    client_loop->RunOnce(0s);
    for (const int sender : senders) recv(sender, datagram, sizeof(datagram), 0);
  }
}
BENCHMARK(MeasureBareEcho)->UseManualTime()->Iterations(5000);

// Resolves a ticket, opens the request and seals a reply, for 25,000 clients in turn.
void MeasureOpenAndSeal(benchmark::State& state) {
  AccessControl access_control(GenerateTicketKey());
  SessionKeyDeriver deriver;
  deriver.SetKeys(access_control.ShareTicketKeys());
  NonceSequence nonces(NonceSequence::Direction::kReply);
  PayloadBuffer payload{};
  PayloadBuffer output{};
  std::vector<std::string> datagrams;
  for (SerialNumber client = 0; client < 25000; ++client) {
    const IssuedTicket ticket = access_control.IssueTicket(
        access_control.AddCredential({.serial = client % state.range(0)}), 0, 1h);
    datagrams.emplace_back(SealDatagram(ticket.session_key, RequestHeader{.ticket = ticket.ticket},
                                        {payload.data(), kRequestBytes}, output.data()));
  }
  for (size_t index = 0; state.KeepRunning(); ++index) {
    const std::string& datagram = datagrams[index % datagrams.size()];
    const auto header = ParseHeader<RequestHeader>(datagram).value_or(RequestHeader());
    const SecretKey key = deriver.DeriveSessionKey(header.ticket).value_or(SecretKey());
    RIDGEWAY_CHECK(OpenDatagram(key, header, datagram, payload).has_value());
    SealDatagram(key, ReplyHeader{.nonce = nonces.GenerateNonce()}, {payload.data(), kReplyBytes},
                 output.data());
  }
}
BENCHMARK(MeasureOpenAndSeal)->ArgName("credentials")->Arg(1)->Arg(25000);

// A new client's handshake, ticket and first reply. The CPU time is that of both ends.
void MeasureColdStart(benchmark::State& state) {
  EchoCluster cluster(1);
  while (state.KeepRunningBatch(64)) {
    std::vector<std::unique_ptr<ClientTransport>> transports;
    while (transports.size() < 64) {
      cluster.SendRequest(*transports.emplace_back(cluster.network->CreateTransport()));
    }
    cluster.WaitForReplies();
  }
}
BENCHMARK(MeasureColdStart)->MeasureProcessCPUTime()->UseRealTime();

// Sends and receives one 200-byte message between two nodes.
void MeasurePeerMessage(benchmark::State& state) {
  EchoCluster cluster;
  const std::unique_ptr<NodeEndpoint> peer = cluster.OpenNode();
  const std::string message(200, 'm');
  while (state.KeepRunning()) {
    cluster.node->GetPeerNetwork().Send(peer->GetAddress(), PeerPriority::kUrgent, {}, message);
    ++cluster.request_count;
    cluster.node_loop->RunUntil([&] { return cluster.reply_count == cluster.request_count; });
  }
}
BENCHMARK(MeasurePeerMessage);

void MeasureTimerStartAndCancel(benchmark::State& state) {
  const auto loop = *LinuxEventLoop::Create();
  while (state.KeepRunning()) loop->CancelTimer(loop->StartTimer(1s, [] {}));
}
BENCHMARK(MeasureTimerStartAndCancel);

}  // namespace
}  // namespace ridgeway
