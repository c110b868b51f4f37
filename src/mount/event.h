#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "mount/coroutine.h"
#include "runtime/event_loop.h"

namespace ridgeway::mount {

// A flag that is set once, and for which any number of coroutines can wait.
class Event {
 public:
  explicit Event(EventLoop& loop) : loop_(loop) {}

  // The waiters continue in later tasks of the loop.
  void Set() {
    is_set_ = true;
    for (auto& waiter : std::exchange(waiters_, {})) loop_.Defer(std::move(waiter));
  }

  // Returns false if `timeout` passes first. The event must outlive the call.
  Async<bool> Wait(std::optional<Duration> timeout = std::nullopt) {
    if (is_set_ || (timeout && *timeout <= 0s)) co_return is_set_;
    co_return co_await AwaitCallback<bool>([&](auto done) {
      if (!timeout) return waiters_.push_back([done] { done(true); });
      const auto is_answered = std::make_shared<bool>(false);
      const auto timer = loop_.StartTimer(*timeout, [is_answered, done] {
        *is_answered = true;
        done(false);
      });
      waiters_.push_back([&loop = loop_, is_answered, timer, done] {
        if (*is_answered) return;
        loop.CancelTimer(timer);
        done(true);
      });
    });
  }

 private:
  EventLoop& loop_;
  bool is_set_ = false;
  std::vector<std::function<void()>> waiters_;
};

}  // namespace ridgeway::mount
