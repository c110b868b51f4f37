#include "node/control/admin_events.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/path.h"
#include "controller/cluster_map.h"
#include "controller/partition_executor.h"
#include "protocol/change_record.h"
#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

pb::Event MakeEvent(std::string kind, std::string description) {
  pb::Event event;
  event.set_kind(std::move(kind));
  event.set_description(std::move(description));
  event.set_reason("requested by an administrator");
  return event;
}

std::optional<pb::Event> MakePartitionEvent(std::string kind, std::string_view path,
                                            const std::string& detail) {
  const Result<std::string> canonical_path = NormalizePath(path);
  if (!canonical_path.ok()) return std::nullopt;
  return MakeEvent(std::move(kind), QuoteText(*canonical_path) + detail);
}

// Returns the directory whose partitions hold the entries of a migration, a split or a merge, or 0.
EntryId FindChangedDirectory(const pb::ControlRequest& request,
                             const Result<pb::ControlReply>& result, const ClusterView& view) {
  if (result.ok() && !result->partition_change().routes().empty()) {
    return result->partition_change().routes(0).directory_id();
  }
  const Result<std::string> path =
      NormalizePath(request.migrate().path() + request.split().path() + request.merge().path());
  const std::optional<pb::Route> route = path.ok() ? view.FindRoute({*path, 0}) : std::nullopt;
  return route && (result.ok() || route->prefix() == *path) ? route->directory_id() : 0;
}

// The fragments of a migration that has timed out may yet leave their present shards.
void AddPendingDepartures(const pb::MigratePathRequest& request, const ClusterView& view,
                          pb::Event& event) {
  const Result<std::string> path = NormalizePath(request.path());
  for (uint64_t hash = 0; path.ok() && hash <= kMaxNameHash;) {
    const std::optional<pb::Route> route = view.FindRoute({*path, static_cast<NameHash>(hash)});
    if (!route || route->prefix() != *path) return;
    if (route->shard() != request.destination()) AddDeparture(*route, *event.mutable_departures());
    hash = uint64_t{route->last_hash()} + 1;
  }
}

// The shards complete the steps that they have begun.
bool MayOutlastTimeout(const pb::ControlRequest& request) {
  return request.has_migrate() || request.has_split() || request.has_merge() || request.has_quota();
}

std::optional<pb::Event> MakeGarbageEvent(const pb::GarbageCommand& command) {
  if (command.has_configure()) {
    const pb::GarbageSettings& settings = command.configure();
    return MakeEvent("garbage", settings.enabled() ? fmt::format("enabled with a delay of {} s",
                                                                 settings.delay_s())
                                                   : "disabled");
  }
  if (command.has_suspend()) {
    return MakeEvent("garbage", "suspended for " + QuoteExcerpt(command.suspend()));
  }
  if (command.has_resume()) {
    return MakeEvent("garbage", "resumed after " + QuoteExcerpt(command.resume()));
  }
  return std::nullopt;
}

std::optional<pb::Event> MakeQuotaEvent(const pb::QuotaRequest& request) {
  if (request.kind_case() == pb::QuotaRequest::KIND_NOT_SET) return std::nullopt;
  return MakeEvent("quota",
                   fmt::format("{} {}", QuoteExcerpt(request.path()),
                               request.has_set() ? request.set().ShortDebugString() : "cleared"));
}

std::optional<pb::Event> MakeRelayEvent(const pb::RelayRequest& relay) {
  const pb::ShardAdminRequest& request = relay.request();
  // The many repairs of a recovery follow its "group_recovered".
  if (request.has_describe() || request.has_list_quotas_after() || request.has_repair())
    return std::nullopt;
  if (request.has_raise_change_feed_epoch()) {
    // The command sends it to every shard, and reads their epochs with 0.
    const uint64_t epoch = request.raise_change_feed_epoch();
    if (epoch == 0 || relay.shard() != kFirstShard) return std::nullopt;
    return MakeEvent("changes", IsEnabledEpoch(epoch) ? "enabled" : "disabled");
  }
  if (request.has_begin_cut()) return MakeEvent("cut", "for a backup, a restore or a check");
  return MakeEvent(
      "shard_command",
      fmt::format("{} on shard {}", QuoteExcerpt(request.ShortDebugString()), relay.shard()));
}

std::optional<pb::Event> DescribeRequest(const pb::ControlRequest& request) {
  switch (request.kind_case()) {
    case pb::ControlRequest::kMigrate:
      return MakePartitionEvent("migrate", request.migrate().path(),
                                fmt::format(" to shard {}", request.migrate().destination()));
    case pb::ControlRequest::kSplit:
      return MakePartitionEvent(
          "split", request.split().path(),
          fmt::format(" into {} fragments", request.split().fragment_count()));
    case pb::ControlRequest::kMerge:
      return MakePartitionEvent("merge", request.merge().path(), "");
    case pb::ControlRequest::kGarbage:
      return MakeGarbageEvent(request.garbage().command());
    case pb::ControlRequest::kQuota:
      return MakeQuotaEvent(request.quota());
    case pb::ControlRequest::kReformGroup:
      return MakeEvent("group_recovered", GetGroupName(request.reform_group().group()));
    case pb::ControlRequest::kRecordRestore:
      return MakeEvent(
          "backup_restored",
          QuoteText(std::string_view(request.record_restore()).substr(0, kMaxPathBytes)));
    case pb::ControlRequest::kRelay:
      return MakeRelayEvent(request.relay());
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<pb::Event> MakeAdminEvent(const pb::ControlRequest& request,
                                        const Result<pb::ControlReply>& result,
                                        const ClusterView& view) {
  const bool is_in_doubt =
      MayOutlastTimeout(request) &&
      (result.code() == ErrorCode::kUnavailable || result.code() == ErrorCode::kOutcomeUnknown);
  if (!is_in_doubt && (!result.ok() || result->has_stamp() || result->relay().error() != 0)) {
    return std::nullopt;
  }
  std::optional<pb::Event> event = DescribeRequest(request);
  if (!event) return event;
  event->set_credential(request.credential());
  // A later attempt may succeed, and its event must not count as a duplicate.
  const uint64_t id = request.stamp().id();
  event->set_id(is_in_doubt && id != 0 ? ~id : id);
  event->set_manual_directory_id(FindChangedDirectory(request, result, view));
  if (result.ok()) *event->mutable_departures() = result->partition_change().departures();
  if (result.ok() && result->partition_change().has_merged_directory()) {
    *event->mutable_merged_directory() = result->partition_change().merged_directory();
  }
  if (is_in_doubt && request.has_migrate()) AddPendingDepartures(request.migrate(), view, *event);
  if (is_in_doubt) event->mutable_reason()->append("; it timed out, and may still take effect");
  return event;
}

}  // namespace ridgeway
