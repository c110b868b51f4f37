#include "bench/verify/cluster/rounds.h"

#include <deque>
#include <random>
#include <thread>

#include "admin/output.h"
#include "base/check.h"
#include "base/errors.h"
#include "bench/verify/cluster/history_file.h"

namespace ridgeway::verify {
namespace {

constexpr Duration kLoadTimeAroundFault = 700ms;
// Long, so that a fault from elsewhere rarely falls between two rounds.
constexpr Duration kLoadTimeWithoutCluster = 5s;
// Faults from elsewhere may still be active when a round starts or ends.
constexpr Duration kAvailabilityTimeout = 120s;
constexpr size_t kRetainedRoundCount = 1;

class FaultTest {
 public:
  FaultTest(const FaultTestOptions& options, LoadDriver& driver, TargetCluster* cluster,
            Report& report)
      : options_(options), driver_(driver), cluster_(cluster), report_(report) {}

  Status Run() {
    const TimePoint deadline = std::chrono::steady_clock::now() + options_.duration;
    const std::vector<FaultKind>& faults = options_.faults;
    for (size_t index = 0; index < faults.size() || std::chrono::steady_clock::now() < deadline;
         ++index) {
      if (!status_.ok() || report_.verdict != Verdict::kPassed || options_.is_interrupted()) break;
      status_ = RunRound(faults[index % faults.size()]);
      while (rounds_.size() > kRetainedRoundCount) FinishOldestRound();
    }
    while (!rounds_.empty()) FinishOldestRound();
    return status_;
  }

 private:
  struct Round {
    std::string directory;
    std::unique_ptr<Workload> workload;
  };

  Status RetryWhileUnavailable(const std::function<Status()>& attempt) const {
    const TimePoint deadline = std::chrono::steady_clock::now() + kAvailabilityTimeout;
    while (true) {
      Status status = attempt();
      const bool is_retryable =
          status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kOutcomeUnknown;
      if (!is_retryable || std::chrono::steady_clock::now() > deadline) return status;
      if (cluster_ != nullptr) RIDGEWAY_RETURN_IF_ERROR(cluster_->GetProcesses().status());
    }
  }

  Status PrepareRound() {
    // Not from the seed: no earlier run or attempt may have used the directory.
    std::random_device entropy;
    const WorkloadOptions options{
        .seed = random_(),
        .directory = fmt::format("/verify-{:08x}{:08x}", entropy(), entropy()),
        .tree_count = 16,
        .large_tree_count = 2,
        .flat_directory_count = 3,
        .may_purge_trash = cluster_ == nullptr};
    RIDGEWAY_ASSIGN_OR_RETURN(workload, driver_.PrepareWorkload(options));
    rounds_.push_back({options.directory, std::move(workload)});
    if (cluster_ == nullptr) return Status();
    return cluster_->SpreadDirectory(rounds_.back().workload->GetDirectoryPaths().front());
  }

  Status InjectFault(FaultKind fault) {
    std::this_thread::sleep_for(cluster_ ? kLoadTimeAroundFault : kLoadTimeWithoutCluster);
    if (cluster_ == nullptr) return Status();
    RIDGEWAY_RETURN_IF_ERROR(cluster_->TakeLeaderlessReadCount().status());
    RIDGEWAY_RETURN_IF_ERROR(RunFault(fault, *cluster_, random_));
    std::this_thread::sleep_for(kLoadTimeAroundFault);
    RIDGEWAY_ASSIGN_OR_RETURN(read_count, cluster_->TakeLeaderlessReadCount());
    report_.leaderless_read_count = report_.leaderless_read_count.value_or(0) + read_count;
    return Status();
  }

  Status RunRound(FaultKind fault) {
    RIDGEWAY_RETURN_IF_ERROR(
        AddContext("preparing a round", RetryWhileUnavailable([&] { return PrepareRound(); })));
    Workload& workload = *rounds_.back().workload;
    const History& history = workload.history();
    const size_t first_index = history.operations.size();
    RIDGEWAY_ASSIGN_OR_RETURN(
        changes, driver_.RunLoad(workload, random_(), [&] { return InjectFault(fault); }));
    const Stalls stalls = MeasureStalls(history, first_index);
    report_.stalls_by_fault[fault].push_back(stalls);
    report_.relayed_frame_count = driver_.GetRelayedFrameCount();
    report_.partition_change_count += changes.size();
    if (fault == FaultKind::kNone) CheckWriteDelay(GetLongestWriteDelay(history, changes));
    PrintMessage(fmt::format(
        "{} fault={}: {} operations, {} partition changes, stall {:.0f} ms (contended {:.0f} ms)",
        rounds_.back().directory, kFaultNames[static_cast<size_t>(fault)],
        history.operations.size() - first_index, changes.size(), ToMilliseconds(stalls.uncontended),
        ToMilliseconds(stalls.overall)));
    for (const Round& round : rounds_) {
      RIDGEWAY_RETURN_IF_ERROR(AddContext("the final read", RetryWhileUnavailable([&] {
                                            return driver_.ReadEverything(*round.workload);
                                          })));
    }
    return Status();
  }

  void CheckWriteDelay(Duration delay) {
    report_.longest_write_delay = std::max(report_.longest_write_delay, delay);
    if (delay <= options_.max_write_delay) return;
    report_.AddFinding(
        Verdict::kViolated,
        fmt::format("A write took {:.1f} ms while its directory was split, migrated "
                    "or merged; the limit is {} ms.\n",
                    ToMilliseconds(delay), ToMilliseconds(options_.max_write_delay)));
  }

  void FinishOldestRound() {
    const Round round = std::move(rounds_.front());
    rounds_.pop_front();
    report_.AddHistory(round.workload->history());
    if (options_.history_output != nullptr) {
      Status write_status = WriteHistory(round.workload->history(), *options_.history_output);
      if (status_.ok()) status_ = std::move(write_status);
    }
    if (!status_.ok() || report_.verdict != Verdict::kPassed) return;
    const Status status =
        RetryWhileUnavailable([&] { return driver_.RemoveTree(round.directory); });
    if (status.code() != ErrorCode::kNotFound) status_ = status;
  }

  const FaultTestOptions& options_;
  LoadDriver& driver_;
  TargetCluster* cluster_;
  Report& report_;
  bench::Random random_{options_.seed};
  std::deque<Round> rounds_;
  Status status_;
};

}  // namespace

Status RunFaultTest(const FaultTestOptions& options, const ClientConfig& config,
                    TargetCluster* cluster, Report& report) {
  RIDGEWAY_ASSIGN_OR_RETURN(driver, LoadDriver::Open(config, options.load));
  return FaultTest(options, *driver, cluster, report).Run();
}

}  // namespace ridgeway::verify
