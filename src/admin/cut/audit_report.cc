#include "admin/cut/audit_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "shard/cut/audit.h"

namespace ridgeway {
namespace {

using NodesByDigest = std::map<uint64_t, std::vector<NodeId>>;

std::string DescribeDivergence(ShardId shard, const NodesByDigest& nodes_by_digest) {
  std::vector<std::string> groups;
  for (const auto& [digest, nodes] : nodes_by_digest) {
    groups.push_back(fmt::format("digest {:016x} on nodes {}", digest, nodes));
  }
  return fmt::format("shard {}: the replicas differ: {}", shard, fmt::join(groups, ", "));
}

// Returns the audit that most replicas agree with.
const pb::ShardAudit& CompareReplicas(const std::vector<ReplicaAudit>& replicas,
                                      AuditReport& report) {
  NodesByDigest nodes_by_digest;
  std::map<std::string, std::vector<NodeId>> nodes_by_problem;
  for (const auto& [node, audit] : replicas) {
    nodes_by_digest[audit.digest()].push_back(node);
    for (const std::string& problem : audit.problems()) nodes_by_problem[problem].push_back(node);
  }
  if (nodes_by_digest.size() > 1) {
    report.problems.push_back(DescribeDivergence(replicas[0].audit.shard(), nodes_by_digest));
  }
  for (const auto& [problem, nodes] : nodes_by_problem) {
    report.problems.push_back(fmt::format("{} (on nodes {})", problem, nodes));
  }
  const auto count_votes = [&](const ReplicaAudit& replica) {
    return nodes_by_digest.at(replica.audit.digest()).size();
  };
  const ReplicaAudit& majority = *std::ranges::max_element(replicas, {}, count_votes);
  for (const ReplicaAudit& replica : replicas) {
    if (count_votes(replica) == count_votes(majority)) continue;
    report.outvoted_replicas[replica.node].push_back(replica.audit.shard());
  }
  return majority.audit;
}

std::set<IntentKey> FindOrphanedIntents(const std::vector<pb::ShardAudit>& shards) {
  std::set<std::pair<ShardId, uint64_t>> transactions;
  for (const pb::ShardAudit& shard : shards) {
    for (const pb::TransactionId& id : shard.transactions()) {
      transactions.emplace(id.coordinator(), id.number());
    }
  }
  std::set<IntentKey> orphans;
  for (const pb::ShardAudit& shard : shards) {
    for (const pb::TransactionId& id : shard.intents()) {
      if (transactions.contains({id.coordinator(), id.number()})) continue;
      orphans.insert({shard.shard(), id.coordinator(), id.number()});
    }
  }
  return orphans;
}

}  // namespace

AuditReport EvaluateAudits(const std::vector<std::vector<ReplicaAudit>>& shards) {
  AuditReport report;
  std::vector<pb::ShardAudit> majority_audits;
  for (const std::vector<ReplicaAudit>& replicas : shards) {
    const pb::ShardAudit& audit = CompareReplicas(replicas, report);
    report.entry_count += audit.entry_count();
    report.partition_count += audit.space().partitions_size();
    report.replica_count += replicas.size();
    majority_audits.push_back(audit);
  }
  std::ranges::move(AuditPartitions(majority_audits), std::back_inserter(report.problems));
  report.orphaned_intents = FindOrphanedIntents(majority_audits);
  return report;
}

void ReportLeakedIntents(const AuditReport& earlier, AuditReport& later) {
  for (const IntentKey& intent : later.orphaned_intents) {
    if (!earlier.orphaned_intents.contains(intent)) continue;
    later.problems.push_back(
        fmt::format("shard {}: leaked intent of transaction {}, of which shard {} has no record",
                    intent.shard, intent.number, intent.coordinator));
  }
}

}  // namespace ridgeway
