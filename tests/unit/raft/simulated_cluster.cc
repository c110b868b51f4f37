#include "unit/raft/simulated_cluster.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "raft/copy_acceptor.h"

namespace ridgeway::raft {
namespace {

SharedLogOptions MakeLogOptions() {
  return {.block_bytes = 128,
          .segment_bytes = 32 << 10,
          .max_retained_bytes = 512 << 10,
          .min_packing_bytes = 0};
}

}  // namespace

class SimulatedCluster::Node final : private Transport,
                                     private Host::Handler,
                                     private PeerNetwork::Handler {
 public:
  Node(SimulatedCluster& cluster, NodeId id, simulation::Process& process)
      : cluster_(cluster), id_(id), process_(process) {}
  ~Node() override { cluster_.nodes_.erase(id_); }

  Status Start() {
    const HostOptions options{.node = id_, .raft = cluster_.options_, .log = MakeLogOptions()};
    auto opened = Host::Open(process_.GetLoop(), process_.GetFileSystem(), *this, *this, options);
    if (!opened.ok()) return opened.status();
    host = *std::move(opened);
    process_.GetPeerNetwork().SetHandler(this);
    host->Start();
    cluster_.nodes_[id_] = this;
    return Status();
  }

  std::unique_ptr<Host> host;
  std::map<GroupId, CheckedMachine> machines;

 private:
  void Send(NodeId peer, PeerPriority priority, std::string_view message) override {
    process_.GetPeerNetwork().Send(cluster_.GetAddress(peer), priority, {}, message);
  }

  void OnPeerMessage(const Address& sender, std::string_view message) override {
    host->HandleMessage(cluster_.node_ids_.at(sender), message);
  }

  void OnPeerDisconnected(const Address& peer) override {
    host->HandlePeerDisconnected(cluster_.node_ids_.at(peer));
  }

  StateMachine& CreateStateMachine(GroupId id, Group& group) override {
    const auto [machine, is_new] = machines.try_emplace(id, id_, group, cluster_.GetHistory(id));
    RIDGEWAY_CHECK(is_new);
    return machine->second;
  }

  void OnReplicaRemoved(GroupId id) override { machines.erase(id); }
  void OnGroupChanged(GroupId /*id*/) override {}

  void OnFatalError(const Status& error) override {
    cluster_.fatal_errors_.push_back(error.ToString());
    cluster_.simulator_.Schedule({}, [&machine = cluster_.GetMachine(id_)] { machine.Kill(); });
  }

  SimulatedCluster& cluster_;
  const NodeId id_;
  simulation::Process& process_;
};

SimulatedCluster::SimulatedCluster(uint64_t seed, NodeId node_count, const Options& options)
    : options_(options), simulator_(seed) {
  spdlog::set_level(spdlog::level::off);
  for (NodeId node = 1; node <= node_count; ++node) {
    node_ids_[simulator_.AddMachine().GetAddress()] = node;
  }
  for (NodeId node = 1; node <= node_count; ++node) EXPECT_TRUE(StartNode(node).ok());
}

SimulatedCluster::~SimulatedCluster() {
  for (const auto& [group, history] : histories_) {
    EXPECT_THAT(history.violations, testing::IsEmpty()) << "group " << group;
  }
}

Status SimulatedCluster::StartNode(NodeId node) {
  simulation::Process& process = GetMachine(node).Start();
  Status status = process.Emplace<Node>(*this, node, process).Start();
  if (!status.ok()) GetMachine(node).Kill();
  return status;
}

void SimulatedCluster::AcceptCopy(NodeId node) {
  simulation::Process& process = GetMachine(node).Start();
  bool is_accepted = false;
  const Status status = process.Emplace<CopyAcceptor>().Start(
      process.GetLoop(), process.GetFileSystem(), {.node = node, .log = MakeLogOptions()},
      [&](const Status& result) { is_accepted = result.ok(); });
  EXPECT_TRUE(status.ok() && RetryUntil([&] { return is_accepted; }, 5s));
  GetMachine(node).LosePower();
}

void SimulatedCluster::Bootstrap(GroupId group, const std::vector<NodeId>& voters) {
  for (const NodeId voter : voters) {
    if (Host* host = FindHost(voter)) host->BootstrapGroup(group, voters, {});
  }
}

SimulatedCluster::Node* SimulatedCluster::FindNode(NodeId node) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || GetMachine(node).GetProcess()->GetLoop().IsPaused()) return nullptr;
  return entry->second;
}

Host* SimulatedCluster::FindHost(NodeId node) {
  Node* running_node = FindNode(node);
  return running_node == nullptr ? nullptr : running_node->host.get();
}

Group* SimulatedCluster::FindGroup(NodeId node, GroupId group) {
  Host* host = FindHost(node);
  return host == nullptr ? nullptr : host->FindGroup(group);
}

CheckedMachine* SimulatedCluster::FindStateMachine(NodeId node, GroupId group) {
  return FindGroup(node, group) == nullptr ? nullptr : &FindNode(node)->machines.at(group);
}

GroupStatus SimulatedCluster::GetStatus(NodeId node, GroupId group) {
  if (FindGroup(node, group) == nullptr) return {};
  const std::vector<GroupStatus> statuses = FindHost(node)->GetGroupStatuses();
  return *std::ranges::find(statuses, group, &GroupStatus::group);
}

NodeId SimulatedCluster::FindLeader(GroupId group) {
  NodeId leader = kNoNode;
  uint64_t leader_term = 0;
  for (const auto& [id, node] : nodes_) {
    const Group* replica = FindGroup(id, group);
    if (replica == nullptr || !replica->IsLeader() || replica->GetTerm() < leader_term) continue;
    leader = id;
    leader_term = replica->GetTerm();
  }
  return leader;
}

bool SimulatedCluster::CommitCommands(GroupId group, size_t command_count, Duration timeout) {
  const GroupHistory& history = GetHistory(group);
  const size_t expected_count = history.hashes.size() + command_count;
  return RetryUntil(
      [&] {
        if (history.hashes.size() >= expected_count) return true;
        CheckedMachine* leader = FindStateMachine(FindLeader(group), group);
        while (leader != nullptr &&
               history.hashes.size() + leader->GetPendingProposalCount() < expected_count) {
          leader->Propose(MakeCommand());
        }
        return false;
      },
      timeout);
}

bool SimulatedCluster::ConfirmRead(NodeId node, GroupId group, Duration timeout) {
  const GroupHistory& history = GetHistory(group);
  const uint64_t previous_count = history.confirmed_read_count;
  return RetryUntil(
      [&] {
        if (history.confirmed_read_count > previous_count) return true;
        CheckedMachine* machine = FindStateMachine(node, group);
        if (machine != nullptr && machine->GetPendingReadCount() == 0) machine->StartRead();
        return false;
      },
      timeout);
}

bool SimulatedCluster::ChangeVoters(GroupId group, const std::vector<NodeId>& voters,
                                    Duration timeout) {
  return RetryUntil(
      [&] {
        Group* leader = FindGroup(FindLeader(group), group);
        if (leader == nullptr) return false;
        leader->StepTowardVoters(voters, {});
        return leader->GetMembership() == Membership{voters, {}};
      },
      timeout);
}

std::string SimulatedCluster::MakeCommand() {
  return std::to_string(++command_count_) +
         std::string(simulator_.GetRandom().GenerateBelow(60), 'x');
}

bool SimulatedCluster::RetryUntil(absl::FunctionRef<bool()> attempt, Duration timeout) {
  for (const TimePoint deadline = simulator_.Now() + timeout; !attempt(); simulator_.RunFor(1ms)) {
    if (simulator_.Now() >= deadline) return false;
  }
  return true;
}

}  // namespace ridgeway::raft
