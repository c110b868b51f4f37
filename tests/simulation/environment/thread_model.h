#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "runtime/linux/loop/batch_pacer.h"
#include "runtime/offload_policy.h"

namespace ridgeway::simulation {

// The batching sleep and the I/O thread of a node, as the production policies drive them.
class ThreadModel {
 public:
  // The part of a datagram's CPU time that the I/O thread has taken, and when it completes that.
  struct Offload {
    Duration cpu_time{};
    Duration delay{};
  };

  explicit ThreadModel(size_t thread_count);

  Duration GetBatchingInterval() const { return pacer_.GetActiveInterval(); }
  Duration io_thread_time() const { return io_thread_time_; }

  void CountArrival(uint64_t sender) { pacer_.CountArrival(sender); }

  // The time at which an idle loop next looks for work.
  TimePoint GetNextPollTime() const { return pacer_.GetNextPollTime(); }
  void OnSliceStarted(TimePoint now);

  // `cpu_time` is the whole cost of receiving or sending one client datagram.
  Offload OffloadDatagram(TimePoint now, Duration cpu_time);

 private:
  void UpdateActivity(TimePoint now);

  const bool has_io_thread_;
  BatchPacer pacer_;
  OffloadPolicy policy_;
  bool is_io_thread_active_ = false;
  TimePoint next_stop_check_time_;
  TimePoint io_busy_until_;
  Duration io_thread_time_{};
};

}  // namespace ridgeway::simulation
