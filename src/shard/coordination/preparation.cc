#include "shard/coordination/preparation.h"

#include "base/check.h"
#include "namespace/moved_entries.h"
#include "namespace/quota.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {

Duration GetPrepareTimeout(const ShardContext& context) {
  return std::min(kMaxPrepareTimeout / 2 + 8 * context.node.caller.GetRoundTrip(),
                  kMaxPrepareTimeout);
}

void DescribeRename(const Namespace& name_space, const Request& request, const EntrySlot& source,
                    pb::DestinationIntent& intent) {
  intent.set_path(std::string(request.destination));
  intent.set_source_path(std::string(request.path));
  intent.set_replace(request.replace);
  intent.set_requires_directory(request.requires_directory);
  intent.set_records_nesting(source.is_directory());
  DescribeSource(name_space, source, intent);
}

void DescribeSource(const Namespace& name_space, const EntrySlot& source,
                    pb::DestinationIntent& intent) {
  if (source.exists) intent.set_entries(PackMovedEntries(name_space, source));
  Usage usage = GetUsage(source);
  if (source.is_directory()) {
    // Contents of unknown size may fill any quota.
    constexpr Usage kUnknownUsage{int64_t{1} << 40, UINT64_MAX};
    usage += source.is_delegated() ? kUnknownUsage
                                   : CountUsage(name_space.tree(), {source.entry.children_key},
                                                kMaxInlineCountedEntries)
                                         .value_or(kUnknownUsage);
  }
  usage.CopyTo(*intent.mutable_usage());
  if (source.is_directory()) intent.set_version_clock(name_space.version_clock());
  intent.clear_moved_ceiling();
  if (!source.exists || !HasCeilingAbove(*source.parent.partition, intent.path())) return;
  Usage carried_usage;
  const auto add_entry = [&](const EntryKey&, const StoredEntry& entry) {
    carried_usage += Usage::FromEntry(entry.attributes);
    return true;
  };
  RIDGEWAY_CHECK(VisitEntryBatch(intent.entries(), add_entry).ok());
  carried_usage.CopyTo(*intent.mutable_moved_ceiling());
}

pb::ShardRequest Preparation::MakePrepareRequest() const {
  pb::ShardRequest request;
  *request.mutable_command()->mutable_prepare()->mutable_transaction() = id_;
  request.mutable_command()->mutable_prepare()->set_queues_garbage(false);
  return request;
}

void Preparation::Commit(pb::Decide decide) {
  decide.set_commit(true);
  for (const auto& [shard, intent_ids] : participants_) {
    pb::Participant& participant = *decide.add_participants();
    participant.set_shard(shard);
    participant.mutable_intent_ids()->Add(intent_ids.begin(), intent_ids.end());
  }
  Decide(std::move(decide));
}

void Preparation::Abort(pb::Decide decide, Status failure) {
  if (!is_decided_) failure_ = std::move(failure);
  Decide(std::move(decide));
}

void Preparation::Decide(pb::Decide decide) {
  if (std::exchange(is_decided_, true)) return;
  decide.set_number(id_.number());
  decide_(std::move(decide));
}

}  // namespace ridgeway
