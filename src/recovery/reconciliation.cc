#include "recovery/reconciliation.h"

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "recovery/duplicate_ids.h"
#include "recovery/inventory_cut.h"
#include "shard/recovery/id_set.h"
#include "shard/recovery/inventory.h"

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

// Each round reads the inventories of all shards, and executes the first plan that has a repair. So
// no plan depends on the effect of another, and the last round verifies the result.
class Reconciler {
 public:
  Reconciler(ClusterAccess& cluster, FinalStep final_step, ReconciliationReport& report)
      : cluster_(cluster), final_step_(final_step), report_(report) {}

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
  using RepairField = pb::EntryAddress* (pb::Repair::*)();

  Status RunRound() {
    RIDGEWAY_ASSIGN_OR_RETURN(cut, InventoryCut::Begin(cluster_));
    if (std::exchange(offline_shards_, cut->offline_shards()) != cut->offline_shards()) {
      phase_ = Phase::kDeliverCommits;
    }
    if (offline_shards_.empty()) return ExecuteAndAdvance({}, Phase::kDone);
    RIDGEWAY_ASSIGN_OR_RETURN(inventories, ReadAllInventories(*cut));
    const PartitionGraph graph(std::move(inventories));
    switch (phase_) {
      case Phase::kDeliverCommits:
        return ExecuteAndAdvance(
            IsBugInjected("recovery_drops_commits") ? RepairPlan() : PlanCommitDelivery(graph),
            Phase::kResolveIntents);
      case Phase::kResolveIntents:
        // No entry can move between an online and an offline shard any more, so this stays valid.
        online_ids_ = UniteOnlineIds(graph);
        return ExecuteAndAdvance(PlanIntentResolution(graph, online_ids_), Phase::kRepairNamespace);
      default:
        RIDGEWAY_ASSIGN_OR_RETURN(plan, PlanNamespaceRepair(*cut, graph));
        return plan.repairs.empty() ? PutShardsOnline(graph) : ExecutePlan(plan);
    }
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

  Result<RepairPlan> PlanNamespaceRepair(InventoryCut& cut, const PartitionGraph& graph) {
    if (const IdSetsByShard ids = FindUndelegatedDirectories(graph); !ids.empty()) {
      return PlanEntryRepairs(cut, ids, &pb::Repair::mutable_delegate_directory);
    }
    if (RepairPlan plan = PlanOverlapRemoval(graph, online_ids_); !plan.repairs.empty())
      return plan;
    if (const IdSetsByShard ids = FindDuplicateIds(graph, online_ids_);
        !ids.empty() && !IsBugInjected("recovery_keeps_duplicate_ids")) {
      RIDGEWAY_ASSIGN_OR_RETURN(plan,
                                PlanEntryRepairs(cut, ids, &pb::Repair::mutable_remove_entry));
      for (const auto& [shard, repairs] : plan.repairs) report_.duplicate_count += repairs.size();
      return std::move(plan);
    }
    return PlanTreeRepair(graph);
  }

  // Finds the entries with `ids`, and returns a repair of the kind `field` for each.
  static Result<RepairPlan> PlanEntryRepairs(InventoryCut& cut, const IdSetsByShard& ids,
                                             RepairField field) {
    std::map<ShardId, pb::InventoryRequest> requests;
    for (const auto& [shard, id_set] : ids) {
      requests[shard].set_searched_ids(EncodeIdSet(DecodeIdSet(id_set, kMaxSearchedIdCount)));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(inventories, cut.ReadInventories(std::move(requests)));
    RepairPlan plan;
    for (const pb::ShardInventory& inventory : inventories) {
      for (const pb::EntryAddress& entry : inventory.found_entries()) {
        *(plan.AddRepair(inventory.shard()).*field)() = entry;
      }
    }
    return plan;
  }

  // The routes of all shards are complete before the first goes online.
  Status PutShardsOnline(const PartitionGraph& graph) {
    RepairPlan plan;
    std::vector<ControlCall> probes;
    for (const ShardId shard : offline_shards_) {
      plan.AddRepair(shard).set_go_online(true);
      probes.emplace_back().request.mutable_probe_replica()->set_group(shard);
      const pb::ShardInventory& inventory = graph.inventories()[shard - kFirstShard];
      auto& summary = report_.shards[shard] = {inventory.recovery().last_write_time_us()};
      for (const pb::Partition& partition : inventory.space().partitions()) {
        if (!IsTrashPath(partition.route().prefix()))
          summary.prefixes.insert(partition.route().prefix());
      }
    }
    uint64_t published_version = 0;
    for (const Result<pb::ControlReply>& reply : cluster_.SendCalls(probes, kRequestTimeout)) {
      RIDGEWAY_RETURN_IF_ERROR(reply.status());
      published_version = std::max(published_version, reply->replica_probe().route_version());
    }
    RIDGEWAY_RETURN_IF_ERROR(ExecutePlan(PlanRouteReset(graph, published_version)));
    RIDGEWAY_RETURN_IF_ERROR(final_step_(offline_shards_));
    return ExecuteAndAdvance(plan, Phase::kDone);
  }

  Status ExecuteAndAdvance(const RepairPlan& plan, Phase next_phase) {
    RIDGEWAY_RETURN_IF_ERROR(ExecutePlan(plan));
    phase_ = next_phase;
    return {};
  }

  Status ExecutePlan(const RepairPlan& plan) {
    report_.findings.insert(plan.findings.begin(), plan.findings.end());
    for (const auto& [shard, repairs] : plan.repairs) {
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
    }
    return {};
  }

  ClusterAccess& cluster_;
  const FinalStep final_step_;
  ReconciliationReport& report_;
  Phase phase_ = Phase::kDeliverCommits;
  std::set<ShardId> offline_shards_;
  std::map<ShardId, uint64_t> repair_counts_;
  std::string online_ids_;
};

}  // namespace

Status Reconcile(ClusterAccess& cluster, FinalStep final_step, ReconciliationReport& report) {
  return Reconciler(cluster, final_step, report).Run();
}

}  // namespace ridgeway::recovery
