#include "simulation/cluster/simulated_cluster.h"

#include <fmt/format.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "controller/call_reply.h"
#include "node/node_files.h"

namespace ridgeway::simulation {
namespace {

constexpr size_t kSeedCount = 3;
constexpr Duration kRetransmissionDelay = 500ms;
constexpr Duration kControlAttemptTimeout = 10s;
constexpr Duration kPollInterval = 20ms;

void ConfigureLoggingOnce() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  });
}

// Waits for the reply to one request.
struct ReplyWaiter final : ClientTransport::Handler {
  void OnFrame(const Address& /*node*/, std::string_view frame) override {
    ByteReader reader(frame);
    Reply reply;
    RIDGEWAY_CHECK(DecodeReply(reader, reply));
    ReceivedReply received{.disposition = reply.disposition,
                           .error = reply.error,
                           .entry = std::string(reply.entry),
                           .payload = std::string(reply.payload)};
    RIDGEWAY_CHECK(received.routes.ParseFromString(std::string(reply.routes)));
    result = std::move(received);
  }
  void OnUnreachable(const Address& node) override {
    if (!result) result = Status(ErrorCode::kUnavailable, node.ToString() + " is unreachable");
  }
  void OnAuthenticationFailure(const Address& /*node*/, const Status& error) override {
    result = error;
  }

  std::optional<Result<ReceivedReply>> result;
};

}  // namespace

SimulatedCluster::SimulatedCluster(Simulator& simulator, ClusterOptions options)
    : simulator_(simulator),
      options_(std::move(options)),
      hash_seed_(simulator.GetRandom().Generate()) {
  ConfigureLoggingOnce();
  for (size_t index = 0; index < options_.node_count; ++index) {
    slots_.push_back({&simulator.AddMachine()});
  }
  client_process_ = &simulator.AddMachine().Start();
  RIDGEWAY_CHECK(BootstrapCluster(GetMachine(0).GetDisk(),
                                  {.cluster_id = simulator.GetRandom().Generate() | 1,
                                   .hash_seed = hash_seed_,
                                   .replica_count = options_.replica_count,
                                   .initial_node_count = static_cast<uint32_t>(slots_.size())})
                     .ok());
  for (size_t index = 0; index < slots_.size(); ++index) StartNode(index);
}

SimulatedCluster::~SimulatedCluster() {
  for (const Slot& slot : slots_) slot.machine->LosePower();
}

std::vector<Address> SimulatedCluster::GetAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(slots_.size());
  for (const Slot& slot : slots_) addresses.push_back(slot.machine->GetAddress());
  return addresses;
}

ClusterMember* SimulatedCluster::FindMember(size_t index) {
  Slot& slot = slots_.at(index);
  if (slot.node == nullptr || slot.machine->GetProcess() != slot.process) return nullptr;
  ClusterMember* member = slot.node->GetMember();
  if (member != nullptr) slot.last_id = member->id();
  return member;
}

std::optional<size_t> SimulatedCluster::FindIndex(NodeId id) {
  for (size_t index = 0; index < slots_.size(); ++index) {
    FindMember(index);
    if (slots_[index].last_id == id) return index;
  }
  return std::nullopt;
}

std::optional<size_t> SimulatedCluster::FindLeaderIndex(GroupId group) {
  std::optional<size_t> leader_index;
  uint64_t highest_term = 0;
  for (size_t index = 0; index < slots_.size(); ++index) {
    ClusterMember* member = FindMember(index);
    raft::Group* replica = member == nullptr ? nullptr : member->replicas().host().FindGroup(group);
    if (replica != nullptr && replica->IsLeader() && replica->GetTerm() >= highest_term) {
      leader_index = index;
      highest_term = replica->GetTerm();
    }
  }
  return leader_index;
}

size_t SimulatedCluster::AddNode() {
  slots_.push_back({&simulator_.AddMachine()});
  StartNode(slots_.size() - 1);
  return slots_.size() - 1;
}

NodeOptions SimulatedCluster::CreateNodeOptions(size_t index, Process& process) {
  std::vector<Address> seeds;
  for (size_t seed = 0; seed < std::min(kSeedCount, slots_.size()); ++seed) {
    seeds.push_back(GetMachine(seed).GetAddress());
  }
  NodeOptions options{
      .address = process.GetAddress(),
      .failure_domain = fmt::format(
          "domain-{}", options_.domain_count == 0 ? index : index % options_.domain_count),
      .resolve_seeds = [seeds] { return seeds; },
      .generate_ticket_secret =
          [&process] { return fmt::format("{:032x}", process.GetLoop().GenerateRandom()); },
      .on_fatal_error =
          [this, index, &process, has_exited = std::make_shared<bool>()](const Status& error) {
            if (std::exchange(*has_exited, true)) return;  // A real process exits at the first.
            fatal_errors_.push_back(error);
            ScheduleExit(index, process);
          }};
  options.process.set_pid(++last_pid_);
  // Small, because the simulated disks are in memory.
  options.log = {.block_bytes = 128,
                 .segment_bytes = 256 << 10,
                 .reserve_bytes = 1 << 20,
                 .min_packing_bytes = 0};
  if (options_.configure_node) options_.configure_node(index, options);
  return options;
}

void SimulatedCluster::StartNode(size_t index) {
  Process& process = GetMachine(index).Start();
  Result<std::unique_ptr<Node>> node =
      Node::Start({process.GetLoop(), process.GetFileSystem(), process.GetPeerNetwork(),
                   process.GetClientPort()},
                  CreateNodeOptions(index, process));
  if (!node.ok()) {
    fatal_errors_.push_back(node.status());
    return GetMachine(index).Kill();
  }
  slots_[index].process = &process;
  slots_[index].node = &process.Adopt(*std::move(node));
}

void SimulatedCluster::StopNode(size_t index) {
  const Slot& slot = slots_.at(index);
  if (!slot.machine->IsRunning()) return;
  slot.node->Stop([this, index, &process = *slot.process](const Status& status) {
    if (!status.ok()) stop_errors_.push_back(status);
    ScheduleExit(index, process);
  });
}

void SimulatedCluster::ScheduleExit(size_t index, Process& process) {
  simulator_.Schedule({}, [&machine = GetMachine(index), &process] {
    if (machine.GetProcess() == &process) machine.Kill();
  });
}

Result<ReceivedReply> SimulatedCluster::Send(size_t index, GroupId destination, Request request,
                                             Duration timeout, const Principal& principal) {
  request.request_id = ++last_request_id_;
  request.timeout_ms = static_cast<uint32_t>(ToMilliseconds(timeout));
  std::string frame;
  AppendRequest(request, frame);
  ReplyWaiter waiter;
  const auto transport = client_process_->CreateClientTransport(principal);
  transport->SetHandler(&waiter);
  const TimePoint deadline = simulator_.Now() + timeout;
  while (!waiter.result && simulator_.Now() < deadline) {
    transport->Send(GetMachine(index).GetAddress(), destination, frame,
                    ClientTransport::Delivery::kStream);
    simulator_.RunUntil([&] { return waiter.result.has_value(); },
                        std::min(kRetransmissionDelay, deadline - simulator_.Now()));
  }
  return waiter.result.value_or(Status(ErrorCode::kUnavailable, "no reply"));
}

Result<pb::ControlReply> SimulatedCluster::ControlAt(size_t index,
                                                     const pb::ControlRequest& request,
                                                     Duration timeout, const Principal& principal) {
  const std::string payload = request.SerializeAsString();
  const Result<ReceivedReply> reply =
      Send(index, kNodeService, {.operation = Operation::kControl, .payload = payload}, timeout,
           principal);
  if (!reply.ok()) return reply.status();
  if (reply->error != ErrorCode::kOk) return Status(reply->error, reply->payload);
  return ParseCallReply<pb::ControlReply>(std::string_view(reply->payload));
}

Result<pb::ControlReply> SimulatedCluster::Control(const pb::ControlRequest& request,
                                                   Duration timeout) {
  const TimePoint deadline = simulator_.Now() + timeout;
  Result<pb::ControlReply> reply = Status(ErrorCode::kUnavailable, "no node is running");
  while (simulator_.Now() < deadline) {
    if (GetMachine(control_index_).IsRunning()) {
      reply = ControlAt(control_index_, request,
                        std::min(kControlAttemptTimeout, deadline - simulator_.Now()));
      if (reply.code() != ErrorCode::kUnavailable) break;
    }
    control_index_ = (control_index_ + 1) % slots_.size();
    simulator_.RunFor(1ms);
  }
  return reply;
}

Result<pb::StatusReply> SimulatedCluster::GetStatus() {
  pb::ControlRequest request;
  request.mutable_status();
  const Result<pb::ControlReply> reply = Control(request, slots_.size() > 64 ? 7s : 2s);
  if (!reply.ok()) return reply.status();
  for (size_t index = 0; index < slots_.size(); ++index) FindMember(index);  // Records the ids.
  return reply->status();
}

bool SimulatedCluster::WaitForStatus(absl::FunctionRef<bool(const pb::StatusReply&)> condition,
                                     Duration timeout) {
  for (const TimePoint deadline = simulator_.Now() + timeout; simulator_.Now() < deadline;) {
    if (const Result<pb::StatusReply> status = GetStatus(); status.ok() && condition(*status)) {
      return true;
    }
    simulator_.RunFor(std::max<Duration>(kPollInterval, 1ms * slots_.size()));
  }
  return false;
}

bool SimulatedCluster::WaitUntilServing(Duration timeout) {
  return WaitForStatus([](const pb::StatusReply& status) { return status.serving(); }, timeout);
}

bool SimulatedCluster::WaitUntilSettled(Duration timeout) {
  return WaitForStatus(
      [this](const pb::StatusReply& status) {
        const auto is_running = [](const Slot& slot) { return slot.machine->IsRunning(); };
        return status.settled() && status.nodes_size() == std::ranges::count_if(slots_, is_running);
      },
      timeout);
}

}  // namespace ridgeway::simulation
