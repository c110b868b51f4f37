#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "runtime/backlog_meter.h"
#include "runtime/task.h"

namespace ridgeway {

enum class WorkClass : uint8_t {
  kEvent,       // Peer messages, timers and completions. Only Raft's batched sends have a Job.
  kReceive,     // Authenticating and queueing reads and control requests.
  kWrite,       // Authenticating and proposing writes.
  kLookup,      // Answering confirmed lookups.
  kScan,        // Answering confirmed listings and walks.
  kApply,       // Applying committed log entries, and answering their writes.
  kOverdue,     // Answering reads and proposing writes that have kRequestIdOverdueFlag.
  kBackground,  // Work that no request waits for.
};
inline constexpr std::array<std::string_view, 8> kWorkClassNames = {
    "event", "receive", "write", "lookup", "scan", "apply", "overdue", "background"};

// The target length of a time slice. The event loop polls the network after this much work.
inline constexpr Duration kSliceLength = 50us;

class JobScheduler;

// The work of one class for one group, which runs in time slices. A job may be destroyed at any
// time, except inside its own `run_slice`.
class Job {
 public:
  // Does about kSliceLength of work, and returns true if more remains.
  using SliceCallback = absl::AnyInvocable<bool()>;

  Job(JobScheduler& scheduler, WorkClass work_class, GroupId group, SliceCallback run_slice)
      : scheduler_(scheduler),
        work_class_(work_class),
        group_(group),
        run_slice_(std::move(run_slice)) {}
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  // Makes the scheduler run at least one more slice. Never runs it inside this call.
  void Wake();

 private:
  friend class JobScheduler;

  JobScheduler& scheduler_;
  const WorkClass work_class_;
  const GroupId group_;
  bool is_ready_ = false;
  uint64_t preceded_send_number_ = 0;  // See JobScheduler::FindJobBeforeSend.
  Duration virtual_time_{};            // The job's CPU time, times the cost factor of its class.
  SliceCallback run_slice_;
};

// Shares the CPU time of an event loop among its jobs, by start-time fair queueing: the ready job
// with the least virtual time runs next. A job that was idle has no credit, but goes before the
// jobs that are busy. So an overloaded shard delays another shard's request by one slice at each
// step. The job of WorkClass::kEvent starts the rounds that confirm reads, so it follows one slice
// of each job that receives reads and is within its share.
class JobScheduler {
 public:
  // Completes the slice of a job with that class and group, and returns its CPU time.
  using FinishCallback = absl::FunctionRef<Duration(WorkClass, GroupId)>;

  // `on_ready`, if set, is called when a job becomes the only ready one.
  explicit JobScheduler(Task on_ready = nullptr) : on_ready_(std::move(on_ready)) {}

  bool HasReadyJobs() const { return !ready_jobs_.empty(); }

  // Returns for how long to run slices before the next poll, after events that took `event_time`.
  // More events then collect, and cost less for each. But peers wait for the poll, so the result
  // is a small part of their round trip, or else as long as they may wait for an idle loop: its
  // `batching_interval`, or kSliceLength.
  Duration GetRunTime(Duration event_time, Duration batching_interval) const;
  void SetRoundTrip(Duration round_trip) { round_trip_ = round_trip; }

  BacklogMeter& backlog() { return backlog_; }

  // Requires HasReadyJobs.
  void RunSlice(FinishCallback finish);

 private:
  friend class Job;

  std::vector<Job*>::iterator FindJobBeforeSend();

  Task on_ready_;
  BacklogMeter backlog_;
  std::vector<Job*> ready_jobs_;  // In the order in which they became ready.
  Job* running_job_ = nullptr;
  uint64_t next_send_number_ = 1;  // Counts the slices of WorkClass::kEvent.
  Duration round_trip_{};
  Duration virtual_time_{};      // At the start of the last slice.
  Duration max_virtual_time_{};  // Of any job.
};

}  // namespace ridgeway
