#include "unit/raft/core_group.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/check.h"

namespace ridgeway::raft {

class CoreGroup::Node final : public Environment {
 public:
  Node(CoreGroup& group, NodeId id) : group_(group), id_(id) { Start(); }

  void Start() { consensus = std::make_unique<Consensus>(id_, 0, group_.options_, *this, disk); }

  // Returns true if a write became durable.
  bool Flush() {
    if (!is_apply_stalled)
      consensus->GetConditions().applied_index = consensus->GetState().commit_index;
    consensus->Flush();
    if (is_disk_stalled || durable_sequence_ == sequence_) return false;
    consensus->HandleDurable(durable_sequence_ = sequence_);
    return true;
  }

  TimePoint Now() const override { return group_.now_; }
  Duration GetWallTime() const override { return group_.now_.time_since_epoch(); }
  uint64_t GenerateRandom() override { return ++group_.random_count_; }
  size_t CountGroupsLedWith(NodeId /*peer*/) const override { return 1; }

  void Send(NodeId peer, const Message& message) override {
    AppendMessage(message, group_.queue_.emplace_back(Envelope{id_, peer, boot_count}).bytes);
  }

  LogSequence WriteEntry(LogIndex index, const EntryView& entry) override {
    disk.entries.resize(index - 1);
    disk.entries.push_back(
        {index, entry.term, static_cast<uint8_t>(entry.type), std::string(entry.data)});
    return ++sequence_;
  }

  LogSequence WriteHardState(const LogHardState& hard_state) override {
    disk.hard_state = hard_state;
    return ++sequence_;
  }

  LogSequence WriteMetadata(const GroupMetadata& metadata) override {
    disk.metadata = metadata;
    return ++sequence_;
  }

  void SyncWritesNow() override { sync_request_index = disk.entries.size(); }
  void WriteBase(LogPosition /*base*/, bool /*keeps_later_entries*/) override { ADD_FAILURE(); }
  void LoadEntries(NodeId /*peer*/, LogIndex /*first*/, LogIndex /*last*/) override {
    ADD_FAILURE();
  }
  void SendSnapshot(NodeId /*peer*/) override { ADD_FAILURE(); }
  bool IsEpochOfOtherFiles(uint64_t /*epoch*/) const override { return false; }
  void RecordAbsentVoter(NodeId /*voter*/) override {}
  uint64_t GetDiskEpoch() const override { return disk_epoch; }

  PersistentState disk;
  uint64_t disk_epoch = 0;
  uint64_t boot_count = 1;
  LogIndex sync_request_index = 0;
  bool is_disk_stalled = false;
  bool is_apply_stalled = false;
  std::unique_ptr<Consensus> consensus;

 private:
  CoreGroup& group_;
  const NodeId id_;
  LogSequence sequence_ = 0;
  LogSequence durable_sequence_ = 0;
};

Message CoreGroup::Envelope::Decode() const {
  ByteReader reader(bytes);
  const Message message = ReadMessage(reader);
  RIDGEWAY_CHECK(reader.ok());
  return message;
}

CoreGroup::CoreGroup(NodeId node_count, const Options& options) : options_(options) {
  std::vector<NodeId> voters(node_count);
  std::iota(voters.begin(), voters.end(), 1);
  for (const NodeId voter : voters) {
    nodes_.push_back(std::make_unique<Node>(*this, voter));
    GetConsensus(voter).Bootstrap(voters);
  }
  Connect(voters);
  Settle();
}

CoreGroup::~CoreGroup() = default;

Consensus& CoreGroup::GetConsensus(NodeId node) { return *nodes_.at(node - 1)->consensus; }

Leader& CoreGroup::GetLeader(NodeId node) {
  RIDGEWAY_CHECK(GetConsensus(node).GetLeader() != nullptr);
  return *GetConsensus(node).GetLeader();
}

void CoreGroup::Settle() {
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (const auto& node : nodes_) has_changed |= node->Flush();
    for (const Envelope& envelope : std::exchange(queue_, {})) {
      has_changed = true;
      if (filter_(envelope)) {
        Deliver(envelope);
      } else {
        undelivered_.push_back(envelope);
      }
    }
  }
}

void CoreGroup::Connect(const std::vector<NodeId>& nodes) {
  SetFilter([nodes](const Envelope& envelope) {
    return ContainsNode(nodes, envelope.sender) && ContainsNode(nodes, envelope.receiver);
  });
}

void CoreGroup::Deliver(const Envelope& envelope) {
  const Message message = envelope.Decode();
  Consensus& receiver = GetConsensus(envelope.receiver);
  if (message.type != MessageType::kRecoveryQuery) {
    receiver.RecordPeerBoot(envelope.sender, envelope.boot_nonce);
    return receiver.HandleMessage(envelope.sender, message);
  }
  const KnownPosition newest = receiver.GetState().GetNewestKnownPosition();
  std::string payload;
  AppendNodes(newest.voters, payload);
  nodes_.at(envelope.receiver - 1)
      ->Send(envelope.sender, {.type = MessageType::kRecoveryReply,
                               .term = receiver.GetState().term,
                               .position = newest.position,
                               .nonce = message.nonce,
                               .payload = payload});
}

void CoreGroup::SetDiskStalled(NodeId node, bool is_stalled) {
  nodes_.at(node - 1)->is_disk_stalled = is_stalled;
}

void CoreGroup::SetApplyStalled(NodeId node, bool is_stalled) {
  nodes_.at(node - 1)->is_apply_stalled = is_stalled;
}

void CoreGroup::Campaign(NodeId node) {
  AdvanceTime(10 * options_.election_timeout, node);
  Settle();
}

void CoreGroup::Tick(NodeId node) {
  AdvanceTime(options_.tick_interval, node);
  GetConsensus(node).Tick();
  Settle();
}

LogIndex CoreGroup::GetSyncRequestIndex(NodeId node) const {
  return nodes_.at(node - 1)->sync_request_index;
}

PersistentState CoreGroup::CopyDisk(NodeId node) { return nodes_.at(node - 1)->disk; }

void CoreGroup::Restart(NodeId node, const PersistentState& disk, bool is_copy) {
  Node& restarted_node = *nodes_.at(node - 1);
  restarted_node.disk = disk;
  ++restarted_node.boot_count;
  if (is_copy) ++restarted_node.disk_epoch;
  restarted_node.Start();
}

void CoreGroup::AdvanceTime(Duration duration, NodeId observer) {
  now_ += duration;
  for (const auto& node : nodes_) {
    node->consensus->GetConditions().suspicion_time = TimePoint::max();
  }
  GetConsensus(observer).GetConditions().suspicion_time = {};
}

}  // namespace ridgeway::raft
