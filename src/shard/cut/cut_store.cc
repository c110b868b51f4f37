#include "shard/cut/cut_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/path.h"
#include "protocol/message_parts.h"
#include "protocol/scan_selector.h"
#include "shard/cut/audit.h"
#include "shard/cut/cut_scanner.h"
#include "shard/cut/scan_cuts.h"
#include "shard/cut/shared_file_scan.h"
#include "shard/recovery/inventory.h"

namespace ridgeway {
namespace {

// Scans, which any reader can start, have their own limit, so that they displace no backup.
constexpr size_t kMaxCutCount = 4;
constexpr size_t kMaxPinResultCount = 64;
constexpr Duration kUnusedTimeout = 10s;
constexpr Duration kIdleTimeout = 60s;
// A running backup or check sends a keep-alive request every second.
constexpr Duration kAbandonedCutAge = 3s;

pb::CutReply MakeAuditReply(std::string_view audit, uint64_t offset) {
  pb::CutReply reply;
  *reply.mutable_audit_part() = GetMessagePart(audit, offset);
  return reply;
}

}  // namespace

CutStore::Cut::Cut(EventLoop& loop, const ShardState& state)
    : image(std::make_shared<ShardImage>(state)),
      name_space(image->shard, image->hash_seed, image->metadata.space(), image->tree),
      expiry_timer(loop),
      live_tree(state.name_space.tree()) {}

void CutStore::Pin(uint64_t cut_id, const ShardState& state) {
  const auto intent = state.intents.intents().find(cut_id);
  std::optional<std::string> scan_owner;
  if (intent != state.intents.intents().end() && intent->second.subtree().has_scan_owner())
    scan_owner = intent->second.subtree().scan_owner();
  if (!TryMakeRoom(scan_owner)) return;
  cuts_.try_emplace(cut_id, loop_, state).first->second.scan_owner = std::move(scan_owner);
  SetExpiry(cut_id, kUnusedTimeout);
}

// Aborted attempts and killed commands leave cuts behind. The cut of a running command stays.
bool CutStore::TryMakeRoom(const std::optional<std::string>& scan_owner) {
  while (true) {
    size_t count = 0;
    size_t owner_count = 0;
    auto oldest = cuts_.end();
    for (auto item = cuts_.begin(); item != cuts_.end(); ++item) {
      if (item->second.scan_owner.has_value() != scan_owner.has_value()) continue;
      if (item->second.scan_owner == scan_owner) ++owner_count;
      if (count++ == 0 || item->second.last_request_time < oldest->second.last_request_time)
        oldest = item;
    }
    if (scan_owner ? HasScanSlot(owner_count, count) : count < kMaxCutCount) return true;
    if (oldest->second.last_request_time > loop_.Now() - kAbandonedCutAge) return false;
    cuts_.erase(oldest);
  }
}

void CutStore::RecordPinResult(uint64_t log_index, uint64_t cut_id) {
  pin_results_[log_index] = cut_id;
  if (pin_results_.size() > kMaxPinResultCount) pin_results_.erase(pin_results_.begin());
}

// A cut's id comes from the replicated state, so a replica that has diverged may give it another.
Result<pb::CutReply> CutStore::ComparePinResult(const pb::CutRequest& request) const {
  const auto result = pin_results_.find(request.compare_log_index());
  if (result == pin_results_.end() || result->second == request.cut_id()) return pb::CutReply();
  return Status(ErrorCode::kCorruption,
                fmt::format("log entry {} pinned cut {} instead of cut {}", result->first,
                            result->second, request.cut_id()));
}

void CutStore::DropLargeCuts(uint64_t max_bytes) {
  if (!cuts_.empty() && cuts_.begin()->second.live_tree.GetPinnedBytes() > max_bytes)
    DropOldestCut();
}

void CutStore::DropAllCuts() {
  while (!cuts_.empty()) DropOldestCut();
}

void CutStore::DropOldestCut() {
  const auto scan = std::ranges::find_if(
      cuts_, [](const auto& item) { return item.second.scan_owner.has_value(); });
  const auto oldest = scan != cuts_.end() ? scan : cuts_.begin();
  const auto& [cut_id, cut] = *oldest;
  spdlog::warn("event=cut_dropped shard={} cut={} reason=[the node is short of memory]",
               cut.image->shard, cut_id);
  memory_dropped_ids_.insert(cut_id);
  if (memory_dropped_ids_.size() > kMaxCutCount + kMaxScanCutCount)
    memory_dropped_ids_.erase(memory_dropped_ids_.begin());
  cuts_.erase(oldest);
}

void CutStore::SetExpiry(uint64_t cut_id, Duration delay) {
  cuts_.at(cut_id).expiry_timer.Start(delay, [this, cut_id] { cuts_.erase(cut_id); });
}

void CutStore::HandleRequest(const pb::CutRequest& request, const ShardState& state,
                             CutCallback respond) {
  if (request.has_compare_log_index()) return respond(ComparePinResult(request));
  if (const auto cut = cuts_.find(request.cut_id());
      request.has_scan_owner() &&
      (cut == cuts_.end() ? request.cut_id() == 0
                          : cut->second.scan_owner != request.scan_owner())) {
    return respond(Status(ErrorCode::kPermissionDenied,
                          fmt::format("cut {} belongs to another credential", request.cut_id())));
  }
  if (request.has_release()) {
    cuts_.erase(request.cut_id());
    return respond(pb::CutReply());
  }
  const bool is_first_request =
      request.has_describe() || (request.has_inventory() && request.inventory().offset() == 0 &&
                                 request.inventory().scanned_ranges().empty());
  if (request.cut_id() == 0 && is_first_request && state.recovery.is_offline()) {
    cuts_.erase(0);
    Pin(0, state);
  }
  const auto found = cuts_.find(request.cut_id());
  if (found == cuts_.end() && memory_dropped_ids_.contains(request.cut_id())) {
    return respond(
        Status(ErrorCode::kNotFound,
               fmt::format("this replica of shard {} dropped cut {}: its node has no memory for "
                           "the old versions of the entries that were written since; retry with "
                           "fewer writes, or add memory or nodes",
                           request.shard(), request.cut_id())));
  }
  if (found == cuts_.end()) {
    const bool is_pending = request.cut_id() > state.last_intent_id;
    return respond(
        Status(is_pending ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
               fmt::format("this replica of shard {} {} cut {}{}", request.shard(),
                           is_pending ? "has not applied" : "does not hold", request.cut_id(),
                           is_pending ? ""
                                      : "; it drops a cut when it restarts, is short of memory or "
                                        "holds too many others")));
  }
  Cut& cut = found->second;
  cut.last_request_time = loop_.Now();
  SetExpiry(request.cut_id(), kIdleTimeout);
  if (request.has_keep_alive()) return respond(pb::CutReply());
  if (request.has_walk()) {
    Result<CutScanner> scanner = CutScanner::Create(cut.name_space, request);
    if (!scanner.ok()) return respond(scanner.status());
    return scans_.Submit(std::bind_front(&CutScanner::ScanPage, *std::move(scanner)), cut.image,
                         std::move(respond));
  }
  if (request.has_shared_files()) {
    return scans_.Submit(std::bind_front(ScanSharedFiles, request.shared_files()), cut.image,
                         std::move(respond));
  }
  if (request.has_audit_offset() || request.has_inventory()) {
    return ReadReport(cut, request, std::move(respond));
  }
  if (!request.has_quotas_after()) return respond(DescribeCut(cut, request));
  pb::CutReply reply;
  for (const Partition* partition : cut.name_space.partitions().ListQuotas(request.quotas_after()))
    *reply.add_quotas() = partition->DescribeQuota();
  respond(std::move(reply));
}

pb::CutReply CutStore::DescribeCut(const Cut& cut, const pb::CutRequest& request) const {
  pb::CutReply reply;
  for (const auto& [log_index, cut_id] : pin_results_) {
    if (cut_id == request.cut_id()) reply.set_log_index(log_index);
  }
  if (!cut.scan_owner) {
    reply.set_has_quotas(!cut.name_space.partitions().ListQuotas("").empty());
    reply.set_hash_seed(cut.name_space.hash_seed());
    reply.mutable_ids()->set_id_base(cut.name_space.id_base());
    reply.mutable_ids()->set_max_id(cut.name_space.GetMaxId());
  }
  const std::string subtree_path =
      IsCanonicalPath(request.subtree_path()) ? request.subtree_path() : "/";
  const ScanSelector selector(subtree_path, pb::ScanFilter::default_instance());
  for (const pb::Partition& partition : cut.image->metadata.space().partitions()) {
    const std::string& prefix = partition.route().prefix();
    if (selector.GetScope(prefix).relation == ScanSelector::Relation::kUnrelated) continue;
    pb::Route& route = *reply.add_partitions();
    route.set_directory_id(partition.route().directory_id());
    SetFragment(ToFragment(partition.route()), route);
    if ((request.lists_prefixes() && !cut.scan_owner) || prefix == request.subtree_path())
      route.set_prefix(prefix);
  }
  return reply;
}

void CutStore::ReadReport(const Cut& cut, pb::CutRequest request, CutCallback respond) {
  const bool is_inventory = request.has_inventory();
  const uint64_t offset = is_inventory ? request.inventory().offset() : request.audit_offset();
  is_inventory ? request.mutable_inventory()->set_offset(0) : request.set_audit_offset(0);
  if (cut.report->request == request.SerializeAsString()) {
    return respond(MakeAuditReply(cut.report->message, offset));
  }
  auto result = std::make_shared<Report>(Report{request.SerializeAsString()});
  loop_.RunInBackground(
      BackgroundExecutor::kScan,
      [result, request = std::move(request), image = cut.image] {
        result->message = request.has_inventory()
                              ? CreateInventory(*image, request.inventory()).SerializeAsString()
                              : AuditShard(*image).SerializeAsString();
      },
      [result, report = cut.report, offset, respond = std::move(respond)]() mutable {
        *report = std::move(*result);
        respond(MakeAuditReply(report->message, offset));
      });
}

}  // namespace ridgeway
