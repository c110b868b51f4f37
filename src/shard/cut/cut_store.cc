#include "shard/cut/cut_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/path.h"
#include "namespace/operations/scan.h"
#include "protocol/message_parts.h"
#include "protocol/page.h"
#include "shard/cut/audit.h"
#include "shard/recovery/inventory.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxCutCount = 4;
constexpr size_t kMaxPinResultCount = 64;
constexpr Duration kUnusedTimeout = 10s;
constexpr Duration kIdleTimeout = 60s;
// A running backup or check sends a keep-alive request every second.
constexpr Duration kAbandonedCutAge = 3s;

bool HasAttributes(std::string_view page) {
  PageItem item;
  for (ByteReader reader(page); !reader.empty() && DecodePageItem(reader, item);) {
    if (!item.entry.attribute_block.empty()) return true;
  }
  return false;
}

Result<pb::CutReply> Walk(const Namespace& name_space, std::string_view encoded) {
  ByteReader reader(encoded);
  Request request;
  if (!DecodeRequest(reader, request) || request.operation != Operation::kWalk ||
      !IsCanonicalPath(request.path)) {
    return Status(ErrorCode::kInvalidArgument, "the walk request of a cut is malformed");
  }
  const Resolution resolution = name_space.Resolve({request.path, request.cursor.hash});
  if (!resolution.found()) {
    return Status(ErrorCode::kNotFound, fmt::format("the cut of shard {} has no directory {}",
                                                    name_space.shard(), QuoteText(request.path)));
  }
  const bool accepts_attributes = std::exchange(request.accepts_attributes, true);
  pb::CutReply reply;
  ScanPage(name_space, GetOwnedRange(resolution), resolution.directory_id, request,
           *reply.mutable_page());
  // A backup of release 0.2.0 would turn each link into an empty file.
  if (!accepts_attributes && HasAttributes(reply.page())) {
    return Status(ErrorCode::kVersionMismatch,
                  "the namespace has attributes, links or seals, which this command would omit; "
                  "upgrade the command");
  }
  return reply;
}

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
  if (cuts_.size() >= kMaxCutCount) {
    // Aborted attempts and killed backups leave cuts behind. The cut of a running backup stays.
    const auto oldest = std::ranges::min_element(
        cuts_, {}, [](const auto& item) { return item.second.last_request_time; });
    if (oldest->second.last_request_time > loop_.Now() - kAbandonedCutAge) return;
    cuts_.erase(oldest);
  }
  cuts_.try_emplace(cut_id, loop_, state);
  SetExpiry(cut_id, kUnusedTimeout);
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
  const auto& [cut_id, cut] = *cuts_.begin();
  spdlog::warn("event=cut_dropped shard={} cut={} reason=[the node is short of memory]",
               cut.image->shard, cut_id);
  memory_dropped_ids_.insert(cut_id);
  if (memory_dropped_ids_.size() > kMaxCutCount)
    memory_dropped_ids_.erase(memory_dropped_ids_.begin());
  cuts_.erase(cuts_.begin());
}

void CutStore::SetExpiry(uint64_t cut_id, Duration delay) {
  cuts_.at(cut_id).expiry_timer.Start(delay, [this, cut_id] { cuts_.erase(cut_id); });
}

void CutStore::HandleRequest(const pb::CutRequest& request, const ShardState& state,
                             CutCallback respond) {
  if (request.has_compare_log_index()) return respond(ComparePinResult(request));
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
    return respond(Status(
        is_pending ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
        fmt::format(
            "this replica of shard {} {} cut {}{}", request.shard(),
            is_pending ? "has not applied" : "does not hold", request.cut_id(),
            is_pending
                ? ""
                : "; it drops a cut when it restarts, is short of memory or holds four others")));
  }
  Cut& cut = found->second;
  cut.last_request_time = loop_.Now();
  SetExpiry(request.cut_id(), kIdleTimeout);
  if (request.has_keep_alive()) return respond(pb::CutReply());
  if (request.has_walk()) return respond(Walk(cut.name_space, request.walk()));
  if (request.has_audit_offset() || request.has_inventory()) {
    return ReadReport(cut, request, std::move(respond));
  }
  pb::CutReply reply;
  const auto quota_partitions = cut.name_space.partitions().ListQuotas(request.quotas_after());
  if (request.has_quotas_after()) {
    for (const Partition* partition : quota_partitions)
      *reply.add_quotas() = partition->DescribeQuota();
    return respond(std::move(reply));
  }
  for (const auto& [log_index, cut_id] : pin_results_) {
    if (cut_id == request.cut_id()) reply.set_log_index(log_index);
  }
  reply.set_has_quotas(!quota_partitions.empty());
  reply.mutable_ids()->set_id_base(cut.name_space.id_base());
  reply.mutable_ids()->set_max_id(cut.name_space.GetMaxId());
  for (const pb::Partition& partition : cut.image->metadata.space().partitions()) {
    pb::Route& route = *reply.add_partitions();
    route.set_directory_id(partition.route().directory_id());
    SetFragment(ToFragment(partition.route()), route);
  }
  respond(std::move(reply));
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
