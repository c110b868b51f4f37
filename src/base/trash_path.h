#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/path.h"

// A tree in the trash has the path /../trash-SHARD/NUMBER/DEPTH-CREDENTIAL/ORIGINAL_PATH. SHARD
// stored the tree's entry when CREDENTIAL removed it, and ORIGINAL_PATH has DEPTH components. No
// user's directory can be named "..", so the trash takes no path from users.
namespace ridgeway {

// Ordered by age.
struct TrashId {
  uint64_t number = 0;  // The issue time of the removal in microseconds, made unique on `shard`.
  ShardId shard = 0;

  auto operator<=>(const TrashId&) const = default;  // NOLINT(modernize-use-nullptr)
};

// The text form is SHARD-NUMBER.
std::string FormatTrashId(TrashId id);
std::optional<TrashId> ParseTrashId(std::string_view text);

// The components of a path in the trash. Those that it lacks are empty or 0. Views point into it.
struct TrashPath {
  TrashId id;
  std::string_view root_path;  // /../trash-SHARD
  size_t tree_depth = 0;
  std::string_view escaped_credential;
  std::string_view original_path;

  // Returns true if the path names the removed directory itself.
  bool IsTreeRoot() const;
  // Returns true if it names that directory or a path below it.
  bool IsInTree() const;
  std::string GetCredential() const;
};

// Returns nothing unless `path` starts with /../trash-SHARD, and its next two components, if any,
// have the form above.
std::optional<TrashPath> ParseTrashPath(std::string_view path);

// Returns the path that a path in the trash had before the removal, and any other path itself.
std::string_view GetOriginalPath(std::string_view path);

std::string FormatTrashRootPath(ShardId shard);
std::string FormatTrashItemPath(TrashId id);  // /../trash-SHARD/NUMBER
std::string FormatTrashPath(TrashId id, std::string_view credential,
                            std::string_view original_path);

// The id of /../trash-SHARD. It is above every id that a shard allocates.
constexpr EntryId GetTrashRootId(ShardId shard) { return MakeEntryId(shard, 0xffff'ffff'fffe); }

// The version of that directory's route, which never changes.
inline constexpr uint64_t kTrashRootVersion = 1;

}  // namespace ridgeway
