#include "shard/state/import_collision.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/injected_bug.h"

namespace ridgeway {
namespace {

constexpr uint32_t kImportCollisionFeatureVersion = 7;

bool ChecksCollisions(const ShardState& state) {
  return state.feature_version >= kImportCollisionFeatureVersion &&
         !IsBugInjected("import_ignores_stale_entries");
}

CommandResult MakeRefusal(const ShardState& state, std::string_view directory) {
  return CommandResult::FromError(
      ErrorCode::kExists,
      fmt::format("shard {} already has a directory with the id of {}, as after a rollback",
                  state.shard(), directory));
}

std::optional<CommandResult> FindRootCollision(const ShardState& state,
                                               const pb::GarbageRange& root) {
  const EntryRange entries{root.directory_key(), {root.first_hash(), root.last_hash()}};
  if (state.name_space.store().IsEmpty(entries)) return std::nullopt;
  return MakeRefusal(state, "the migrated directory");
}

// A directory's entry precedes its children, so the import itself has staged none of them.
std::optional<CommandResult> FindSubdirectoryCollision(const ShardState& state,
                                                       std::string_view batch) {
  std::optional<CommandResult> refusal;
  const auto check_entry = [&](const EntryKey& key, const StoredEntry& entry) {
    if (!entry.attributes.is_directory() || entry.delegated ||
        state.name_space.store().IsEmpty({entry.children_key})) {
      return true;
    }
    refusal = MakeRefusal(state, fmt::format("the subdirectory {}", QuoteText(key.name)));
    return false;
  };
  RIDGEWAY_CHECK(VisitEntryBatch(batch, check_entry).ok());
  return refusal;
}

std::optional<CommandResult> FindPartitionCollision(const ShardState& state,
                                                    const pb::Route& route) {
  if (state.name_space.partitions().FindFragments(route.directory_id(), GetRange(route)).empty()) {
    return std::nullopt;
  }
  return MakeRefusal(state, "the migrated directory");
}

}  // namespace

std::optional<CommandResult> FindInlineImportCollision(const ShardState& state,
                                                       const pb::ImportIntent& staged) {
  if (!ChecksCollisions(state)) return std::nullopt;
  if (auto refusal = FindRootCollision(state, staged.root())) return refusal;
  if (auto refusal = FindSubdirectoryCollision(state, staged.inline_entries())) return refusal;
  return FindPartitionCollision(state, staged.prepared().route());
}

std::optional<CommandResult> FindChunkCollision(const ShardState& state,
                                                const pb::ImportChunk& chunk) {
  if (!ChecksCollisions(state)) return std::nullopt;
  // The chunks of a renamed directory have keys that this shard has allocated for them.
  const pb::Intent* import = state.intents.import();
  if (import == nullptr || import->id() != chunk.intent_id()) return std::nullopt;
  if (chunk.sequence() == 0) {
    if (auto refusal = FindRootCollision(state, import->staged().root())) return refusal;
  }
  if (auto refusal = FindSubdirectoryCollision(state, chunk.entries())) return refusal;
  if (!chunk.has_prepare()) return std::nullopt;
  return FindPartitionCollision(state, chunk.prepare().route());
}

}  // namespace ridgeway
