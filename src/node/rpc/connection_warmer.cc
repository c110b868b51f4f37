#include "node/rpc/connection_warmer.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace ridgeway {
namespace {

// Shared by the nodes of one host. It covers 2,048 hosts with one node each, or 45 nodes on one.
constexpr size_t kMaxLinkCountPerHost = 4096;
constexpr Duration kMaxKeepaliveInterval = 30ms;
// Less than the 30 s after which a connection may be closed as idle.
constexpr Duration kMaxCycleTime = 20s;

std::string_view GetHost(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

std::vector<PeerLink> SelectWarmLinks(const ClusterMap& map, NodeId local_node,
                                      size_t max_link_count) {
  const pb::NodeRecord* local = map.FindNode(local_node);
  if (local == nullptr) return {};
  std::vector<NodeId> peers;
  size_t colocated_count = 1;
  for (const auto& [id, node] : map.nodes()) {
    if (!node.up() || id == local_node) continue;
    peers.push_back(id);
    if (GetHost(node.address()) == GetHost(local->address())) ++colocated_count;
  }
  std::ranges::sort(peers);
  absl::c_rotate(peers, std::ranges::upper_bound(peers, local_node));

  std::vector<PeerLink> links;
  for (const PeerPriority priority : {PeerPriority::kUrgent, PeerPriority::kBulk}) {
    for (size_t rank = 0; rank < peers.size(); ++rank) {
      links.push_back({peers[rank % 2 == 0 ? rank / 2 : peers.size() - 1 - rank / 2], priority});
    }
  }
  links.resize(std::min({links.size(), max_link_count, kMaxLinkCountPerHost / colocated_count}));
  return links;
}

ConnectionWarmer::ConnectionWarmer(EventLoop& loop, PeerMessenger& messenger, const ClusterMap& map,
                                   size_t max_link_count)
    : messenger_(messenger), map_(map), max_link_count_(max_link_count), timer_(loop) {
  if (max_link_count > 0) timer_.Start(kMaxKeepaliveInterval, [this] { SendKeepalive(); });
}

void ConnectionWarmer::SendKeepalive() {
  if (next_index_ == links_.size()) {
    // The pause keeps a small cluster almost silent.
    return timer_.Start(kMaxCycleTime / 20, [this] {
      links_ = SelectWarmLinks(map_, messenger_.local_node(), max_link_count_);
      next_index_ = 0;
      SendKeepalive();
    });
  }
  const PeerLink& link = links_[next_index_++];
  messenger_.SendOnChannel(link.node, link.priority, PeerChannel::kNode, {}, {});
  timer_.Start(std::min<Duration>(kMaxKeepaliveInterval, kMaxCycleTime / std::ssize(links_)),
               [this] { SendKeepalive(); });
}

}  // namespace ridgeway
