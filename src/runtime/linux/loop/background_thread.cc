#include "runtime/linux/loop/background_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <array>
#include <csignal>
#include <system_error>

#include "base/stage_trace.h"
#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/loop/thread_scheduling.h"

namespace ridgeway {
namespace {

constexpr std::array kThreadNames = {"ridgeway-log", "ridgeway-bulk", "ridgeway-scan",
                                     "ridgeway-plan"};

}  // namespace

std::thread StartThread(const char* name, Task body, bool inherits_affinity) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  try {
    return std::thread([name, inherits_affinity, body = std::move(body)]() mutable {
      pthread_setname_np(pthread_self(), name);
      if (!inherits_affinity) UnpinFromCore();
      body();
    });
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), std::string("cannot start the thread ") + name);
  }
}

// A real-time log thread preempts a loop wherever it runs, so it stays on the core of the thread
// that starts it.
BackgroundThread::BackgroundThread(LinuxEventLoop& loop, BackgroundExecutor executor)
    : loop_(loop),
      thread_(StartThread(
          kThreadNames[static_cast<size_t>(executor)], [this, executor] { RunJobs(executor); },
          executor == BackgroundExecutor::kLog && IsRealTimeThread())) {}

BackgroundThread::~BackgroundThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.NotifyAll();
  thread_.join();
  if (recovery_thread_.joinable()) recovery_thread_.join();
}

void BackgroundThread::StartRecoveryThread() {
  if (recovery_thread_.joinable()) return;
  recovery_thread_ =
      StartThread("ridgeway-recov", [this] { RunJobs(BackgroundExecutor::kRecovery); });
}

void BackgroundThread::Submit(bool is_recovery, Task work, Task done) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(work), std::move(done), is_recovery});
    recovery_job_count_ += is_recovery;
  }
  condition_.NotifyAll();
}

void BackgroundThread::RunJobs(BackgroundExecutor executor) {
  const bool is_recovery_thread = executor == BackgroundExecutor::kRecovery;
  if (executor != BackgroundExecutor::kLog) {
    PreferThroughput(is_recovery_thread ? CpuShare::kQuarter : CpuShare::kTenth);
  } else {
    PreemptEventLoops();
  }
  std::unique_lock lock(mutex_);
  while (true) {
    while (!is_stopping_ &&
           (jobs_.empty() || is_job_running_ || (recovery_job_count_ > 0) != is_recovery_thread)) {
      condition_.Wait(lock);
    }
    if (is_stopping_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    recovery_job_count_ -= job.is_recovery;
    is_job_running_ = true;
    lock.unlock();
    const TimePoint start_time = std::chrono::steady_clock::now();
    job_start_time_ = start_time;
    job.work();
    job_start_time_ = TimePoint::max();
    loop_.Post([&loop = loop_, start_time, job = std::move(job)]() mutable {
      RecordStage(Stage::kBackgroundJob, loop.Now() - start_time, loop.Now(),
                  {.name = job.work.type().name()});
      if (job.done) job.done();
    });
    lock.lock();
    is_job_running_ = false;
    if (!jobs_.empty()) condition_.NotifyAll();
  }
}

}  // namespace ridgeway
