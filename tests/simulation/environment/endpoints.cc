#include "simulation/environment/endpoints.h"

#include <cstring>

#include "base/check.h"
#include "protocol/frame.h"
#include "simulation/environment/simulator.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kMaxQueuedDatagramCount = 8192;

Duration GetMessageCost(Process& process, Duration CpuCosts::*fixed_cost, size_t bytes) {
  const CpuCosts& costs = process.GetSimulator().GetCpuCosts();
  return costs.*fixed_cost + costs.byte * static_cast<int64_t>(bytes);
}

void ChargePeerMessage(Process& process, size_t bytes) {
  process.GetLoop().ChargeCpuTime(GetMessageCost(process, &CpuCosts::peer_message, bytes));
}

// Returns the delay until the I/O thread has done its part, if any.
Duration ChargeClientFrame(Process& process, const ClientOrigin& origin,
                           Duration CpuCosts::*fixed_cost, size_t bytes) {
  const Duration cost = GetMessageCost(process, fixed_cost, bytes);
  if (origin.connection_id == 0) return process.GetLoop().ChargeDatagramTime(cost);
  process.GetLoop().ChargeCpuTime(cost);
  return {};
}

uint64_t GetClientId(const ClientOrigin& origin) {
  uint64_t client_id = 0;
  std::memcpy(&client_id, origin.session.data(), sizeof(client_id));
  return client_id;
}

CredentialKey GetCredentialKey(const ClientOrigin& origin) {
  return static_cast<CredentialKey>(std::hash<std::string>()(origin.principal->name));
}

// Schedules `deliver` for each copy of `message` that arrives.
template <typename Callback>
void Transmit(Process& sender, const Message& message, TimePoint* connection_time,
              const Callback& deliver, Duration send_delay = {}) {
  if (sender.GetLoop().IsStopped()) return;
  Simulator& simulator = sender.GetSimulator();
  for (const Duration delay : simulator.GetNetwork().Transmit(message, connection_time)) {
    simulator.Schedule(send_delay + delay, [deliver, bytes = std::string(message.bytes)]() mutable {
      deliver(std::move(bytes));
    });
  }
}

// Returns true if the kernel of `machine` answers `sender` with a refusal.
bool RefusesConnection(Simulator& simulator, const Address& machine, const Address& sender) {
  const Machine* destination = simulator.FindMachine(machine);
  return destination != nullptr && destination->HasPower() &&
         !simulator.GetNetwork().IsBlocked(machine, sender);
}

void DeliverRequest(ClientEndpoint& client, const Address& node, GroupId destination,
                    bool is_stream, std::string frame) {
  Process& sender = *client.process;
  Simulator& simulator = sender.GetSimulator();
  if (Process* receiver = simulator.FindProcess(node)) {
    ClientOrigin origin{sender.GetAddress(), is_stream ? client.id + 1 : 0, &client.principal};
    origin.feature_version = client.feature_version;
    origin.address.port = static_cast<uint16_t>(client.id);
    std::memcpy(origin.session.data(), &client.id, sizeof(client.id));
    receiver->GetClientPort().Receive(destination, origin, std::move(frame));
  } else if (RefusesConnection(simulator, node, sender.GetAddress())) {
    client.attempt_checker.OnUnreachable(frame, simulator.Now());
    sender.GetLoop().StartTimer(simulator.GetNetwork().GenerateLatency(), [&client, node] {
      if (client.handler != nullptr) client.handler->OnUnreachable(node);
    });
  }
}

}  // namespace

void SimulatedPeerNetwork::Send(const Address& peer, PeerPriority lane, std::string_view header,
                                std::string_view body) {
  RIDGEWAY_CHECK(header.size() + body.size() <= kMaxPeerMessageBytes);
  std::string bytes;
  bytes.reserve(header.size() + body.size());
  bytes.append(header).append(body);
  if (lane == PeerPriority::kDatagram && bytes.size() > kMaxPeerDatagramBytes) {
    lane = PeerPriority::kUrgent;
  }
  if (lane == PeerPriority::kDatagramOnly) lane = PeerPriority::kDatagram;
  ChargePeerMessage(process_, bytes.size());
  static constexpr std::array kKinds = {MessageKind::kUrgentPeer, MessageKind::kBulkPeer,
                                        MessageKind::kPeerDatagram};
  const auto lane_index = static_cast<size_t>(lane);
  Transmit(process_, {kKinds.at(lane_index), process_.GetAddress(), peer, bytes},
           lane == PeerPriority::kDatagram ? nullptr : &last_arrivals_[peer].at(lane_index),
           [this, peer, lane](std::string message) { Deliver(peer, lane, std::move(message)); });
}

void SimulatedPeerNetwork::ResetConnections() {
  Simulator& simulator = process_.GetSimulator();
  for (const auto& [peer, arrivals] : last_arrivals_) {
    Process* process = simulator.FindProcess(peer);
    if (process != nullptr && RefusesConnection(simulator, process_.GetAddress(), peer)) {
      process->GetPeerNetwork().ScheduleDisconnection(process_.GetAddress());
    }
  }
}

void SimulatedPeerNetwork::Deliver(const Address& peer, PeerPriority lane, std::string message) {
  Simulator& simulator = process_.GetSimulator();
  const Address& sender = process_.GetAddress();
  Process* receiver = simulator.FindProcess(peer);
  if (receiver == nullptr) {
    if (lane != PeerPriority::kDatagram && RefusesConnection(simulator, peer, sender)) {
      ScheduleDisconnection(peer);
    }
    return;
  }
  SimulatedPeerNetwork& endpoint = receiver->GetPeerNetwork();
  endpoint.last_arrivals_.try_emplace(sender);
  ChargePeerMessage(*receiver, message.size());
  receiver->GetLoop().Dispatch([&endpoint, &sender, message = std::move(message)] {
    if (endpoint.handler_ != nullptr) endpoint.handler_->OnPeerMessage(sender, message);
  });
}

void SimulatedPeerNetwork::ScheduleDisconnection(const Address& peer) {
  process_.GetLoop().StartTimer(process_.GetSimulator().GetNetwork().GenerateLatency(),
                                [this, peer] {
                                  if (handler_ != nullptr) handler_->OnPeerDisconnected(peer);
                                });
}

void SimulatedClientPort::Send(const ClientOrigin& origin, std::string_view frame) {
  RIDGEWAY_CHECK(frame.size() <=
                 (origin.connection_id == 0 ? kMaxReplyFrameBytes : kMaxStreamFrameBytes));
  const Duration send_delay =
      ChargeClientFrame(process_, origin, &CpuCosts::client_reply, frame.size());
  ClientEndpoint& client = process_.GetSimulator().GetClientEndpoint(GetClientId(origin));
  const Address& node = process_.GetAddress();
  Transmit(
      process_, {MessageKind::kClientReply, node, client.process->GetAddress(), frame}, nullptr,
      [&client, &node](std::string bytes) {
        client.process->GetLoop().Dispatch([&client, &node, bytes = std::move(bytes)] {
          client.attempt_checker.OnReplies(bytes, client.process->GetSimulator().Now());
          if (client.handler != nullptr) client.handler->OnFrame(node, bytes);
        });
      },
      send_delay);
}

void SimulatedClientPort::Receive(GroupId destination, const ClientOrigin& origin,
                                  std::string frame) {
  SimulatedLoop& loop = process_.GetLoop();
  const QueueClass queue_class = GetQueueClass(frame);
  Frame received{destination, origin, std::move(frame), loop.Now()};
  if (origin.connection_id != 0) {
    std::vector<Frame>& frames = unread_stream_frames_[origin.connection_id];
    if (frames.empty()) readable_connection_ids_.push_back(origin.connection_id);
    frames.push_back(std::move(received));
    if (!stream_job_) {
      stream_job_.emplace(loop.GetScheduler(), WorkClass::kReceive, kNodeService,
                          [this] { return ReadConnection(); });
    }
    return stream_job_->Wake();
  }
  FloodDetector& detector = detectors_[{destination, queue_class}];
  const bool bypasses_flood = detector.HasFlood() && !detector.IsFlooding(GetCredentialKey(origin));
  const auto lane = bypasses_flood ? FloodDetector::Lane::kBypass : FloodDetector::Lane::kMain;
  received.origin.bypasses_flood = bypasses_flood;
  Queue& queue = queues_
                     .try_emplace({destination, queue_class, lane}, *this, destination, queue_class,
                                  detector, lane)
                     .first->second;
  if (queue.frames.size() == kMaxQueuedDatagramCount) return;
  queue.frames.push_back(std::move(received));
  queue.reader.OnReadable();
}

// Like StreamServer, this reads connections round robin, and does not know when their data arrived.
bool SimulatedClientPort::ReadConnection() {
  auto connection = unread_stream_frames_.extract(readable_connection_ids_.front());
  readable_connection_ids_.pop_front();
  for (Frame& frame : connection.mapped()) {
    frame.arrival = process_.GetLoop().Now();
    Deliver(frame);
  }
  return !readable_connection_ids_.empty();
}

void SimulatedClientPort::Deliver(const Frame& frame) {
  ChargeClientFrame(process_, frame.origin, &CpuCosts::client_frame, frame.bytes.size());
  process_.GetLoop().CountArrival(GetClientId(frame.origin));
  if (handler_ == nullptr) return;
  handler_->OnClientFrame(frame.destination, frame.origin, frame.bytes, frame.arrival);
}

SimulatedClientPort::Queue::Queue(SimulatedClientPort& owner, GroupId destination,
                                  QueueClass queue_class, FloodDetector& flood_detector,
                                  FloodDetector::Lane queue_lane)
    : port(owner),
      detector(flood_detector),
      lane(queue_lane),
      reader(owner.process_.GetLoop(), *this, destination, queue_class) {}

DatagramSource::Batch SimulatedClientPort::Queue::ReadBatch(size_t max_count) {
  batch_size = std::min(max_count, frames.size());
  if (batch_size == 0) return {};
  const TimePoint now = port.process_.GetLoop().Now();
  Batch batch{batch_size, now - frames[batch_size - 1].arrival};
  if (!ReceiveQueue::IsStale(batch)) {
    credential_keys.resize(batch_size);
    for (size_t index = 0; index < batch_size; ++index) {
      credential_keys[index] = GetCredentialKey(frames[index].origin);
    }
    batch.credential_keys = credential_keys;
  }
  detector.ObserveBatch(now, lane, batch);
  return batch;
}

void SimulatedClientPort::Queue::DeliverBatch() {
  for (size_t index = 0; index < batch_size; ++index) port.Deliver(frames[index]);
  DiscardBatch();
}

void SimulatedClientTransport::Send(const Address& node, GroupId destination,
                                    std::string_view frame, Delivery delivery) {
  RIDGEWAY_CHECK(frame.size() <= kMaxStreamFrameBytes);
  const bool is_stream = delivery == Delivery::kStream || frame.size() > kMaxDatagramFrameBytes;
  Process& process = *endpoint_.process;
  endpoint_.attempt_checker.OnRequests(destination, frame, process.GetSimulator().Now());
  Transmit(process, {MessageKind::kClientRequest, process.GetAddress(), node, frame, destination},
           nullptr, [&client = endpoint_, node, destination, is_stream](std::string bytes) {
             DeliverRequest(client, node, destination, is_stream, std::move(bytes));
           });
}

}  // namespace ridgeway::simulation
