#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/linux/client/client_network.h"
#include "runtime/linux/server/node_endpoint.h"
#include "runtime/security/certificate_authority.h"

// Nodes and clients on real loopback sockets and one event loop.
namespace ridgeway {

inline constexpr Duration kTestTimeout = 30s;

inline std::string MakePattern(size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>(index % 251);
  return bytes;
}

// Records what it receives. Answers the frame "size N" with N bytes, and echoes any other.
struct TestNode final : ClientPort::Handler, PeerNetwork::Handler {
  void OnClientFrame(GroupId destination, const ClientOrigin& origin, std::string_view frame,
                     TimePoint arrival) override {
    destinations.push_back(destination);
    last_origin = origin;
    if (origin.connection_id != 0) stream_frames.emplace(frame);
    last_arrival = arrival;
    const std::string text(frame);
    endpoint->GetClientPort().Send(
        origin, text.starts_with("size ") ? MakePattern(std::stoul(text.substr(5))) : text);
  }

  void OnPeerMessage(const Address& sender, std::string_view message) override {
    last_sender = sender;
    messages.emplace_back(message);
  }

  void OnPeerDisconnected(const Address& peer) override { disconnected_peers.push_back(peer); }

  Address address;
  std::unique_ptr<NodeEndpoint> endpoint;
  std::vector<GroupId> destinations;
  ClientOrigin last_origin;
  std::set<std::string> stream_frames;  // Those that arrived over TCP.
  TimePoint last_arrival;
  Address last_sender;
  std::vector<std::string> messages;
  std::vector<Address> disconnected_peers;
};

struct TestClient final : ClientTransport::Handler {
  void OnFrame(const Address& node, std::string_view frame) override {
    last_sender = node;
    frames.emplace_back(frame);
  }

  void OnUnreachable(const Address& node) override { unreachable_nodes.push_back(node); }
  void OnAuthenticationFailure(const Address& /*node*/, const Status& error) override {
    authentication_error = error;
  }

  void SendDatagram(const Address& node, std::string_view frame, GroupId destination = 1) {
    transport->Send(node, destination, frame, ClientTransport::Delivery::kDatagram);
  }

  std::unique_ptr<ClientNetwork> network;
  std::unique_ptr<ClientTransport> transport;
  Address last_sender;
  std::vector<std::string> frames;
  std::vector<Address> unreachable_nodes;
  Status authentication_error;
};

class LoopbackTest : public testing::Test {
 protected:
  NodeEndpointOptions MakeNodeOptions() const {
    NodeEndpointOptions options{
        .listen_address = *Address::Parse("127.0.0.1:0"),
        .credentials = *authority.Issue({.name = "node", .role = Role::kNode})};
    // CTest repeats the tests of datagrams with this variable.
    if (std::getenv("RIDGEWAY_TEST_IO_THREAD") != nullptr) {
      options.io_thread = {.is_always_active = true};
    }
    return options;
  }

  ClientNetworkOptions MakeClientOptions() const {
    return {.credentials = *authority.Issue({.name = "trainer", .grants = {{"/data"}}}),
            .unresponsive_timeout = 100ms,
            .udp_retry_interval = 100ms};
  }

  TestNode& StartNode() { return StartNode(MakeNodeOptions()); }
  TestNode& StartNode(const NodeEndpointOptions& options) {
    TestNode& node = *nodes.emplace_back(std::make_unique<TestNode>());
    node.endpoint = *NodeEndpoint::Open(*loop, options);
    node.address = node.endpoint->GetAddress();
    node.endpoint->GetClientPort().SetHandler(&node);
    node.endpoint->GetPeerNetwork().SetHandler(&node);
    return node;
  }

  TestClient& StartClient() { return StartClient(MakeClientOptions()); }
  TestClient& StartClient(const ClientNetworkOptions& options) {
    TestClient& client = *clients.emplace_back(std::make_unique<TestClient>());
    client.network = *ClientNetwork::Create(*loop, options);
    client.transport = client.network->CreateTransport();
    client.transport->SetHandler(&client);
    return client;
  }

  bool WaitUntil(absl::FunctionRef<bool()> is_done) {
    return loop->RunUntil(is_done, kTestTimeout);
  }

  void RunFor(Duration duration) {
    loop->RunUntil([] { return false; }, duration);
  }

  // Repeats `action`, as a retransmitting caller does, until `is_done`.
  bool RepeatUntil(absl::FunctionRef<void()> action, absl::FunctionRef<bool()> is_done) {
    for (const TimePoint deadline = loop->Now() + kTestTimeout; loop->Now() < deadline;) {
      action();
      if (loop->RunUntil(is_done, 50ms)) return true;
    }
    return false;
  }

  // Sends `frame` once, and returns the reply or "timeout".
  std::string Call(TestClient& client, const Address& node, std::string_view frame) {
    client.frames.clear();
    client.SendDatagram(node, frame);
    return WaitUntil([&] { return !client.frames.empty(); }) ? client.frames[0] : "timeout";
  }

  bool CallWithRetries(TestClient& client, const Address& node) {
    client.frames.clear();
    return RepeatUntil([&] { client.SendDatagram(node, "retried"); },
                       [&] { return !client.frames.empty(); });
  }

  std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
  CertificateAuthority authority = *CertificateAuthority::Create();
  std::vector<std::unique_ptr<TestNode>> nodes;
  std::vector<std::unique_ptr<TestClient>> clients;
};

}  // namespace ridgeway
