#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/latency_histogram.h"
#include "base/space_level.h"
#include "base/time.h"
#include "ridgeway/status.h"
#include "runtime/event_loop.h"
#include "runtime/file_system.h"
#include "storage/damage_registry.h"
#include "storage/file_check.h"

namespace ridgeway {

inline constexpr size_t kMaxLogEntryBytes = 32 << 20;
inline constexpr size_t kMaxLogMetadataBytes = 1 << 20;

// Numbers the writes to one open SharedLog, in increasing order from 1. Not persistent.
using LogSequence = uint64_t;

struct LogEntry {
  LogIndex index = 0;
  uint64_t term = 0;
  uint8_t type = 0;  // Opaque to the log.
  std::string data;

  bool operator==(const LogEntry&) const = default;
};

struct LogHardState {
  uint64_t term = 0;
  NodeId vote = kNoNode;
  LogIndex commit_index = 0;

  bool operator==(const LogHardState&) const = default;
};

struct RecoveredGroup {
  LogHardState hard_state;
  std::string metadata;
  LogIndex base_index = 0;  // From the last Compact or Reset.
  uint64_t base_term = 0;
  std::vector<LogEntry> entries;    // Consecutive, from base_index + 1.
  LogIndex last_omitted_index = 0;  // See SharedLogOptions::omitted_entry_type.

  bool operator==(const RecoveredGroup&) const = default;
};

// What SharedLog::Open found. All of it is durable.
struct RecoveredLog {
  bool is_new = false;  // The directory had no log.
  // False for a new log. False for a copy until its first commit, which holds the writes of the
  // first loop iteration that has any: a caller records its reaction to the copy in those.
  bool has_same_files = false;
  // The manifest was lost, so the newest segments may be too. Also lasts until the first commit.
  bool may_lack_segments = false;
  uint64_t boot_count = 0;       // Counts the calls of Open, this one included.
  uint64_t synced_position = 0;  // Before this boot: at least every position reported earlier.
  std::string node_metadata;
  std::map<GroupId, RecoveredGroup> groups;
};

struct SharedLogOptions {
  size_t block_bytes = 4096;  // The write alignment of a new log: a power of two, 128 to 65536.
  uint64_t segment_bytes = 16 << 20;          // Segments start small and double up to this size.
  uint64_t max_retained_bytes = 1ULL << 30;   // See GetPinningGroups.
  size_t max_group_commit_bytes = 256 << 10;  // For each group; one larger record goes alone.
  uint64_t reserve_bytes = 64 << 20;          // See GetSpaceLevel.
  // Full segments are packed while the log exceeds this, or a small share of the free space.
  uint64_t min_packing_bytes = 256 << 20;

  // Open leaves out the data of the entries of this type up to each group's commit index, so that a
  // long log takes little memory. ReadEntries returns that data.
  std::optional<uint8_t> omitted_entry_type;

  std::string owner;  // At most 32 bytes that name the node. See SharedLog::ReadOwner.
};

// The write-ahead log of one node, shared by all its Raft groups.
//
// Writes are buffered, and committed in batches, small ones through FileSystem::StartDurableWrite
// and the others on BackgroundExecutor::kLog. The writes of one group
// become durable in order, so a crash keeps a prefix of them. There is no order between groups. A
// group exists from its first write until RemoveGroup. Callers bound the buffered bytes with
// GetUnsyncedBytes.
//
// All calls come from the event loop. No method calls the handler or a callback before it returns.
// Destroying the log drops its buffered writes and pending callbacks; the loop and the file system
// must outlive its background work.
class SharedLog {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // The writes of `group` up to `sequence` are durable. Node metadata counts as the group
    // kNodeService. May write to the log, but must not destroy it.
    virtual void OnLogDurable(GroupId group, LogSequence sequence) = 0;

    // A write or a sync failed. No later write becomes durable: the process must exit.
    virtual void OnLogFailure(const Status& error) = 0;

    // The free disk space that the groups need to replace their snapshots, one after the other.
    virtual uint64_t GetRequiredSnapshotBytes() const { return 0; }

    // The total size of the groups' states.
    virtual uint64_t GetStateBytes() const { return 0; }
  };

  using ReadCallback = absl::AnyInvocable<void(Result<std::vector<LogEntry>>)>;

  // Recovers the log into `recovered`, or creates it. Blocks. Cuts a torn tail. Fails with
  // corruption, and changes nothing, if synced data is damaged or missing.
  static Result<std::unique_ptr<SharedLog>> Open(EventLoop& loop, FileSystem& file_system,
                                                 const SharedLogOptions& options,
                                                 RecoveredLog& recovered);

  // Returns the SharedLogOptions::owner of an earlier Open, which is empty in the log of an earlier
  // release. Blocks, and changes nothing. Fails with not_found if no segment has a checkpoint.
  static Result<std::string> ReadOwner(FileSystem& file_system);

  virtual ~SharedLog() = default;

  // Required before the first write.
  virtual void SetHandler(Handler* handler) = 0;

  // Requires base index < `index` <= last index + 1. Discards the entries from `index` on.
  virtual LogSequence Append(GroupId group, LogIndex index, uint64_t term, uint8_t type,
                             std::string_view data) = 0;

  // Stores `entries`, which are the last ones of `group`, once more. One commit takes them all, so
  // no crash leaves only a prefix.
  virtual void RewriteEntries(GroupId group, std::span<const LogEntry> entries) = 0;

  virtual LogSequence SetHardState(GroupId group, const LogHardState& hard_state) = 0;

  // Discards the entries up to `index`, which becomes the base, and keeps any later ones. Does
  // nothing if `index` is below the base. The snapshot that covers them must already be durable.
  virtual LogSequence Compact(GroupId group, LogIndex index, uint64_t term) = 0;

  // Discards every entry and makes `index` the base. Keeps the hard state and the metadata.
  virtual LogSequence Reset(GroupId group, LogIndex index, uint64_t term) = 0;

  // Discards all state of `group`. A later write starts it anew.
  virtual LogSequence RemoveGroup(GroupId group) = 0;

  // Each replaces the previous value.
  virtual LogSequence SetGroupMetadata(GroupId group, std::string_view metadata) = 0;
  virtual LogSequence SetNodeMetadata(std::string_view metadata) = 0;

  // Commits the writes made so far without the delay with which a loaded loop batches them: at the
  // end of this loop iteration, or directly after the commit in flight.
  virtual void CommitNow() = 0;

  // Reads, on BackgroundExecutor::kRecovery, consecutive entries from `first_index` to at most
  // `last_index`, as they are durable at the time of the call. Returns at least one entry, and
  // stops after about `max_bytes`. Fails with not_found if `first_index` is compacted or not
  // durable, and with corruption if the data is damaged.
  virtual void ReadEntries(GroupId group, LogIndex first_index, LogIndex last_index,
                           size_t max_bytes, ReadCallback callback) = 0;

  // Returns, in sorted order, the groups that must snapshot and Compact to free the oldest segment.
  // Empty unless the disk is nearly full, or the segments in use hold more than max_retained_bytes
  // beside the data of live entries, which each group must bound by itself.
  // Also not empty if IsBulkLoading and the snapshots are behind; see wal::BulkLoadLimiter. Then,
  // and on a nearly full disk, the oldest segment is the oldest that is not packed.
  virtual std::vector<GroupId> GetPinningGroups() const = 0;

  // Returns a check of each segment and of the manifest. They must not outlive the log. It rewrites
  // a damaged manifest, ends a damaged segment, and removes that once it is obsolete.
  virtual std::vector<FileCheck> CreateFileChecks() = 0;

  // Returns, in sorted order, the groups whose entries keep a damaged segment in use. Empty while
  // a damaged segment is still being written.
  virtual std::vector<GroupId> GetGroupsPinningDamage() const = 0;

  // The owners of the other files in the data directory use it too.
  virtual DamageRegistry& GetDamageRegistry() = 0;

  // The bytes that `group` has written and that are not durable yet.
  virtual size_t GetUnsyncedBytes(GroupId group) const = 0;

  // The size of the segments in use.
  virtual uint64_t GetRetainedBytes() const = 0;

  // Counts the durable commits, across restarts. Only a rollback of the disk lowers it.
  virtual uint64_t GetSyncedPosition() const = 0;

  // Differs between this log and any copy of it, and is stable across restarts.
  virtual FileIdentity GetIdentity() const = 0;

  // The age of the oldest write that is not durable, or zero if there is none. A wait for the
  // rate limit of a bulk load does not count.
  virtual Duration GetUnsyncedAge() const = 0;

  // The time to write and sync each batch since the log was opened.
  virtual const LatencyHistogram& GetCommitLatency() const = 0;

  // True if the log has made only a few commits in the last second.
  virtual bool IsIdle() const = 0;

  // The delay between two steps of bulk I/O, such as the blocks of a snapshot, that leaves the disk
  // to the commits. It grows with their latency, and is zero while the log is idle.
  virtual Duration GetBulkIoDelay() const = 0;

  // True while the commits have many blocks each, and have had for two segments.
  virtual bool IsBulkLoading() const = 0;

  // The client writes that the disk has space for; callers must refuse the others. Growth stops
  // when the free space falls to reserve_bytes plus what snapshots need. On a disk with no free
  // space, commits use a preallocated quarter of reserve_bytes. After that they are retried, and
  // GetUnsyncedAge grows.
  virtual SpaceLevel GetSpaceLevel() const = 0;
  bool IsDiskNearlyFull() const { return GetSpaceLevel() != SpaceLevel::kAllWrites; }
};

}  // namespace ridgeway
