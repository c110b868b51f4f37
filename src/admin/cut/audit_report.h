#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/audit.pb.h"

namespace ridgeway {

struct ReplicaAudit {
  NodeId node = 0;
  pb::ShardAudit audit;
};

// An intent on `shard` of the transaction `number` of the shard `coordinator`.
struct IntentKey {
  ShardId shard = 0;
  ShardId coordinator = 0;
  uint64_t number = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const IntentKey&) const = default;
};

struct AuditReport {
  uint64_t entry_count = 0;
  uint64_t partition_count = 0;
  uint64_t replica_count = 0;
  std::vector<std::string> problems;
  std::map<NodeId, std::vector<ShardId>> outvoted_replicas;  // Two others agree on another digest.
  // Their coordinator has no record. That is normal for a moment after an abort.
  std::set<IntentKey> orphaned_intents;
};

// `shards` holds the audits of one cut: for every shard, those of at least one replica.
AuditReport EvaluateAudits(const std::vector<std::vector<ReplicaAudit>>& shards);

// Adds a problem to `later` for each intent that is orphaned in both reports.
void ReportLeakedIntents(const AuditReport& earlier, AuditReport& later);

}  // namespace ridgeway
