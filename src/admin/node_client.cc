#include "admin/node_client.h"

namespace ridgeway {

// A client that has one seed and sends only control requests never contacts another node.
Result<std::unique_ptr<AsyncClient>> ConnectToNode(ClientContext& context,
                                                   const pb::NodeStatus& node,
                                                   ClientConfig config) {
  if (node.state() == pb::NODE_STATE_DOWN)
    return Status(ErrorCode::kUnavailable, "the node is down");
  config.seeds = {node.address()};
  return AsyncClient::Open(context, config);
}

}  // namespace ridgeway
