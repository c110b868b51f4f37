#include "bench/run/runner.h"

#include <sys/mman.h>

#include <thread>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/host_resources.h"
#include "bench/run/child_processes.h"
#include "bench/run/cluster_monitor.h"
#include "bench/run/heap.h"
#include "bench/run/progress.h"
#include "bench/workloads/plans.h"
#include "runtime/linux/loop/thread_scheduling.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kMaxProcessCount = 1024;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kStartDelay = 100ms;
constexpr Duration kSampleInterval = 1s;

// In memory that the parent shares with its generator processes.
struct SharedState {
  struct alignas(64) Progress {
    std::atomic<uint64_t> answered_count = 0;
  };

  std::atomic<uint64_t> prepared_count = 0;
  std::atomic<int64_t> start_time_ns = 0;  // Monotonic. 0 until all are prepared.
  std::atomic<uint64_t> finished_count = 0;
  std::array<Progress, kMaxProcessCount> progress;
};

class Runner {
 public:
  Runner(const ClientConfig& config, const RunOptions& options, const Plan& plan,
         SharedState& shared, uint64_t process_count)
      : config_(config),
        options_(options),
        plan_(plan),
        shared_(shared),
        process_count_(process_count) {}

  Result<RunResult> Run(const Placement& placement, IndexRange clients,
                        const WorkloadFactory& create_workload,
                        const std::vector<SideTask>& side_tasks) {
    for (const SideTask& task : side_tasks) {
      RIDGEWAY_RETURN_IF_ERROR(children_.Start([&] { return RunSideTask(task); }));
    }
    for (uint64_t index = 0; index < process_count_; ++index) {
      RIDGEWAY_RETURN_IF_ERROR(children_.Start([&] {
        return RunProcess(index, clients.GetPart(index, process_count_), placement.pins_processes,
                          create_workload);
      }));
    }
    PreferThroughput();  // This process shares the cores of the generators, and must not delay
                         // them.
    RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config_));
    ClusterMonitor monitor(*client, options_.workload == "oscillate");
    const bool monitors = placement.generator_index == 0;
    RIDGEWAY_RETURN_IF_ERROR(WaitUntil([&] { return shared_.prepared_count == process_count_; }));
    if (monitors) monitor.Initialize();
    RIDGEWAY_ASSIGN_OR_RETURN(start_time, ChooseStartTime(placement.start_time_s));
    shared_.start_time_ns = start_time.time_since_epoch().count();
    for (Duration time = 0s;; time = std::min(Now() + kSampleInterval, plan_.duration())) {
      RIDGEWAY_RETURN_IF_ERROR(WaitUntil([&] { return Now() >= time; }));
      if (monitors) monitor.Sample(ToSeconds(Now()));
      if (time == plan_.duration()) break;
    }
    RIDGEWAY_RETURN_IF_ERROR(WaitUntil(
        [&] { return children_.outputs().size() == process_count_ + side_tasks.size(); }));
    RunResult result{options_, plan_, {placement.generator_index}, {}, monitor.observation(), {}};
    for (const std::string& output : children_.outputs()) {
      RIDGEWAY_ASSIGN_OR_RETURN(process_result, DecodeRunResult(output));
      RIDGEWAY_RETURN_IF_ERROR(result.Merge(process_result));
    }
    return result;
  }

 private:
  Result<std::string> RunProcess(uint64_t index, IndexRange clients, bool is_pinned,
                                 const WorkloadFactory& create_workload) {
    if (is_pinned) PinToCore(CountCores() - 1 - index % CountCores());
    PreferLowLatency();
    RIDGEWAY_ASSIGN_OR_RETURN(generator, Generator::Create(config_, options_, plan_, clients));
    if (is_pinned) generator->InhibitHalts();
    const std::unique_ptr<Workload> workload = create_workload(*generator);
    RIDGEWAY_RETURN_IF_ERROR(workload->Prepare());
    PrefaultHeap(
        clients.size(),
        generator->GetRateShare(EstimateRequestRate(options_)) * ToSeconds(plan_.duration()),
        options_.entry_count);
    ++shared_.prepared_count;
    while (shared_.start_time_ns == 0) generator->RunLoopFor(kPollInterval);
    generator->Run(TimePoint(Duration(shared_.start_time_ns)),
                   shared_.progress[index].answered_count);
    ++shared_.finished_count;
    while (shared_.finished_count < process_count_) generator->RunLoopFor(kPollInterval);
    workload->Verify();
    workload->CleanUp();
    return EncodeRunResult({options_, plan_, {}, generator->measurements(), {}, {}});
  }

  Result<std::string> RunSideTask(const SideTask& task) {
    while (shared_.start_time_ns == 0) std::this_thread::sleep_for(kPollInterval);
    RunResult result = RunResult::CreateEmpty(options_, plan_);
    RIDGEWAY_RETURN_IF_ERROR(task(TimePoint(Duration(shared_.start_time_ns)), result));
    return EncodeRunResult(result);
  }

  Duration Now() const {
    return std::chrono::steady_clock::now() - TimePoint(Duration(shared_.start_time_ns));
  }

  // Fails as soon as a process does.
  Status WaitUntil(const std::function<bool()>& is_done) {
    while (!is_done()) {
      std::this_thread::sleep_for(kPollInterval);
      RIDGEWAY_RETURN_IF_ERROR(children_.Poll().status());
      progress_.Update([this] { return FormatProgress(); });
    }
    return Status();
  }

  std::string FormatProgress() const {
    if (shared_.start_time_ns == 0) return "Connecting the clients";
    if (Now() < 0s) return fmt::format("Starting in {:.0f} s", ToSeconds(-Now()));
    if (shared_.finished_count == process_count_) return "Verifying the writes";
    uint64_t answered_count = 0;
    for (const auto& progress : shared_.progress) answered_count += progress.answered_count;
    return fmt::format("Running: {:.0f} of {:.0f} s, {} answers, {:.0f} per second",
                       ToSeconds(Now()), ToSeconds(plan_.duration()), answered_count,
                       static_cast<double>(answered_count) / ToSeconds(Now()));
  }

  const ClientConfig& config_;
  const RunOptions& options_;
  const Plan& plan_;
  SharedState& shared_;
  uint64_t process_count_;
  ChildProcesses children_;
  ProgressPrinter progress_;
};

}  // namespace

Result<TimePoint> ChooseStartTime(std::optional<double> start_time_s) {
  Duration delay = kStartDelay;
  if (start_time_s) {
    delay = FromSeconds(*start_time_s) - std::chrono::system_clock::now().time_since_epoch();
    if (delay < kPollInterval) {
      return MakeArgumentError(
          "the clients were connected {:.1f} s too late for --start-time; choose a later time, "
          "and run `ridgeway-bench load` first",
          ToSeconds(kPollInterval - delay));
    }
  }
  return std::chrono::steady_clock::now() + delay;
}

Result<RunResult> RunGenerators(const ClientConfig& config, const RunOptions& options,
                                const Plan& plan, const Placement& placement,
                                const WorkloadFactory& create_workload,
                                const std::vector<SideTask>& side_tasks) {
  const IndexRange clients = IndexRange{0, options.client_count}.GetPart(placement.generator_index,
                                                                         options.generator_count);
  const uint64_t file_limit = RaiseFileLimit();
  const uint64_t socket_count = clients.size() * GetSocketsPerClient(options);
  const uint64_t min_process_count = ChooseProcessCount(socket_count, 0, 0, file_limit);
  const double request_rate =
      EstimateRequestRate(options) / static_cast<double>(options.generator_count);
  const uint64_t process_count = std::min(
      clients.size(), placement.process_count != 0 ? placement.process_count
                                                   : ChooseProcessCount(socket_count, request_rate,
                                                                        CountCores(), file_limit));
  if (process_count < min_process_count || process_count > kMaxProcessCount) {
    return MakeArgumentError(
        "{} clients with a limit of {} open files need from {} to {} processes, not {}",
        socket_count, file_limit, min_process_count, kMaxProcessCount, process_count);
  }
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return MakeSystemError("map shared memory");
  Result<RunResult> result = Runner(config, options, plan, *new (memory) SharedState, process_count)
                                 .Run(placement, clients, create_workload, side_tasks);
  munmap(memory, sizeof(SharedState));
  return result;
}

}  // namespace ridgeway::bench
