#pragma once

#include <map>
#include <memory>

#include "base/check.h"
#include "simulation/environment/simulator.h"
#include "storage/shared_log.h"

namespace ridgeway {

// A SharedLog with tiny segments on one simulated machine.
struct LogHarness : SharedLog::Handler {
  explicit LogHarness(uint64_t seed = 1) : simulator(seed) {}

  // Kills the running process, if any, and opens the log in a new one.
  Status Restart() {
    machine.Kill();
    durable_sequences.clear();
    simulation::Process& process = machine.Start();
    auto opened = SharedLog::Open(process.GetLoop(), disk, options, recovered);
    if (!opened.ok()) return opened.status();
    log = &process.Adopt(std::move(*opened));
    log->SetHandler(this);
    return {};
  }

  bool WaitUntilDurable(GroupId group, LogSequence sequence) {
    return simulator.RunUntil([&] { return durable_sequences[group] >= sequence; }, 5s);
  }

  // Commits each entry in its own batch of one block.
  void CommitEntries(GroupId group, LogIndex first_index, LogIndex last_index) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      RIDGEWAY_CHECK(WaitUntilDurable(group, log->Append(group, index, 1, 0, "data")));
    }
  }

  Result<std::vector<LogEntry>> ReadEntries(GroupId group, LogIndex first_index,
                                            LogIndex last_index, size_t max_bytes = 1 << 20) {
    Result<std::vector<LogEntry>> result = Status(ErrorCode::kUnavailable);
    log->ReadEntries(group, first_index, last_index, max_bytes,
                     [&](auto entries) { result = std::move(entries); });
    RIDGEWAY_CHECK(
        simulator.RunUntil([&] { return result.code() != ErrorCode::kUnavailable; }, 5s));
    return result;
  }

  void OnLogDurable(GroupId group, LogSequence sequence) override {
    durable_sequences[group] = sequence;
  }
  void OnLogFailure(const Status& error) override { failure = error; }

  SharedLogOptions options{.block_bytes = 128,
                           .segment_bytes = 2048,
                           .max_retained_bytes = 8192,
                           .max_group_commit_bytes = 512,
                           .reserve_bytes = 4096};
  simulation::Simulator simulator;
  simulation::Machine& machine = simulator.AddMachine();
  simulation::Disk& disk = machine.GetDisk();
  SharedLog* log = nullptr;
  RecoveredLog recovered;
  std::map<GroupId, LogSequence> durable_sequences;
  Status failure;
};

}  // namespace ridgeway
