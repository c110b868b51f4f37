#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory_budget.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// The work that waits for space in a leader's log. Each directory has its own queue, a flow, and
// the flows share the log by deficit round robin, so a hot directory delays only itself.
//
// A flow may hold a burst for kBurstInterval. If it has not been empty for longer, it is a standing
// queue, and refuses what has waited for kTargetDelay. This is the form of CoDel for requests.
// It has no timer: work is refused when its flow gets more work, or its turn.
class WriteQueue {
 public:
  // Runs exactly once, unless the queue is destroyed first. It may call any method of the queue.
  using Callback = absl::AnyInvocable<void(bool is_admitted)>;
  using SpacePredicate = absl::AnyInvocable<bool() const>;

  static constexpr Duration kBurstInterval = 300ms;
  static constexpr Duration kTargetDelay = 100ms;
  static constexpr size_t kMaxBytes = kMaxRequestQueueBytes;

  WriteQueue(EventLoop& loop, GroupId group, SpacePredicate has_log_space,
             size_t max_bytes = kMaxBytes);

  // Returns true if work for `directory` need not wait.
  bool CanBypass(std::string_view directory) const {
    return ready_flows_.empty() && !IsFrozen(directory) && has_log_space_();
  }

  // Queues work that holds `bytes` of memory. It is not admitted after `deadline`, and is refused
  // inside this call if its flow is full.
  void Push(std::string_view directory, size_t bytes, TimePoint now, TimePoint deadline,
            Callback done);

  // Must be called when `has_log_space` may have become true.
  void OnLogSpace() {
    if (!ready_flows_.empty()) job_.Wake();
  }

  // Admits nothing for `directory` until Resume.
  void Freeze(std::string_view directory);
  void Resume(std::string_view directory);
  bool IsFrozen(std::string_view directory) const;

  // How long the oldest work of `directory` has waited. 0 while it is frozen.
  Duration GetDelay(std::string_view directory, TimePoint now) const;

 private:
  struct Item {
    size_t bytes = 0;
    TimePoint queued_at;
    TimePoint deadline;
    Callback done;
  };

  struct Flow {
    bool HasOverdueItem(TimePoint now) const;

    std::string_view directory;  // Its key in `flows_`.
    std::list<Item> items;       // Most flows have one, for which a deque allocates far more.
    size_t bytes = 0;
    int64_t deficit_bytes = 0;
    TimePoint burst_start;
    bool is_frozen = false;
    bool is_ready = false;  // It is in `ready_flows_`.
  };

  const Flow* FindFlow(std::string_view directory) const;
  Flow& GetFlow(std::string_view directory);
  void MarkReady(Flow& flow);
  void PopItem(Flow& flow, bool is_admitted);
  bool RunSlice();

  EventLoop& loop_;
  SpacePredicate has_log_space_;
  const size_t max_bytes_;
  absl::node_hash_map<std::string, Flow> flows_;  // Only RunSlice erases.
  size_t frozen_flow_count_ = 0;
  std::deque<Flow*> ready_flows_;
  Flow* overdue_flow_ = nullptr;  // The last one that got work while it had overdue work.
  size_t bytes_ = 0;
  Job job_;
};

}  // namespace ridgeway
