#include "simulation/environment/simulated_loop.h"

#include "simulation/environment/thread_model.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kWallTimeAtStart = 1'800'000'000s;
constexpr Duration kIterationDuration = 20us;
constexpr Duration kSliceOverhead = 1us;
constexpr Duration kJobStepCpuTime = 10us;
constexpr Duration kStallPollInterval = 10ms;
constexpr Duration kMaxScanLatency = 1ms;

// Enough to reach past the last step of an atomic file replacement.
constexpr uint64_t kMaxMutationsBeforeCrash = 6;

bool UsesDisk(BackgroundExecutor executor) {
  return executor == BackgroundExecutor::kLog || executor == BackgroundExecutor::kBulk;
}

}  // namespace

SimulatedLoop::SimulatedLoop(Scheduler& scheduler, Disk& disk, const Duration& wall_clock_offset)
    : scheduler_(scheduler), disk_(disk), wall_clock_offset_(wall_clock_offset) {}

SimulatedLoop::~SimulatedLoop() = default;

Duration SimulatedLoop::GetBusyTime() const {
  return threads_ ? std::max(total_cpu_time_, threads_->io_thread_time()) : total_cpu_time_;
}

Duration SimulatedLoop::GetBatchingInterval() const {
  if (threads_) return threads_->GetBatchingInterval();
  return batching_interval_.value_or(
      (Now().time_since_epoch() + batching_phase_) / 500ms % 2 == 0 ? 0us : 100us);
}

void SimulatedLoop::ModelThreads(size_t thread_count) {
  threads_ = std::make_unique<ThreadModel>(thread_count);
}

void SimulatedLoop::CountArrival(uint64_t sender) {
  if (threads_) threads_->CountArrival(sender);
}

// The running job pays for the I/O thread's time as for its own.
Duration SimulatedLoop::ChargeDatagramTime(Duration cpu_time) {
  const auto offload =
      threads_ ? threads_->OffloadDatagram(Now(), cpu_time) : ThreadModel::Offload();
  ChargeCpuTime(cpu_time - offload.cpu_time);
  slice_cpu_time_ += offload.cpu_time;
  return offload.delay;
}

int64_t SimulatedLoop::GetWallTimeNs() const {
  return (kWallTimeAtStart + Now().time_since_epoch() + wall_clock_offset_).count();
}

EventLoop::TimerId SimulatedLoop::StartTimer(Duration delay, Task task) {
  const TimerId timer = scheduler_.Schedule(delay, std::move(task), &events_);
  if (is_stopped_) scheduler_.Cancel(timer);
  return timer;
}

void SimulatedLoop::Defer(Task task) {
  if (is_stopped_) return;
  deferred_tasks_.push_back(std::move(task));
  // The events that are already due at this instant form the rest of the iteration.
  if (!std::exchange(is_deferral_scheduled_, true)) {
    StartTimer(Duration::zero(), [this] { RunDeferredTasks(); });
  }
}

void SimulatedLoop::Yield(Task task) { StartTimer(kIterationDuration, std::move(task)); }

void SimulatedLoop::RunInBackground(BackgroundExecutor executor, Task work, Task done) {
  if (is_stopped_) return;
  executor = GetOrderingExecutor(executor);
  GetJobs(executor).push_back({std::move(work), std::move(done)});
  if (GetJobs(executor).size() == 1) StartJob(executor);
}

void SimulatedLoop::InterruptDiskWork() {
  if (disk_.HasCrashPoint()) return;
  Random& random = scheduler_.GetRandom();
  disk_.SetCrashPoint(
      random.GenerateBelow(random.GenerateBetween(2, kMaxMutationsBeforeCrash + 1)));
  std::array executors = {BackgroundExecutor::kLog, BackgroundExecutor::kBulk};
  if (random.GenerateBool(0.5)) std::swap(executors[0], executors[1]);
  for (const BackgroundExecutor executor : executors) {
    if (!GetJobs(executor).empty()) GetJobs(executor).front().work();
  }
}

void SimulatedLoop::Stop() {
  is_stopped_ = true;
  scheduler_.CancelGroup(&events_);
  deferred_tasks_.clear();
  for (auto& jobs : jobs_) jobs.clear();
}

void SimulatedLoop::RunDeferredTasks() {
  while (!deferred_tasks_.empty()) {
    Task task = std::move(deferred_tasks_.front());
    deferred_tasks_.pop_front();
    task();
  }
  is_deferral_scheduled_ = false;
}

bool SimulatedLoop::HasSliceTimeLeft() {
  ChargeCpuTime(kJobStepCpuTime);
  return slice_cpu_time_ < kSliceLength;
}

void SimulatedLoop::ScheduleSlice(bool was_idle) {
  if (std::exchange(is_slice_scheduled_, true)) return;
  const TimePoint start_time =
      was_idle && threads_ ? std::max(busy_until_, threads_->GetNextPollTime()) : busy_until_;
  StartTimer(std::max(start_time - Now(), 0ns), [this] { RunSlice(); });
}

void SimulatedLoop::RunSlice() {
  if (threads_) threads_->OnSliceStarted(Now());
  RunDeferredTasks();
  if (job_scheduler_.HasReadyJobs() && !is_stopped_) {
    slice_cpu_time_ = 0ns;
    ChargeCpuTime(kSliceOverhead);
    job_scheduler_.RunSlice([this](WorkClass /*work_class*/, GroupId /*group*/) {
      RunDeferredTasks();
      return slice_cpu_time_;
    });
  }
  is_slice_scheduled_ = false;
  if (job_scheduler_.HasReadyJobs()) ScheduleSlice(/*was_idle=*/false);
}

void SimulatedLoop::StartJob(BackgroundExecutor executor) {
  const DiskConditions& conditions = disk_.GetConditions();
  Random& random = scheduler_.GetRandom();
  const Duration latency =
      !UsesDisk(executor) ? random.GenerateDuration(kIterationDuration, kMaxScanLatency)
                          : random.GenerateDuration(conditions.min_latency, conditions.max_latency);
  StartTimer(latency, [this, executor] { FinishJob(executor); });
}

void SimulatedLoop::FinishJob(BackgroundExecutor executor) {
  if (UsesDisk(executor) && disk_.GetConditions().is_stalled) {
    StartTimer(kStallPollInterval, [this, executor] { FinishJob(executor); });
    return;
  }
  BackgroundJob job = std::move(GetJobs(executor).front());
  GetJobs(executor).pop_front();
  if (!GetJobs(executor).empty()) StartJob(executor);
  job.work();
  if (job.done) job.done();
}

}  // namespace ridgeway::simulation
