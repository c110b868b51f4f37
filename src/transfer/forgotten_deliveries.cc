#include "transfer/forgotten_deliveries.h"

#include <algorithm>
#include <chrono>

#include "admin/garbage/garbage_control.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "runtime/cluster_time.h"
#include "transfer/export_mtime.h"

namespace ridgeway {
namespace {

// Returns pb::GarbageReply::forgotten_release_age_us. A leader of a release up to 0.3.0 omits that,
// and one of 0.2.0 lists no delivery. The queue's timestamps date their releases, if it has any.
// Otherwise those are a delay old, unless that has been raised.
Result<std::optional<int64_t>> FindForgottenReleaseAgeUs(Session& session,
                                                         const pb::GarbageReply& queue,
                                                         bool is_restricted, int64_t now_us) {
  if (queue.has_forgotten_release_age_us()) return std::optional(queue.forgotten_release_age_us());
  const pb::GarbageQueueHeader& header = queue.header();
  const uint64_t max_acknowledged_count =
      std::min(header.deliverable_end(), header.next_sequence() - header.location_count());
  if (queue.feature_version() != 0 || max_acknowledged_count == 0 || is_restricted)
    return std::optional<int64_t>();
  pb::GarbageRequest request;
  request.set_shard(queue.shard());
  request.set_list_freed(true);
  RIDGEWAY_ASSIGN_OR_RETURN(freed, SendToShard(session, request));
  if (static_cast<uint64_t>(freed.locations().objects_size()) >= max_acknowledged_count)
    return std::optional<int64_t>();
  const bool has_first_delay = header.settings().version() == 1;
  int64_t age_us = has_first_delay ? header.settings().delay_s() * 1'000'000 : 0;
  request.set_list_from(header.next_sequence());
  RIDGEWAY_ASSIGN_OR_RETURN(page, SendToShard(session, request));
  for (const pb::GarbageTimestamp& timestamp : page.timestamps()) {
    if (timestamp.end_sequence() >= header.deliverable_end())
      age_us = std::max(age_us, now_us - timestamp.time_us());
  }
  return std::optional(age_us);
}

}  // namespace

Result<std::optional<int64_t>> FindForgottenReleaseTimeNs(Session& session,
                                                          const ImportSource& source,
                                                          bool has_export_lines,
                                                          bool is_restricted) {
  RIDGEWAY_ASSIGN_OR_RETURN(
      queues, is_restricted ? DescribeRestrictedQueues(session) : DescribeGarbageQueues(session));
  std::optional<int64_t> time_ns;
  const int64_t inherited_time_us = GetInheritedDeliveries(queues).release_time_us();
  if (GetNewestSettings(queues).version() == 0 && inherited_time_us == 0) return time_ns;
  // The shards report ages. An export is dated by the cluster's clock, and a listing by any.
  RIDGEWAY_ASSIGN_OR_RETURN(clock, FetchExportClock(session));
  const int64_t local_time_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  int64_t now_ns = clock.issue_time_ns.value_or(local_time_ns);
  if (!has_export_lines) now_ns = std::max(now_ns, local_time_ns);
  for (const pb::GarbageReply& queue : queues) {
    if (inherited_time_us != 0) {
      const int64_t clock_offset_ns =
          queue.wall_time_us() == 0 ? 0 : now_ns - queue.wall_time_us() * 1000;
      time_ns = std::max(time_ns, std::optional(inherited_time_us * 1000 + clock_offset_ns));
    }
    RIDGEWAY_ASSIGN_OR_RETURN(
        age_us, FindForgottenReleaseAgeUs(session, queue, is_restricted, now_ns / 1000));
    if (age_us) time_ns = std::max(time_ns, std::optional(now_ns - *age_us * 1000));
  }
  const bool is_dated = !has_export_lines || clock.IsExportMtime(source.mtime_ns().value_or(0));
  if (is_dated && source.mtime_ns() > time_ns) time_ns.reset();
  return time_ns;
}

// A line with a version changes only a file that is still as the input describes it.
bool MayHaveForgottenLocation(const EntryRecord& record, const ImportOptions& options) {
  const bool is_export_line = options.has_export_lines && record.mtime_ns;
  if (options.is_recent_input && !is_export_line) return false;
  // An mtime that is later than the export itself is not the time of a write.
  const bool has_future_mtime =
      is_export_line && (record.had_future_mtime || record.mtime_ns > options.input_time_ns);
  if (!options.forgotten_release_time_ns || record.locations.empty() || record.if_version)
    return false;
  // Such a file may have been released up to kMaxClockSkew before its mtime.
  const int64_t margin_ns = record.had_near_future_mtime ? kMaxClockSkew / 1ns : 0;
  return has_future_mtime || record.mtime_ns <= *options.forgotten_release_time_ns + margin_ns;
}

Status MakeForgottenLocationError(const EntryRecord& record, const ImportOptions& options) {
  const std::string_view remedy =
      options.has_export_lines
          ? "export this cluster directly to a file again, and import that file or a copy from 'cp "
            "-p' or "
            "'rsync -t'; if the shards forget deliveries within seconds, stop the collectors "
            "meanwhile; a shard of release 0.2.0, or of 0.3.0 at a delay of 0, dates no delivery, "
            "so finish an upgrade first"
          : "write the listing again, and import it within an hour";
  return MakeArgumentError(
      "{} would get locations that may have been freed: the shards have forgotten earlier "
      "deliveries of the garbage queue, and neither the line's mtime_ns nor the input's "
      "modification time is later (a pipe has none, and neither a future mtime_ns nor the time of "
      "an export's copy or of another cluster's export counts); {}",
      QuoteText(record.path), remedy);
}

}  // namespace ridgeway
