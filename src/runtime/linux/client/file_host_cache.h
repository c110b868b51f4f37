#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/host_cache.h"
#include "runtime/security/credentials.h"

namespace ridgeway {

// Returns $RIDGEWAY_CACHE_DIRECTORY, $XDG_RUNTIME_DIR or /dev/shm. Returns an empty string, which
// disables the cache, if the first is set and empty.
std::string GetHostCacheParentDirectory();

// Returns a cache with one file for each record, in `parent_directory`/ridgeway-UID. That directory
// is used only if it is the user's own, has mode 0700 and is no symbolic link. A record that cannot
// be written stays in the memory of the process, where forked children find it.
//
// File names and the key that seals the records are derived from `seeds` and all of `credentials`,
// so only a holder of the private key can read or forge a record.
std::shared_ptr<HostCache> OpenHostCache(const std::string& parent_directory,
                                         const Credentials& credentials,
                                         std::vector<std::string> seeds);

}  // namespace ridgeway
