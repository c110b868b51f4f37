#include "recovery/inventory_cut.h"

#include "base/check.h"
#include "base/errors.h"
#include "protocol/message_parts.h"
#include "shard/recovery/id_set.h"

namespace ridgeway::recovery {
namespace {

// A scan of all entries takes about a second for each 10 million, on an idle core.
constexpr Duration kInventoryTimeout = 50s;
constexpr Duration kReleaseTimeout = 200ms;
constexpr int kMaxScannedRangeCount = 1024;

// Unites the pages of one shard's ids.
struct IdScan {
  void AddPage(const pb::ShardInventory& page) {
    for (const EntryId id : DecodeIdSet(page.ids(), SIZE_MAX)) ids.Add(id);
    for (const EntryId id : DecodeIdSet(page.erased_ids(), SIZE_MAX)) erased_ids.Add(id);
    stack.insert(stack.end(), page.unscanned_ranges().begin(), page.unscanned_ranges().end());
  }

  IdSetBuilder ids;
  IdSetBuilder erased_ids;
  std::vector<pb::IdScanRange> stack;
};

}  // namespace

Result<std::unique_ptr<InventoryCut>> InventoryCut::Begin(ClusterAccess& cluster) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, cluster.GetStatus());
  std::unique_ptr<InventoryCut> cut(new InventoryCut(cluster, std::move(status)));
  std::vector<ShardId> online_shards;
  for (const pb::GroupStatus& shard : cut->status_.shards()) {
    if (shard.leader() == kNoNode) {
      return Status(ErrorCode::kUnavailable, fmt::format("shard {} has no leader", shard.id()));
    }
    if (shard.summary().is_offline()) {
      cut->offline_shards_.insert(shard.id());
      cut->cut_ids_[shard.id()] = 0;
    } else {
      online_shards.push_back(shard.id());
    }
  }
  if (!online_shards.empty()) RIDGEWAY_RETURN_IF_ERROR(cut->PinOnlineShards(online_shards));
  return cut;
}

Status InventoryCut::PinOnlineShards(const std::vector<ShardId>& online_shards) {
  pb::ShardAdminRequest request;
  request.mutable_begin_cut()->set_shard_count(shard_count());
  for (const ShardId shard : offline_shards_)
    request.mutable_begin_cut()->add_skipped_shards(shard);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, cluster_.CallShard(online_shards.front(), request));
  if (reply.cut_ids_size() != std::ssize(online_shards)) {
    return Status(ErrorCode::kUnavailable, "a shard was added during the cut");
  }
  for (int index = 0; index < reply.cut_ids_size(); ++index) {
    cut_ids_[online_shards[index]] = reply.cut_ids(index);
  }
  return {};
}

InventoryCut::~InventoryCut() {
  std::vector<ControlCall> calls;
  for (const pb::GroupStatus& shard : status_.shards()) {
    if (!cut_ids_.contains(shard.id())) continue;
    for (const NodeId node : shard.replicas()) {
      calls.emplace_back(MakeCall(shard.id(), node)).request.mutable_cut()->set_release(true);
    }
  }
  std::erase_if(calls, [](const ControlCall& call) { return call.address.empty(); });
  cluster_.SendCalls(calls, kReleaseTimeout);
}

ControlCall InventoryCut::MakeCall(ShardId shard, NodeId node) const {
  ControlCall call{FindNodeAddress(status_, node)};
  call.request.mutable_cut()->set_shard(shard);
  call.request.mutable_cut()->set_cut_id(cut_ids_.at(shard));
  return call;
}

Result<std::vector<pb::ShardInventory>> InventoryCut::ReadInventories(
    std::map<ShardId, pb::InventoryRequest> requests) {
  RIDGEWAY_ASSIGN_OR_RETURN(inventories, ReadPages(requests));
  std::map<ShardId, IdScan> scans;
  for (const pb::ShardInventory& page : inventories) scans[page.shard()].AddPage(page);
  while (!requests.empty()) {
    std::erase_if(requests, [&](const auto& item) { return scans[item.first].stack.empty(); });
    for (auto& [shard, request] : requests) {
      request.clear_scanned_ranges();
      for (auto& stack = scans[shard].stack;
           !stack.empty() && request.scanned_ranges_size() < kMaxScannedRangeCount;
           stack.pop_back()) {
        *request.add_scanned_ranges() = std::move(stack.back());
      }
    }
    RIDGEWAY_ASSIGN_OR_RETURN(pages, ReadPages(requests));
    for (const pb::ShardInventory& page : pages) scans[page.shard()].AddPage(page);
  }
  for (pb::ShardInventory& inventory : inventories) {
    inventory.set_ids(scans[inventory.shard()].ids.Finish());
    inventory.set_erased_ids(scans[inventory.shard()].erased_ids.Finish());
    inventory.clear_unscanned_ranges();
  }
  return std::move(inventories);
}

Result<std::vector<pb::ShardInventory>> InventoryCut::ReadPages(
    std::map<ShardId, pb::InventoryRequest> requests) {
  std::map<ShardId, std::string> received;
  while (!requests.empty()) {
    std::vector<ControlCall> calls;
    for (auto& [shard, request] : requests) {
      request.set_offset(received[shard].size());
      const NodeId leader = status_.shards(static_cast<int>(shard - kFirstShard)).leader();
      *calls.emplace_back(MakeCall(shard, leader)).request.mutable_cut()->mutable_inventory() =
          request;
    }
    const auto replies = cluster_.SendCalls(calls, kInventoryTimeout);
    for (size_t index = 0; index < calls.size(); ++index) {
      const ShardId shard = calls[index].request.cut().shard();
      const Result<pb::ControlReply>& reply = replies[index];
      if (!reply.ok()) {
        return Status(ErrorCode::kUnavailable,
                      fmt::format("cannot read the inventory of shard {}: {}", shard,
                                  reply.status().message()));
      }
      received[shard].append(reply->cut().audit_part().data());
      if (IsLastPart(reply->cut().audit_part())) requests.erase(shard);
    }
  }
  std::vector<pb::ShardInventory> inventories;
  for (const auto& [shard, bytes] : received) {
    if (inventories.emplace_back().ParseFromString(bytes)) continue;
    return Status(ErrorCode::kUnavailable,
                  fmt::format("the inventory of shard {} is malformed", shard));
  }
  return inventories;
}

}  // namespace ridgeway::recovery
