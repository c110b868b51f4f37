#include "ridgeway/async_client.h"

#include <fmt/format.h>

#include "base/path.h"
#include "client/calls/batch.h"
#include "client/client_core.h"
#include "client/scans/tree_scan.h"
#include "client/trash.h"
#include "protocol/namespace.pb.h"

namespace ridgeway {
namespace {

Result<Entry> DecodeReplyEntry(const Call& call, const Reply& reply) {
  ByteReader reader(reply.entry);
  Entry entry;
  if (!DecodeEntry(reader, entry)) return MakeMalformedReplyError(call);
  return entry;
}

Result<Entry> GetEntryResult(const Call& call, const Reply& reply) {
  if (reply.error != ErrorCode::kOk) return MakeCallError(call, reply);
  return DecodeReplyEntry(call, reply);
}

// The type is part of the one entry that was read, so the check is atomic with the lookup.
Result<Entry> CheckLookupType(const Call& call, Result<Entry> entry) {
  if (!call.request.requires_directory || !entry.ok() || entry->is_directory()) return entry;
  return MakeCallError(call, {.error = ErrorCode::kNotDirectory});
}

Result<Call*> CreateCallWithLocations(ClientCore& core, Operation operation, std::string_view path,
                                      std::optional<std::vector<Location>> locations) {
  if (locations && locations->size() > kMaxLocationCount) {
    return AddOperationName(
        operation, Status(ErrorCode::kInvalidArgument,
                          fmt::format("{} has {} locations; the limit is {}", QuoteText(path),
                                      locations->size(), kMaxLocationCount)));
  }
  Result<Call*> call = core.CreateCall(operation, path);
  if (call.ok() && locations) {
    (*call)->request.has_locations = true;
    (*call)->request.locations = *std::move(locations);
  }
  return call;
}

// Invalidates the cache whatever the result: an error too is newer than the cached lease.
template <typename Completion>
void StartWrite(ClientCore& core, Call& call, Completion done) {
  call.done = [&core, done = std::move(done)](Call& call, const Reply& reply) mutable {
    core.lookup_cache().InvalidateTree(call.path);
    if (call.request.operation == Operation::kRename) {
      core.lookup_cache().InvalidateTree(call.argument);
    }
    done(call, reply);
  };
  core.dispatcher().StartCall(call);
}

void StartEntryWrite(ClientCore& core, Call& call, ResultCallback<Entry> done) {
  call.entry_callback = std::move(done);
  StartWrite(core, call, [](Call& call, const Reply& reply) {
    Result<Entry> entry = GetEntryResult(call, reply);
    if (entry.ok() && call.request.operation == Operation::kCreate) {
      entry->locations = std::move(call.request.locations);
    }
    call.entry_callback(std::move(entry));
  });
}

// With a `trash_record`, the tree moves to the trash.
void StartRemoval(ClientCore& core, Operation operation, std::string_view path,
                  const pb::TrashRecord* trash_record, StatusCallback done) {
  const Result<Call*> call = core.CreateCall(operation, path);
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  if (trash_record != nullptr) {
    (*call)->argument = trash_record->SerializeAsString();
    (*call)->request.payload = (*call)->argument;
    (*call)->request.moves_to_trash = true;
  }
  StartWrite(core, **call, [done = std::move(done)](Call& call, const Reply& reply) {
    done(reply.error == ErrorCode::kOk ? Status() : MakeCallError(call, reply));
  });
}

void StartCachedLookup(ClientCore& core, std::string_view path, Duration max_staleness,
                       ResultCallback<Entry> done) {
  const Result<std::string> canonical_path = NormalizePath(path);
  LookupCache& cache = core.lookup_cache();
  const LookupCache::Lease* const lease =
      canonical_path.ok() ? cache.FindLease(*canonical_path, max_staleness) : nullptr;
  if (lease != nullptr) {
    ++core.statistics().cache_hit_count;
    const bool requires_directory = HasDirectorySuffix(path);
    if (lease->entry && (!requires_directory || lease->entry->is_directory())) {
      return core.DeliverLater(std::move(done), *lease->entry);
    }
    const Call call{.request = {.requires_directory = requires_directory}, .path = *canonical_path};
    const ErrorCode error = lease->entry ? ErrorCode::kNotDirectory : ErrorCode::kNotFound;
    return core.DeliverLater(std::move(done), MakeCallError(call, {.error = error}));
  }
  const Result<Call*> call = core.CreateCall(Operation::kLookup, path);
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  (*call)->entry_callback = std::move(done);
  (*call)->done = [&cache, requested_at = cache.GetLookupStart()](Call& call, const Reply& reply) {
    Result<Entry> entry = GetEntryResult(call, reply);
    if (entry.ok() || entry.code() == ErrorCode::kNotFound) {
      cache.InsertLease(call.path, entry.ok() ? std::optional(*entry) : std::nullopt, requested_at);
    }
    call.entry_callback(CheckLookupType(call, std::move(entry)));
  };
  core.dispatcher().StartCall(**call);
}

// An ancestor that another client removes again could keep mkdir going for ever.
constexpr int kMaxAncestorRoundCount = 8;

// Tries `path` first: its parent usually exists, and then no ancestor's shard is involved.
void StartMkdir(ClientCore& core, std::string_view path, const MkdirOptions& options,
                int round_count, ResultCallback<Entry> done) {
  const Result<Call*> call = core.CreateCall(Operation::kMkdir, path);
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  (*call)->request.mtime_ns = options.mtime_ns;
  (*call)->entry_callback = std::move(done);
  StartWrite(core, **call, [&core, options, round_count](Call& call, const Reply& reply) {
    if (reply.error == ErrorCode::kExists && options.exist_ok) {
      Result<Entry> entry = DecodeReplyEntry(call, reply);
      if (entry.ok() && entry->is_directory()) return call.entry_callback(std::move(entry));
    }
    if (reply.error != ErrorCode::kNotFound || !options.parents || IsRootPath(call.path) ||
        round_count == kMaxAncestorRoundCount) {
      return call.entry_callback(GetEntryResult(call, reply));
    }
    StartMkdir(core, GetParentPath(call.path), {.parents = true, .exist_ok = true}, 0,
               [&core, path = call.path, options, round_count,
                done = std::move(call.entry_callback)](Result<Entry> parent) mutable {
                 // If the parent is a file, the next attempt reports not_directory.
                 if (!parent.ok() && parent.code() != ErrorCode::kExists) {
                   return done(std::move(parent));
                 }
                 StartMkdir(core, path, options, round_count + 1, std::move(done));
               });
  });
}

}  // namespace

AsyncClient::AsyncClient(std::unique_ptr<ClientCore> core) : core_(std::move(core)) {}

AsyncClient::~AsyncClient() = default;

void AsyncClient::Lookup(std::string_view path, const LookupOptions& options,
                         ResultCallback<Entry> done) {
  if (options.max_staleness > Duration::zero()) {
    return StartCachedLookup(*core_, path, options.max_staleness, std::move(done));
  }
  const Result<Call*> call = core_->CreateCall(Operation::kLookup, path);
  if (!call.ok()) return core_->DeliverLater(std::move(done), call.status());
  (*call)->entry_callback = std::move(done);
  (*call)->done = [](Call& call, const Reply& reply) {
    call.entry_callback(CheckLookupType(call, GetEntryResult(call, reply)));
  };
  core_->dispatcher().StartCall(**call);
}

void AsyncClient::Create(std::string_view path, CreateOptions options, ResultCallback<Entry> done) {
  const Result<Call*> call =
      CreateCallWithLocations(*core_, Operation::kCreate, path, std::move(options.locations));
  if (!call.ok()) return core_->DeliverLater(std::move(done), call.status());
  (*call)->request.size = options.size;
  (*call)->request.mtime_ns = options.mtime_ns;
  (*call)->request.replace = options.replace;
  StartEntryWrite(*core_, **call, std::move(done));
}

void AsyncClient::Mkdir(std::string_view path, const MkdirOptions& options,
                        ResultCallback<Entry> done) {
  StartMkdir(*core_, path, options, 0, std::move(done));
}

void AsyncClient::Update(std::string_view path, UpdateOptions options, ResultCallback<Entry> done) {
  const Result<Call*> call =
      CreateCallWithLocations(*core_, Operation::kUpdate, path, std::move(options.locations));
  if (!call.ok()) return core_->DeliverLater(std::move(done), call.status());
  (*call)->request.size = options.size;
  (*call)->request.mtime_ns = options.mtime_ns;
  // Moving a file's data does not modify the file.
  (*call)->request.keeps_mtime = (*call)->request.has_locations && !options.size;
  (*call)->request.if_version = options.if_version;
  StartEntryWrite(*core_, **call, std::move(done));
}

void AsyncClient::Rename(std::string_view source, std::string_view destination,
                         const RenameOptions& options, ResultCallback<std::optional<Entry>> done) {
  Result<std::string> canonical_destination = NormalizePath(destination);
  const Result<Call*> call =
      canonical_destination.ok()
          ? core_->CreateCall(Operation::kRename, source)
          : AddOperationName(Operation::kRename, canonical_destination.status());
  if (!call.ok()) return core_->DeliverLater(std::move(done), call.status());
  (*call)->argument = *std::move(canonical_destination);
  (*call)->request.destination = (*call)->argument;
  (*call)->request.requires_directory |= HasDirectorySuffix(destination);
  (*call)->request.replace = options.replace;
  (*call)->request.if_version = options.if_version;
  StartWrite(*core_, **call, [done = std::move(done)](Call& call, const Reply& reply) {
    if (reply.error == ErrorCode::kOk && reply.entry.empty()) return done(std::optional<Entry>());
    Result<Entry> replaced = GetEntryResult(call, reply);
    if (!replaced.ok()) return done(replaced.status());
    done(std::optional(*std::move(replaced)));
  });
}

void AsyncClient::Delete(std::string_view path, ResultCallback<Entry> done) {
  Delete(path, {}, std::move(done));
}

void AsyncClient::Delete(std::string_view path, const DeleteOptions& options,
                         ResultCallback<Entry> done) {
  const Result<Call*> call = core_->CreateCall(Operation::kDelete, path);
  if (!call.ok()) return core_->DeliverLater(std::move(done), call.status());
  (*call)->request.if_version = options.if_version;
  StartEntryWrite(*core_, **call, std::move(done));
}

void AsyncClient::Rmdir(std::string_view path, StatusCallback done) {
  StartRemoval(*core_, Operation::kRmdir, path, nullptr, std::move(done));
}

void AsyncClient::RemoveTree(std::string_view path, StatusCallback done) {
  RemoveTree(path, {}, std::move(done));
}

void AsyncClient::RemoveTree(std::string_view path, const RemoveTreeOptions& options,
                             StatusCallback done) {
  const pb::TrashRecord record;
  StartRemoval(*core_, Operation::kRemoveTree, path, options.permanent ? nullptr : &record,
               std::move(done));
}

void RecreateTrashedTree(AsyncClient& client, std::string_view path, const TrashedTree& original,
                         StatusCallback done) {
  pb::TrashRecord record;
  record.set_credential(original.removed_by);
  record.set_removed_at_ns(original.removed_at_ns);
  record.set_original_path(original.path);
  StartRemoval(client.core(), Operation::kRemoveTree, path, &record, std::move(done));
}

void AsyncClient::LookupMany(std::vector<std::string> paths, const LookupOptions& options,
                             BatchCallback done) {
  StartBatch(*core_, MakeLookupBatch(*this, std::move(paths), options), std::move(done));
}

void AsyncClient::CreateMany(std::vector<NewFile> files, BatchCallback done) {
  StartBatch(*core_, MakeCreateBatch(*this, std::move(files)), std::move(done));
}

void AsyncClient::UpdateMany(std::vector<FileUpdate> updates, BatchCallback done) {
  StartBatch(*core_, MakeUpdateBatch(*this, std::move(updates)), std::move(done));
}

void AsyncClient::DeleteMany(std::vector<std::string> paths, BatchCallback done) {
  StartBatch(*core_, MakeDeleteBatch(*this, std::move(paths)), std::move(done));
}

std::unique_ptr<AsyncScan> AsyncClient::List(std::string_view path, const ListOptions& options) {
  return CreateListScan(*core_, path, options);
}

std::unique_ptr<AsyncScan> AsyncClient::Walk(std::string_view path, const WalkOptions& options) {
  return CreateWalkScan(*core_, path, options);
}

void AsyncClient::GetDiskUsage(std::string_view path, ResultCallback<DiskUsage> done) {
  CountDiskUsage(*core_, path, std::move(done));
}

const ClientStatistics& AsyncClient::GetStatistics() const { return core_->statistics(); }

}  // namespace ridgeway
