#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/client_config.h"
#include "ridgeway/client_context.h"
#include "ridgeway/entry.h"
#include "ridgeway/operations.h"
#include "ridgeway/status.h"

namespace ridgeway {

class ClientCore;

template <typename T>
using ResultCallback = std::function<void(Result<T>)>;
using StatusCallback = std::function<void(Status)>;
using BatchCallback = std::function<void(std::vector<Result<Entry>>)>;

// A list or walk in progress. It fetches a bounded number of pages ahead, in parallel, so the order
// of entries is unspecified unless it sorts them. It is not a snapshot: an entry that exists under
// one path throughout the scan is returned exactly once. Destroy it before its client, on the loop
// thread, at any time.
class AsyncScan {
 public:
  virtual ~AsyncScan() = default;

  // Delivers the next entries, or an empty page at the end. An error ends the scan. At most one
  // call may be pending.
  virtual void ReadPage(ResultCallback<EntryPage> done) = 0;
};

// One independent client: it has its own identity, socket, route cache and retry state, and is
// small enough for thousands of instances on one context. Create, use and destroy it on the
// context's loop thread.
//
// Each callback runs exactly once, on the loop thread, and never inside the call that received it.
// It may start operations, but must not destroy the client. Destroying the client drops the pending
// callbacks; their writes may still be applied. Concurrent operations have no order among them.
//
// An operation is retried until ClientConfig::timeout. It then fails with unavailable (certainly
// not applied) or outcome_unknown. A write is never applied twice.
//
// Attributes, links, conditional creates, kept locations and seals need feature version 6. In an
// earlier cluster they fail with version_mismatch. Only ResolvePath follows symbolic links.
class AsyncClient {
 public:
  // Reads the credentials and resolves the seeds, but sends nothing.
  static Result<std::unique_ptr<AsyncClient>> Open(ClientContext& context,
                                                   const ClientConfig& config);

  // For a client over another runtime, such as the simulator's.
  explicit AsyncClient(std::unique_ptr<ClientCore> core);
  ~AsyncClient();

  // Linearizable, unless `options` allows staleness.
  void Lookup(std::string_view path, const LookupOptions& options, ResultCallback<Entry> done);

  // Creates a file. Fails if the parent does not exist, or if the name does without `replace`.
  void Create(std::string_view path, CreateOptions options, ResultCallback<Entry> done);

  // The same as Create with the attribute `link_target`.
  void CreateSymlink(std::string_view path, std::string_view target, ResultCallback<Entry> done);

  // Delivers the path, without a symbolic link, of the existing entry that `path` leads to. An
  // absolute target starts at the root of the namespace. Each link is read at its own instant.
  void ResolvePath(std::string_view path, ResultCallback<std::string> done);

  void Mkdir(std::string_view path, const MkdirOptions& options, ResultCallback<Entry> done);

  // Changes an entry, raises its version, and delivers the new entry. A directory other than the
  // root takes a modification time, a mode, an owner and user attributes.
  void Update(std::string_view path, UpdateOptions options, ResultCallback<Entry> done);

  // Moves a file or directory atomically, and delivers the entry that it replaced, if any.
  void Rename(std::string_view source, std::string_view destination, const RenameOptions& options,
              ResultCallback<std::optional<Entry>> done);

  // Deletes a file, and delivers its last entry. docs/freeing-data.md says who may free its data.
  void Delete(std::string_view path, ResultCallback<Entry> done);
  void Delete(std::string_view path, const DeleteOptions& options, ResultCallback<Entry> done);

  void Rmdir(std::string_view path, StatusCallback done);

  // Removes a directory with everything below it, atomically. Unless `options` says otherwise, the
  // tree goes to the trash, for up to 24 hours.
  void RemoveTree(std::string_view path, const RemoveTreeOptions& options, StatusCallback done);
  void RemoveTree(std::string_view path, StatusCallback done);

  // Delivers the trees in the trash whose former paths the credential may read, oldest first.
  void ListTrash(ResultCallback<std::vector<TrashedTree>> done);

  // Moves a tree out of the trash, atomically. The destination must not exist, and its parent must.
  void RestoreTrash(std::string_view id, const RestoreOptions& options, StatusCallback done);

  // Removes a tree from the trash permanently.
  void PurgeTrash(std::string_view id, StatusCallback done);

  // A batch is many independent operations, with one result each, in the order of the input.
  void LookupMany(std::vector<std::string> paths, const LookupOptions& options, BatchCallback done);
  void CreateMany(std::vector<NewFile> files, BatchCallback done);
  void UpdateMany(std::vector<FileUpdate> updates, BatchCallback done);
  void DeleteMany(std::vector<std::string> paths, BatchCallback done);

  // The children of a directory. Nothing is sent before the first ReadPage.
  std::unique_ptr<AsyncScan> List(std::string_view path, const ListOptions& options = {});

  // The next children of a directory, in an order that depends only on their names and the cluster.
  // Fails with not_found if the cursor's directory has left `path`.
  void ListPage(std::string_view path, ListPageOptions options, ResultCallback<DirectoryPage> done);

  // Everything below a directory. The shards evaluate the filter in `options`.
  std::unique_ptr<AsyncScan> Walk(std::string_view path, const WalkOptions& options = {});

  // Counted on the shards, in parallel.
  void GetDiskUsage(std::string_view path, ResultCallback<DiskUsage> done);

  // Makes writes in a tree fail with read_only, except for `is_shared` and an admin's relocation.
  // Atomic. The root and its ancestors can be renamed, but not removed. Seals do not nest. Delivers
  // the new or existing seal's id. This and UnsealTree need a write grant for the root's parent.
  void SealTree(std::string_view path, ResultCallback<uint64_t> done);
  void UnsealTree(std::string_view path, StatusCallback done);

  // Delivers the id of the seal of `path` or of one of its ancestors, if there is one.
  void GetSeal(std::string_view path, ResultCallback<std::optional<uint64_t>> done);

  // Copies the directory `source`, which must be sealed or below a sealed one, to the new path
  // `destination`. The copy appears atomically, and is not sealed. Its files have the locations of
  // the source's, and both become shared. The timeout applies to each request, not to the call.
  // Delivers the totals of the copy.
  void CloneTree(std::string_view source, std::string_view destination,
                 ResultCallback<DiskUsage> done);

  // Below a directory that has reached a limit, growth fails with quota_exceeded. SetQuota keeps a
  // limit that `limits` lacks. It and ClearQuota need the admin role.
  void SetQuota(std::string_view path, const QuotaLimits& limits, ResultCallback<Quota> done);
  void GetQuota(std::string_view path, ResultCallback<std::optional<Quota>> done);
  void ClearQuota(std::string_view path, StatusCallback done);

  // Delivers up to `limit` locations of the garbage queue, or none if none is due and verified yet.
  // Any reader may get them again until the batch is acknowledged. Both need the admin role.
  void ReadGarbage(size_t limit, ResultCallback<GarbageBatch> done);
  void AcknowledgeGarbage(const GarbageBatch& batch, StatusCallback done);

  // Delivers the position of the change feed at one instant during the call. It needs every shard.
  // This and ReadChanges need the admin role, and `ridgeway changes enable`.
  void GetChangeCursor(ResultCallback<std::string> done);

  // Delivers the next changes after `cursor`. Those whose paths overlap come in their real order.
  // An empty batch means that none remains of the changes before the end of the wait. Fails with
  // cursor_expired if the shards no longer have all of them.
  void ReadChanges(std::string_view cursor, const ReadChangesOptions& options,
                   ResultCallback<ChangeBatch> done);

  // Lists a directory of up to 1,000 children until they differ from those in `options.cursor`, and
  // delivers the differences, without intermediate states. It needs only a read grant, and no feed.
  void WatchDirectory(std::string_view path, WatchOptions options,
                      ResultCallback<ChangeBatch> done);

  const ClientStatistics& GetStatistics() const;

  ClientCore& core() { return *core_; }

 private:
  std::unique_ptr<ClientCore> core_;
};

}  // namespace ridgeway
