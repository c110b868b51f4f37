#include "client/blocking_driver.h"

#include "base/errors.h"
#include "client/client_core.h"
#include "client/context_impl.h"

namespace ridgeway {
namespace {

constexpr Duration kInterruptCheckInterval = 50ms;

}  // namespace

Result<std::shared_ptr<BlockingDriver>> BlockingDriver::Open(
    const ClientConfig& config, const std::shared_ptr<CredentialFile>& credential_file,
    Client::InterruptCheck is_interrupted) {
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  RIDGEWAY_ASSIGN_OR_RETURN(client,
                            context->impl().OpenClient(config, credential_file, is_interrupted));
  return std::make_shared<BlockingDriver>(std::move(context), std::move(client),
                                          std::move(is_interrupted));
}

void BlockingDriver::RunExclusively(absl::FunctionRef<void(AsyncClient&)> task) {
  Waiter waiter;
  Wait(
      [&] {
        task(*client_);
        waiter.is_done = true;  // A start runs with `mutex_` held.
        waiter.condition.notify_one();
      },
      waiter, /*is_interruptible=*/false);
}

bool BlockingDriver::Wait(absl::FunctionRef<void()> start, Waiter& waiter, bool is_interruptible) {
  std::unique_lock lock(mutex_);
  waiter.start = &start;
  waiters_.push_back(&waiter);
  if (is_driving_) context_->impl().Post([] {});  // Ends the driver's sleep.

  std::exception_ptr check_failure;
  auto check_at = std::chrono::steady_clock::now() + kInterruptCheckInterval;
  while (!waiter.is_done && !waiter.is_abandoned) {
    if (is_driving_) {
      waiter.is_sleeping = true;
      waiter.condition.wait_for(lock, kInterruptCheckInterval);
      waiter.is_sleeping = false;
    } else {
      DriveLoop(lock, waiter);
    }
    if (waiter.is_done || !is_interruptible || !is_interrupted_ ||
        std::chrono::steady_clock::now() < check_at) {
      continue;
    }
    // The check may block, and may call this client from a signal handler.
    WakeNextDriver();
    lock.unlock();
    bool is_interrupted = true;
    try {
      is_interrupted = is_interrupted_();
    } catch (const std::exception&) {
      check_failure = std::current_exception();
    }
    lock.lock();
    waiter.is_abandoned = is_interrupted;
    check_at = std::chrono::steady_clock::now() + kInterruptCheckInterval;
  }
  std::erase(waiters_, &waiter);
  if (waiter.is_abandoned) {
    has_abandoned_calls_ = true;
    if (is_driving_) context_->impl().Post([] {});
  }
  WakeNextDriver();
  if (check_failure) std::rethrow_exception(check_failure);
  return !waiter.is_abandoned;
}

// Starts run with the mutex held, because they refer to the stacks of threads that could otherwise
// abandon them. No callback runs inside a start, so CompleteWaiter cannot deadlock.
void BlockingDriver::DriveLoop(std::unique_lock<std::mutex>& lock, const Waiter& waiter) {
  for (Waiter* other : waiters_) {
    if (other->start != nullptr) (*std::exchange(other->start, nullptr))();
  }
  if (waiter.is_done) return;
  is_driving_ = true;
  const bool has_abandoned_calls = std::exchange(has_abandoned_calls_, false);
  lock.unlock();
  if (has_abandoned_calls) client_->core().dispatcher().FailAbandonedCalls();
  context_->impl().RunOnce(kInterruptCheckInterval);
  lock.lock();
  is_driving_ = false;
}

void BlockingDriver::WakeNextDriver() {
  if (is_driving_) return;
  const auto next = std::ranges::find_if(
      waiters_, [](const Waiter* waiter) { return waiter->is_sleeping && !waiter->is_done; });
  if (next != waiters_.end()) (*next)->condition.notify_one();
}

void BlockingDriver::CompleteWaiter(Waiter& waiter) {
  {
    const std::lock_guard lock(mutex_);
    waiter.is_done = true;
  }
  waiter.condition.notify_one();
}

}  // namespace ridgeway
