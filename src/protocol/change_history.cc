#include "protocol/change_history.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway {
namespace {

constexpr int kMaxRecordCount = 2048;
constexpr size_t kMaxMessageBytes = 200;

// The values are stored.
enum class Topic : uint8_t {
  kContent = 0,
  kLayout = 1,
  kQuota = 2,
  kNode = 3,
  kSuspension = 4,
  kRepair = 5,
  kSetting = 6,
};

uint64_t HashText(Topic topic, std::string_view text) {
  return XXH3_64bits_withSeed(text.data(), text.size(), static_cast<uint64_t>(topic)) | 1;
}

uint64_t HashContent(pb::ControlRequest request) {
  request.clear_stamp();
  request.clear_credential();
  return HashText(Topic::kContent, request.SerializeAsString());
}

uint64_t GetPathSubject(const std::string& path) {
  const Result<std::string> canonical_path = NormalizePath(path);
  return GetLayoutSubject(canonical_path.ok() ? *canonical_path : path);
}

uint64_t GetSubject(const pb::ControlRequest& request) {
  const pb::GarbageCommand& garbage = request.garbage().command();
  switch (request.kind_case()) {
    case pb::ControlRequest::kQuota:
      return HashText(Topic::kQuota, request.quota().path());
    case pb::ControlRequest::kMigrate:
      return GetPathSubject(request.migrate().path());
    case pb::ControlRequest::kSplit:
      return GetPathSubject(request.split().path());
    case pb::ControlRequest::kMerge:
      return GetPathSubject(request.merge().path());
    case pb::ControlRequest::kDrainNode:
      return HashText(Topic::kNode, std::to_string(request.drain_node().node()));
    case pb::ControlRequest::kRemoveNode:
      return HashText(Topic::kNode, std::to_string(request.remove_node().node()));
    case pb::ControlRequest::kGarbage:
      return HashText(Topic::kSuspension,
                      garbage.has_suspend() ? garbage.suspend() : garbage.resume());
    case pb::ControlRequest::kRelay:
      return HashText(Topic::kRepair, std::to_string(request.relay().shard()));
    default:
      if (GetChangeKind(request) == ChangeKind::kRestriction) return HashContent(request);
      return HashText(Topic::kSetting, std::to_string(request.kind_case()));
  }
}

}  // namespace

ChangeKind GetChangeKind(const pb::ControlRequest& request) {
  const pb::GarbageCommand& garbage = request.garbage().command();
  const pb::ShardAdminRequest& relayed = request.relay().request();
  switch (request.kind_case()) {
    case pb::ControlRequest::kQuota:
      return request.quota().has_set() || request.quota().has_clears() ? ChangeKind::kQuota
                                                                       : ChangeKind::kNone;
    case pb::ControlRequest::kSetBalancer:
    case pb::ControlRequest::kSetUpgradeHold:
    case pb::ControlRequest::kDrainNode:
    case pb::ControlRequest::kRemoveNode:
    case pb::ControlRequest::kRotateTicketKeys:
    case pb::ControlRequest::kCompleteRestore:
      return ChangeKind::kController;
    case pb::ControlRequest::kRevokeCredential:
    case pb::ControlRequest::kRevokeNodes:
    case pb::ControlRequest::kRestoreSecurityState:
      return ChangeKind::kRestriction;
    case pb::ControlRequest::kMigrate:
    case pb::ControlRequest::kSplit:
    case pb::ControlRequest::kMerge:
      return ChangeKind::kShardSteps;
    case pb::ControlRequest::kGarbage:
      return garbage.has_suspend() || garbage.has_resume() ? ChangeKind::kShardSteps
                                                           : ChangeKind::kNone;
    case pb::ControlRequest::kRelay:
      // The repair of an offline shard is conditional on its repair count.
      return relayed.has_repair() && !relayed.repair().has_repair_count() ? ChangeKind::kShardSteps
                                                                          : ChangeKind::kNone;
    default:
      return ChangeKind::kNone;
  }
}

pb::ChangeStamp CompleteStamp(const pb::ControlRequest& request) {
  pb::ChangeStamp stamp = request.stamp();
  stamp.set_subject(GetSubject(request));
  const ChangeKind kind = GetChangeKind(request);
  stamp.set_content(
      kind == ChangeKind::kShardSteps || kind == ChangeKind::kQuota ? HashContent(request) : 0);
  return stamp;
}

uint64_t GetLayoutSubject(std::string_view path) { return HashText(Topic::kLayout, path); }

const pb::ChangeRecord* FindRecord(const pb::ChangeHistory& history, uint64_t id) {
  const auto record =
      std::find_if(history.records().rbegin(), history.records().rend(),
                   [id](const pb::ChangeRecord& other) { return other.id() == id; });
  return id == 0 || record == history.records().rend() ? nullptr : &*record;
}

bool IsForgotten(const pb::ChangeHistory& history, const pb::ChangeStamp& stamp) {
  return history.forgotten_sequence() >= stamp.sequence();
}

bool IsSuperseded(const pb::ChangeHistory& history, const pb::ChangeStamp& stamp) {
  return std::ranges::any_of(history.records(), [&stamp](const pb::ChangeRecord& record) {
    return record.sequence() >= stamp.sequence() &&
           (stamp.subject() == 0 || record.subject() == stamp.subject()) &&
           (stamp.content() == 0 || record.content() != stamp.content());
  });
}

uint64_t GetNextSequence(const pb::ChangeHistory& history) {
  uint64_t sequence = history.forgotten_sequence();
  for (const pb::ChangeRecord& record : history.records()) {
    sequence = std::max(sequence, record.sequence());
  }
  return sequence + 1;
}

pb::ChangeRecord MakeRecord(const pb::ChangeStamp& stamp, uint64_t sequence,
                            const std::optional<Status>& result) {
  pb::ChangeRecord record;
  record.set_id(stamp.id());
  record.set_sequence(sequence);
  record.set_subject(stamp.subject());
  record.set_content(stamp.content());
  if (!result) return record;
  record.set_is_complete(true);
  record.set_error(static_cast<uint32_t>(result->code()));
  record.set_message(result->message().substr(0, kMaxMessageBytes));
  return record;
}

Status GetResult(const pb::ChangeRecord& record) {
  if (record.error() == 0) return {};
  return Status(static_cast<ErrorCode>(record.error()), record.message());
}

void AddRecord(const pb::ChangeRecord& record, pb::ChangeHistory& history) {
  *history.add_records() = record;
  if (history.records_size() <= kMaxRecordCount) return;
  history.set_forgotten_sequence(
      std::max(history.forgotten_sequence(), history.records(0).sequence()));
  history.mutable_records()->DeleteSubrange(0, 1);
}

}  // namespace ridgeway
