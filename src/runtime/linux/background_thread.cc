#include "runtime/linux/background_thread.h"

#include <pthread.h>

#include <array>
#include <csignal>

#include "runtime/linux/linux_event_loop.h"
#include "runtime/linux/thread_scheduling.h"

namespace ridgeway {
namespace {

constexpr std::array kLaneNames = {"ridgeway-log", "ridgeway-bulk", "ridgeway-scan"};

}  // namespace

std::thread StartThread(const char* name, Task body) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread thread([name, body = std::move(body)]() mutable {
    pthread_setname_np(pthread_self(), name);
    UnpinFromCore();
    body();
  });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

BackgroundThread::BackgroundThread(LinuxEventLoop& loop, BackgroundLane lane)
    : loop_(loop),
      thread_(StartThread(kLaneNames[static_cast<size_t>(lane)], [this, lane] { RunJobs(lane); })) {
}

BackgroundThread::~BackgroundThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void BackgroundThread::Submit(Task work, Task done) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(work), std::move(done)});
  }
  condition_.notify_one();
}

void BackgroundThread::RunJobs(BackgroundLane lane) {
  if (lane != BackgroundLane::kLog) PreferThroughput();
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job.work();
    loop_.Post([job = std::move(job)]() mutable {
      if (job.done) job.done();
    });
  }
}

}  // namespace ridgeway
