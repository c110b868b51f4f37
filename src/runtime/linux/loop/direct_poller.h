#pragma once

#include <poll.h>
#include <sys/epoll.h>

#include <cstddef>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"

namespace ridgeway {

// Takes descriptors that await a reply out of an epoll instance, and checks them with one poll(2)
// in each iteration of a batching loop. For each datagram that enters or leaves a socket in epoll,
// the kernel takes the lock of the instance, which then moves between the cores of all senders.
// See journal/design/direct-polling.md.
class DirectPoller {
 public:
  // A descriptor that has waited this long returns to epoll for kEpollDuration. So a stalled peer
  // multiplies neither the polls nor the calls of epoll_ctl.
  static constexpr Duration kMaxWaitTime = 10ms;
  static constexpr Duration kEpollDuration = 1s;

  explicit DirectPoller(const Descriptor& epoll) : epoll_(epoll) {}

  // While this is true, the loop must not block in epoll.
  bool HasAwaitedDescriptors() const { return !waits_.empty(); }

  // `watch` is the registration of `descriptor` in epoll. Unless `is_enabled`, it stays there, or
  // returns there at the next poll.
  void AwaitInput(int descriptor, const epoll_event& watch, bool is_enabled, TimePoint now);
  void IgnoreInput(int descriptor);

  // Returns false if this object has removed `descriptor` from epoll.
  bool IsInEpoll(int descriptor) const {
    return static_cast<size_t>(descriptor) >= states_.size() || states_[descriptor].is_in_epoll;
  }

  // Call it when `descriptor` was added to epoll, or will be closed.
  void ReleaseDescriptor(int descriptor);

  // Never waits. Writes an event to `events` for each ready descriptor that fits, and returns their
  // number. Unless `is_enabled`, all awaited descriptors return to epoll.
  size_t PollDescriptors(std::span<epoll_event> events, bool is_enabled, TimePoint now);

 private:
  static constexpr uint32_t kNotAwaited = UINT32_MAX;

  struct State {
    TimePoint epoll_end_time;
    uint32_t wait_index = kNotAwaited;
    bool is_in_epoll = true;
  };

  struct Wait {
    int descriptor = 0;
    epoll_event watch{};
    TimePoint start_time;
    uint32_t poll_count = 0;
  };

  void AdaptFirstPollDelay(bool is_first_poll);
  void ReturnToEpoll(Wait& wait, TimePoint now);

  const Descriptor& epoll_;
  std::vector<State> states_;  // Indexed by descriptor.
  std::vector<Wait> waits_;
  std::vector<pollfd> polled_descriptors_;
  Duration first_poll_delay_{};
};

}  // namespace ridgeway
