#pragma once

#include <deque>
#include <string_view>

#include "namespace/partition.h"
#include "protocol/quota_messages.h"
#include "shard/state/intent_table.h"

namespace ridgeway {

// The latest migrations of partitions below a quota, into and out of one shard. With them, a quota
// corrects the last reply of the other shard if that is silent. The log is bounded, and no
// replicated state depends on it.
class HandoverLog {
 public:
  using RecordList = google::protobuf::RepeatedPtrField<pb::HandoverRecord>;
  RecordList SaveRecords() const { return {records_.begin(), records_.end()}; }
  void RestoreRecords(const RecordList& records) {
    records_.assign(records.begin(), records.end());
  }

  // `counted_usage` replaces the usage of `partition` if that is an estimate.
  void RecordHandover(const Partition& partition, ShardId source, ShardId destination,
                      bool is_import, const pb::Usage& counted_usage);

  // Returns what the shard's estimates lack because partitions have migrated before their count.
  Usage GetUncountedUsage(std::string_view path) const;
  void ClearUncountedUsage();

  // Adds the handovers that lead from the base checksum of `poll` to the checksum of `reply`. Adds
  // none if they do not account for the whole difference.
  void AddHandovers(const pb::QuotaPoll& poll, const IntentTable& intents,
                    pb::QuotaPollReply& reply) const;

 private:
  std::deque<pb::HandoverRecord> records_;  // Newest first.
};

}  // namespace ridgeway
