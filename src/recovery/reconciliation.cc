#include "recovery/reconciliation.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "recovery/duplicate_ids.h"
#include "recovery/inventory_cut.h"
#include "recovery/stale_copies.h"

namespace ridgeway::recovery {
namespace {

// For all attempts of one round.
constexpr Duration kRoundTimeout = 5min;
// Ends a reconciliation whose repairs have no effect. A round repairs one level of boundaries, or
// kMaxSearchedIdCount entries of each shard.
constexpr size_t kMaxRoundCount = 1000;
// An online shard applies a request in one task of its event loop.
constexpr int kMaxRepairsPerRequest = 256;
constexpr size_t kMaxRequestBytes = 256 << 10;
constexpr uint32_t kRaisedVersionsPerRequest = 4096;
// Together with the 2^31 ids that a disputed shard skips, less than a new incarnation skips.
constexpr EntryId kDisputeIdGap = MakeEntryId(0, uint64_t{3} << 29);

bool HasUnraisedVersions(const pb::ShardInventory& inventory) {
  return inventory.recovery().is_offline() && inventory.recovery().version_increment() > 0;
}

bool IsEmptyPartition(const pb::ShardInventory& inventory, const pb::Route& route) {
  return std::ranges::any_of(inventory.empty_partitions(), [&](const pb::Route& empty) {
    return empty.directory_id() == route.directory_id() && empty.first_hash() == route.first_hash();
  });
}

// Each round reads the inventories of all shards, and executes the first plan that has a repair. So
// no plan depends on the effect of another, and the last round verifies the result.
class Reconciler {
 public:
  Reconciler(ClusterAccess& cluster, bool accepts_freed_data, ReconciliationReport& report)
      : cluster_(cluster), accepts_freed_data_(accepts_freed_data), report_(report) {}

  Status Run() {
    for (size_t round_count = 0; phase_ != Phase::kDone; ++round_count) {
      if (round_count == kMaxRoundCount) {
        return Status(ErrorCode::kCorruption,
                      fmt::format("the shards still disagree after {} rounds", round_count));
      }
      RIDGEWAY_RETURN_IF_ERROR(
          cluster_.RetryUntilAvailable([this] { return RunRound(); }, kRoundTimeout));
    }
    return {};
  }

 private:
  enum class Phase : uint8_t { kDeliverCommits, kResolveIntents, kRepairNamespace, kDone };

  Status RunRound() {
    RIDGEWAY_ASSIGN_OR_RETURN(cut, InventoryCut::Begin(cluster_));
    if (std::exchange(offline_shards_, cut->offline_shards()) != cut->offline_shards()) {
      phase_ = Phase::kDeliverCommits;
    }
    RIDGEWAY_ASSIGN_OR_RETURN(inventories, ReadAllInventories(*cut));
    const PartitionGraph graph(std::move(inventories));
    AddStoredFindings(graph);
    if (phase_ == Phase::kDeliverCommits) {
      RIDGEWAY_ASSIGN_OR_RETURN(freed_locations, FreedLocations::Read(*cut, graph));
      report_.freed_locations = std::move(freed_locations);
    }
    if (offline_shards_.empty()) {
      AddRecoveredShards(graph);
      return ExecuteAndAdvance({}, Phase::kDone);
    }
    switch (phase_) {
      case Phase::kDeliverCommits:
        RIDGEWAY_RETURN_IF_ERROR(SkipIdsAfterDispute(graph));
        RIDGEWAY_RETURN_IF_ERROR(ExecutePlan(PlanGarbageConfiguration(graph)));
        return ExecuteAndAdvance(
            IsBugInjected("recovery_drops_commits") ? RepairPlan() : PlanCommitDelivery(graph),
            Phase::kResolveIntents);
      case Phase::kResolveIntents:
        // No entry can move between an online and an offline shard any more, so this stays valid.
        online_ids_ = UniteOnlineIds(graph);
        return ExecuteAndAdvance(PlanIntentResolution(graph, online_ids_), Phase::kRepairNamespace);
      default:
        RIDGEWAY_ASSIGN_OR_RETURN(plan, PlanNamespaceRepair(*cut, graph));
        cut.reset();  // It would keep the old copy of each page that a repair changes.
        if (!plan.repairs.empty()) return ExecutePlan(plan);
        return std::ranges::any_of(graph.inventories(), HasUnraisedVersions)
                   ? RaiseFileVersions(graph)
                   : PutShardsOnline(graph);
    }
  }

  // Any online shard may be the one that was rolled back, and would issue the ids of its lost
  // history again. This precedes the reading of `online_ids_`, so that those include each id that
  // it has already reissued. The offline shards get the base from PlanRouteReset.
  Status SkipIdsAfterDispute(const PartitionGraph& graph) {
    EntryId max_id_base = 0;
    bool is_disputed = false;
    for (const pb::ShardInventory& inventory : graph.inventories()) {
      max_id_base = std::max(max_id_base, inventory.space().id_base());
      is_disputed |=
          inventory.recovery().is_offline() && inventory.recovery().may_have_reissued_ids();
    }
    if (!is_disputed) return {};
    if (new_id_base_ == 0) new_id_base_ = max_id_base + kDisputeIdGap;
    pb::ShardAdminRequest request;
    request.set_raise_id_base(new_id_base_);
    for (const pb::ShardInventory& inventory : graph.inventories()) {
      if (inventory.recovery().is_offline() || inventory.space().id_base() >= new_id_base_)
        continue;
      RIDGEWAY_RETURN_IF_ERROR(cluster_.CallShard(inventory.shard(), request).status());
    }
    return {};
  }

  Result<RepairPlan> PlanNamespaceRepair(InventoryCut& cut, const PartitionGraph& graph) {
    RIDGEWAY_ASSIGN_OR_RETURN(plan, PlanStaleCopyRemoval(cut, graph, online_ids_));
    if (plan.repairs.empty()) plan = PlanTreeRepair(graph);
    if (plan.repairs.empty()) plan = PlanDirectoryRepair(graph);
    if (!plan.repairs.empty()) return std::move(plan);
    return PlanFreedFileSalvage(cut, graph, report_.freed_locations, accepts_freed_data_);
  }

  Result<std::vector<pb::ShardInventory>> ReadAllInventories(InventoryCut& cut) {
    std::map<ShardId, pb::InventoryRequest> requests;
    for (ShardId shard = kFirstShard; shard <= cut.shard_count(); ++shard) {
      requests[shard].set_includes_ids(
          phase_ == Phase::kResolveIntents ||
          (phase_ == Phase::kRepairNamespace && offline_shards_.contains(shard)));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(inventories, cut.ReadInventories(std::move(requests)));
    for (const pb::ShardInventory& inventory : inventories) {
      if (inventory.recovery().is_offline() != offline_shards_.contains(inventory.shard())) {
        return Status(ErrorCode::kUnavailable,
                      fmt::format("the status of shard {} is out of date", inventory.shard()));
      }
      repair_counts_[inventory.shard()] = inventory.recovery().repair_count();
    }
    return std::move(inventories);
  }

  void AddStoredFindings(const PartitionGraph& graph) {
    for (const pb::ShardInventory& inventory : graph.inventories()) {
      for (const pb::RecoveryFinding& finding : inventory.recovery().findings()) {
        report_.findings.emplace(static_cast<Finding>(finding.kind()), finding.path());
      }
      for (const std::string& path : inventory.recovery().uncertain_paths()) {
        report_.findings.emplace(Finding::kUncertainWrite, path);
      }
    }
  }

  void AddRecoveredShards(const PartitionGraph& graph) {
    for (const pb::ShardInventory& inventory : graph.inventories()) {
      const pb::RecoveryState& recovery = inventory.recovery();
      if (!recovery.is_offline() && !recovery.is_unreported()) continue;
      report_.follows_dispute |= recovery.may_have_reissued_ids();
      report_.may_lack_freed_locations |=
          report_.freed_locations.FindIncompleteShard(inventory) != 0;
      auto& summary = report_.shards[inventory.shard()] = {
          .last_write_time_us = recovery.last_write_time_us(),
          .incarnation = recovery.incarnation(),
          .is_former_voter = recovery.is_former_voter(),
          .lists_uncertain_writes = recovery.lists_uncertain_writes()};
      for (const pb::Partition& partition : inventory.space().partitions()) {
        const pb::Route& route = partition.route();
        if (!IsTrashPath(route.prefix())) {
          summary.prefixes.insert(route.prefix());
        } else if (!IsEmptyPartition(inventory, route)) {
          summary.has_trash = true;
        }
      }
    }
    std::set<ShardId> recovered_shards;
    for (const auto& [shard, summary] : report_.shards) recovered_shards.insert(shard);
    report_.may_lack_garbage_settings = MayLackGarbageSettings(graph, recovered_shards);
  }

  Status RaiseFileVersions(const PartitionGraph& graph) {
    for (const pb::ShardInventory& inventory : graph.inventories()) {
      if (!HasUnraisedVersions(inventory)) continue;
      pb::Repair repair;
      repair.set_raise_versions(kRaisedVersionsPerRequest);
      for (uint64_t count = 0; count <= inventory.entry_count();
           count += kRaisedVersionsPerRequest) {
        RIDGEWAY_RETURN_IF_ERROR(SendRepairs(inventory.shard(), {repair}));
      }
    }
    return {};
  }

  // The routes of all shards are complete before the first goes online.
  Status PutShardsOnline(const PartitionGraph& graph) {
    // An online shard must not issue a version that the lost log may have issued.
    RIDGEWAY_CHECK(phase_ == Phase::kRepairNamespace &&
                   std::ranges::none_of(graph.inventories(), HasUnraisedVersions));
    RepairPlan plan;
    std::vector<ControlCall> probes;
    for (const ShardId shard : offline_shards_) {
      plan.AddRepair(shard).set_go_online(true);
      probes.emplace_back().request.mutable_probe_replica()->set_group(shard);
    }
    AddRecoveredShards(graph);
    uint64_t published_version = 0;
    for (const Result<pb::ControlReply>& reply : cluster_.SendCalls(probes, kRequestTimeout)) {
      RIDGEWAY_RETURN_IF_ERROR(reply.status());
      published_version = std::max(published_version, reply->replica_probe().route_version());
    }
    RIDGEWAY_RETURN_IF_ERROR(ExecutePlan(PlanRouteReset(graph, published_version)));
    return ExecuteAndAdvance(plan, Phase::kDone);
  }

  Status ExecuteAndAdvance(const RepairPlan& plan, Phase next_phase) {
    RIDGEWAY_CHECK(next_phase > phase_);
    RIDGEWAY_RETURN_IF_ERROR(ExecutePlan(plan));
    phase_ = next_phase;
    return {};
  }

  // A shard stores the findings first, because the repairs destroy their evidence.
  Status ExecutePlan(const RepairPlan& plan) {
    std::vector<pb::Repair> new_findings;
    for (const auto& finding : plan.findings) {
      if (report_.findings.contains(finding)) continue;
      pb::RecoveryFinding& stored = *new_findings.emplace_back().mutable_add_finding();
      stored.set_kind(static_cast<uint32_t>(finding.first));
      stored.set_path(finding.second);
    }
    if (!new_findings.empty()) {
      RIDGEWAY_CHECK(!offline_shards_.empty());
      RIDGEWAY_RETURN_IF_ERROR(SendRepairs(*offline_shards_.begin(), new_findings));
    }
    report_.findings.insert(plan.findings.begin(), plan.findings.end());
    for (const auto& [shard, repairs] : plan.repairs) {
      RIDGEWAY_RETURN_IF_ERROR(SendRepairs(shard, repairs));
    }
    report_.duplicate_count += plan.duplicate_count;
    return {};
  }

  Status SendRepairs(ShardId shard, const std::vector<pb::Repair>& repairs) {
    for (auto repair = repairs.begin(); repair != repairs.end();) {
      pb::ShardAdminRequest call;
      pb::RepairRequest& request = *call.mutable_repair();
      request.mutable_offline_shards()->Add(offline_shards_.begin(), offline_shards_.end());
      if (offline_shards_.contains(shard)) request.set_repair_count(repair_counts_[shard]++);
      for (size_t bytes = 0; repair != repairs.end() && bytes < kMaxRequestBytes &&
                             request.repairs_size() < kMaxRepairsPerRequest;
           ++repair) {
        bytes += (*request.add_repairs() = *repair).ByteSizeLong();
        if (repair->has_create_partition()) request.set_reclaims_garbage(true);
      }
      RIDGEWAY_RETURN_IF_ERROR(cluster_.CallShard(shard, std::move(call)).status());
    }
    return {};
  }

  ClusterAccess& cluster_;
  const bool accepts_freed_data_;
  ReconciliationReport& report_;
  Phase phase_ = Phase::kDeliverCommits;
  std::set<ShardId> offline_shards_;
  std::map<ShardId, uint64_t> repair_counts_;
  std::string online_ids_;
  EntryId new_id_base_ = 0;  // Chosen once, so that a repeated round skips no further ids.
};

}  // namespace

std::set<ShardId> ReconciliationReport::ListShardsWithUnknownWrites() const {
  std::set<ShardId> ids;
  for (const auto& [id, shard] : shards) {
    if (!shard.lists_uncertain_writes) ids.insert(id);
  }
  return ids;
}

Status Reconcile(ClusterAccess& cluster, bool accepts_freed_data, ReconciliationReport& report) {
  return Reconciler(cluster, accepts_freed_data, report).Run();
}

Status AcknowledgeReport(ClusterAccess& cluster, const ReconciliationReport& report) {
  for (const auto& item : report.shards) {
    pb::ShardAdminRequest call;
    call.mutable_repair()->add_repairs()->set_acknowledge_report(item.second.incarnation);
    RIDGEWAY_RETURN_IF_ERROR(cluster.RetryUntilAvailable(
        [&] { return cluster.CallShard(item.first, call).status(); }, kRequestTimeout));
  }
  return {};
}

}  // namespace ridgeway::recovery
