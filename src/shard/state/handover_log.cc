#include "shard/state/handover_log.h"

#include "namespace/quota.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxRecordCount = 128;

Usage SelectUsage(const pb::QuotaState& state, const pb::Usage& counted_usage) {
  return Usage::FromProto(state.is_exact() ? state.usage() : counted_usage);
}

pb::Handover MakeHandover(const Partition& partition, ShardId source, ShardId destination,
                          bool is_import, const Usage& usage) {
  pb::Handover handover;
  handover.set_source(source);
  handover.set_destination(destination);
  const uint64_t checksum = ComputeTilingChecksum(partition);
  handover.set_checksum_change(is_import ? checksum : -checksum);
  (is_import ? usage : -usage).CopyTo(*handover.mutable_usage_change());
  return handover;
}

}  // namespace

void HandoverLog::RecordHandover(const Partition& partition, ShardId source, ShardId destination,
                                 bool is_import, const pb::Usage& counted_usage) {
  if (!partition.quota) return;
  const Usage usage = SelectUsage(*partition.quota, counted_usage);
  const Usage uncounted_usage = usage - Usage::FromProto(partition.quota->usage());
  pb::HandoverRecord& record = records_.emplace_front();
  record.set_prefix(partition.prefix);
  *record.mutable_handover() = MakeHandover(partition, source, destination, is_import, usage);
  (is_import ? uncounted_usage : -uncounted_usage).CopyTo(*record.mutable_uncounted_usage());
  if (records_.size() > kMaxRecordCount) records_.pop_back();
}

Usage HandoverLog::GetUncountedUsage(std::string_view path) const {
  Usage usage;
  for (const pb::HandoverRecord& record : records_) {
    if (IsWithinQuota(record.prefix(), path)) usage += Usage::FromProto(record.uncounted_usage());
  }
  return usage;
}

void HandoverLog::ClearUncountedUsage() {
  for (pb::HandoverRecord& record : records_) record.clear_uncounted_usage();
}

void HandoverLog::AddHandovers(const pb::QuotaPoll& poll, const IntentTable& intents,
                               pb::QuotaPollReply& reply) const {
  uint64_t difference = reply.tiling_checksum() - poll.base_checksum();
  if (difference == 0) return;
  // The base may include an import that only its source has committed, and that counts there.
  for (const pb::Intent* import : intents.imports()) {
    const pb::Partition& prepared = import->staged().prepared();
    if (!prepared.has_quota() || !IsWithinQuota(prepared.route().prefix(), poll.path())) continue;
    Partition partition = Partition::FromProto(prepared);
    ApplyBoundaryChanges(import->staged().boundary_changes(), partition.boundaries);
    if (difference != -ComputeTilingChecksum(partition)) continue;
    *reply.add_handovers() =
        MakeHandover(partition, prepared.route().shard(), import->transaction().coordinator(),
                     /*is_import=*/false, SelectUsage(prepared.quota(), prepared.counted_usage()));
    return;
  }
  for (const pb::HandoverRecord& record : records_) {
    if (!IsWithinQuota(record.prefix(), poll.path())) continue;
    *reply.add_handovers() = record.handover();
    difference -= record.handover().checksum_change();
    if (difference == 0) return;
  }
  reply.clear_handovers();
}

}  // namespace ridgeway
