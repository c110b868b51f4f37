#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/garbage/garbage_control.h"
#include "admin/garbage/queue_start.h"
#include "admin/garbage/restore_guard.h"
#include "admin/garbage/sweep.h"
#include "admin/output.h"
#include "base/check.h"
#include "cli/commands/commands.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

struct GarbageArguments {
  std::optional<uint64_t> delay_s;
  bool skips_check = false;
  std::string reason;
};

struct GarbageSummary {
  explicit GarbageSummary(const GarbageReplies& queues) : settings(GetNewestSettings(queues)) {
    for (const pb::GarbageReply& queue : queues) {
      location_count += queue.header().location_count();
      candidate_count += queue.candidate_count();
      for (const std::string& reason : queue.header().suspensions())
        suspensions.insert(QuoteIfNeeded(reason));
      if (queue.error() != 0) unavailable_shards.push_back(queue.shard());
      if (queue.is_waiting_for_voter()) waiting_shards.push_back(queue.shard());
      if (queue.has_unqueued_trees()) erasing_shards.push_back(queue.shard());
      if (queue.has_partitions() &&
          queue.header().settings().SerializeAsString() != settings.SerializeAsString()) {
        outdated_shards.push_back(queue.shard());
      }
    }
  }

  pb::GarbageSettings settings;
  uint64_t location_count = 0;
  uint64_t candidate_count = 0;
  std::set<std::string> suspensions;
  std::vector<ShardId> unavailable_shards;
  std::vector<ShardId> waiting_shards;
  std::vector<ShardId> erasing_shards;
  std::vector<ShardId> outdated_shards;
};

std::string FormatSummary(const GarbageSummary& summary) {
  std::string text = fmt::format("queue:     {}\ndelay:     {} s\nlocations: {}\n",
                                 summary.settings.enabled() ? "enabled" : "disabled",
                                 summary.settings.delay_s(), summary.location_count);
  if (summary.candidate_count > 0) {
    text += fmt::format("locations of shared files that wait for a sweep: {}\n",
                        summary.candidate_count);
  }
  const auto append_list = [&](std::string_view label, const auto& items) {
    if (!items.empty()) text += fmt::format("{}: {}\n", label, fmt::join(items, ", "));
  };
  append_list("delivery is suspended by", summary.suspensions);
  append_list("shards that do not answer, and are not counted", summary.unavailable_shards);
  append_list("shards whose delivery waits for a replica", summary.waiting_shards);
  append_list("shards with removed trees that are not counted yet", summary.erasing_shards);
  append_list("shards with other settings (repeat enable or disable)", summary.outdated_shards);
  return text;
}

Status RunStatus(Session& session, const GarbageArguments& /*arguments*/) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session));
  const GarbageSummary summary(queues);
  if (summary.unavailable_shards.size() == queues.size()) return GetReplyStatus(queues.front());
  const nlohmann::ordered_json json = {{"enabled", summary.settings.enabled()},
                                       {"delay_s", summary.settings.delay_s()},
                                       {"location_count", summary.location_count},
                                       {"candidate_count", summary.candidate_count},
                                       {"suspensions", summary.suspensions},
                                       {"unavailable_shards", summary.unavailable_shards},
                                       {"waiting_shards", summary.waiting_shards},
                                       {"erasing_shards", summary.erasing_shards},
                                       {"outdated_shards", summary.outdated_shards}};
  return session.PrintResult(json.dump(), FormatSummary(summary));
}

Status RunEnable(Session& session, const GarbageArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(EnableGarbageQueues(session, arguments.delay_s, arguments.skips_check));
  return RunStatus(session, arguments);
}

Status RunDisable(Session& session, const GarbageArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(DisableGarbageQueues(session, arguments.skips_check));
  return RunStatus(session, arguments);
}

Status RunSweep(Session& session, const GarbageArguments& /*arguments*/) {
  RIDGEWAY_ASSIGN_OR_RETURN(summary, SweepCandidates(session));
  const nlohmann::ordered_json json = {{"candidate_count", summary.candidate_count},
                                       {"queued_count", summary.queued_count}};
  return session.PrintResult(
      json.dump(),
      fmt::format("checked {} locations that shared files had released, and queued {}\n",
                  summary.candidate_count, summary.queued_count));
}

Status CheckSuspensionExists(Session& session, const std::string& reason) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  const std::set<std::string> suspensions = GarbageSummary(queues).suspensions;
  if (suspensions.contains(QuoteIfNeeded(reason))) return Status();
  return Status(
      ErrorCode::kNotFound,
      fmt::format("no shard has the suspension {}; current suspensions: {}", QuoteExcerpt(reason),
                  suspensions.empty() ? "none" : fmt::to_string(fmt::join(suspensions, ", "))));
}

Status RunResume(Session& session, const GarbageArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(CheckSuspensionExists(session, arguments.reason));
  RIDGEWAY_RETURN_IF_ERROR(ResumeAfterInterruption(session, arguments.reason));
  return RunStatus(session, arguments);
}

}  // namespace

void AddGarbageCommands(Command& root) {
  const auto arguments = std::make_shared<GarbageArguments>();
  Command garbage = root.AddGroup("garbage", "The queue of locations that no file has any more");
  garbage.AddCommand("enable", "Queue each released location for a collector", arguments, RunEnable)
      .AddInteger<uint64_t>("--delay", arguments->delay_s,
                            "Seconds for which a location is held back; default: as before, or 0",
                            Presence::kOptional, {0, kMaxGarbageDelaySeconds})
      .AddFlag("--skip-check", arguments->skips_check,
               "Do not read the namespace to verify that no files share a location");
  garbage
      .AddCommand("disable", "Queue no further locations; the queued ones stay", arguments,
                  RunDisable)
      .AddFlag("--skip-check", arguments->skips_check,
               "Do not read the namespace to remove the locations of files from the backlog");
  garbage.AddCommand("status", "Print the settings and the backlog", arguments, RunStatus);
  garbage.AddCommand("sweep",
                     "Queue the locations that the last of their shared files has released",
                     arguments, RunSweep);
  garbage
      .AddCommand("resume", "End a suspension that a command left, if that is safe", arguments,
                  RunResume)
      .AddText("reason", arguments->reason, "As 'garbage status' prints it", Presence::kRequired);
}

}  // namespace ridgeway
