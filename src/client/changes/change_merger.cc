#include "client/changes/change_merger.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "protocol/frame.h"

namespace ridgeway {
namespace {

bool ConcernsPath(const ChangeFields& change, std::string_view path) {
  const bool affects_descendants = change.kind == Change::Kind::kRename ||
                                   change.kind == Change::Kind::kRemoveTree ||
                                   change.kind == Change::Kind::kRmdir;
  const auto overlaps = [&](std::string_view changed_path) {
    if (changed_path.empty()) return false;
    const std::string_view original_path = GetOriginalPath(changed_path);
    return HasPathPrefix(original_path, path) ||
           (affects_descendants && HasPathPrefix(path, original_path));
  };
  return IsRootPath(path) || overlaps(change.path) || overlaps(change.destination);
}

// Returns false if `encoded` is malformed.
bool AppendIfSelected(std::string_view encoded, std::string_view path,
                      std::vector<Change>& changes) {
  ByteReader reader(encoded);
  const ChangeFields fields = DecodeChangeFields(reader);
  if (!reader.ok() || !ConcernsPath(fields, path)) return reader.ok();
  Change& change = changes.emplace_back();
  change.kind = fields.kind;
  change.path = fields.path;
  change.destination = fields.destination;
  change.credential = fields.credential;
  change.time_ns = fields.time_ns;
  return DecodeReplyEntry(reader.remaining(), change.entry);
}

Status MakeMalformedRecordError(ShardId shard) {
  return Status(ErrorCode::kCorruption, fmt::format("shard {} sent a malformed record", shard));
}

}  // namespace

ChangeMerger::ChangeMerger(const pb::ChangeCursor& cursor)
    : cluster_id_(cursor.cluster_id()), epoch_(cursor.positions(0).epoch()) {
  for (const pb::ChangePosition& position : cursor.positions()) {
    Stream& stream = FindOrAddStream(position.shard());
    stream.sequence = position.sequence();
    if (position.has_history_hash()) stream.history_hash = position.history_hash();
    stream.last_intent_id = position.last_intent_id();
    stream.decided_intent_ids.assign(position.decided_intent_ids().begin(),
                                     position.decided_intent_ids().end());
  }
}

pb::ChangeCursor ChangeMerger::GetCursor() const {
  pb::ChangeCursor cursor;
  cursor.set_cluster_id(cluster_id_);
  for (const auto& [shard, stream] : streams_) {
    pb::ChangePosition& position = *cursor.add_positions();
    position.set_shard(shard);
    position.set_epoch(epoch_);
    position.set_sequence(stream.sequence);
    if (stream.history_hash) position.set_history_hash(*stream.history_hash);
    position.set_last_intent_id(stream.last_intent_id);
    position.mutable_decided_intent_ids()->Add(stream.decided_intent_ids.begin(),
                                               stream.decided_intent_ids.end());
  }
  return cursor;
}

ChangeMerger::Stream& ChangeMerger::FindOrAddStream(ShardId shard) {
  const auto [position, is_new] = streams_.try_emplace(shard);
  if (is_new) drained_shards_.push_back(shard);
  return position->second;
}

void ChangeMerger::MarkReady(ShardId shard) {
  Stream& stream = streams_.at(shard);
  if (!stream.records.empty() && !std::exchange(stream.is_ready, true))
    ready_shards_.push_back(shard);
}

void ChangeMerger::AddRecords(ShardId shard, std::string records) {
  Stream& stream = streams_.at(shard);
  RIDGEWAY_CHECK(stream.records.empty() && !records.empty());
  stream.records = std::move(records);
  stream.offset = 0;
  MarkReady(shard);
}

Status ChangeMerger::MergeChanges(std::string_view path, size_t limit,
                                  std::vector<Change>& changes) {
  FeedRecord record;
  while (!ready_shards_.empty() && changes.size() < limit) {
    const ShardId shard = ready_shards_.front();
    Stream& stream = streams_.at(shard);
    while (stream.offset < stream.records.size()) {
      if (changes.size() == limit) return {};
      ByteReader reader(std::string_view(stream.records).substr(stream.offset));
      const std::string_view encoded = ReadFeedRecord(reader);
      if (!DecodeFeedRecord(encoded, record)) return MakeMalformedRecordError(shard);
      if (!TryPassRecord(shard, stream, record)) break;
      if (record.kind == FeedRecord::Kind::kCommit && !record.change.empty() &&
          !AppendIfSelected(record.change, path, changes)) {
        return MakeMalformedRecordError(shard);
      }
      stream.offset = stream.records.size() - reader.remaining().size();
      ++stream.sequence;
      if (stream.history_hash)
        stream.history_hash = ExtendHistoryHash(*stream.history_hash, encoded);
    }
    if (stream.offset == stream.records.size()) {
      std::string().swap(stream.records);
      drained_shards_.push_back(shard);
    }
    stream.is_ready = false;
    ready_shards_.pop_front();
  }
  return {};
}

bool ChangeMerger::TryPassRecord(ShardId shard, Stream& stream, const FeedRecord& record) {
  if (record.kind == FeedRecord::Kind::kPrepare) {
    stream.last_intent_id = record.intent_id;
    for (const ShardId waiting_shard : std::exchange(stream.waiting_shards, {}))
      MarkReady(waiting_shard);
    return true;
  }
  if (record.kind == FeedRecord::Kind::kResolution) {
    return std::erase(stream.decided_intent_ids, record.intent_id) > 0 ||
           IsBugInjected("feed_resolution_ignores_decision");
  }
  for (const FeedRecord::Participant& participant : record.participants) {
    Stream& other = FindOrAddStream(participant.shard);
    if (other.last_intent_id >= participant.intent_id ||
        IsBugInjected("feed_decision_ignores_prepare")) {
      continue;
    }
    if (std::ranges::count(other.waiting_shards, shard) == 0) other.waiting_shards.push_back(shard);
    return false;
  }
  for (const FeedRecord::Participant& participant : record.participants) {
    streams_.at(participant.shard).decided_intent_ids.push_back(participant.intent_id);
    MarkReady(participant.shard);
  }
  return true;
}

}  // namespace ridgeway
