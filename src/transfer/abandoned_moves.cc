#include "transfer/abandoned_moves.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "admin/environment.h"
#include "admin/garbage/location_digests.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "protocol/location_digest.h"
#include "transfer/deferred_updates.h"
#include "transfer/owner_check.h"

namespace ridgeway {
namespace {

using LocationsByDigest = absl::flat_hash_map<uint64_t, Location>;

bool MayHaveDroppedEntries(const GarbageReplies& starts, const GarbageReplies& queues) {
  return std::ranges::any_of(queues, [&](const pb::GarbageReply& queue) {
    const auto start = std::ranges::find(starts, queue.shard(), &pb::GarbageReply::shard);
    return queue.header().max_due_end() >
           (start == starts.end() ? 0 : start->header().next_sequence());
  });
}

// After a failed import, the temporary owners in `directory` remain.
Status EraseOwnedLocations(Client& client, const ImportSource& source, const std::string& directory,
                           LocationsByDigest& locations) {
  const auto find_location = [&](std::span<const Location> items) -> std::optional<Location> {
    for (const Location& item : items) {
      if (locations.contains(ComputeLocationDigest(item))) return item;
    }
    return std::nullopt;
  };
  const auto erase_locations = [&](const std::string&, const Entry& file) {
    for (const Location& item : file.locations) locations.erase(ComputeLocationDigest(item));
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(VisitImportedFiles(client, source, find_location, erase_locations));
  if (!client.Lookup(directory).ok()) return {};
  for (const std::unique_ptr<Scan> scan = client.List(directory);;) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return {};
    for (const auto& [name, file] : page) RIDGEWAY_RETURN_IF_ERROR(erase_locations(name, file));
  }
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
  RIDGEWAY_RETURN_IF_ERROR(EraseOwnedLocations(*client, source, directory, abandoned));
  if (abandoned.empty()) return {};
  // A running verification may still drop a queued entry.
  const auto ignore = [](uint64_t) {};
  const auto erase_digest = [&](uint64_t digest) { abandoned.erase(digest); };
  RIDGEWAY_RETURN_IF_ERROR(
      VisitReleasedDigests(session, queues, {ignore, ignore, erase_digest}).status());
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
