#include "transfer/read_only_guard.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "admin/garbage/location_digests.h"
#include "admin/output.h"
#include "base/attribute_block.h"
#include "base/check.h"
#include "base/errors.h"
#include "protocol/location_digest.h"
#include "transfer/abandoned_moves.h"
#include "transfer/location_states.h"
#include "transfer/owner_check.h"

namespace ridgeway {
namespace {

// Some locations of an input.
class LocationSubset {
 public:
  // `input_digests` is sorted, and must outlive the subset.
  explicit LocationSubset(const std::vector<uint64_t>& input_digests)
      : input_digests_(input_digests) {}

  bool empty() const { return digests_.empty(); }

  void AddIfInInput(uint64_t digest) {
    if (std::ranges::binary_search(input_digests_, digest)) digests_.insert(digest);
  }

  bool HasDigest(uint64_t digest) const { return digests_.contains(digest); }

  // Returns the first of `locations` that the subset has.
  std::optional<Location> FindLocation(const auto& locations) const {
    if (empty()) return std::nullopt;
    const auto location = std::ranges::find_if(
        locations, [&](const Location& item) { return HasDigest(ComputeLocationDigest(item)); });
    return location == locations.end() ? std::nullopt : std::optional(*location);
  }

  // Returns the first location that forbids the import. See LocationStates::AddHazard.
  std::optional<Location> AddHazards(LocationStates& states, LocationHazard hazard) const {
    if (empty()) return std::nullopt;
    for (const Location& location : states.input().locations()) {
      if (HasDigest(ComputeLocationDigest(location)) && states.AddHazard(location, hazard))
        return location;
    }
    return std::nullopt;
  }

 private:
  const std::vector<uint64_t>& input_digests_;
  absl::flat_hash_set<uint64_t> digests_;
};

// `shared` has the locations that shared files had before this call. No sweep frees those.
Status CheckNoLocationWasReleased(Session& session, LocationStates& states,
                                  const std::vector<uint64_t>& digests,
                                  const LocationSubset& shared, bool accepts_freed_data) {
  LocationSubset queued(digests);
  LocationSubset freed(digests);
  const auto add_queued = [&](uint64_t digest) { queued.AddIfInInput(digest); };
  const auto add_candidate = [&](uint64_t digest) {
    if (!shared.HasDigest(digest)) add_queued(digest);
  };
  const auto add_freed = [&](uint64_t digest) { freed.AddIfInInput(digest); };
  RIDGEWAY_RETURN_IF_ERROR(
      VisitReleasedDigests(session, {}, {add_candidate, add_queued, add_freed}));
  if (const auto location = queued.AddHazards(states, LocationHazard::kQueued)) {
    return MakeArgumentError(
        "the input has the location {}:{} of a deleted file, which the garbage queue will free; "
        "nothing was imported; use a current input, or import it with the admin role, which "
        "removes its locations from the queue",
        location->server, location->object);
  }
  if (accepts_freed_data) return {};
  const std::optional<Location> location = freed.AddHazards(states, LocationHazard::kDelivered);
  if (!location) return {};
  return MakeArgumentError(
      "the input has the location {}:{}, which the garbage queue has delivered, so its data may "
      "have been freed; nothing was imported; use a current input, or pass --accept-freed-data",
      location->server, location->object);
}

// A file that was deleted after its import has released its locations too, but no longer exists.
Status CheckNoFileHasReleasedLocation(Session& session, const ImportSource& source,
                                      const std::vector<uint64_t>& digests,
                                      const GarbageReplies& starts, bool accepts_freed_data) {
  LocationSubset released(digests);
  const auto add_released = [&](uint64_t digest) { released.AddIfInInput(digest); };
  const auto add_freed = [&](uint64_t digest) {
    if (!accepts_freed_data) add_released(digest);
  };
  RIDGEWAY_RETURN_IF_ERROR(
      VisitReleasedDigests(session, starts, {add_released, add_released, add_freed}));
  if (released.empty()) return {};
  return CheckNoImportedFileHasLocation(
      session, source,
      [&](std::span<const Location> locations) { return released.FindLocation(locations); },
      "which another write has released during the import, so the garbage queue may free its data; "
      "repeat the import with the admin role before the garbage delay ends");
}

}  // namespace

Status RunUnderReadOnlyGuard(Session& session, const InputIndex& input, const ImportSource& source,
                             bool accepts_freed_data, ImportOptions options,
                             absl::FunctionRef<Status(const ImportOptions&)> write_entries) {
  std::vector<uint64_t> digests(input.locations().size());
  std::ranges::transform(input.locations(), digests.begin(), ComputeLocationDigest);
  std::ranges::sort(digests);
  const Result<GarbageReplies> starts = DescribeRestrictedQueues(session);
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("the import needs every shard to read the garbage queue", starts.status()));
  LocationSubset shared(digests);
  if (std::ranges::any_of(*starts, &pb::GarbageReply::may_have_shared_files)) {
    const bool has_filter = digests.size() <= kMaxRestrictedFilterLocationCount;
    RIDGEWAY_RETURN_IF_ERROR(
        VisitSharedFileDigests(session, has_filter ? input.MakeLocationFilter() : std::string(),
                               [&](uint64_t digest) { shared.AddIfInInput(digest); }));
  }
  RIDGEWAY_RETURN_IF_ERROR(
      CheckNoLocationWasReleased(session, *options.locations, digests, shared, accepts_freed_data));
  options.prepare_record = [&](EntryRecord& record) {
    if (!shared.FindLocation(record.locations)) return;
    AttributeFields fields = AttributeFields::ParseValid(record.attribute_block);
    fields.flags |= AttributeFields::kShared;
    record.attribute_block = fields.Encode();
  };
  Status status = write_entries(options);
  Status ending =
      CheckNoFileHasReleasedLocation(session, source, digests, *starts, accepts_freed_data);
  if (const Status release =
          ReleaseAbandonedLocations(session, source, *options.locations, *starts);
      !release.ok()) {
    PrintMessage(fmt::format("warning: moved objects may never be freed: {}", release.ToString()));
  }
  if (status.ok()) return ending;
  if (!ending.ok()) PrintMessage(ending.ToString());
  return status;
}

}  // namespace ridgeway
