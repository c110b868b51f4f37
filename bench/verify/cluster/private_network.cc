#include "bench/verify/cluster/private_network.h"

#include <fmt/ranges.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "bench/verify/cluster/run_program.h"

namespace ridgeway::verify {
namespace {

constexpr std::string_view kNftPath = "/usr/sbin/nft";

bool EnableLoopback() {
  const Descriptor control_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::string_view("lo").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_UP;
  return ioctl(control_socket.get(), SIOCSIFFLAGS, &request) == 0;
}

}  // namespace

Result<PrivateNetwork> PrivateNetwork::Enter(std::filesystem::path log_path) {
  if (unshare(CLONE_NEWNET) != 0 || !EnableLoopback()) {
    return Status(ErrorCode::kPermissionDenied,
                  fmt::format("partitions need root, to create a network namespace: {}",
                              std::strerror(errno)));
  }
  PrivateNetwork network(std::move(log_path));
  // Packets are dropped on input, because a drop on output is an error that the sender sees.
  // Datagrams are not tracked, because a flow for each client and node would overflow the table.
  RIDGEWAY_RETURN_IF_ERROR(
      network.RunNft("add table inet verify;"
                     "add chain inet verify untracked { type filter hook output priority raw; };"
                     "add rule inet verify untracked meta l4proto udp notrack;"
                     "add chain inet verify marks { type filter hook output priority 0; };"
                     "add chain inet verify drops { type filter hook input priority 0; }"));
  return network;
}

Status PrivateNetwork::AddNode(uint32_t node_number, uint16_t port) {
  ports_by_node_number_[node_number] = port;
  return RunNft(
      fmt::format("add rule inet verify marks ct direction original meta skgid {} ct mark set {}",
                  GetGroupId(node_number), node_number));
}

Status PrivateNetwork::DropPackets(const EndpointList& senders,
                                   const EndpointList& receivers) const {
  RIDGEWAY_RETURN_IF_ERROR(AddRules(senders, receivers, "drop"));
  return DropDatagrams(senders, receivers);
}

Status PrivateNetwork::DropDatagrams(const EndpointList& senders,
                                     const EndpointList& receivers) const {
  if (senders.empty() || receivers.empty()) return Status();
  return RunNft(fmt::format("add rule inet verify drops udp sport {} udp dport {} drop",
                            FormatPortMatch(senders), FormatPortMatch(receivers)));
}

// Every port that is not a node's belongs to a client.
std::string PrivateNetwork::FormatPortMatch(const EndpointList& endpoints) const {
  const bool is_negated = std::ranges::count(endpoints, kClientEndpoint) != 0;
  std::vector<uint16_t> ports = {0};  // A set must not be empty.
  for (const auto& [number, port] : ports_by_node_number_) {
    if ((std::ranges::count(endpoints, number) != 0) != is_negated) ports.push_back(port);
  }
  return fmt::format("{}{{ {} }}", is_negated ? "!= " : "", fmt::join(ports, ","));
}

Status PrivateNetwork::RejectPackets(const EndpointList& senders,
                                     const EndpointList& receivers) const {
  // The resets must pass the rules that drop the opposite direction.
  RIDGEWAY_RETURN_IF_ERROR(RunNft("insert rule inet verify drops tcp flags & rst == rst accept"));
  return AddRules(senders, receivers, "meta l4proto tcp reject with tcp reset");
}

Status PrivateNetwork::AddRules(const EndpointList& senders, const EndpointList& receivers,
                                std::string_view action) const {
  std::string commands;
  const auto add_rule = [&](std::string_view direction, const EndpointList& initiators,
                            std::string_view port_field, const EndpointList& listeners) {
    std::vector<uint16_t> ports;
    for (const uint32_t listener : listeners) {
      if (listener != kClientEndpoint) ports.push_back(ports_by_node_number_.at(listener));
    }
    if (initiators.empty() || ports.empty()) return;
    commands += fmt::format(
        "add rule inet verify drops ct direction {} ct mark {{ {} }} th {} {{ {} }} {};", direction,
        fmt::join(initiators, ","), port_field, fmt::join(ports, ","), action);
  };
  add_rule("original", senders, "dport", receivers);
  add_rule("reply", receivers, "sport", senders);
  return commands.empty() ? Status() : RunNft(commands);
}

Status PrivateNetwork::Heal() const { return RunNft("flush chain inet verify drops"); }

Status PrivateNetwork::RunNft(const std::string& commands) const {
  return RunProgram("nftables", {std::string(kNftPath), commands}, log_path_);
}

}  // namespace ridgeway::verify
