#pragma once

#include <optional>

#include "admin/garbage/garbage_control.h"

// The delivery of garbage starts only if no location has two owners, and if every replica from
// which a recovery could continue knows of the queue.
namespace ridgeway {

// Exists during the search of EnableGarbageQueues, and keeps a restore from creating copies.
inline constexpr std::string_view kSearchSuspension = "enable";

inline constexpr std::string_view kSharingAdvice =
    "delete all but one file of each location, or purge them from the trash";

// Without `delay_s`, the delay stays as it is. Unless `skips_search`, a queue that is off stays so
// while files share a location. It also does while a node is down that may have no settings.
Status EnableGarbageQueues(Session& session, std::optional<uint64_t> delay_s, bool skips_search);

// A file that is removed with the queue off adds no entry, so a verification would not drop an
// earlier entry of its location. Unless `skips_search`, this removes such entries from the backlog.
Status DisableGarbageQueues(Session& session, bool skips_search);

// Ends the kDisableSuspension of an interrupted command. A file may have been removed before its
// search, so the delay of the backlog restarts.
Status EndForeignDisableSuspension(Session& session);

// A node of a release up to 0.3.0 refuses a command with a field that it does not know.
bool MayHaveOldNodes(const GarbageReplies& queues);

// Calls ReplaceGarbageSettings. A cluster's first settings come with kStartSuspension, which stays,
// with a warning, if a node is down.
Status StoreGarbageSettings(Session& session, const pb::GarbageSettings& settings);

// Prints a warning if `resumption`, the attempt to end the suspension `reason`, has failed.
void WarnIfStillSuspended(std::string_view reason, const Status& resumption);

// Ends kStartSuspension, once every node is up and every voter has logged the settings.
Status EndStartSuspension(Session& session);

}  // namespace ridgeway
