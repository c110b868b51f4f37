#include "shard/state/change_recording.h"

#include <algorithm>

#include "base/check.h"

namespace ridgeway {
namespace {

Change::Kind GetKind(const Request& request) {
  switch (request.operation) {
    case Operation::kCreate:
      return Change::Kind::kCreate;
    case Operation::kMkdir:
      return Change::Kind::kMkdir;
    case Operation::kDelete:
      return Change::Kind::kDelete;
    case Operation::kRmdir:
      return Change::Kind::kRmdir;
    case Operation::kRename:
      return Change::Kind::kRename;
    case Operation::kRemoveTree:
      return request.moves_to_trash ? Change::Kind::kRename : Change::Kind::kRemoveTree;
    default:
      RIDGEWAY_CHECK(request.operation == Operation::kUpdate || ChangesSeal(request.operation));
      return Change::Kind::kUpdate;
  }
}

void AppendChange(const ShardState& state, const ChangeFields& fields, const Entry& entry,
                  std::string& output) {
  AppendChangeFields(fields, output);
  AppendReplyEntry(entry, output, state.name_space.GetVersionBase(entry.id));
}

void AppendChange(const ShardState& state, const Request& request, const ChangeOrigin& origin,
                  std::string& output) {
  ChangeFields fields{GetKind(request), origin.time_ns, origin.credential, request.path};
  if (fields.kind == Change::Kind::kRename) {
    fields.destination = request.moves_to_trash ? state.executor.trash_path() : request.destination;
  }
  AppendChange(state, fields, state.executor.source().entry.attributes, output);
}

// The coordinator's own intents begin and end in the order of its log. A cut changes nothing.
bool IsOrderedByFeed(const ShardState& state, const pb::Intent& intent) {
  return intent.transaction().coordinator() != state.shard() &&
         intent.subtree().action() != pb::SubtreeIntent::PIN;
}

}  // namespace

void RecordWrite(ShardState& state, const Request& request, const ChangeOrigin& origin,
                 const FeedRecord::Participant* participant) {
  // Only a transaction changes a seal.
  if (ChangesSeal(request.operation) ||
      (request.operation == Operation::kRename && request.path == request.destination)) {
    return;
  }
  FeedRecord record;
  if (participant != nullptr) record.participants.push_back(*participant);
  state.changes.AppendRecord(
      record, [&](std::string& output) { AppendChange(state, request, origin, output); });
}

std::string EncodeChange(const ShardState& state, const Request& request,
                         const ChangeOrigin& origin) {
  std::string change;
  AppendChange(state, request, origin, change);
  return change;
}

// A write that began while the feed was off has no change, and ends before any cursor's cut.
void RecordDecision(ShardState& state, const pb::Transaction& transaction) {
  if (transaction.change().empty() && !transaction.has_migration()) return;
  FeedRecord record{.change = transaction.change()};
  for (const pb::Participant& participant : transaction.participants()) {
    if (participant.intent_ids().empty()) continue;
    record.participants.push_back(
        {static_cast<ShardId>(participant.shard()), std::ranges::max(participant.intent_ids())});
  }
  state.changes.AppendRecord(record);
}

void RecordPrepare(ShardState& state, const pb::Intent& intent) {
  if (!IsOrderedByFeed(state, intent)) return;
  state.changes.AppendRecord({.kind = FeedRecord::Kind::kPrepare, .intent_id = intent.id()});
}

void RecordResolution(ShardState& state, const pb::Resolve& resolve) {
  if (resolve.committed_intent_ids().empty()) return;
  const auto intent =
      state.intents.intents().find(std::ranges::max(resolve.committed_intent_ids()));
  if (intent == state.intents.intents().end() || !IsOrderedByFeed(state, intent->second)) return;
  state.changes.AppendRecord({.kind = FeedRecord::Kind::kResolution, .intent_id = intent->first});
}

void RecordImplicitUpdate(ShardState& state, std::string_view path, const Entry& entry) {
  state.changes.AppendRecord({}, [&](std::string& output) {
    AppendChange(state, {.kind = Change::Kind::kUpdate, .path = path}, entry, output);
  });
}

// A shard that joined after `changes enable` adopts the epoch with its first import, whose decision
// leads the readers to it.
void DescribeChangePosition(const ShardState& state, pb::ShardReply& reply) {
  if (state.changes.is_initial() && state.name_space.partitions().size() == 0 &&
      !state.name_space.HasTrash() && state.intents.imports().empty()) {
    return;
  }
  pb::ChangePosition& position = *reply.mutable_change_position();
  position.set_shard(state.shard());
  position.set_epoch(state.changes.epoch());
  position.set_sequence(state.changes.next_sequence());
  if (const auto hash = state.changes.history_hash()) position.set_history_hash(*hash);
  position.set_last_intent_id(state.last_intent_id);
}

}  // namespace ridgeway
