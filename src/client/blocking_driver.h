#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/calls/abandonment.h"
#include "ridgeway/async_client.h"
#include "ridgeway/client.h"
#include "runtime/security/credential_file.h"

namespace ridgeway {

// Runs the operations of one AsyncClient for any number of blocking threads. One waiting thread at
// a time runs the event loop for all of them, so a single caller never switches threads.
class BlockingDriver {
 public:
  static Result<std::shared_ptr<BlockingDriver>> Open(
      const ClientConfig& config, const std::shared_ptr<CredentialFile>& credential_file,
      Client::InterruptCheck is_interrupted);

  // One thread's pending operation.
  struct Waiter {
    const absl::FunctionRef<void()>* start = nullptr;  // Null once it has run.
    bool is_done = false;
    bool is_sleeping = false;
    std::atomic<bool> is_abandoned = false;
    std::condition_variable condition;
  };

  // The callback of an operation. It may run after its thread has abandoned the operation.
  template <typename T>
  class Promise {
   public:
    void operator()(T result) const {
      state_->result.emplace(std::move(result));
      driver_->CompleteWaiter(*state_);
    }

   private:
    friend class BlockingDriver;
    struct State : Waiter {
      std::optional<T> result;
    };

    explicit Promise(BlockingDriver* driver) : driver_(driver) {}

    BlockingDriver* driver_;
    std::shared_ptr<State> state_ = std::make_shared<State>();
  };

  BlockingDriver(std::unique_ptr<ClientContext> context, std::unique_ptr<AsyncClient> client,
                 Client::InterruptCheck is_interrupted)
      : context_(std::move(context)),
        client_(std::move(client)),
        is_interrupted_(std::move(is_interrupted)) {}

  // Calls `start(AsyncClient&, Promise<T>)` with exclusive access to the client, and waits for the
  // promise. Returns nothing if the wait was interrupted.
  template <typename T, typename Start>
  std::optional<T> TryAwait(Start start) {
    const Promise<T> promise(this);
    const auto start_operation = [&] {
      const OperationScope scope({promise.state_, &promise.state_->is_abandoned});
      start(*client_, promise);
    };
    if (!Wait(start_operation, *promise.state_, /*is_interruptible=*/true)) {
      return std::nullopt;
    }
    return std::move(promise.state_->result);
  }

  // As TryAwait, for a Status or a Result.
  template <typename T, typename Start>
  T Await(Start start) {
    std::optional<T> result = TryAwait<T>(start);
    return result ? *std::move(result) : T(MakeInterruptedError());
  }

  // Runs `task` with exclusive access to the client.
  void RunExclusively(absl::FunctionRef<void(AsyncClient&)> task);

  static Status MakeInterruptedError() {
    return Status(ErrorCode::kOutcomeUnknown, std::string(kAbandonmentCause));
  }

 private:
  bool Wait(absl::FunctionRef<void()> start, Waiter& waiter, bool is_interruptible);
  void DriveLoop(std::unique_lock<std::mutex>& lock, const Waiter& waiter);
  void WakeNextDriver();
  void CompleteWaiter(Waiter& waiter);

  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<AsyncClient> client_;
  Client::InterruptCheck is_interrupted_;
  std::mutex mutex_;
  bool is_driving_ = false;  // While it is false, `mutex_` guards the loop and the client too.
  bool has_abandoned_calls_ = false;
  std::vector<Waiter*> waiters_;
};

}  // namespace ridgeway
