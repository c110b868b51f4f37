#pragma once

#include <span>
#include <string>

#include "namespace/namespace.h"
#include "protocol/frame.h"

namespace ridgeway {

// Appends one page (protocol/page.h) for the kList or kWalk `request`, and returns the number of
// entries that it visited. `directory` is the range of the directory `directory_id` that the
// serving partition holds; it contains the hash of the request's cursor. A walk leaves a
// continuation for each subdirectory of `directory` whose hash is in `deferred_hashes`, which is
// sorted.
size_t ScanPage(const Namespace& name_space, const EntryRange& directory, EntryId directory_id,
                const Request& request, std::string& page,
                std::span<const NameHash> deferred_hashes = {});

// The range of the directory that `resolution` found for `path`, within its partition.
EntryRange GetOwnedRange(const Resolution& resolution);

}  // namespace ridgeway
