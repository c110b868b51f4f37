#pragma once

#include <optional>
#include <string>

#include "admin/session.h"
#include "transfer/importer.h"
#include "transfer/input_index.h"

// An import can create a file whose location is in the garbage queue, as after the delete of the
// file that an outdated input describes. So it runs under the guard of a restore.
namespace ridgeway {

struct ImportGuardOptions {
  std::optional<std::string> mirror_path;  // Canonical.
  bool accepts_freed_data = false;
};

enum class GuardKind : uint8_t {
  kNone,        // No collector can get or have got a location, and no file is shared.
  kSuspension,  // See RunUnderGarbageGuard.
  kReadOnly,    // The credential lacks the admin role. See RunUnderReadOnlyGuard.
};

// Needs every shard.
Result<GuardKind> ChooseGarbageGuard(Session& session);

// Suspends the delivery. Each location of `input` that a shard is known to have delivered is a
// hazard in `options.locations`. Unless that forbids the import, calls `write_entries` with
// `options` and the guard's hooks, and then removes the written locations from the queue. Repeats
// the first check if the suspension lapses. Marks each owner of a location of `input` that a shared
// file has. Only for a mirror, or an input with shared files, are other copies an error.
Status RunUnderGarbageGuard(Session& session, const InputIndex& input,
                            const ImportGuardOptions& guard_options, ImportOptions options,
                            absl::FunctionRef<Status(const ImportOptions&)> write_entries);

}  // namespace ridgeway
