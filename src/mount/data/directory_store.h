#pragma once

#include <memory>
#include <string>

#include "mount/data/object_store.h"

namespace ridgeway::mount {

// Opens a store that has one local file for each object, at the path that Python's
// FsspecObjectStore gives it. `path_template` is an absolute directory, or a format string with
// {object}, and optionally {server} and {group}. New objects get the server `server`.
//
// python/ridgeway/staging.py describes the directory ".staging".
Result<std::unique_ptr<ObjectStore>> OpenDirectoryStore(const std::string& path_template,
                                                        uint32_t server);

}  // namespace ridgeway::mount
