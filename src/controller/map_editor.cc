#include "controller/map_editor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "controller/controller_state.h"
#include "controller/events.h"
#include "controller/map_lineage.h"

namespace ridgeway {
namespace {

// Each node applies a batch in one task.
constexpr size_t kMaxBatchBytes = 64 << 10;
// No correct node sends a larger change or event. With this limit a batch always fits the log.
constexpr size_t kMaxEditBytes = 4 << 20;
static_assert(2 * (kMaxBatchBytes + kMaxEditBytes) <= raft::kMaxCommandBytes);

// Every node receives every delta, so a larger cluster waits longer between two of them.
constexpr Duration kFlushIntervalPerNode = 200us;
constexpr Duration kMaxFlushInterval = 200ms;

}  // namespace

void MapEditor::PutNode(pb::NodeRecord node) {
  *AddChange().mutable_node() = std::move(node);
  ApplyLastChange();
}

void MapEditor::EraseNode(NodeId node) {
  AddChange().set_erased_node(node);
  ApplyLastChange();
}

void MapEditor::PutGroup(pb::GroupRecord group) {
  *AddChange().mutable_group() = std::move(group);
  ApplyLastChange();
}

void MapEditor::PutRoutes(pb::RouteDelta routes) {
  *AddChange().mutable_routes() = std::move(routes);
  ApplyLastChange();
}

void MapEditor::PutSettings(pb::ClusterSettings settings) {
  // A flush may have extended the lineage since the caller read the settings.
  *settings.mutable_lineage() = map_.settings().lineage();
  *AddChange().mutable_settings() = std::move(settings);
  ApplyLastChange();
}

void MapEditor::RecordEvent(std::string kind, std::string description, std::string reason) {
  pb::Event event;
  event.set_wall_time_us(loop_.GetWallTimeNs() / 1000);
  event.set_kind(std::move(kind));
  event.set_description(std::move(description));
  event.set_reason(std::move(reason));
  event.set_credential(credential_);
  LogEvent(event);
  RecordEvent(std::move(event));
}

void MapEditor::RecordEvent(pb::Event event) {
  EscapeInvalidText(event);
  if (!AdmitEdit(event.ByteSizeLong())) return;
  *batch_.add_events() = std::move(event);
  ScheduleFlush();
}

void MapEditor::RecordCommand(const pb::ChangeRecord& record) {
  batch_bytes_ += record.ByteSizeLong();
  *batch_.mutable_commands()->add_records() = record;
  batch_.mutable_delta();  // The new version puts later action stamps above the record.
  ScheduleFlush();
}

pb::ChangeStamp MapEditor::CreateActionStamp() const {
  pb::ChangeStamp stamp;
  stamp.set_sequence(GetMinCommandSequence(committed_version_));
  return stamp;
}

void MapEditor::EditAtomically(absl::FunctionRef<void()> edit) {
  is_editing_atomically_ = true;
  edit();
  is_editing_atomically_ = false;
  ScheduleFlush();
}

void MapEditor::WaitForCommit(Task done) {
  batch_waiters_.push_back(std::move(done));
  ScheduleFlush();
}

void MapEditor::OnCommandApplied(uint64_t map_version) {
  committed_version_ = map_version;
  RIDGEWAY_CHECK(!proposed_waiters_.empty());
  std::vector<Task> waiters = std::move(proposed_waiters_.front());
  proposed_waiters_.pop_front();
  for (Task& waiter : waiters) waiter();
}

pb::MapChange& MapEditor::AddChange() { return *batch_.mutable_delta()->add_changes(); }

void MapEditor::ApplyLastChange() {
  const pb::MapChange& change = *batch_.delta().changes().rbegin();
  if (!AdmitEdit(change.ByteSizeLong())) {
    return batch_.mutable_delta()->mutable_changes()->RemoveLast();
  }
  map_.ApplyChange(change);
  ScheduleFlush();
}

bool MapEditor::AdmitEdit(size_t edit_bytes) {
  if (edit_bytes > kMaxEditBytes) {
    spdlog::error("event=map_edit_too_large bytes={} limit_bytes={}", edit_bytes, kMaxEditBytes);
    return false;
  }
  batch_bytes_ += edit_bytes;
  return true;
}

void MapEditor::ScheduleFlush() {
  if (batch_bytes_ >= kMaxBatchBytes && !is_editing_atomically_) {
    Flush();
  } else if (!flush_timer_.IsRunning()) {
    const Duration interval =
        std::min<Duration>(kFlushIntervalPerNode * map_.nodes().size(), kMaxFlushInterval);
    flush_timer_.Start(std::max(last_flush_ + interval - loop_.Now(), Duration(0)),
                       [this] { Flush(); });
  }
}

void MapEditor::ExtendLineage() {
  if (map_.GetFeatureVersion() < kLineageFeatureVersion ||
      GetMapTerm(map_, proposed_version_) == group_.GetTerm()) {
    return;
  }
  pb::MapTerm term;
  term.set_term(group_.GetTerm());
  term.set_first_version(proposed_version_);
  pb::MapChange& change = AddChange();
  AppendToLineage(term, *change.mutable_settings() = map_.settings());
  map_.ApplyChange(change);
}

void MapEditor::Flush() {
  flush_timer_.Cancel();
  last_flush_ = loop_.Now();
  // A report of a later release may have optional fields, which would end the replicas in the log.
  batch_.DiscardUnknownFields();
  batch_.set_format_version(kControllerFormatVersion);
  if (batch_.has_delta()) {
    batch_.mutable_delta()->set_version(++proposed_version_);
    ExtendLineage();
  }
  // A refusal means that the term is over, and this editor with it.
  if (group_.Propose(batch_.SerializeAsString(), raft::ProposalPriority::kPrompt).ok()) {
    proposed_waiters_.push_back(std::move(batch_waiters_));
  }
  batch_waiters_.clear();
  batch_.Clear();
  batch_bytes_ = 0;
}

}  // namespace ridgeway
