#pragma once

#include <absl/container/node_hash_map.h>
#include <sys/stat.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "mount/coroutine.h"
#include "mount/host.h"
#include "mount/lock_table.h"
#include "mount/node_table.h"
#include "mount/options.h"
#include "mount/path_calls.h"
#include "mount/recent_lookups.h"

namespace ridgeway::mount {

// A node's attributes, and for how long the kernel may cache them and the node's name.
struct NodeInfo {
  NodeId id = 0;
  struct stat attributes {};
  Duration name_ttl{};
  Duration attribute_ttl{};
};

struct NewEntry {
  mode_t mode = 0;  // With the type S_IFREG, S_IFDIR or S_IFLNK.
  Owner owner;
  std::string link_target;
};

struct MetadataChange {
  Attributes attributes;  // Only the mode and the owner.
  std::optional<int64_t> mtime_ns;
  bool uses_current_time = false;  // For `mtime_ns`.
  std::optional<uint64_t> size;
  std::optional<HandleId> handle;  // A change of the size then waits for Flush.
  ThreadId thread = 0;
};

// The arguments of an `open` with O_CREAT, for a name that the kernel found to be free.
struct Creation {
  NewEntry new_entry;
  bool is_exclusive = false;
  bool truncates = false;
  ThreadId thread = 0;
};

// One request of the kernel, which may be a part of a `write`.
struct WriteRequest {
  uint64_t offset = 0;
  std::string data;
  bool is_append = false;
  bool may_continue = false;    // The range suggests that the kernel has split the `write`.
  bool is_mapped = false;       // The bytes are pages of any shared mapping of the node.
  bool is_synchronous = false;  // They must be durable, although no Flush may follow.
  ThreadId thread = 0;
};

enum class AttributeCondition : uint8_t { kNone, kMustBeMissing, kMustExist };

// A request for one page of a listing, which may outlive the listing.
struct PageRequest {
  TimePoint requested_at;
  uint64_t sequence = 0;  // NodeTable's, at the request.
  std::optional<Result<DirectoryPage>> reply;
  std::function<void(bool)> on_reply;
};

// The state of one open directory.
struct Listing {
  explicit Listing(NodeId directory_id) : directory(directory_id) {}

  NodeId directory;
  std::shared_ptr<PageRequest> current;  // Null, or it has a page.
  std::shared_ptr<PageRequest> next;
  uint64_t first_index = 0;  // Of the current page in the listing.
};

// Returns the errno for `status`, or 0. ESTALE, for version_mismatch, makes the kernel look the
// path of a system call up again, and repeat the call once.
int ToErrorNumber(const Status& status);

// The operations of a mount, without FUSE. Use it on the thread of `loop` only. The caller has the
// kernel's duties: it checks modes, serializes the changes of a directory and the calls on one
// Listing, and passes only the ids of nodes that it has not forgotten.
//
// The owner of its full path decides each operation on a file, and a published object never
// changes. Only directories, and with Options::file_ttl files, can be stale.
class FileSystem {
 public:
  // Without a `store`, no file may be opened or truncated.
  FileSystem(EventLoop& loop, AsyncClient& client, Host& host, ObjectStore* store, Options options);

  // Must succeed before any other call.
  Async<Status> LoadRoot();

  // For the end of the mount, when no call is pending. Publishes all drafts except overwrites,
  // which no writer has completed. Returns the first failure.
  Async<Status> PublishOpenFiles();
  // Drops the unpublished changes of all open files. It blocks, and no call may be pending.
  void DiscardOpenFiles();

  size_t GetNodeCount() const { return nodes_.size(); }

  // Lookup, Create and RegisterListed each add a reference to the node that they return.
  Async<Result<NodeInfo>> Lookup(NodeId parent_id, std::string name, ThreadId thread = 0);
  void AddReference(NodeId id) { ++nodes_.Get(id)->kernel_reference_count; }
  void Forget(NodeId id, uint64_t reference_count) { nodes_.Forget(id, reference_count); }
  Async<Result<NodeInfo>> GetMetadata(NodeId id);
  Attributes GetAttributes(NodeId id) const;

  Async<Result<NodeInfo>> Create(NodeId parent_id, std::string name, NewEntry new_entry);
  // These two act as Create and Open. The first returns at once, with a reference and a handle.
  // Start the second before any other call. Those wait for it, and after its failure return its
  // error.
  std::pair<NodeInfo, HandleId> OpenProvisional(NodeId parent_id, std::string_view name,
                                                OpenMode mode);
  Async<Result<NodeInfo>> CompleteCreation(HandleId handle_id, Creation creation);
  Async<Status> Remove(NodeId parent_id, std::string name, EntryType type);
  Async<Status> Rename(NodeId parent_id, std::string name, NodeId new_parent_id,
                       std::string new_name, bool replace);

  Async<Result<NodeInfo>> ChangeMetadata(NodeId id, MetadataChange change);
  UserAttributes GetUserAttributes(NodeId id) const;
  // Without a `value`, removes the attribute. An unmet `condition` gives exists or not_found.
  Async<Status> SetUserAttribute(NodeId id, std::string name, std::optional<std::string> value,
                                 AttributeCondition condition);

  // Each successful OpenDirectory needs one ReleaseDirectory.
  Async<Status> OpenDirectory(NodeId id, ThreadId thread = 0);
  void ReleaseDirectory(NodeId id) { --nodes_.Get(id)->listing_count; }
  // Returns consecutive entries from the position `index` on, or none at the end. They are valid
  // until the next call.
  Async<Result<std::span<const NamedEntry>>> ReadListing(Listing& listing, uint64_t index);
  // Returns nothing if `item` may be too old for the kernel's cache.
  std::optional<NodeInfo> RegisterListed(const Listing& listing, const NamedEntry& item);
  // Returns the inode numbers of "." and "..".
  std::pair<uint64_t, uint64_t> GetDirectoryNumbers(NodeId id) const;

  // Each handle needs one Release. For O_TRUNC, the thread's next call is ChangeMetadata with the
  // size 0 and without a handle.
  Async<Result<HandleId>> Open(NodeId id, OpenMode mode, ThreadId thread = 0);
  // On success, it has called `deliver` once, on a worker thread. `is_within_kernel_size` means
  // that the kernel sends this request only for an `offset` below its own size of the file.
  // It calls `request_retry`, if that is not null, before a failure that a repetition can avoid.
  Async<Status> Read(HandleId handle_id, uint64_t offset, size_t byte_count,
                     std::function<void(std::string_view)> deliver,
                     bool is_within_kernel_size = false,
                     std::function<void()> request_retry = nullptr);
  // A failure changes nothing, except that it discards an overwrite.
  Async<Status> Write(HandleId handle_id, WriteRequest request);
  // Optional. The first precedes the requests of each `write`, and the second any other request
  // that a thread cannot make inside `write`.
  void BeginWriteCall(NodeId id, ThreadId thread);
  void EndAppendCall(ThreadId thread);
  // Publishes the file's changes durably. After a failure they are lost, except changes in place
  // while OpenFile::HasDependentHandle. No `write` of the node may be in progress.
  Async<Status> Flush(HandleId handle_id, ThreadId thread = 0);
  // For each close of a descriptor. As Flush, but it leaves out an overwrite of another or a killed
  // process, and an append that is in progress. It removes the `fcntl` locks of `lock_owner`.
  Async<Status> Close(HandleId handle_id, ThreadId thread = 0, uint64_t lock_owner = 0);
  Async<Status> Release(HandleId handle_id);

  std::optional<FileLock> FindConflictingLock(const FileLock& lock) const;
  // With a unique `wait_id`, it waits until the lock is free or the wait is cancelled.
  Async<Result<LockOutcome>> SetLock(FileLock lock, std::optional<uint64_t> wait_id);
  void CancelLockWait(uint64_t wait_id) { locks_.Cancel(wait_id); }
  void CancelLockWaits() { locks_.CancelAll(); }

  Async<Result<struct statvfs>> GetSpace();

 private:
  using UpdateBuilder = std::function<Status(const Attributes& current, UpdateOptions& update)>;
  using DraftChange = std::function<Status(Draft& draft)>;

  struct Publication;

  // The conflicts of one call with other clients.
  struct ConflictHistory {
    int count = 0;
    TimePoint started_at;
  };

  enum class Revalidation : uint8_t { kUnchanged, kRefreshed, kStale, kMissing };
  enum class PartialAppendPolicy : uint8_t { kPublish, kKeep };

  // For how long a lookup stands for the later requests of its system call.
  static constexpr Duration kLookupLifetime = 100ms;

  static bool HasSamePermissions(const struct stat& first, const struct stat& second);
  static bool IsMissing(const Status& status);
  static Status MakeStaleError();
  static Status ToStaleIfMissing(const Status& status);

  template <typename Work>
  auto RunOnWorker(Work work) {
    using Value = decltype(work());
    return AwaitCallback<Value>([this, work](auto done) {
      const auto result = std::make_shared<std::optional<Value>>();
      host_.RunOnWorker([result, work] { result->emplace(work()); },
                        [result, done] { done(std::move(**result)); });
    });
  }

  // lookups.cc
  NodeInfo Describe(const Node& node) const;
  NodeInfo Register(const NodePointer& parent, std::string_view name, Entry entry,
                    TimePoint requested_at);
  bool CanMoveNode(const NodePointer& node, const NodePointer& parent, std::string_view name);
  bool TakeRecentLookup(ThreadId thread, NodeId id);
  std::shared_ptr<PageRequest> RequestPage(const NodePointer& directory, std::string cursor);
  Async<Result<NodeInfo>> LookupEntry(NodePointer parent, std::string_view name, ThreadId thread);

  // directories.cc
  static bool HasStalePath(const Node& directory);
  Async<Status> RevivePath(NodePointer directory);
  Async<Status> RefreshDirectory(NodePointer directory);
  std::shared_ptr<DirectoryRefresh> StartRefresh(const NodePointer& directory);
  Async<Status> AwaitRefresh(NodePointer directory, TimePoint min_start, Duration max_wait);
  Async<Status> RefreshDirectoryBriefly(NodePointer directory);
  Async<Status> VerifyDirectory(NodePointer directory, TimePoint min_start);
  void CheckAncestors(const NodePointer& directory, const Status& status);

  // metadata.cc. All but the last require the node's lock.
  Async<Status> ChangeSize(NodePointer node, const MetadataChange& change);
  Async<Status> AdvanceChangeTime(NodePointer node);
  Async<Status> UpdateMetadata(NodePointer node, const UpdateBuilder& build_update,
                               std::optional<uint64_t> required_size = std::nullopt);
  Async<Result<Entry>> ReadConflictingEntry(Target target, ConflictHistory& history);

  // names.cc
  Async<Result<Entry>> CreateEntry(NodePointer parent, std::string_view name, NewEntry new_entry);
  Async<Result<Entry>> CreateOrFindEntry(NodePointer node, const Creation& creation, OpenMode mode);
  Async<Result<Entry>> DeleteFile(NodePointer parent, std::string_view name, NodePointer node);
  void DetachRemoved(const std::vector<NodePointer>& versions, bool is_same_entry);

  // open_files.cc
  HandleId AddHandle(const NodePointer& node, OpenMode mode);
  void RemoveHandle(HandleId handle_id);
  void RecordUnreportedError(const Node& node, const Status& error);
  Async<Status> RetainObjects(const std::vector<NodePointer>& nodes);  // Requires their locks.
  Async<Status> PrepareOpen(NodePointer node, OpenMode mode, ThreadId thread);
  Async<Status> CheckWritable(NodePointer node);
  Async<Status> CheckOverwriter(NodePointer node, ThreadId thread);  // Requires its lock.
  Async<Status> PublishAtClose(Handle& handle, ThreadId thread);

  // versions.cc. The Adopt methods, Revalidate and DiscardDraft require the node's lock.
  std::shared_ptr<Contents> CreateContents(const Entry& entry) const;
  void ReplaceDraft(OpenFile& file, Draft draft);
  void DropUntruncatedDraft(OpenFile& file);
  Async<bool> FreeUntruncatedDrafts();
  bool AdoptUncertainUpdate(Node& node, const Entry& entry);
  bool AdoptEntry(Node& node, const Entry& entry);
  void AdoptOtherVersion(Node& node, const Entry& entry);
  Async<Result<Revalidation>> Revalidate(NodePointer node);
  bool HasAppendsInOtherVersion(const Entry& entry, const NodePointer& current) const;
  Async<bool> PublishAppends(uint64_t entry_id, ThreadId thread);
  void DiscardDraft(Node& node, const Status& error);
  std::shared_ptr<Event> InvalidatePages(const Node& node, uint64_t offset = 0);
  Async<bool> WaitForInvalidations(NodeId id);  // Requires that the caller holds no lock.

  // reads_and_writes.cc. ReloadDraft and the last three require the node's lock.
  Async<Status> ReadDraft(Draft snapshot, uint64_t offset, size_t byte_count,
                          const std::function<void(std::string_view)>& deliver);
  Async<Status> ReloadDraft(NodePointer node, bool is_append);
  Async<Status> WriteAndInvalidate(Handle& handle, const WriteRequest& request,
                                   std::shared_ptr<AppendCall> call);
  Async<Result<uint64_t>> WriteDraft(Handle& handle, const WriteRequest& request,
                                     std::shared_ptr<AppendCall> call);
  Async<Status> ChangeDraft(Handle& handle, ChangeKind kind, std::optional<ThreadId> thread,
                            const DraftChange& change, const Draft* retained_draft = nullptr);
  Async<Status> Truncate(Handle& handle, uint64_t size, ChangeKind kind, ThreadId thread);
  Async<Status> BeginOverwrite(Handle& handle, ThreadId thread);

  // append_calls.cc
  std::shared_ptr<AppendCall> JoinAppendCall(const Handle& handle, const WriteRequest& request);
  // Requires that the caller holds no lock. `caller` may be null.
  Async<Status> DetectAppendEnd(NodePointer node, ThreadId thread, const Handle* caller);
  Async<Status> DrainAppends(NodePointer node);
  Async<Status> DelayReadFailure(NodePointer node);
  bool RecordInterruptedRead(OpenFile& file);

  // publication.cc. All require the node's lock.
  Async<Status> Publish(NodePointer node,
                        PartialAppendPolicy policy = PartialAppendPolicy::kPublish,
                        const Handle* caller = nullptr);
  Async<Status> PublishOrDiscardOrphanedDraft(NodePointer node);
  Async<Result<Entry>> PublishDraft(NodePointer node, Publication& publication);
  Result<Draft::Committed> CommitAttempt(Publication& publication, const Entry& base) const;
  Async<Status> ContinueDraft(NodePointer node, Publication& publication);

  EventLoop& loop_;
  Host& host_;
  ObjectStore* const store_;
  const Options options_;
  NodeTable nodes_;
  PathCalls calls_;
  RecentLookups recent_lookups_;
  LockTable locks_;
  absl::node_hash_map<HandleId, Handle> handles_;
  HandleId last_handle_id_ = 0;
  absl::flat_hash_map<ThreadId, std::weak_ptr<AppendCall>> append_calls_;  // Without the thread 0.
  bool has_write_call_starts_ = false;  // BeginWriteCall has been called.
  uint64_t last_rebase_sequence_ = 0;   // NodeTable's, at the last publication of a former version.
  absl::flat_hash_map<NodeId, std::vector<std::shared_ptr<Event>>> pending_invalidations_;
  // By Entry::id, the failures of publications after the last close. The next Flush returns one.
  absl::flat_hash_map<uint64_t, Status> unreported_errors_;
};

}  // namespace ridgeway::mount
