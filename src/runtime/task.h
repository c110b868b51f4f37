#pragma once

#include <absl/functional/any_invocable.h>

#include <concepts>
#include <cstddef>
#include <typeinfo>
#include <utility>

namespace ridgeway {

// A move-only callback that knows its type. The type of a lambda names the function that created
// it, so the event loop can log which task ran for too long.
class Task {
 public:
  Task() = default;
  Task(std::nullptr_t) {}
  template <std::invocable Callback>
  requires(!std::same_as<Callback, Task>)
      Task(Callback callback, const std::type_info& type = typeid(Callback))
      : callback_(std::move(callback)), type_(&type) {}

  void operator()() { callback_(); }
  explicit operator bool() const { return callback_ != nullptr; }
  const std::type_info& type() const { return *type_; }

 private:
  absl::AnyInvocable<void()> callback_;
  const std::type_info* type_ = &typeid(void);
};

}  // namespace ridgeway
