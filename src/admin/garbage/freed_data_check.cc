#include "admin/garbage/freed_data_check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "protocol/garbage_messages.h"
#include "runtime/cluster_time.h"

namespace ridgeway {
namespace {

Status MakeRefusal(std::string_view cause) {
  return MakeArgumentError(
      "{}, so the data of the backup's deleted files may have been freed; use a newer backup, or "
      "pass --accept-freed-data and verify the data of the restored files",
      cause);
}

uint64_t GetShardValue(const google::protobuf::Map<uint32_t, uint64_t>& values, ShardId shard) {
  return values.contains(shard) ? values.at(shard) : 0;
}

Status CheckAge(const pb::GarbagePositions& positions, const GarbageReplies& queues,
                uint64_t delay_s) {
  if (positions.wall_time_us() == 0) return MakeRefusal("the backup does not record its time");
  int64_t now_us = 0;
  for (const pb::GarbageReply& queue : queues) now_us = std::max(now_us, queue.wall_time_us());
  if (now_us == 0) return Status(ErrorCode::kUnavailable, "no shard knows the cluster's time");
  const double age_s =
      (static_cast<double>(now_us) - static_cast<double>(positions.wall_time_us())) / 1e6;
  if (age_s < -ToSeconds(kMaxClockSkew)) {
    return MakeRefusal(fmt::format(
        "the backup's time is {:.0f} s ahead of the cluster's, and its age is unknown", -age_s));
  }
  if (std::max(age_s, 0.0) < static_cast<double>(delay_s)) return {};
  return MakeRefusal(fmt::format(
      "the backup is {:.0f} s old, and the delay of the garbage queue is {} s", age_s, delay_s));
}

// Between two versions that are not consecutive, the delay may have had any value.
Status CheckSettingsAreKnown(const pb::GarbagePositions& positions, uint64_t later_version,
                             std::string_view lost_record) {
  if (later_version <= positions.settings().version() + 1) return {};
  return MakeRefusal(fmt::format(
      "the garbage settings have changed more than once since the backup, and the deliveries of {} "
      "are unknown",
      lost_record));
}

// A restore with --path records that its backup's cluster may have freed data, but not that
// cluster's settings. The backup's own time and what it has inherited are no evidence against it.
Status CheckLaterSettingsAreKnown(const pb::GarbagePositions& positions,
                                  const GarbageReplies& queues) {
  const bool has_restored_later_backup =
      GetInheritedDeliveries(queues).release_time_us() >
      std::max(positions.wall_time_us(), positions.inherited_release_time_us());
  const uint64_t inherited_version = GetNewestSettings(queues).inherited_version();
  const bool has_later_settings =
      inherited_version != 0 && inherited_version >= positions.settings().version();
  if (!has_restored_later_backup || has_later_settings) return {};
  return MakeRefusal(
      "this cluster has restored a later backup without its garbage settings, as with --path");
}

// A file of the backup releases its locations after the backup's position.
Status CheckNothingWasDelivered(const pb::GarbagePositions& positions, const GarbageReplies& queues,
                                bool is_same_cluster) {
  for (const pb::GarbageReply& queue : queues) {
    const uint64_t position =
        is_same_cluster ? GetShardValue(positions.next_sequences(), queue.shard()) : 0;
    // A verified entry no longer keeps another shard from delivering a duplicate of it.
    const pb::GarbageQueueHeader& header = queue.header();
    const uint64_t verified_end =
        IsBugInjected("restore_ignores_verification") ? 0 : header.max_due_end();
    if (std::max(header.deliverable_end(), verified_end) <= position) continue;
    return MakeRefusal(
        fmt::format("shard {} has delivered garbage that is newer than the backup", queue.shard()));
  }
  return {};
}

// `next_sequence - location_count` counts the entries that have left a queue.
bool MayHaveForgottenDelivery(const pb::GarbagePositions& positions,
                              const pb::GarbageReply& queue) {
  const pb::GarbageQueueHeader& header = queue.header();
  const uint64_t next_sequence = GetShardValue(positions.next_sequences(), queue.shard());
  // A backup of a release up to 0.3.0 has no counts.
  const uint64_t backlog_count =
      positions.location_counts().empty() && positions.settings().enabled()
          ? next_sequence
          : GetShardValue(positions.location_counts(), queue.shard());
  const uint64_t earlier_removed_count = next_sequence - backlog_count;
  return backlog_count > kMaxFreedLocationCount &&
         header.next_sequence() - header.location_count() >
             earlier_removed_count + kMaxFreedLocationCount;
}

}  // namespace

pb::GarbagePositions MakeGarbagePositions(const GarbageReplies& queues) {
  pb::GarbagePositions positions;
  *positions.mutable_settings() = GetNewestSettings(queues);
  positions.mutable_settings()->clear_unsearched_version();
  positions.set_inherited_release_time_us(GetInheritedDeliveries(queues).release_time_us());
  for (const pb::GarbageReply& queue : queues) {
    if (queue.error() != 0) continue;
    (*positions.mutable_next_sequences())[queue.shard()] = queue.header().next_sequence();
    (*positions.mutable_incarnations())[queue.shard()] = queue.incarnation();
    (*positions.mutable_deliverable_ends())[queue.shard()] = queue.header().deliverable_end();
    (*positions.mutable_location_counts())[queue.shard()] = queue.header().location_count();
    if (queue.wall_time_us() == 0) continue;
    if (positions.wall_time_us() == 0 || queue.wall_time_us() < positions.wall_time_us()) {
      positions.set_wall_time_us(queue.wall_time_us());
    }
  }
  return positions;
}

Status CheckNoDataWasFreed(const pb::GarbagePositions& positions, const GarbageReplies& queues,
                           bool is_same_cluster) {
  const pb::GarbageSettings settings = GetNewestSettings(queues);
  if (IsBugInjected("restore_accepts_freed_data")) {
    const pb::GarbageSettings& checked = is_same_cluster ? settings : positions.settings();
    if (checked.enabled() && positions.wall_time_us() != 0) {
      RIDGEWAY_RETURN_IF_ERROR(CheckAge(positions, queues, checked.delay_s()));
    }
    return CheckNothingWasDelivered(positions, queues, is_same_cluster);
  }
  // A recovery may have lost a shard's record of its deliveries, or have set its sequences back.
  const bool has_recovered_shard =
      is_same_cluster && std::ranges::any_of(queues, [&](const pb::GarbageReply& queue) {
        return queue.incarnation() != GetShardValue(positions.incarnations(), queue.shard());
      });
  // Without a complete record, the evidence is that the backup is younger than every delay since.
  const bool has_complete_record = is_same_cluster && !has_recovered_shard;
  // A restore raises the version too. Without a recovery, this cluster's own record is complete.
  const bool has_inherited_backup_settings =
      !is_same_cluster && settings.inherited_version() != 0 &&
      settings.inherited_version() == positions.settings().version() &&
      std::ranges::all_of(queues,
                          [](const pb::GarbageReply& queue) { return queue.incarnation() == 0; });
  if (settings.enabled() ||
      (!has_complete_record && !has_inherited_backup_settings && settings.delay_s() > 0 &&
       settings.version() != positions.settings().version())) {
    RIDGEWAY_RETURN_IF_ERROR(CheckAge(positions, queues, settings.delay_s()));
  }
  if (has_recovered_shard && positions.settings().enabled()) {
    RIDGEWAY_RETURN_IF_ERROR(CheckAge(positions, queues, positions.settings().delay_s()));
  }
  if (has_recovered_shard) {
    RIDGEWAY_RETURN_IF_ERROR(
        CheckSettingsAreKnown(positions, settings.version(), "a recovered shard"));
  }
  if (!is_same_cluster) RIDGEWAY_RETURN_IF_ERROR(CheckAgeInOtherCluster(positions, queues));
  return CheckNothingWasDelivered(positions, queues, is_same_cluster);
}

Status CheckAgeInOtherCluster(const pb::GarbagePositions& positions, const GarbageReplies& queues) {
  if (positions.settings().enabled())
    RIDGEWAY_RETURN_IF_ERROR(CheckAge(positions, queues, positions.settings().delay_s()));
  RIDGEWAY_RETURN_IF_ERROR(CheckLaterSettingsAreKnown(positions, queues));
  const pb::GarbageSettings settings = GetNewestSettings(queues);
  if (settings.inherited_version() <= positions.settings().version()) return {};
  RIDGEWAY_RETURN_IF_ERROR(CheckAge(positions, queues, settings.inherited_delay_s()));
  return CheckSettingsAreKnown(positions, settings.inherited_version(), "the earlier cluster");
}

Status CheckDeliveriesOfEarlierBacklog(Session& session, const pb::GarbagePositions& positions,
                                       const BackupWalker& walk_backup) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  const pb::GarbageSettings settings = GetNewestSettings(queues);
  const uint64_t backup_version = positions.settings().version();
  if (settings.enabled() && positions.settings().enabled() &&
      settings.version() <= backup_version + 1) {
    return {};
  }
  // The search of a later 'garbage disable' has removed the earlier entries of the backup's files.
  const bool may_have_unheld_entries =
      !positions.is_backlog_searched() &&
      (!positions.settings().enabled() || GetUnsearchedVersion(settings) > backup_version);
  std::erase_if(queues, [&](const pb::GarbageReply& queue) {
    return queue.header().deliverable_end() <=
           GetShardValue(positions.deliverable_ends(), queue.shard());
  });
  absl::flat_hash_set<std::pair<uint64_t, uint32_t>> delivered;  // Object and server.
  RIDGEWAY_RETURN_IF_ERROR(VisitDeliveredLocations(session, queues, [&](const Location& location) {
    delivered.emplace(location.object, location.server);
  }));
  if (delivered.empty()) return {};
  // A collector can acknowledge during the suspension, so the counts must follow the lists.
  RIDGEWAY_ASSIGN_OR_RETURN(later_queues, DescribeGarbageQueues(session));
  for (const pb::GarbageReply& queue : later_queues) {
    if (!may_have_unheld_entries ||
        std::ranges::count(queues, queue.shard(), &pb::GarbageReply::shard) == 0 ||
        !MayHaveForgottenDelivery(positions, queue)) {
      continue;
    }
    return MakeRefusal(fmt::format(
        "the garbage queue was off at the backup or may have been disabled without a search since, "
        "and shard {} has forgotten which locations of its backlog it has delivered since then",
        queue.shard()));
  }
  return walk_backup([&](std::string_view path, std::span<const Location> locations) {
    for (const Location& location : locations) {
      if (!delivered.contains({location.object, location.server})) continue;
      return MakeRefusal(fmt::format("the garbage queue has delivered the location {}:{} of {}",
                                     location.server, location.object, QuoteText(path)));
    }
    return Status();
  });
}

}  // namespace ridgeway
