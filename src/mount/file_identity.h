#pragma once

#include <optional>
#include <string_view>

#include "ridgeway/entry.h"

namespace ridgeway::mount {

// A user attribute that changes when a mount overwrites a file's bytes. Without it, an overwrite
// that restores the size and the modification time would look like a repair. Its value is the
// former version, and then a change time in nanoseconds: "VERSION.TIME", both hexadecimal.
inline constexpr std::string_view kGenerationAttribute = "ridgeway.generation";

// True for two versions of a directory or a file that differ only in their metadata.
bool IsSameNode(const Entry& first, const Entry& second);

// True if `current` has the bytes of `former`, possibly at other locations.
bool IsRepairOf(const Entry& former, const Entry& current);

// Returns the user attributes for a change of the file's `version`, unless they would exceed a
// limit.
std::optional<UserAttributes> AdvanceGeneration(const Attributes& current, uint64_t version,
                                                int64_t change_time_ns);

// Returns the time of the last AdvanceGeneration, if `attributes` has one.
std::optional<int64_t> FindChangeTimeNs(const Attributes& attributes);

bool IsWithinLimits(const UserAttributes& attributes);

}  // namespace ridgeway::mount
