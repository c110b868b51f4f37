#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "ridgeway/operations.h"
#include "ridgeway/status.h"

// What clients sent and received.
//
// Each create, mkdir and update has a unique positive `value`, and stores it so that an entry names
// the writes that produced it: a file's size is the value of its create; its mtime and locations
// come from its last write; a directory's mtime is the value of its mkdir.
namespace ridgeway::verify {

enum class OperationKind : uint8_t {
  kLookup,
  kFindInTrash,  // Succeeds if the trash has a tree that was removed from the path.
  kList,
  kCreate,
  kMkdir,
  kUpdate,
  kDelete,
  kRmdir,
  kRemoveTree,  // Permanently.
  kRename,
  kTrashTree,
  // Each of these two lists the trash, and acts on a tree that was removed from the path.
  kRestoreTree,
  kPurgeTree,
};

// Indexed by OperationKind.
inline constexpr std::array<std::string_view, 13> kOperationNames = {
    "lookup", "find_in_trash", "list",   "create",     "mkdir",        "update",    "delete",
    "rmdir",  "remove_tree",   "rename", "trash_tree", "restore_tree", "purge_tree"};

struct OperationRecord {
  OperationKind kind = OperationKind::kLookup;
  std::string path;         // Canonical, like `destination`.
  std::string destination;  // Of a rename or a restore.
  bool replace = false;
  uint64_t value = 0;  // For a restore or a purge, that of the mkdir of the tree that it found.
  std::optional<uint64_t> if_version;
  uint32_t client = 0;

  // On one clock for the whole history. Operations with equal times count as concurrent.
  Duration invoked_at{0};
  Duration returned_at = Duration::max();  // The maximum while the operation is in flight.

  ErrorCode error = ErrorCode::kOutcomeUnknown;
  std::optional<Entry> entry;  // From a rename, the replaced entry.
  EntryPage listing;           // After an error, the entries that came before it.

  bool is_write() const { return kind > OperationKind::kList; }
  bool has_returned() const { return returned_at != Duration::max(); }
};

using PathSet = std::set<std::string, std::less<>>;

struct History {
  // Directories that start empty and are never renamed or removed. None is below another. Every
  // operation is on a path below one of them, or is a listing of one.
  PathSet roots;
  std::vector<OperationRecord> operations;
};

// The locations that the write with `value` stores: usually up to 3, and rarely more than one
// datagram holds.
std::vector<Location> MakeLocations(uint64_t value);

// The value of the create or mkdir that made `entry`.
inline uint64_t GetCreationValue(const Entry& entry) {
  return entry.is_directory() ? entry.mtime_ns : entry.size;
}

// For counterexamples. Each returns one line, with no line break.
std::string FormatEntry(const Entry& entry);
std::string FormatOperation(const OperationRecord& operation);

}  // namespace ridgeway::verify
