#pragma once

#include <algorithm>

#include "protocol/request_id.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {

// The base of a client on its own machine that sends datagrams to one replica, without retries or
// flow control. A request's id is its send time, from which the latency of its reply follows.
class OpenLoopClient : private ClientTransport::Handler {
 public:
  Duration max_latency() const { return max_latency_; }

 protected:
  OpenLoopClient(Scenario& test, const Address& node, ShardId shard)
      : process_(test.simulator().AddMachine().Start()),
        transport_(process_.CreateClientTransport()),
        node_(node),
        shard_(shard) {
    transport_->SetHandler(this);
  }

  EventLoop& GetLoop() { return process_.GetLoop(); }
  uint64_t GenerateRequestId() { return GetTime().count() & ~kRequestIdAttemptMask; }

  void SendDatagram(std::string_view frame) {
    transport_->Send(node_, shard_, frame, ClientTransport::Delivery::kDatagram);
  }

  void RecordLatency(const Reply& reply) {
    max_latency_ = std::max(max_latency_, GetTime() - Duration(reply.request_id));
  }

 private:
  virtual void OnReply(const Reply& reply) = 0;

  Duration GetTime() { return GetLoop().Now().time_since_epoch(); }

  void OnFrame(const Address& /*node*/, std::string_view frame) final {
    Reply reply;
    for (ByteReader reader(frame); !reader.empty() && DecodeReply(reader, reply);) OnReply(reply);
  }

  void OnUnreachable(const Address& /*node*/) final {}
  void OnAuthenticationFailure(const Address& /*node*/, const Status& /*error*/) final {}

  Process& process_;
  const std::unique_ptr<ClientTransport> transport_;
  const Address node_;
  const ShardId shard_;
  Duration max_latency_{};
};

}  // namespace ridgeway::simulation
