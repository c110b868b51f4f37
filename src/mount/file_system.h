#pragma once

#include <sys/stat.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "mount/coroutine.h"
#include "mount/host.h"
#include "mount/node_table.h"
#include "mount/options.h"
#include "mount/path_calls.h"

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
  std::optional<uint64_t> size;
  bool has_handle = false;  // A change of the size then waits for Flush.
};

enum class Access : uint8_t { kRead, kWrite, kTruncate };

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

  // Drops the unpublished changes of all open files. It blocks, and no call may be pending.
  void DiscardOpenFiles();

  size_t GetNodeCount() const { return nodes_.size(); }

  // Lookup, Create and RegisterListed each add a reference to the node that they return.
  Async<Result<NodeInfo>> Lookup(NodeId parent_id, std::string name);
  void Forget(NodeId id, uint64_t reference_count) { nodes_.Forget(id, reference_count); }
  Async<Result<NodeInfo>> GetMetadata(NodeId id);
  Attributes GetAttributes(NodeId id) const;

  Async<Result<NodeInfo>> Create(NodeId parent_id, std::string name, NewEntry new_entry);
  // These two act as Create and Open. The first returns at once, with a reference and a handle.
  // Start the second before any other call. Those wait for it, and after its failure return its
  // error.
  NodeInfo OpenProvisional(NodeId parent_id, std::string_view name, Access access);
  Async<Result<NodeInfo>> CompleteCreation(NodeId id, NewEntry new_entry, bool is_exclusive);
  Async<Status> Remove(NodeId parent_id, std::string name, EntryType type);
  Async<Status> Rename(NodeId parent_id, std::string name, NodeId new_parent_id,
                       std::string new_name, bool replace);

  Async<Result<NodeInfo>> ChangeMetadata(NodeId id, MetadataChange change);
  UserAttributes GetUserAttributes(NodeId id) const;
  // Without a `value`, removes the attribute. An unmet `condition` gives exists or not_found.
  Async<Status> SetUserAttribute(NodeId id, std::string name, std::optional<std::string> value,
                                 AttributeCondition condition);

  // Returns consecutive entries from the position `index` on, or none at the end. They are valid
  // until the next call.
  Async<Result<std::span<const NamedEntry>>> ReadListing(Listing& listing, uint64_t index);
  // Returns nothing if `item` may be too old for the kernel's cache.
  std::optional<NodeInfo> RegisterListed(const Listing& listing, const NamedEntry& item);
  // Returns the inode numbers of "." and "..".
  std::pair<uint64_t, uint64_t> GetDirectoryNumbers(NodeId id) const;

  // Each successful Open needs one Release. The calls between need a handle.
  Async<Status> Open(NodeId id, Access access);
  // On success, it has called `deliver` once, on a worker thread.
  Async<Status> Read(NodeId id, uint64_t offset, size_t byte_count,
                     std::function<void(std::string_view)> deliver);
  Async<Status> Write(NodeId id, uint64_t offset, std::string data, bool is_append);
  // Publishes the file's changes durably. After a failure they are lost.
  Async<Status> Flush(NodeId id);
  // As Flush, unless it would replace the former contents with those of a killed writer. Release
  // then discards these. A worker thread may call `is_caller_killed`.
  Async<Status> Close(NodeId id, std::function<bool()> is_caller_killed);
  Async<Status> Release(NodeId id, Access access);

  Async<Result<struct statvfs>> GetSpace();

 private:
  using UpdateBuilder = std::function<Status(UpdateOptions& update)>;
  using DraftChange = std::function<Status(Draft& draft)>;

  static constexpr int kMaxUpdateAttemptCount = 100;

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
  NodeInfo Register(const NodePointer& parent, std::string_view name, Entry entry);
  std::shared_ptr<PageRequest> RequestPage(const NodePointer& directory, std::string cursor);
  Async<Status> RefreshDirectory(NodePointer directory);
  Async<Status> RefreshDirectoryBriefly(NodePointer directory);
  void CheckAncestors(const NodePointer& directory, const Status& status);

  // metadata.cc. Both require the node's lock.
  Async<Status> UpdateMetadata(NodePointer node, const UpdateBuilder& build_update);
  Async<Result<Entry>> ReadConflictingEntry(NodePointer node, int attempt);

  // names.cc
  Async<Result<Entry>> CreateEntry(NodePointer parent, std::string_view name, NewEntry new_entry);
  void DetachRemoved(const std::vector<NodePointer>& versions, bool is_same_entry);

  // open_files.cc
  Draft CreateDraft(const Entry& entry) const;
  void ReplaceDraft(OpenFile& file, Draft draft);
  void AddHandle(Node& node, Access access);
  void RemoveHandle(Node& node, Access access);
  void MarkDiverged(Node& node);
  Async<Status> RetainObjects(const std::vector<NodePointer>& nodes);  // Requires their locks.
  Async<Status> CheckWritable(NodePointer node);
  Async<Status> ReadDraft(const OpenFile& file, uint64_t offset, size_t byte_count,
                          const std::function<void(std::string_view)>& deliver);
  // These require the node's lock and a handle.
  Async<Status> ReloadDraft(NodePointer node, bool is_append);
  Async<Status> ChangeDraft(NodePointer node, bool is_append, const DraftChange& change);
  Async<Status> Truncate(NodePointer node, uint64_t size);

  // publication.cc. Both require the node's lock.
  Async<Status> Publish(NodePointer node);
  Async<Status> PublishDraft(NodePointer node, std::optional<PendingObject>& unpublished);

  EventLoop& loop_;
  Host& host_;
  ObjectStore* const store_;
  const Options options_;
  NodeTable nodes_;
  PathCalls calls_;
};

}  // namespace ridgeway::mount
