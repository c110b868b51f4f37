#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <vector>

#include "controller/cluster_map.h"
#include "protocol/controller.pb.h"
#include "raft/group.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// How the controller's leader changes the cluster map. An edit shows in map() at once, so the next
// decision builds on it, and is proposed with the other edits of a short interval as one delta. The
// editor lives for one term, and its uncommitted edits and callbacks end with it.
class MapEditor {
 public:
  MapEditor(EventLoop& loop, raft::Group& group, ClusterMap committed_map)
      : loop_(loop), group_(group), map_(std::move(committed_map)), flush_timer_(loop) {}

  const ClusterMap& map() const { return map_; }
  uint64_t GetTerm() const { return group_.GetTerm(); }

  void PutNode(pb::NodeRecord node);
  void EraseNode(NodeId node);
  void PutGroup(pb::GroupRecord group);
  void PutRoutes(pb::RouteDelta routes);
  void PutSettings(pb::ClusterSettings settings);

  // Appends to the event log and to the process's log. See pb::Event.
  void RecordEvent(std::string kind, std::string description, std::string reason);
  // For an event that a node has logged already.
  void RecordEvent(pb::Event event);

  // The first form of RecordEvent attributes its events to this credential, until the next call.
  void SetCredential(std::string name) { credential_ = std::move(name); }

  void RecordCommand(const pb::ChangeRecord& record);

  // Returns a stamp for an action of the controller, which each later command supersedes.
  pb::ChangeStamp CreateActionStamp() const;

  // The edits that `edit` makes commit together.
  void EditAtomically(absl::FunctionRef<void()> edit);

  // Runs `done` once every edit so far, and a command proposed after this call, have committed.
  void WaitForCommit(Task done);

  // Called after each command that is applied in this term.
  void OnCommandApplied(uint64_t map_version);

 private:
  pb::MapChange& AddChange();
  void ApplyLastChange();
  bool AdmitEdit(size_t edit_bytes);
  void ScheduleFlush();
  void ExtendLineage();
  void Flush();

  EventLoop& loop_;
  std::string credential_;
  raft::Group& group_;
  ClusterMap map_;
  uint64_t proposed_version_ = map_.version();
  uint64_t committed_version_ = map_.version();
  bool is_editing_atomically_ = false;
  pb::ControllerCommand batch_;
  size_t batch_bytes_ = 0;
  std::vector<Task> batch_waiters_;
  std::deque<std::vector<Task>> proposed_waiters_;  // One element for each unapplied command.
  TimePoint last_flush_;
  Timer flush_timer_;
};

}  // namespace ridgeway
