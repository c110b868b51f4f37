#pragma once

#include <atomic>
#include <memory>
#include <string_view>
#include <utility>

namespace ridgeway {

// Becomes true when the caller of an operation no longer waits for it. All calls and control
// requests of the operation share the flag. It is null if the operation cannot be abandoned.
using AbandonmentFlag = std::shared_ptr<const std::atomic<bool>>;

inline constexpr std::string_view kAbandonmentCause = "the call was interrupted";

inline bool IsAbandoned(const AbandonmentFlag& flag) { return flag != nullptr && flag->load(); }

// While the scope exists, whatever this thread starts belongs to the operation that has `flag`.
// Each callback of a client runs in the scope of its operation, so later steps inherit the flag.
class OperationScope {
 public:
  explicit OperationScope(AbandonmentFlag flag)
      : flag_(std::move(flag)), outer_scope_(std::exchange(current_scope, this)) {}
  OperationScope(const OperationScope&) = delete;
  OperationScope& operator=(const OperationScope&) = delete;
  ~OperationScope() { current_scope = outer_scope_; }

  static AbandonmentFlag GetFlag() {
    return current_scope == nullptr ? nullptr : current_scope->flag_;
  }

 private:
  static inline thread_local const OperationScope* current_scope = nullptr;

  const AbandonmentFlag flag_;
  const OperationScope* const outer_scope_;
};

}  // namespace ridgeway
