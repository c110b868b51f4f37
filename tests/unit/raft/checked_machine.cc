#include "unit/raft/checked_machine.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/coding.h"
#include "raft/snapshot/snapshot_header.h"

namespace ridgeway::raft {

// The state, and then numbered blocks, so that a transfer exceeds its window.
constexpr size_t kSnapshotBlockCount = kMaxInflightSnapshotBlocks + 4;

class CheckedMachine::Source final : public SnapshotSource {
 public:
  explicit Source(State state) : fields_{state.last_index, state.hash} {
    while (fields_.size() < kSnapshotBlockCount) fields_.push_back(fields_.size());
  }

  Result<bool> ReadBlock(std::string& block) override {
    if (fields_.empty()) return false;
    block.clear();
    AppendFixed(fields_.front(), block);
    fields_.pop_front();
    return true;
  }

 private:
  std::deque<uint64_t> fields_;
};

class CheckedMachine::Loader final : public SnapshotLoader {
 public:
  explicit Loader(CheckedMachine& machine) : machine_(machine) {}

  Status AddBlock(std::string_view block) override {
    fields_.push_back(ByteReader(block).ReadFixed<uint64_t>());
    return Status();
  }

  void DropLiveState() override {
    machine_.Check(!machine_.is_leading_, "a leader dropped its state");
    dropped_index_ = std::exchange(machine_.state_, {}).last_index;
  }

  Status Install() override {
    machine_.Check(fields_.size() == kSnapshotBlockCount, "a snapshot has the wrong block count");
    for (size_t index = 2; index < fields_.size(); ++index) {
      machine_.Check(fields_[index] == index, "a snapshot block is out of order");
    }
    const State state{fields_.at(0), fields_.at(1)};
    machine_.Check(machine_.state_.last_index == 0, "a snapshot was loaded beside a live state");
    machine_.Check(state.last_index >= dropped_index_, "a snapshot went back");
    machine_.Check(!machine_.is_leading_, "a leader installed a snapshot");
    machine_.state_ = state;
    return Status();
  }

 private:
  CheckedMachine& machine_;
  std::vector<uint64_t> fields_;
  LogIndex dropped_index_ = 0;
};

bool CheckedMachine::Propose(const std::string& command, ProposalPriority priority) {
  const bool is_accepted = group_.Propose(command, priority).ok();
  Check(is_accepted == is_leading_, "Propose disagrees with the leadership callbacks");
  if (is_accepted) proposals_.push_back(command);
  return is_accepted;
}

void CheckedMachine::StartRead() {
  reads_.push_back({group_.RequestRead(), history_.GetLastIndex()});
}

void CheckedMachine::Apply(LogIndex index, std::string_view command) {
  Check(index > state_.last_index, "the applied index did not increase");
  state_ = {index, XXH64(command.data(), command.size(), state_.hash + index)};
  const bool is_newest = index > history_.GetLastIndex();
  const auto [known, is_new] = history_.hashes.emplace(index, state_.hash);
  Check(is_new == is_newest && known->second == state_.hash, "two replicas diverged");
  history_.command_hashes.emplace(index, XXH64(command.data(), command.size(), 0));
  if (!is_leading_) return;
  Check(!proposals_.empty() && proposals_.front() == command, "a proposal is out of order");
  if (!proposals_.empty()) proposals_.pop_front();
}

std::unique_ptr<SnapshotSource> CheckedMachine::PinSnapshot() {
  return std::make_unique<Source>(state_);
}

std::unique_ptr<SnapshotLoader> CheckedMachine::CreateLoader() {
  return std::make_unique<Loader>(*this);
}

void CheckedMachine::OnLeadershipStarted() {
  Check(!std::exchange(is_leading_, true), "a leadership started twice");
  Check(history_.leaders.emplace(group_.GetTerm(), node_).second, "a term had two leaders");
}

void CheckedMachine::OnLeadershipEnded() {
  Check(std::exchange(is_leading_, false), "a leadership ended that had not started");
  proposals_.clear();
}

void CheckedMachine::OnReadsConfirmed(ReadTicket ticket) {
  for (; !reads_.empty() && reads_.front().ticket <= ticket; reads_.pop_front()) {
    Check(state_.last_index >= reads_.front().expected_index, "a read was stale");
    ++history_.confirmed_read_count;
  }
}

void CheckedMachine::OnLogConfirmed(ReadTicket ticket,
                                    std::span<const std::string_view> unapplied_commands) {
  LogIndex last_index = state_.last_index;
  for (const std::string_view command : unapplied_commands) {
    const auto next = history_.command_hashes.upper_bound(last_index);
    if (next == history_.command_hashes.end() ||
        next->second != XXH64(command.data(), command.size(), 0)) {
      break;
    }
    last_index = next->first;
  }
  for (const Read& read : reads_) {
    Check(read.ticket > ticket || last_index >= read.expected_index,
          "a confirmed log lacks a committed command");
  }
}

void CheckedMachine::OnReadsFailed(ReadTicket ticket) {
  for (; !reads_.empty() && reads_.front().ticket <= ticket; reads_.pop_front()) {
    ++history_.failed_read_count;
  }
}

void CheckedMachine::Check(bool condition, std::string_view violation) {
  if (condition || !history_.violations.empty()) return;
  history_.violations.push_back(
      fmt::format("node {}, index {}: {}", node_, state_.last_index, violation));
}

}  // namespace ridgeway::raft
