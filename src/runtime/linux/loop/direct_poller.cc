#include "runtime/linux/loop/direct_poller.h"

#include <algorithm>

namespace ridgeway {
namespace {

// The delay of the first poll settles where it finds one reply in this many.
constexpr int kRepliesPerEarlyReply = 3;
constexpr Duration kDelayStep = 250ns;

static_assert(POLLIN == EPOLLIN && POLLERR == EPOLLERR && POLLHUP == EPOLLHUP);

}  // namespace

void DirectPoller::AwaitInput(int descriptor, const epoll_event& watch, bool is_enabled,
                              TimePoint now) {
  if (static_cast<size_t>(descriptor) >= states_.size()) {
    if (!is_enabled) return;
    states_.resize(descriptor + 1);
  }
  State& state = states_[descriptor];
  if (state.is_in_epoll) {
    if (!is_enabled || now < state.epoll_end_time) return;
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
    state.is_in_epoll = false;
  }
  if (state.wait_index != kNotAwaited) return;
  state.wait_index = waits_.size();
  waits_.push_back({descriptor, watch, now});
}

void DirectPoller::IgnoreInput(int descriptor) {
  if (static_cast<size_t>(descriptor) >= states_.size()) return;
  const uint32_t index = states_[descriptor].wait_index;
  if (index == kNotAwaited) return;
  waits_[index] = waits_.back();
  states_[waits_[index].descriptor].wait_index = index;
  states_[descriptor].wait_index = kNotAwaited;
  waits_.pop_back();
}

void DirectPoller::ReleaseDescriptor(int descriptor) {
  if (IsInEpoll(descriptor)) return;
  IgnoreInput(descriptor);
  states_[descriptor].is_in_epoll = true;
}

size_t DirectPoller::PollDescriptors(std::span<epoll_event> events, bool is_enabled,
                                     TimePoint now) {
  polled_descriptors_.clear();
  for (const Wait& wait : waits_) {
    if (is_enabled && now < wait.start_time + first_poll_delay_) continue;
    polled_descriptors_.push_back({.fd = wait.descriptor, .events = POLLIN});
  }
  if (polled_descriptors_.empty()) return 0;
  poll(polled_descriptors_.data(), polled_descriptors_.size(), 0);  // A failure sets no `revents`.

  size_t event_count = 0;
  for (const pollfd& polled : polled_descriptors_) {
    Wait& wait = waits_[states_[polled.fd].wait_index];
    ++wait.poll_count;
    if (polled.revents != 0 && event_count < events.size()) {
      events[event_count++] = {.events = static_cast<uint32_t>(polled.revents),
                               .data = wait.watch.data};
      AdaptFirstPollDelay(wait.poll_count == 1);
    } else if (polled.revents == 0 && (!is_enabled || now >= wait.start_time + kMaxWaitTime)) {
      ReturnToEpoll(wait, now);
    }
  }
  return event_count;
}

// A poll before the fastest replies is wasted. The delay affects neither the median nor the tail.
void DirectPoller::AdaptFirstPollDelay(bool is_first_poll) {
  const Duration change = is_first_poll ? -(kRepliesPerEarlyReply - 1) * kDelayStep : kDelayStep;
  first_poll_delay_ = std::clamp(first_poll_delay_ + change, 0ns, kMaxWaitTime / 10);
}

// At the kernel's limit of watches, the descriptor stays here, and the next poll tries again.
void DirectPoller::ReturnToEpoll(Wait& wait, TimePoint now) {
  const int descriptor = wait.descriptor;
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &wait.watch) != 0) return;
  ReleaseDescriptor(descriptor);
  states_[descriptor].epoll_end_time = now + kEpollDuration;
}

}  // namespace ridgeway
