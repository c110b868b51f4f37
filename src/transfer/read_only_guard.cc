#include "transfer/read_only_guard.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>

#include "admin/environment.h"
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
      VisitReleasedDigests(session, {}, {add_candidate, add_queued, add_freed}).status());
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

// Collects the locations of an input that are released during its import. A shard forgets a
// delivery soon, so this reads the queues while the import runs, once an entry can become due.
class ReleaseMonitor {
 public:
  ReleaseMonitor(Session& session, const std::vector<uint64_t>& digests, GarbageReplies starts,
                 bool accepts_freed_data)
      : session_(session),
        released_(digests),
        starts_(std::move(starts)),
        accepts_freed_data_(accepts_freed_data),
        next_poll_time_(
            GetEnvironment().Now() +
            std::max<Duration>(GetNewestSettings(starts_).delay_s() * 500ms, kMinPollInterval)) {}

  // Thread-safe. The next poll covers the time of one that fails.
  void PollIfDue() {
    TimePoint due_time = next_poll_time_;
    const TimePoint start_time = GetEnvironment().Now();
    if (start_time < due_time ||
        !next_poll_time_.compare_exchange_strong(due_time, TimePoint::max()))
      return;
    (void)PollQueues();
    const TimePoint now = GetEnvironment().Now();
    next_poll_time_ = now + std::max(now - start_time, kMinPollInterval);
  }

  // A file that was deleted after its import has released its locations too, but no longer exists.
  Status CheckNoFileHasReleasedLocation(const ImportSource& source) {
    RIDGEWAY_RETURN_IF_ERROR(PollQueues());
    if (!released_.empty()) {
      RIDGEWAY_RETURN_IF_ERROR(CheckNoImportedFileHasLocation(
          session_, source,
          [&](std::span<const Location> locations) { return released_.FindLocation(locations); },
          "which another write has released during the import, so the garbage queue may free its "
          "data; repeat the import with the admin role before the garbage delay ends"));
    }
    if (!may_have_missed_delivery_ || accepts_freed_data_) return {};
    return MakeArgumentError(
        "a shard has delivered and forgotten locations that were released during the import; if "
        "a file of the input was deleted meanwhile, its data may have been freed");
  }

 private:
  static constexpr Duration kMinPollInterval = 200ms;

  Status PollQueues() {
    const auto add_released = [&](uint64_t digest) { released_.AddIfInInput(digest); };
    const auto add_freed = [&](uint64_t digest) {
      if (!accepts_freed_data_) add_released(digest);
    };
    RIDGEWAY_ASSIGN_OR_RETURN(
        visited, VisitReleasedDigests(session_, starts_, {add_released, add_released, add_freed}));
    starts_ = std::move(visited.ends);
    may_have_missed_delivery_ |= visited.may_have_missed_delivery;
    return {};
  }

  Session& session_;
  LocationSubset released_;
  GarbageReplies starts_;
  const bool accepts_freed_data_;
  std::atomic<TimePoint> next_poll_time_;  // The maximum during a poll.
  bool may_have_missed_delivery_ = false;
};

}  // namespace

Status RunUnderReadOnlyGuard(Session& session, const InputIndex& input, const ImportSource& source,
                             bool accepts_freed_data, ImportOptions options,
                             absl::FunctionRef<Status(const ImportOptions&)> write_entries) {
  std::vector<uint64_t> digests(input.locations().size());
  std::ranges::transform(input.locations(), digests.begin(), ComputeLocationDigest);
  std::ranges::sort(digests);
  // The locations of a tree that was removed earlier must not count as released during the import.
  const Status erasure = WaitForQueueEnds(session, /*is_restricted=*/true).status();
  const Result<GarbageReplies> starts = erasure.ok() ? DescribeRestrictedQueues(session) : erasure;
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("the import needs every shard to read the garbage queue", starts.status()));
  ReleaseMonitor monitor(session, digests, *starts, accepts_freed_data);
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
  options.on_batch_start = [&] { monitor.PollIfDue(); };
  Status status = write_entries(options);
  Status ending = monitor.CheckNoFileHasReleasedLocation(source);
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
