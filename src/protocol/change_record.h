#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"
#include "ridgeway/operations.h"

// The records of a shard's change feed. Each is its length (4 bytes), a FeedRecord::Kind, and the
// fields of that kind. See "The change feed" in docs/transactions.md.
namespace ridgeway {

inline constexpr uint32_t kChangeFeedFeatureVersion = 6;
// From it on, a shard replicates its history hash and the records that follow its last change.
inline constexpr uint32_t kFeedHistoryFeatureVersion = 7;

constexpr bool IsEnabledEpoch(uint64_t epoch) { return epoch % 2 == 1; }

// The encoded form of a Change, without its entry.
struct ChangeFields {
  Change::Kind kind = Change::Kind::kCreate;
  int64_t time_ns = 0;
  std::string_view credential;
  std::string_view path;
  std::string_view destination;
};

// Views point into the input of DecodeFeedRecord.
struct FeedRecord {
  enum class Kind : uint8_t {
    kCommit = 1,   // A write of one shard, or the decision of a transaction or a migration.
    kPrepare = 2,  // Of the intent `intent_id`, for another shard.
    kResolution =
        3,  // The commit of the intents of a transaction, of which `intent_id` is the last.
  };

  struct Participant {
    ShardId shard = 0;
    uint64_t intent_id = 0;  // Its last one.
  };

  Kind kind = Kind::kCommit;
  uint64_t intent_id = 0;
  absl::InlinedVector<Participant, 2> participants;  // Of kCommit: the other shards.
  std::string_view change;                           // Of kCommit. Empty for a migration.
};

// `change` is the rest of the record. So a writer may pass none, and append it to `output` before
// FinishFeedRecord. Returns the argument of that.
size_t StartFeedRecord(const FeedRecord& record, std::string& output);
void FinishFeedRecord(size_t start_offset, std::string& output);

// Consumes one record, and returns it without its length.
inline std::string_view ReadFeedRecord(ByteReader& reader) {
  return reader.ReadRaw(reader.ReadFixed<uint32_t>());
}

// Takes a result of ReadFeedRecord. An older copy of a shard's disks issues sequences again, so
// only this hash of all earlier records identifies a position.
uint64_t ExtendHistoryHash(uint64_t history_hash, std::string_view encoded);

// Takes a result of ReadFeedRecord. Returns false if it is malformed.
bool DecodeFeedRecord(std::string_view encoded, FeedRecord& record);

// The entry follows, as AppendReplyEntry writes it.
void AppendChangeFields(const ChangeFields& fields, std::string& output);
ChangeFields DecodeChangeFields(ByteReader& reader);

// Such as "remove_tree".
std::string_view GetChangeName(Change::Kind kind);

}  // namespace ridgeway
