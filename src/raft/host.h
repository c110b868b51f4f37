#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/feature_version.h"
#include "base/ids.h"
#include "base/memory_budget.h"
#include "raft/core/group_metadata.h"
#include "raft/group.h"
#include "raft/group_status.h"
#include "raft/incarnation.h"
#include "raft/options.h"
#include "raft/state_machine.h"
#include "raft/transport.h"
#include "ridgeway/status.h"
#include "runtime/event_loop.h"
#include "runtime/file_system.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

class FileRepairer;

struct HostOptions {
  NodeId node = kNoNode;  // The local node.
  Options raft;
  SharedLogOptions log;
};

// All Raft replicas of one node. Owns the shared log and the files "snapshot-*" of the data
// directory. All calls come from the event loop.
class Host {
 public:
  // No method is called from inside a method of Group. Each may call any method of Host and Group,
  // except where it says otherwise; none may destroy the host.
  class Handler {
   public:
    virtual ~Handler() = default;

    // Returns the state machine of a new or recovered replica, in its initial state. The handler
    // owns it, and keeps it until OnReplicaRemoved or until the host is destroyed. `group` is valid
    // for as long; its methods may be called only after this call has returned.
    virtual StateMachine& CreateStateMachine(GroupId id, Group& group) = 0;

    // False drops a message of `peer` that would create a replica of `id`. The peer repeats it.
    // Must not change the host or a group.
    virtual bool AcceptsReplicaFrom(NodeId /*peer*/, GroupId /*id*/) { return true; }

    // False drops a notice of `peer` that the local replica of `id` was removed. `history` is as in
    // Group::GetHistory. The replica keeps asking. Must not change the host or a group.
    virtual bool AcceptsRemovalFrom(NodeId /*peer*/, GroupId /*id*/,
                                    const std::vector<LogPosition>& /*history*/) {
      return true;
    }

    // False drops a message of `peer` from a later incarnation, which would delete a replica. The
    // peer repeats it. Must not change the host or a group.
    virtual bool AcceptsIncarnationFrom(NodeId /*peer*/) { return true; }

    // The replica has left its group. The handler destroys the state machine during this call.
    virtual void OnReplicaRemoved(GroupId id) = 0;

    // The result of Group::GetLeader or Group::GetMembership has changed.
    virtual void OnGroupChanged(GroupId id) = 0;

    // The host stores and sends nothing of a later version. Must not call the host or a group.
    virtual uint32_t GetFeatureVersion() const { return kFeatureVersion; }

    // A write or a sync failed, or another process has superseded this one. The process must exit
    // without serving anything further.
    virtual void OnFatalError(const Status& error) = 0;
  };

  // Opens or creates the log. Blocks. Does not call `handler` or `transport`. The references must
  // outlive the host, and `loop` and `file_system` its background work too.
  //
  // Fails with corruption, and changes nothing, if synced log data is damaged. The node must then
  // set the directory aside and join under a new id, which rebuilds its replicas from their peers.
  // A damaged snapshot is no error: the replica is rebuilt in place.
  static Result<std::unique_ptr<Host>> Open(EventLoop& loop, FileSystem& file_system,
                                            Transport& transport, Handler& handler,
                                            const HostOptions& options);

  // Calls neither the handler nor a state machine. Destroy the state machines first if their
  // destructors use their Group.
  virtual ~Host() = default;

  // Creates the replicas that are on disk, and starts the timers. Their snapshots load in the
  // background, and reads fail until then. Required once, before any other method.
  virtual void Start() = 0;

  // Creates the local replica of a new group. Every caller must pass the same `start` and `voters`,
  // which include the local node; the first of them campaigns first. Does nothing if this node
  // hosts the group or has ever hosted it. A majority of `voters` must make this call; the leader
  // creates the other replicas, as it does for every member that is added later.
  virtual void BootstrapGroup(GroupId id, const std::vector<NodeId>& voters,
                              const LogStart& start) = 0;

  // Starts `incarnation` of a group that has lost its majority; see raft/incarnation.h. The local
  // replica, which is created if there is none, becomes the only voter, and commits its whole log
  // and then `first_command`. Does nothing if it has reached `incarnation`. Fails with unavailable
  // if its snapshot is not loaded.
  //
  // Unless `first_overwritten_index` is 0, a later leader has committed other entries from there
  // on, and the replica first discards its own.
  virtual Status ReformGroup(GroupId id, uint64_t incarnation, std::string_view first_command,
                             LogIndex first_overwritten_index) = 0;

  // Accepts any bytes, of any priority.
  virtual void HandleMessage(NodeId sender, std::string_view message) = 0;

  // The connection to `peer` was reset or refused. Its followers campaign at once.
  virtual void HandlePeerDisconnected(NodeId peer) = 0;

  // For a process of `peer` whose messages this node refuses. That process passes the result to
  // CheckDiskEvidence, and so stops trusting an old disk, without superseding the other process.
  virtual std::string EncodeDiskEvidence(NodeId peer) const = 0;
  virtual void CheckDiskEvidence(NodeId witness, std::string_view evidence) = 0;

  // True if this process has superseded the boots of `evidence`, so that their process will exit.
  virtual bool HasSupersededBoots(std::string_view evidence) const = 0;

  // Returns the highest id of the peers whose boots this node has recorded, or kNoNode.
  virtual NodeId GetHighestWitnessedPeer() const = 0;

  // Asks `peer` whether the local replica is still a member; if not, OnReplicaRemoved follows. A
  // replica asks the members that it knows by itself. This is for one that has outlived them all.
  virtual void QueryMembership(GroupId id, NodeId peer) = 0;

  // Returns nullptr if this node has no replica of the group.
  virtual Group* FindGroup(GroupId id) = 0;

  // Sorted by group.
  virtual std::vector<GroupStatus> GetGroupStatuses() const = 0;

  virtual const SharedLog& GetLog() const = 0;
  virtual FileRepairer& GetFileRepairer() = 0;

  // Sends this node's `budget` to the leaders of its groups. Call it several times a second.
  virtual void PublishMemoryBudget(const MemoryBudget& budget) = 0;

  // On the leader of a group, the smallest budget of this node and the voters that are up.
  virtual MemoryBudget GetMemoryBudget(GroupId id) const = 0;

  // The size of the snapshot files that Start will load. Blocks, and requires that Start has not
  // run.
  virtual uint64_t MeasureStoredSnapshots() const = 0;

  // The size of all states, once the snapshots that are being received or loaded are installed.
  virtual uint64_t GetReservedStateBytes() const = 0;

  // Refuses each snapshot with which the states would exceed `max_bytes`, as it does for
  // Options::max_state_bytes. See GroupStatus::refused_state_bytes.
  virtual void LimitStateBytes(uint64_t max_bytes) = 0;

  // While set, this node hands over its leaderships, declines transfers, and campaigns last. It
  // still leads a group in which no other voter can.
  virtual void SetAvoidsLeadership(bool avoids) = 0;

  // While set, the timeout of this node's handovers doubles whenever a target catches up too late.
  virtual void SetHasLocalFault(bool has_fault) = 0;

  // For `duration`, each small message to `peer` travels as several datagrams. On a link that loses
  // many packets, TCP stalls for seconds.
  virtual void MarkLinkLossy(NodeId peer, Duration duration) = 0;

  // Sets the queue delay of the network link of `node`, which may be the local one. A group's
  // timeouts for leaders, quorums and reads grow with that of its voters. No answer depends on
  // them.
  virtual void SetLinkDelay(NodeId node, Duration delay) = 0;

  // For a graceful stop: hands over every leadership and never campaigns again. Runs `done`, never
  // inside this call, once this node leads no group that has another voter, or after `timeout`.
  virtual void HandOverLeadership(Duration timeout, Task done) = 0;
};

}  // namespace ridgeway::raft
