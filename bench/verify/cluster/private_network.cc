#include "bench/verify/cluster/private_network.h"

#include <fmt/ranges.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "cli/deployment/process.h"
#include "cli/deployment/text_file.h"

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
  RIDGEWAY_RETURN_IF_ERROR(
      network.RunNft("add table inet verify;"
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
  return AddRules(senders, receivers, "drop");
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
  const Result<pid_t> pid = SpawnDetachedProcess({std::string(kNftPath), commands}, log_path_);
  if (!pid.ok()) return AddContext("partitions need the package nftables", pid.status());
  Status status = WaitForChild(*pid);
  if (status.ok()) return status;
  return Status(status.code(),
                fmt::format("nft {}: {}", status.message(), ReadFileTail(log_path_, 400)));
}

}  // namespace ridgeway::verify
