#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "mount/frame_pool.h"
#include "ridgeway/status.h"

// GCC 12 destroys some temporaries of a co_await expression twice (GCC bug 99576). So such an
// expression must contain no braced aggregate, and its lambdas must capture only by reference.
namespace ridgeway::mount {

// A coroutine that starts when it is awaited. Its caller continues in the same task of the loop in
// which it ends. Reference parameters must outlive it.
template <typename T>
class [[nodiscard]] Async {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming)
  struct promise_type : PooledFrame {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().caller;
      }
    };

    Async get_return_object() { return Async(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void return_value(T value) { result.emplace(std::move(value)); }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller;
    std::optional<T> result;
  };

  Async(Async&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Async() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return std::move(*handle_.promise().result); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Async(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// The return type of a coroutine that starts at once, and that nobody awaits.
struct Detached {
  // NOLINTNEXTLINE(readability-identifier-naming)
  struct promise_type : PooledFrame {
    Detached get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

// Starts `operation`, and calls `done` with its result, possibly before Spawn returns.
template <typename T, typename Callback>
Detached Spawn(Async<T> operation, Callback done) {
  T result = co_await operation;
  done(std::move(result));
}

template <typename T, typename Start>
class CallbackAwaiter {
 public:
  explicit CallbackAwaiter(Start start) : start_(std::move(start)) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> caller) {
    start_([this, caller](T result) {
      result_.emplace(std::move(result));
      caller.resume();
    });
  }
  T await_resume() { return std::move(*result_); }

 private:
  Start start_;
  std::optional<T> result_;
};

// Calls `start` with a callback, which must run exactly once, after `start` has returned. The
// result is the callback's argument.
template <typename T, typename Start>
CallbackAwaiter<T, Start> AwaitCallback(Start start) {
  return CallbackAwaiter<T, Start>(std::move(start));
}

}  // namespace ridgeway::mount

// RIDGEWAY_RETURN_IF_ERROR for a coroutine.
#define RIDGEWAY_CO_RETURN_IF_ERROR(expression)         \
  do {                                                  \
    ::ridgeway::Status checked_status = (expression);   \
    if (!checked_status.ok()) co_return checked_status; \
  } while (false)
