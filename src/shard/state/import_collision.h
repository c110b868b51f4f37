#pragma once

#include <optional>

#include "shard/state/apply_command.h"

// A shard that continues from an unwitnessed rollback reissues ids, so two directories can have one
// key. Their children would merge in one tree, and the destination of a migration refuses that.
//
// ShardState::CanImport ensures that no stale copy has the keys of an import. No index leads from a
// key to its directory, so an empty directory of the destination is found only if it is a boundary
// with the id of the imported partition.
namespace ridgeway {

// Each returns the refusal if this shard has entries under a directory key of the import, or owns
// a part of its partition. The call must precede the insertion of the entries, since the abort of
// an import erases everything below the inserted directories.
std::optional<CommandResult> FindInlineImportCollision(const ShardState& state,
                                                       const pb::ImportIntent& staged);
// `chunk` is the next one of its intent.
std::optional<CommandResult> FindChunkCollision(const ShardState& state,
                                                const pb::ImportChunk& chunk);

}  // namespace ridgeway
