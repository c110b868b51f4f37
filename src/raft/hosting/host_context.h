#pragma once

#include <absl/container/flat_hash_map.h>

#include "raft/host.h"
#include "raft/hosting/outbox.h"
#include "raft/hosting/rollback_detector.h"

namespace ridgeway::raft {

// What the replicas of a host share, and what they ask of it.
class HostContext {
 public:
  HostContext(EventLoop& loop, FileSystem& file_system, Transport& transport,
              Host::Handler& handler, const HostOptions& host_options,
              std::unique_ptr<SharedLog> shared_log)
      : loop(loop),
        file_system(file_system),
        handler(handler),
        node(host_options.node),
        options(host_options.raft),
        log(std::move(shared_log)),
        rollback_detector(loop, *log, node),
        outbox(transport, rollback_detector) {}
  virtual ~HostContext() = default;

  // Flushes the replica of `group`, and then the outbox, later in this loop iteration.
  virtual void ScheduleFlush(GroupId group) = 0;

  // These call HostedReplica::StartReads and SendProposals soon. See SendPacer.
  virtual void ScheduleReads(GroupId group) = 0;
  virtual void ScheduleAppends(GroupId group) = 0;
  virtual void SkipAppendDelay() = 0;

  // See Environment::CountGroupsLedWith.
  virtual size_t CountGroupsLedWith(NodeId peer) const = 0;

  virtual size_t CountReplicas() const = 0;

  // The sum of ReplicaSnapshots::GetReservedBytes.
  virtual uint64_t GetReservedStateBytes() const = 0;

  // The sum of ReplicaSnapshots::GetReplayExcessBytes.
  virtual uint64_t GetReplayExcessBytes() const = 0;

  // Stops the host for good, and tells the handler.
  virtual void Fail(const Status& error) = 0;

  EventLoop& loop;
  FileSystem& file_system;
  Host::Handler& handler;
  const NodeId node;
  const Options options;
  const std::unique_ptr<SharedLog> log;
  RollbackDetector rollback_detector;
  Outbox outbox;

  uint64_t max_state_bytes = UINT64_MAX;  // See Host::LimitStateBytes.

  bool is_stopping = false;
  bool avoids_leadership = false;
  bool has_local_fault = false;
  bool is_disk_stalled = false;
  bool is_disk_slow = false;  // A recent sync took half of Options::disk_stall_timeout.
  TimePoint suspicion_time;   // See Conditions.
  Duration round_trip{};      // See Conditions.

  absl::flat_hash_map<NodeId, Duration> link_delays;  // See Host::SetLinkDelay. None is 0.
};

}  // namespace ridgeway::raft
