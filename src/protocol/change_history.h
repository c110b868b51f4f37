#pragma once

#include <optional>
#include <string_view>

#include "protocol/control.pb.h"
#include "ridgeway/status.h"

// The rules of change.proto.
namespace ridgeway {

inline constexpr char kSupersededMessage[] = "a later command has replaced this one";
inline constexpr char kForgottenMessage[] = "the cluster no longer remembers this command";

// How the copies of a control request are ordered.
enum class ChangeKind : uint8_t {
  kNone,         // It only reads, or no copy can have a further effect.
  kQuota,        // One log entry of the directory's shard.
  kController,   // One log entry of the controller.
  kRestriction,  // Likewise, but once it has succeeded, a repetition changes nothing.
  kShardSteps,   // The controller records its start and its end, and each step has its sequence.
};

ChangeKind GetChangeKind(const pb::ControlRequest& request);

// Returns the stamp of `request` with the subject and the content.
pb::ChangeStamp CompleteStamp(const pb::ControlRequest& request);

// Returns the subject of the changes to the partitions of the directory `path`, which is canonical.
uint64_t GetLayoutSubject(std::string_view path);

// Returns the latest record of the change `id`, or null. Returns null for 0.
const pb::ChangeRecord* FindRecord(const pb::ChangeHistory& history, uint64_t id);

// Returns true if `history` has lost a record that `stamp` has not seen.
bool IsForgotten(const pb::ChangeHistory& history, const pb::ChangeStamp& stamp);

// Returns true if another change of the subject has a record that `stamp` has not seen.
bool IsSuperseded(const pb::ChangeHistory& history, const pb::ChangeStamp& stamp);

// Returns a sequence above those of all records, which is never 0.
uint64_t GetNextSequence(const pb::ChangeHistory& history);

// With a `result`, the record is complete.
pb::ChangeRecord MakeRecord(const pb::ChangeStamp& stamp, uint64_t sequence,
                            const std::optional<Status>& result);
Status GetResult(const pb::ChangeRecord& record);

// Forgets the oldest record if `history` is full.
void AddRecord(const pb::ChangeRecord& record, pb::ChangeHistory& history);

}  // namespace ridgeway
