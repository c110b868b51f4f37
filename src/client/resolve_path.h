#pragma once

#include <absl/functional/any_invocable.h>

#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/async_client.h"

// The one implementation of symbolic links: of AsyncClient::ResolvePath, and of fsspec.
namespace ridgeway {

struct ResolvedPath {
  // None of its ancestors is a link. If a missing path must be a directory, it ends in "/.".
  std::string path;
  Result<Entry> entry;  // Its only error is not_found, which any of the last components may cause.
};

// kKeep resolves as lstat does, and kFollow as stat.
enum class LastLink : uint8_t { kKeep, kFollow };

// The client's timeout bounds all lookups together. No link in the trash is followed.
void ResolveLinks(AsyncClient& client, std::string_view path, LastLink last_link,
                  ResultCallback<ResolvedPath> done);

// Resolves `paths` as a batch. Paths that start after a common link has been read do not read it
// again. Fails as a whole if any path is unavailable.
void ResolveLinksOfMany(AsyncClient& client, std::vector<std::string> paths, LastLink last_link,
                        ResultCallback<std::vector<Result<ResolvedPath>>> done);

}  // namespace ridgeway
