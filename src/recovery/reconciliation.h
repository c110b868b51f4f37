#pragma once

#include <map>
#include <set>
#include <string>

#include "recovery/cluster_access.h"
#include "recovery/freed_files.h"
#include "recovery/repair_plan.h"

namespace ridgeway::recovery {

struct ReconciliationReport {
  struct Shard {
    int64_t last_write_time_us = 0;  // See pb::RecoveryState.
    std::set<std::string> prefixes;  // Of its partitions afterwards.
    uint64_t incarnation = 0;
    bool is_former_voter = false;
    bool lists_uncertain_writes = false;
    bool has_trash = false;  // `prefixes` omits the partitions in the trash.
  };

  // Returns the shards whose recovery began below the feature version that lists uncertain writes.
  // The cluster's version may have risen since.
  std::set<ShardId> ListShardsWithUnknownWrites() const;

  std::map<ShardId, Shard> shards;  // Those that were offline.
  Findings findings;
  uint64_t duplicate_count = 0;  // Of the entries that were removed, since another shard has them.
  bool may_lack_garbage_settings = false;  // No shard in use has its whole log.
  FreedLocations freed_locations;
  bool may_lack_freed_locations = false;
  bool follows_dispute = false;  // A file may have a version from each history of a rollback.
};

// Repairs the offline shards until they form one valid tree with the others, which keep serving,
// and then puts them online. Needs a leader for every shard. A new call continues an interrupted
// one. After an error, `report` has the findings so far. See PlanFreedFileSalvage for
// `accepts_freed_data`.
Status Reconcile(ClusterAccess& cluster, bool accepts_freed_data, ReconciliationReport& report);

// Until this call, each Reconcile repeats the shards and findings of `report`.
Status AcknowledgeReport(ClusterAccess& cluster, const ReconciliationReport& report);

}  // namespace ridgeway::recovery
