#include "controller/command_sequencer.h"

#include <algorithm>

#include "protocol/change_history.h"

namespace ridgeway {

Status CommandSequencer::HandleRequest(const pb::ControlRequest& request,
                                       pb::ControllerReply& reply,
                                       absl::FunctionRef<Status()> execute) {
  const ChangeKind kind = GetChangeKind(request);
  if (kind == ChangeKind::kNone || request.stamp().id() == 0) return execute();
  pb::ChangeStamp stamp = CompleteStamp(request);
  const uint64_t min_sequence = GetMinCommandSequence(state_.map().version());
  if (stamp.sequence() == 0) {
    // Only committed records count: the next leader may issue the sequences of the others again.
    stamp.set_sequence(std::max(GetNextSequence(state_.commands()), min_sequence));
    *reply.mutable_control()->mutable_stamp() = stamp;
    return {};
  }

  const pb::ChangeRecord* const record = FindRecord(history_, stamp.id());
  if (record != nullptr && record->is_complete()) {
    return kind == ChangeKind::kRestriction && record->error() == 0 ? execute()
                                                                    : GetResult(*record);
  }
  if (record != nullptr) {
    stamp.set_sequence(record->sequence() + 1);
    if (IsSuperseded(history_, stamp))
      return Status(ErrorCode::kOutcomeUnknown, kSupersededMessage);
    *reply.mutable_step_stamp() = stamp;
    return {};
  }
  if (IsForgotten(history_, stamp)) return Status(ErrorCode::kOutcomeUnknown, kForgottenMessage);
  if (IsSuperseded(history_, stamp)) {
    reply.mutable_control()->mutable_stamp()->set_id(stamp.id());
    return {};
  }

  const uint64_t sequence = std::max(GetNextSequence(history_), min_sequence);
  if (kind == ChangeKind::kShardSteps) {
    RecordCommand(MakeRecord(stamp, sequence, std::nullopt));
    stamp.set_sequence(sequence + 1);
    *reply.mutable_step_stamp() = stamp;
    return {};
  }
  Status status;
  editor_.EditAtomically([&] {
    status = execute();
    // The client repeats a request that fails with unavailable.
    if (status.code() != ErrorCode::kUnavailable)
      RecordCommand(MakeRecord(stamp, sequence, status));
  });
  return status;
}

void CommandSequencer::CompleteCommand(const pb::ChangeRecord& record) {
  const pb::ChangeRecord* const start = FindRecord(history_, record.id());
  if (start != nullptr && !start->is_complete()) RecordCommand(record);
}

void CommandSequencer::RecordCommand(const pb::ChangeRecord& record) {
  AddRecord(record, history_);
  editor_.RecordCommand(record);
}

}  // namespace ridgeway
