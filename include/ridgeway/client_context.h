#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "ridgeway/status.h"

namespace ridgeway {

// One event loop that serves any number of AsyncClients. The "loop thread" is the thread that is
// inside Run, or the thread that Start created; while the loop does not run, it is any one thread.
// Only Post and Stop may be called from other threads. A forked child must neither use nor destroy
// its parent's context.
class ClientContext {
 public:
  using TimerId = uint64_t;  // Never 0.
  class Impl;

  static Result<std::unique_ptr<ClientContext>> Create();

  // Stops the loop. Every AsyncClient of the context must have been destroyed.
  ~ClientContext();

  // Runs the loop on the calling thread until Stop. May be called again afterwards.
  void Run();

  // Runs the loop on a new thread until Stop.
  void Start();

  // Ends the loop after its current iteration. After Start, and unless it is called on the loop
  // thread, waits for the thread to exit.
  void Stop();

  // Runs `task` on the loop thread. Tasks from one thread run in order.
  void Post(std::function<void()> task);

  // Runs `task` on the loop thread once `delay` has passed.
  TimerId StartTimer(std::chrono::nanoseconds delay, std::function<void()> task);

  // Does nothing if the timer has already run.
  void CancelTimer(TimerId timer);

  Impl& impl() { return *impl_; }

 private:
  explicit ClientContext(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace ridgeway
