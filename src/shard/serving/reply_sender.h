#pragma once

#include <string>

#include "routing/cluster_view.h"
#include "runtime/client_port.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Adds the routes of the node's table to the redirect `update`, if they lead further than its own.
void AddTableRoutes(const ClusterView& cluster, const RouteKey& key, const Principal& principal,
                    pb::RouteUpdate& update);

// Consecutive replies to one origin share a frame, which leaves when the task or the slice ends.
// Its first reply carries the route changes and the read plans that the client lacks.
class ReplySender {
 public:
  ReplySender(EventLoop& loop, ClientPort& port, const ClusterView& cluster)
      : loop_(loop), port_(port), cluster_(cluster) {}

  // Returns the frame to which the caller appends a reply of about `reply_bytes`.
  std::string& GetFrame(const ClientOrigin& origin, size_t reply_bytes);

  // Sets the fields of `reply` that depend on the client, and appends it to `output`.
  void EncodeReply(const ClientOrigin& origin, const Request& request, Reply& reply,
                   std::string& output);

  void Send(const ClientOrigin& origin, const Request& request, Reply reply) {
    EncodeReply(origin, request, reply,
                GetFrame(origin, reply.entry.size() + reply.payload.size()));
  }

  void Flush();

 private:
  EventLoop& loop_;
  ClientPort& port_;
  const ClusterView& cluster_;
  ClientOrigin origin_;
  std::string frame_;
  std::string feed_routes_;
  PlanBudget plan_budget_;
  std::string read_plans_;
  DeferredTask flush_task_{loop_, [this] { Flush(); }};
};

}  // namespace ridgeway
