#include "transfer/abandoned_moves.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "admin/environment.h"
#include "admin/garbage/location_digests.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "namespace/garbage_queue.h"
#include "protocol/garbage_messages.h"
#include "protocol/location_digest.h"
#include "transfer/deferred_updates.h"
#include "transfer/owner_check.h"

namespace ridgeway {
namespace {

// For a write that is in flight at the keep deadline.
constexpr Duration kWriteMargin = 30s;

using LocationsByDigest = absl::flat_hash_map<uint64_t, Location>;

bool MayHaveDroppedEntries(const GarbageReplies& starts, const GarbageReplies& queues) {
  return std::ranges::any_of(queues, [&](const pb::GarbageReply& queue) {
    const auto start = std::ranges::find(starts, queue.shard(), &pb::GarbageReply::shard);
    return queue.header().max_due_end() >
           (start == starts.end() ? 0 : start->header().next_sequence());
  });
}

Status EraseOwnedLocations(Client& client, const ImportSource& source, const InputIndex& input,
                           LocationsByDigest& locations) {
  const auto has_location = [&](std::span<const Location> items) {
    return std::ranges::any_of(items, [&](const Location& item) {
      return locations.contains(ComputeLocationDigest(item));
    });
  };
  const auto erase_locations = [&](const std::string&, const Entry& file) {
    for (const Location& item : file.locations) locations.erase(ComputeLocationDigest(item));
    return Status();
  };
  return VisitImportedAndTemporaryFiles(client, source, input, has_location, erase_locations);
}

// Only a file's delete queues locations.
Status QueueLocations(Client& client, const std::string& directory,
                      std::span<const Location> locations) {
  RIDGEWAY_RETURN_IF_ERROR(client.Mkdir(directory, {.exist_ok = true}).status());
  const std::string path =
      JoinPath(directory, fmt::format("released-{:016x}", GetEnvironment().GenerateRandom()));
  while (!locations.empty()) {
    const auto batch = locations.first(std::min<size_t>(locations.size(), kMaxLocationCount));
    RIDGEWAY_RETURN_IF_ERROR(
        client.Create(path, {.locations = {batch.begin(), batch.end()}}).status());
    RIDGEWAY_RETURN_IF_ERROR(client.Delete(path).status());
    locations = locations.subspan(batch.size());
  }
  const Status removal = client.Rmdir(directory);
  return removal.code() == ErrorCode::kNotEmpty ? Status() : removal;
}

}  // namespace

TimePoint ComputeKeepDeadline(const GarbageReplies& queues) {
  uint64_t delay_s = kMaxGarbageDelaySeconds;
  for (const pb::GarbageReply& queue : queues) {
    // Such a shard would deliver a queued location although its new owner has it.
    if (queue.feature_version() < kVerifiedGarbageFeatureVersion) return TimePoint::max();
    if (queue.has_partitions()) delay_s = std::min(delay_s, queue.header().settings().delay_s());
  }
  return GetEnvironment().Now() + std::chrono::seconds(delay_s / 2) - kWriteMargin;
}

Status ReleaseAbandonedLocations(Session& session, const ImportSource& source,
                                 const LocationStates& states, const GarbageReplies& starts) {
  const auto& input_locations = states.input().locations();
  const auto is_moved = [&](const Location& location) { return states.IsMoved(location); };
  if (std::ranges::none_of(input_locations, is_moved)) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeRestrictedQueues(session));
  if (!MayHaveDroppedEntries(starts, queues)) return {};
  LocationsByDigest abandoned;
  for (const Location& location : input_locations) {
    if (is_moved(location)) abandoned.emplace(ComputeLocationDigest(location), location);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  const std::string directory = GetTemporaryOwnerDirectory(states.input());
  RIDGEWAY_RETURN_IF_ERROR(EraseOwnedLocations(*client, source, states.input(), abandoned));
  if (abandoned.empty()) return {};
  // A running verification may still drop a queued entry.
  const auto ignore = [](uint64_t) {};
  const auto erase_digest = [&](uint64_t digest) { abandoned.erase(digest); };
  RIDGEWAY_RETURN_IF_ERROR(VisitReleasedDigests(session, queues, {ignore, ignore, erase_digest}));
  std::vector<Location> locations;
  for (const Location& location : input_locations) {
    if (abandoned.erase(ComputeLocationDigest(location)) > 0) locations.push_back(location);
  }
  if (locations.empty()) return {};
  return AddContext(
      fmt::format("cannot queue {} moved locations, such as {}:{}, whose new files are gone",
                  locations.size(), locations.front().server, locations.front().object),
      QueueLocations(*client, directory, locations));
}

}  // namespace ridgeway
