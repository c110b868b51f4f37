#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/client_config.h"
#include "ridgeway/entry.h"
#include "ridgeway/operations.h"
#include "ridgeway/status.h"

namespace ridgeway {

class BlockingDriver;

// The blocking form of AsyncScan. It may outlive its client. For one thread at a time.
class Scan {
 public:
  virtual ~Scan() = default;

  // Returns the next entries, or an empty page at the end. An error ends the scan.
  virtual Result<EntryPage> ReadPage() = 0;
};

// The blocking form of AsyncClient, whose header describes the operations. Thread-safe. It has no
// thread of its own: one of the waiting callers runs the event loop, so a call costs no hand-off.
// A forked child must neither use nor destroy its parent's client; it opens its own.
class Client {
 public:
  // Called about every 50 ms on each waiting thread. If it returns true, that thread's call is
  // abandoned: it fails with outcome_unknown, and sends nothing further.
  using InterruptCheck = std::function<bool()>;

  // Reads the credentials and resolves the seeds, but sends nothing.
  static Result<std::unique_ptr<Client>> Open(const ClientConfig& config,
                                              InterruptCheck is_interrupted = {});
  ~Client();

  Result<Entry> Lookup(std::string_view path, const LookupOptions& options = {});
  Result<Entry> Create(std::string_view path, CreateOptions options = {});
  Result<Entry> CreateSymlink(std::string_view path, std::string_view target);
  Result<std::string> ResolvePath(std::string_view path);
  Result<Entry> Mkdir(std::string_view path, const MkdirOptions& options = {});
  Result<Entry> Update(std::string_view path, UpdateOptions options);
  Result<std::optional<Entry>> Rename(std::string_view source, std::string_view destination,
                                      const RenameOptions& options = {});
  Result<Entry> Delete(std::string_view path, const DeleteOptions& options = {});
  Status Rmdir(std::string_view path);
  Status RemoveTree(std::string_view path, const RemoveTreeOptions& options = {});

  Result<std::vector<TrashedTree>> ListTrash();
  Status RestoreTrash(std::string_view id, const RestoreOptions& options = {});
  Status PurgeTrash(std::string_view id);

  std::vector<Result<Entry>> LookupMany(std::vector<std::string> paths,
                                        const LookupOptions& options = {});
  std::vector<Result<Entry>> CreateMany(std::vector<NewFile> files);
  std::vector<Result<Entry>> UpdateMany(std::vector<FileUpdate> updates);
  std::vector<Result<Entry>> DeleteMany(std::vector<std::string> paths);

  std::unique_ptr<Scan> List(std::string_view path, const ListOptions& options = {});
  Result<DirectoryPage> ListPage(std::string_view path, ListPageOptions options = {});
  std::unique_ptr<Scan> Walk(std::string_view path, const WalkOptions& options = {});
  Result<DiskUsage> GetDiskUsage(std::string_view path);

  Result<uint64_t> SealTree(std::string_view path);
  Status UnsealTree(std::string_view path);
  Result<std::optional<uint64_t>> GetSeal(std::string_view path);
  Result<DiskUsage> CloneTree(std::string_view source, std::string_view destination);

  Result<Quota> SetQuota(std::string_view path, const QuotaLimits& limits);
  Result<std::optional<Quota>> GetQuota(std::string_view path);
  Status ClearQuota(std::string_view path);

  Result<GarbageBatch> ReadGarbage(size_t limit = 1000);
  Status AcknowledgeGarbage(const GarbageBatch& batch);

  Result<std::string> GetChangeCursor();
  Result<ChangeBatch> ReadChanges(std::string_view cursor, const ReadChangesOptions& options = {});
  Result<ChangeBatch> WatchDirectory(std::string_view path, WatchOptions options = {});

  ClientStatistics GetStatistics();

  BlockingDriver& driver() { return *driver_; }

 private:
  explicit Client(std::shared_ptr<BlockingDriver> driver);

  std::shared_ptr<BlockingDriver> driver_;
};

}  // namespace ridgeway
