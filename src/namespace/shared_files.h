#pragma once

#include <string>

#include "namespace/namespace.h"
#include "protocol/frame.h"

// The rules for files with AttributeFields::kShared. See "Shared files" in docs/freeing-data.md.
namespace ridgeway {

// Sets the flag in the attribute block of `file`.
void MarkShared(Entry& file);

// True if `request`, which CheckRequest has accepted, sets the flag.
bool SetsSharedFlag(const Request& request);

// True if it is an update that changes nothing else, which a seal permits.
bool OnlySetsSharedFlag(const Request& request);

// Call it before a rename stores `moved` in the place of `replaced`. If `moved` takes a location of
// a shared file over, this marks it, raises its version and returns true.
bool InheritSharedFlag(const Entry& replaced, Entry& moved);

// Prepares `removed` as the result of its delete or replacement. While the garbage queue is off,
// programs free the locations of such a result, so that of a shared file has none.
void OmitSharedLocations(const EntryStore& store, Entry& removed);

}  // namespace ridgeway
