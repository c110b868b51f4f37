#pragma once

#include <memory>

#include "node/cluster_member.h"
#include "node/joiner.h"
#include "node/node_options.h"
#include "node/seed_list.h"

namespace ridgeway {

// One node, over the abstract runtime only: ridgewayd and the simulator run the same code. A node
// with an empty data directory joins the cluster first. So does one whose identity or log is
// beyond repair, after it has quarantined its files.
class Node final : private PeerNetwork::Handler, private ClientPort::Handler {
 public:
  // Blocks while it recovers the data directory. Takes over the handlers of both networks.
  static Result<std::unique_ptr<Node>> Start(const NodeRuntime& runtime, NodeOptions options);

  // A graceful stop: hands over the leaderships and runs `done`, after which the process may exit.
  // Its status is an error unless the files are intact. Call it once.
  void Stop(Scrubber::StopCallback done);

  // Null while the node is joining.
  ClusterMember* GetMember() { return member_.get(); }

  NodeMetrics GetMetrics() const;

 private:
  Node(const NodeRuntime& runtime, NodeOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  Status Recover();
  Status RestartMember(const ClusterMap& stored_map);
  Status StartMember(pb::NodeIdentity identity, const ClusterMap& stored_map);
  void StartJoining();

  void OnPeerMessage(const Address& sender, std::string_view message) override;
  void OnPeerDisconnected(const Address& peer) override;
  void OnClientFrame(GroupId destination, const ClientOrigin& origin, std::string_view frame,
                     TimePoint arrival) override;

  const NodeRuntime runtime_;
  const NodeOptions options_;
  std::unique_ptr<SeedList> seeds_;
  std::unique_ptr<Joiner> joiner_;
  std::unique_ptr<ClusterMember> member_;
};

}  // namespace ridgeway
