#include "transfer/forgotten_deliveries.h"

#include <algorithm>
#include <chrono>

#include "admin/garbage/garbage_control.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {

Result<std::optional<int64_t>> FindForgottenReleaseTimeNs(Session& session,
                                                          const ImportSource& source,
                                                          bool is_restricted) {
  RIDGEWAY_ASSIGN_OR_RETURN(
      queues, is_restricted ? DescribeRestrictedQueues(session) : DescribeGarbageQueues(session));
  std::optional<int64_t> time_ns;
  if (GetNewestSettings(queues).version() == 0) return time_ns;
  // The shards report ages, so the local clock may differ from the cluster's.
  const int64_t now_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  for (const pb::GarbageReply& queue : queues) {
    if (!queue.has_forgotten_release_age_us()) continue;
    time_ns = std::max(time_ns, std::optional(now_ns - queue.forgotten_release_age_us() * 1000));
  }
  if (source.mtime_ns() > time_ns) time_ns.reset();
  return time_ns;
}

// A line with a version changes only a file that is still as the input describes it.
bool MayHaveForgottenLocation(const EntryRecord& record, const ImportOptions& options) {
  const bool is_export_line = options.has_export_lines && record.mtime_ns;
  if (options.is_recent_input && !is_export_line) return false;
  // An mtime that is later than the export itself is not the time of a write.
  const bool has_future_mtime = is_export_line && record.mtime_ns > options.input_time_ns;
  return options.forgotten_release_time_ns && !record.locations.empty() && !record.if_version &&
         (has_future_mtime || record.mtime_ns <= options.forgotten_release_time_ns);
}

Status MakeForgottenLocationError(const EntryRecord& record, const ImportOptions& options) {
  const std::string_view remedy =
      options.has_export_lines
          ? "export to a file again and import that file; if the shards forget "
            "deliveries within seconds, stop the collectors meanwhile"
          : "write the listing again, and import it within an hour";
  return MakeArgumentError(
      "{} would get locations that may have been freed: the shards have forgotten earlier "
      "deliveries of the garbage queue, and neither the line's mtime_ns nor the input's "
      "modification time is later (a pipe has none, and a future mtime_ns does not count); {}",
      QuoteText(record.path), remedy);
}

}  // namespace ridgeway
