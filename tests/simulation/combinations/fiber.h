#pragma once

#include <ucontext.h>

#include <cstddef>
#include <functional>

namespace ridgeway::simulation {

// A function with its own stack, so that blocking code can wait inside a single-threaded simulator.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Runs the body until it suspends or returns. Call it from outside any fiber.
  void Resume();

  // Call it from the body.
  void Suspend();

  bool is_finished() const { return is_finished_; }

 private:
  static void RunBody();

  std::function<void()> body_;
  void* const stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
  bool is_finished_ = false;
};

}  // namespace ridgeway::simulation
