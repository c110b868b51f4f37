#pragma once

#include <functional>
#include <vector>

namespace ridgeway::simulation {

// Calls its listeners in the order of their subscription. They must not block or crash a machine.
template <typename... Arguments>
class Signal {
 public:
  void Subscribe(std::function<void(const Arguments&...)> listener) {
    listeners_.push_back(std::move(listener));
  }

  template <typename Listener>
  void Subscribe(Listener* listener, void (Listener::*method)(const Arguments&...)) {
    Subscribe(std::bind_front(method, listener));
  }

  void Emit(const Arguments&... arguments) const {
    for (const auto& listener : listeners_) listener(arguments...);
  }

 private:
  std::vector<std::function<void(const Arguments&...)>> listeners_;
};

}  // namespace ridgeway::simulation
