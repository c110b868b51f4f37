#include "transfer/import_guard.h"

#include <algorithm>
#include <functional>

#include "admin/garbage/restore_guard.h"
#include "base/check.h"
#include "base/errors.h"
#include "transfer/location_states.h"

namespace ridgeway {
namespace {

// Below it, a later request may reach a node that refuses pb::GarbageRequest.is_restricted.
constexpr uint32_t kRestrictedRequestFeatureVersion = 7;

Status CheckNoLocationWasDelivered(Session& session, LocationStates& locations,
                                   std::string_view outcome) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  std::optional<Location> delivered;
  const auto check_location = [&](const Location& location) {
    if (locations.AddHazard(location, LocationHazard::kDelivered) && !delivered)
      delivered = location;
  };
  RIDGEWAY_RETURN_IF_ERROR(VisitDeliveredLocations(session, queues, check_location));
  if (!delivered) return {};
  return MakeArgumentError(
      "the input has the location {}:{}, which the garbage queue has delivered, so its data may "
      "have been freed; {}; use a current input, or pass --accept-freed-data",
      delivered->server, delivered->object, outcome);
}

// `starts` are the statuses from before the last check. Replaces them with later ones.
Status CheckDeliveriesOfLapse(Session& session, LocationStates& locations, GarbageReplies& starts) {
  RIDGEWAY_ASSIGN_OR_RETURN(next_starts, DescribeGarbageQueues(session));
  RIDGEWAY_RETURN_IF_ERROR(
      CheckNoLocationWasDelivered(session, locations, "the import has stopped"));
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  for (const pb::GarbageReply& queue : queues) {
    const auto found = std::ranges::find(starts, queue.shard(), &pb::GarbageReply::shard);
    const pb::GarbageReply start = found == starts.end() ? pb::GarbageReply() : *found;
    if (queue.header().deliverable_end() == start.header().deliverable_end() ||
        !MayHaveForgottenDeliveriesSince(start, queue)) {
      continue;
    }
    return MakeArgumentError(
        "shard {} has forgotten which locations it has delivered meanwhile, so the input's data "
        "may have been freed; the import has stopped; use a current input, or pass "
        "--accept-freed-data",
        queue.shard());
  }
  starts = std::move(next_starts);
  return {};
}

}  // namespace

Result<GuardKind> ChooseGarbageGuard(Session& session) {
  Result<GarbageReplies> queues = PollGarbageQueues(session);
  const bool is_restricted = queues.code() == ErrorCode::kPermissionDenied;
  if (is_restricted) queues = PollGarbageQueues(session, is_restricted);
  // The credential has no write grant, or the node runs a release up to 0.3.0.
  if (queues.code() == ErrorCode::kPermissionDenied) return GuardKind::kNone;
  RIDGEWAY_RETURN_IF_ERROR(queues.status());
  const auto serves_restricted_requests = [](const pb::GarbageReply& queue) {
    return queue.feature_version() >= kRestrictedRequestFeatureVersion;
  };
  // A leader of an earlier release never answers a restricted request.
  if (is_restricted && std::ranges::any_of(*queues, &pb::GarbageReply::has_partitions) &&
      std::ranges::none_of(*queues, serves_restricted_requests)) {
    return GuardKind::kNone;
  }
  // A shard that does not answer may have the only shared files.
  if (std::ranges::any_of(*queues, &pb::GarbageReply::error)) {
    queues = is_restricted ? DescribeRestrictedQueues(session) : DescribeGarbageQueues(session);
    RIDGEWAY_RETURN_IF_ERROR(
        AddContext("the import needs every shard to check its locations", queues.status()));
  }
  const auto has_released_locations = [](const pb::GarbageReply& queue) {
    return MayDeliverLocations(queue) || queue.header().deliverable_end() > 0 ||
           queue.candidate_count() > 0;
  };
  const bool may_free_data = GetInheritedDeliveries(*queues).release_time_us() != 0 ||
                             (GetNewestSettings(*queues).version() > 0 &&
                              std::ranges::any_of(*queues, has_released_locations));
  if (!may_free_data && std::ranges::none_of(*queues, &pb::GarbageReply::may_have_shared_files))
    return GuardKind::kNone;
  if (!is_restricted) return GuardKind::kSuspension;
  return std::ranges::any_of(*queues, serves_restricted_requests) ? GuardKind::kReadOnly
                                                                  : GuardKind::kNone;
}

Status RunUnderGarbageGuard(Session& session, const InputIndex& input,
                            const ImportGuardOptions& guard_options, ImportOptions options,
                            absl::FunctionRef<Status(const ImportOptions&)> write_entries) {
  const std::optional<std::string>& mirror_path = guard_options.mirror_path;
  const pb::BackupMetadata no_metadata;  // The input has no age, so its locations are compared.
  RestoreGuard guard(session, no_metadata, /*is_same_cluster=*/true, /*accepts_freed_data=*/true);
  RIDGEWAY_RETURN_IF_ERROR(AddContext(
      mirror_path ? "--mirror needs the admin role and every shard to suspend the garbage delivery"
                  : "the import needs every shard to suspend the garbage delivery",
      guard.ObserveQueues(/*restores_settings=*/false)));
  if (!mirror_path && !input.has_shared_files()) guard.AcceptUnmarkedCopies();
  GarbageReplies checked_queues;
  guard.SetLapseCheck([&] {
    if (guard_options.accepts_freed_data) return Status();
    return CheckDeliveriesOfLapse(session, *options.locations, checked_queues);
  });
  options.acquire_fence = std::bind_front(&RestoreGuard::AcquireFence, &guard);
  options.on_write_result = [&](const EntryRecord&, ErrorCode code) {
    if (code == ErrorCode::kOutcomeUnknown) guard.RecordUnknownOutcome();
  };
  const auto is_in_input = [&](const Location& location) { return input.HasLocation(location); };
  const auto is_written = [&](const Location& location) {
    return options.locations->IsWritten(location);
  };
  const auto check_and_write = [&]() -> Status {
    if (!guard_options.accepts_freed_data) {
      RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
      checked_queues = std::move(queues);
      RIDGEWAY_RETURN_IF_ERROR(
          CheckNoLocationWasDelivered(session, *options.locations, "nothing was imported"));
    }
    return write_entries(options);
  };
  // A repetition takes the suspension over, and a concurrent import of another input does not.
  const std::string name =
      mirror_path ? "mirror " + *mirror_path : fmt::format("import {}", input.HashLocations());
  return guard.RunUnderSuspension(name, /*expects_sharing=*/false,
                                  {is_in_input, input.MakeLocationFilter()}, is_written,
                                  check_and_write);
}

}  // namespace ridgeway
