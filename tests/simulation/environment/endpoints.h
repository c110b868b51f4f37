#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "runtime/client_port.h"
#include "runtime/client_transport.h"
#include "runtime/flood_detector.h"
#include "runtime/peer_network.h"
#include "runtime/receive_queue.h"
#include "simulation/environment/attempt_checker.h"

// The network interfaces of a simulated process. A message goes to whichever process runs on the
// destination machine when it arrives.
namespace ridgeway::simulation {

class Process;

class SimulatedPeerNetwork final : public PeerNetwork {
 public:
  explicit SimulatedPeerNetwork(Process& process) : process_(process) {}

  void SetHandler(Handler* handler) override { handler_ = handler; }
  void Send(const Address& peer, PeerPriority lane, std::string_view header,
            std::string_view body) override;

  // Tells every connected peer that this process is gone, as the kernel does after a kill.
  void ResetConnections();

 private:
  void Deliver(const Address& peer, PeerPriority lane, std::string message);
  void ScheduleDisconnection(const Address& peer);

  Process& process_;
  Handler* handler_ = nullptr;
  std::map<Address, std::array<TimePoint, 2>> last_arrivals_;  // For each peer and lane.
};

// What remains of a ClientTransport for the frames in flight after its destruction.
struct ClientEndpoint {
  Process* process = nullptr;
  uint64_t id = 0;
  Principal principal;
  ClientTransport::Handler* handler = nullptr;
  uint8_t feature_version = kFeatureVersion;
  AttemptChecker attempt_checker;
};

// Models the kernel's receive queues, and charges the loop for each frame in either direction.
class SimulatedClientPort final : public ClientPort {
 public:
  explicit SimulatedClientPort(Process& process) : process_(process) {}

  void SetHandler(Handler* handler) override { handler_ = handler; }
  void OpenQueue(GroupId /*destination*/) override {}
  void CloseQueue(GroupId /*destination*/) override {}
  void Send(const ClientOrigin& origin, std::string_view frame) override;
  bool IsCongested(const ClientOrigin& /*origin*/) const override { return is_congested_; }

  void Receive(GroupId destination, const ClientOrigin& origin, std::string frame);
  void SetCongested(bool is_congested) { is_congested_ = is_congested; }

 private:
  struct Frame {
    GroupId destination;
    ClientOrigin origin;
    std::string bytes;
    TimePoint arrival;
  };

  struct Queue final : DatagramSource {
    Queue(SimulatedClientPort& owner, GroupId destination, QueueClass queue_class,
          FloodDetector& flood_detector, FloodDetector::Lane queue_lane);
    Batch ReadBatch(size_t max_count) override;
    void DeliverBatch() override;
    void DiscardBatch() override { frames.erase(frames.begin(), frames.begin() + batch_size); }

    SimulatedClientPort& port;
    FloodDetector& detector;
    const FloodDetector::Lane lane;
    std::vector<CredentialKey> credential_keys;  // Of the batch.
    std::deque<Frame> frames;                    // The batch comes first.
    size_t batch_size = 0;
    ReceiveQueue reader;
  };

  void Deliver(const Frame& frame);
  bool ReadConnection();

  Process& process_;
  bool is_congested_ = false;
  Handler* handler_ = nullptr;
  std::map<std::pair<GroupId, QueueClass>, FloodDetector> detectors_;
  std::map<std::tuple<GroupId, QueueClass, FloodDetector::Lane>, Queue> queues_;
  std::map<uint64_t, std::vector<Frame>> unread_stream_frames_;  // By connection id.
  std::deque<uint64_t> readable_connection_ids_;
  std::optional<Job> stream_job_;
};

class SimulatedClientTransport final : public ClientTransport {
 public:
  explicit SimulatedClientTransport(ClientEndpoint& endpoint) : endpoint_(endpoint) {}
  ~SimulatedClientTransport() override { endpoint_.handler = nullptr; }

  void SetHandler(Handler* handler) override { endpoint_.handler = handler; }
  void Send(const Address& node, GroupId destination, std::string_view frame,
            Delivery delivery) override;

 private:
  ClientEndpoint& endpoint_;
};

}  // namespace ridgeway::simulation
