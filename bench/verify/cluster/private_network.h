#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "ridgeway/status.h"

namespace ridgeway::verify {

// Node numbers, and kClientEndpoint.
using EndpointList = std::vector<uint32_t>;
inline constexpr uint32_t kClientEndpoint = 0;

// A network namespace of this process, with only a loopback interface, in which nftables drops
// packets. No rule can affect anything outside it. All nodes share one address, so each runs with a
// group id of its own, which identifies the connections that it opens. Needs root.
class PrivateNetwork {
 public:
  // Moves the process into a new namespace. Call it before any thread or socket exists.
  static Result<PrivateNetwork> Enter(std::filesystem::path log_path);

  static gid_t GetGroupId(uint32_t node_number) { return kFirstGroupId + node_number; }

  // Call it before the node starts.
  Status AddNode(uint32_t node_number, uint16_t port);

  // Drops every packet from one of `senders` to one of `receivers`, until Heal.
  Status DropPackets(const EndpointList& senders, const EndpointList& receivers) const;

  // The same for UDP alone.
  Status DropDatagrams(const EndpointList& senders, const EndpointList& receivers) const;

  // The same for nodes only, but each sender gets a TCP reset, as if the receiver had died.
  Status RejectPackets(const EndpointList& senders, const EndpointList& receivers) const;

  Status Heal() const;

 private:
  static constexpr gid_t kFirstGroupId = 61'000;

  explicit PrivateNetwork(std::filesystem::path log_path) : log_path_(std::move(log_path)) {}

  Status AddRules(const EndpointList& senders, const EndpointList& receivers,
                  std::string_view action) const;
  std::string FormatPortMatch(const EndpointList& endpoints) const;
  Status RunNft(const std::string& commands) const;

  std::filesystem::path log_path_;
  std::map<uint32_t, uint16_t> ports_by_node_number_;
};

}  // namespace ridgeway::verify
