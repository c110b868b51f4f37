#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "ridgeway/entry.h"

// The parameters and results of the operations of Client and AsyncClient.
namespace ridgeway {

inline constexpr size_t kMaxFollowedLinkCount = 40;

struct LookupOptions {
  // If positive, the result, not_found included, may come from the client's cache, and was current
  // at most this long ago. It always reflects this client's completed writes.
  std::chrono::nanoseconds max_staleness{0};
};

struct CreateOptions {
  uint64_t size = 0;
  std::vector<Location> locations;
  std::optional<int64_t> mtime_ns;  // Default: the cluster's wall time.
  bool replace = false;  // Replace an existing file instead of failing. The new file has a new id.
  // Requires `replace`. Fail with not_found or version_mismatch unless a file has this version.
  std::optional<uint64_t> if_version;
  Attributes attributes;  // The new file inherits only `is_shared` from a file that it replaces.
};

struct MkdirOptions {
  bool parents = false;             // Create missing ancestors.
  bool exist_ok = false;            // Return an existing directory. An existing file is an error.
  std::optional<int64_t> mtime_ns;  // Not applied to ancestors.
  Attributes attributes;            // Not applied to ancestors, or to an existing directory.
};

// An absent size, absent locations and each absent attribute keep their value. An absent `mtime_ns`
// becomes the cluster's wall time, except that an update of only the locations, or of attributes
// other than the link target, keeps it.
struct UpdateOptions {
  std::optional<uint64_t> size;
  std::optional<std::vector<Location>> locations;
  std::optional<int64_t> mtime_ns;
  std::optional<uint64_t> if_version;  // Fail with version_mismatch if the version differs.
  // User attributes replace all earlier ones. Only a symbolic link takes a link target.
  Attributes attributes;
  bool removes_absent_attributes = false;  // Except for a link target.
  std::vector<Location> kept_locations;    // See DeleteOptions.
};

struct RenameOptions {
  bool replace = false;  // Replace an existing file or empty directory instead of failing.
  std::optional<uint64_t> if_version;  // Fail with version_mismatch if the source's differs.
};

struct DeleteOptions {
  std::optional<uint64_t> if_version;  // Fail with version_mismatch if the version differs.
  // These do not enter the garbage queue, because another file takes them over.
  std::vector<Location> kept_locations;
};

struct RemoveTreeOptions {
  bool permanent = false;  // Skip the trash.
};

// A removed directory that can still be restored.
struct TrashedTree {
  std::string id;
  std::string path;  // Before the removal.
  int64_t removed_at_ns = 0;
  std::string removed_by;  // The name of a credential.
  std::string trash_path;  // Where Lookup, List, Walk, GetDiskUsage and Update find it now.
};

struct RestoreOptions {
  std::optional<std::string> destination;  // Default: TrashedTree::path.
};

// One of `count` disjoint sets of a directory's children, of about equal size. In one cluster, the
// part of a child depends only on its name.
struct ListPart {
  uint32_t index = 0;
  uint32_t count = 1;
};

struct ListOptions {
  uint64_t limit = 0;  // The maximum number of entries. 0: no limit.
  ListPart part;
  std::string prefix;  // Only the names that start with it.
  bool sort = false;   // By name, bytewise. The client first reads all entries into its memory.
};

struct ListPageOptions {
  std::string cursor;     // Of the previous page, whose `part` and `prefix` must be repeated.
  uint64_t limit = 1000;  // The maximum number of entries. At least 1.
  ListPart part;
  std::string prefix;
};

struct WalkOptions {
  std::optional<uint32_t> server;  // Only files that have a location on this storage server.
  ListPart part;                   // Only these children of the root, and all below them.
  bool sort = false;  // By path, bytewise. The client first reads all entries into its memory.
};

// One item of CreateMany.
struct NewFile {
  std::string path;
  CreateOptions options;
};

// One item of UpdateMany.
struct FileUpdate {
  std::string path;
  UpdateOptions options;
};

// Locations that no file has any more.
struct GarbageBatch {
  std::vector<Location> locations;
  std::string receipt;  // Opaque. Any client of the cluster can acknowledge the batch with it.
};

// One write that has changed the namespace.
struct Change {
  // A move into or out of the trash is a kRename, and a change of a seal is a kUpdate.
  enum class Kind : uint8_t { kCreate, kMkdir, kUpdate, kDelete, kRmdir, kRename, kRemoveTree };

  Kind kind = Kind::kCreate;
  std::string path;
  std::string destination;  // Only for kRename. It and kCreate replace what was there.
  Entry entry;              // After the write, or the one that it removed.
  std::string credential;   // The writer's name. Empty for the cluster itself, and in a watch.
  int64_t time_ns = 0;      // By the cluster's clock, for information only. 0 in a watch.
};

struct ChangeBatch {
  std::vector<Change> changes;
  std::string cursor;  // Opaque, and valid in any client of the cluster. It follows `changes`.
};

struct ReadChangesOptions {
  // Only the changes at or below it, in its trashed trees too, and the renames and removals of its
  // ancestors.
  std::string path = "/";
  std::chrono::nanoseconds timeout = std::chrono::seconds(5);  // Of the wait for a first change.
  size_t limit = 10'000;  // The maximum number of changes. At least 1.
};

struct WatchOptions {
  std::string cursor;  // Of the previous batch. Without one, the call only takes the first listing.
  std::chrono::nanoseconds interval = std::chrono::seconds(1);  // The mean time between listings.
  std::optional<std::chrono::nanoseconds> timeout;              // Of the wait for a change.
};

struct NamedEntry {
  std::string name;  // From List, the base name. From Walk, the absolute path.
  Entry entry;
};

using EntryPage = std::vector<NamedEntry>;

struct DirectoryPage {
  EntryPage entries;   // Fewer than the limit, and possibly none, only in the last page.
  std::string cursor;  // Opaque, and valid in any client of the cluster. Empty in the last page.
};

// A sum of file sizes. Each has up to 64 bits, so two of them can overflow a uint64_t.
using ByteTotal = __uint128_t;

// Counts everything below a directory, without the directory itself.
struct DiskUsage {
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  uint64_t size_bytes = 0;  // UINT64_MAX if `exact_size_bytes` is that or more.
  ByteTotal exact_size_bytes = 0;

  bool operator==(const DiskUsage&) const = default;
};

// The limits of all that is below a directory.
struct QuotaLimits {
  std::optional<uint64_t> entry_count;  // Files and directories.
  std::optional<uint64_t> size_bytes;   // The sum of the files' sizes.
};

struct Quota {
  QuotaLimits limits;
  uint64_t entry_count = 0;
  ByteTotal size_bytes = 0;
  bool is_exact = false;  // False while a shard counts its entries, or does not answer.
};

// Counted since the client was created.
struct ClientStatistics {
  uint64_t request_count = 0;      // One for each path or page that needed a shard's answer.
  uint64_t attempt_count = 0;      // Transmissions of those requests, first ones included.
  uint64_t timeout_count = 0;      // Attempts without a reply in the retransmission timeout.
  uint64_t redirect_count = 0;     // Replies from a shard that does not own the path.
  uint64_t not_leader_count = 0;   // Replies from a node that does not lead the shard.
  uint64_t overloaded_count = 0;   // Replies that asked for a later retry.
  uint64_t route_query_count = 0;  // Transmissions of route queries.
  uint64_t cache_hit_count = 0;    // Lookups that were answered under max_staleness.
};

}  // namespace ridgeway
