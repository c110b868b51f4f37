// The members of CutStore that answer requests.

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/errors.h"
#include "base/path.h"
#include "protocol/message_parts.h"
#include "protocol/scan_selector.h"
#include "shard/cut/audit.h"
#include "shard/cut/cut_scanner.h"
#include "shard/cut/cut_store.h"
#include "shard/cut/scan_cuts.h"
#include "shard/cut/shared_file_scan.h"
#include "shard/recovery/inventory.h"

namespace ridgeway {
namespace {

constexpr Duration kIdleTimeout = 60s;

pb::CutReply MakeAuditReply(const MessageWithPartitions& message, uint64_t offset) {
  pb::CutReply reply;
  pb::MessagePart& part = *reply.mutable_audit_part();
  part.set_offset(offset);
  part.set_total_bytes(message.GetSizeBytes());
  message.AppendRange(offset, kMaxMessagePartBytes, *part.mutable_data());
  return reply;
}

MessageWithPartitions CreateReport(const ShardImage& image, const pb::CutRequest& request) {
  if (!request.has_inventory()) {
    return {AuditShard(image, /*lists_partitions=*/false).SerializeAsString(),
            pb::ShardAudit::kSpaceFieldNumber, image.partitions};
  }
  const pb::ShardInventory inventory = CreateInventory(image, request.inventory());
  if (!inventory.has_space()) return MessageWithPartitions(inventory.SerializeAsString());
  return {inventory.SerializeAsString(), pb::ShardInventory::kSpaceFieldNumber, image.partitions};
}

}  // namespace

// The token lets a scan continue after its credentials were renewed under another name.
bool CutStore::Cut::IsReadableBy(const pb::CutRequest& request) const {
  return !request.has_scan_owner() || scan_owner == request.scan_owner() ||
         (scan_token != 0 && scan_token == request.scan_token());
}

// A cut's id comes from the replicated state, so a replica that has diverged may give it another.
Result<pb::CutReply> CutStore::ComparePinResult(const pb::CutRequest& request) const {
  const auto result = pin_results_.find(request.compare_log_index());
  if (result == pin_results_.end() || result->second == request.cut_id()) return pb::CutReply();
  return Status(ErrorCode::kCorruption,
                fmt::format("log entry {} pinned cut {} instead of cut {}", result->first,
                            result->second, request.cut_id()));
}

Status CutStore::MakeMissingCutError(const pb::CutRequest& request, const ShardState& state) const {
  if (memory_dropped_ids_.contains(request.cut_id()))
    return MakeCutMemoryError(request.shard(), request.cut_id());
  const bool is_pending = request.cut_id() > state.last_intent_id;
  return Status(is_pending ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                fmt::format("this replica of shard {} {} cut {}{}", request.shard(),
                            is_pending ? "has not applied" : "does not hold", request.cut_id(),
                            is_pending ? ""
                                       : "; it drops a cut when it restarts, is short of memory or "
                                         "holds too many others"));
}

void CutStore::HandleRequest(const pb::CutRequest& request, const ShardState& state,
                             CutCallback respond) {
  if (request.has_compare_log_index()) return respond(ComparePinResult(request));
  if (const auto cut = cuts_.find(request.cut_id());
      cut == cuts_.end() ? request.has_scan_owner() && request.cut_id() == 0
                         : !cut->second.IsReadableBy(request)) {
    return respond(Status(ErrorCode::kPermissionDenied,
                          fmt::format("cut {} belongs to another credential", request.cut_id())));
  }
  if (request.has_release()) {
    ReleaseCut(request.cut_id());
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
  if (found == cuts_.end()) return respond(MakeMissingCutError(request, state));
  Cut& cut = found->second;
  cut.last_request_time = loop_.Now();
  cut.first_request_time = std::min(cut.first_request_time, cut.last_request_time);
  if (!request.has_keep_alive()) cut.last_read_time = cut.last_request_time;
  SetExpiry(request.cut_id(), kIdleTimeout);
  ReadCut(cut, request, std::move(respond));
}

void CutStore::ReadCut(const Cut& cut, const pb::CutRequest& request, CutCallback respond) {
  if (request.has_keep_alive()) return respond(pb::CutReply());
  if (request.has_walk()) {
    Result<CutScanner> scanner = CutScanner::Create(request);
    if (!scanner.ok()) return respond(scanner.status());
    return scans_.Submit(std::bind_front(&CutScanner::ScanPage, *std::move(scanner)),
                         cut.tree_image, std::move(respond));
  }
  if (request.has_shared_files()) {
    const auto scan_page = [scan = request.shared_files()](const TreeImage& image) {
      return ScanSharedFiles(scan, image.tree);
    };
    return scans_.Submit(scan_page, cut.tree_image, std::move(respond));
  }
  const bool reads_report = request.has_audit_offset() || request.has_inventory();
  if (!reads_report && !request.has_quotas_after()) return respond(DescribeCut(cut, request));
  if (cut.is_scan()) {
    return respond(
        MakeArgumentError("cut {} belongs to a scan, and has only entries", request.cut_id()));
  }
  if (reads_report) return ReadReport(cut, request, std::move(respond));
  pb::CutReply reply;
  for (pb::Quota& quota : cut.shard_image->partitions.ListQuotas(request.quotas_after()))
    *reply.add_quotas() = std::move(quota);
  respond(std::move(reply));
}

pb::CutReply CutStore::DescribeCut(const Cut& cut, const pb::CutRequest& request) const {
  pb::CutReply reply;
  for (const auto& [log_index, cut_id] : pin_results_) {
    if (cut_id == request.cut_id()) reply.set_log_index(log_index);
  }
  const TreeImage& image = *cut.tree_image;
  if (!cut.is_scan()) {
    const pb::NamespaceState& space = cut.shard_image->metadata.space();
    reply.set_has_quotas(!cut.shard_image->partitions.ListQuotas("").empty());
    reply.set_hash_seed(image.hash_seed);
    reply.mutable_ids()->set_id_base(space.id_base());
    reply.mutable_ids()->set_max_id(space.id_base() + MakeEntryId(image.shard, space.id_counter()));
  }
  const std::string subtree_path =
      IsCanonicalPath(request.subtree_path()) ? request.subtree_path() : "/";
  const ScanSelector selector(subtree_path, pb::ScanFilter::default_instance());
  for (const TreeImage::PartitionRoot& root : image.roots()) {
    const std::string prefix = image.GetPrefix(root);
    if (selector.GetScope(prefix).relation == ScanSelector::Relation::kUnrelated) continue;
    pb::Route& route = *reply.add_partitions();
    route.set_directory_id(root.directory_id);
    SetFragment({root.children.range, image.shard, root.version}, route);
    if ((request.lists_prefixes() && !cut.is_scan()) || prefix == request.subtree_path())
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
      [result, request = std::move(request), image = cut.shard_image] {
        result->message = CreateReport(*image, request);
      },
      // The message refers to `image`.
      [result, report = cut.report, image = cut.shard_image, offset,
       respond = std::move(respond)]() mutable {
        *report = std::move(*result);
        respond(MakeAuditReply(report->message, offset));
      });
}

}  // namespace ridgeway
