#include "ridgeway/async_client.h"

#include <fmt/format.h>

#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/calls/batch.h"
#include "client/client_core.h"
#include "client/scans/sorted_scan.h"
#include "client/scans/tree_scan.h"
#include "client/trash.h"
#include "protocol/namespace.pb.h"

namespace ridgeway {
namespace {

Result<Entry> GetReplyEntry(const Call& call, const Reply& reply) {
  Entry entry;
  if (!DecodeReplyEntry(reply.entry, entry)) return MakeMalformedReplyError(call);
  return entry;
}

Result<Entry> GetEntryResult(const Call& call, const Reply& reply) {
  if (reply.error != ErrorCode::kOk) return MakeCallError(call, reply);
  return GetReplyEntry(call, reply);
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

// The owning form of Extensions.
struct WriteExtensions {
  uint32_t flags = 0;
  std::string fields;

  void AttachTo(Call& call) const {
    if (flags == 0) return;
    call.argument = fields;
    call.request.extensions = {flags, call.argument};
  }
};

// Call it after WriteExtensions::AttachTo.
void AttachGarbageFence(const ClientCore& core, Call& call) {
  static_assert(kExtensionsWithField < 2 * kGarbageFenceExtension, "the field must be the last");
  if (core.garbage_fence().empty() || call.request.locations.empty()) return;
  Extensions& extensions = call.request.extensions;
  if (extensions.flags == 0) call.argument.clear();
  AppendBytes(core.garbage_fence(), call.argument);
  extensions = {extensions.flags | kGarbageFenceExtension, call.argument};
}

// Adds kKeptLocationsExtension to `flags` if there are `kept_locations`.
Result<WriteExtensions> EncodeExtensions(uint32_t flags, const Attributes& attributes,
                                         const std::vector<Location>& kept_locations = {}) {
  WriteExtensions extensions{flags};
  if ((flags & kAttributesExtension) != 0) {
    RIDGEWAY_ASSIGN_OR_RETURN(block, EncodeAttributes(attributes));
    AppendBytes(block, extensions.fields);
  }
  if (kept_locations.empty()) return extensions;
  if (kept_locations.size() > kMaxLocationCount) {
    return MakeArgumentError("there are {} kept_locations; the limit is {}", kept_locations.size(),
                             kMaxLocationCount);
  }
  extensions.flags |= kKeptLocationsExtension;
  AppendBytes(EncodeLocationList(kept_locations), extensions.fields);
  return extensions;
}

// Calls `start` with `path`, `extensions` and `done`, if `extensions` are valid and the cluster
// supports them. `start` is called at once if that is known.
template <typename Start>
void StartExtendedWrite(ClientCore& core, Operation operation, std::string_view path,
                        Result<WriteExtensions> extensions, ResultCallback<Entry> done,
                        Start start) {
  const auto add_context = [operation](std::string_view path, const Status& error) {
    return AddOperationName(operation, AddContext(QuoteText(path), error));
  };
  if (!extensions.ok())
    return core.DeliverLater(std::move(done), add_context(path, extensions.status()));
  const std::string_view feature =
      (extensions->flags & kAttributesExtension) == 0
          ? "keeping a location for another file"
          : "an attribute, a symbolic link, a conditional create or an update of a directory";
  core.cluster_properties().RequireFeatureVersion(
      kAttributeFeatureVersion, feature,
      [add_context, path = std::string(path), extensions = *std::move(extensions),
       done = std::move(done), start = std::move(start)](const Status& status) mutable {
        status.ok() ? start(path, extensions, std::move(done)) : done(add_context(path, status));
      });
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
      if (call.request.extensions.Has(kAttributesExtension)) {
        // The reply has only an inherited kShared.
        AttributeFields fields =
            AttributeFields::ParseValid(*call.request.extensions.GetField(kAttributesExtension));
        fields.Merge(AttributeFields::ParseValid(entry->attribute_block));
        entry->attribute_block = fields.Encode();
      }
    }
    call.entry_callback(std::move(entry));
  });
}

void StartCreate(ClientCore& core, std::string_view path, CreateOptions& options,
                 const WriteExtensions& extensions, ResultCallback<Entry> done) {
  const Result<Call*> call =
      CreateCallWithLocations(core, Operation::kCreate, path, std::move(options.locations));
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  (*call)->request.size = options.size;
  (*call)->request.mtime_ns = options.mtime_ns;
  (*call)->request.replace = options.replace;
  (*call)->request.if_version = options.if_version;
  extensions.AttachTo(**call);
  AttachGarbageFence(core, **call);
  StartEntryWrite(core, **call, std::move(done));
}

void StartDelete(ClientCore& core, std::string_view path, std::optional<uint64_t> if_version,
                 const WriteExtensions& extensions, ResultCallback<Entry> done) {
  const Result<Call*> call = core.CreateCall(Operation::kDelete, path);
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  (*call)->request.if_version = if_version;
  extensions.AttachTo(**call);
  StartEntryWrite(core, **call, std::move(done));
}

void FinishUpdate(ClientCore& core, Call& call, const Reply& reply);

void StartUpdate(ClientCore& core, std::string_view path, UpdateOptions& options,
                 const WriteExtensions& extensions, ResultCallback<Entry> done) {
  const Result<Call*> call =
      CreateCallWithLocations(core, Operation::kUpdate, path, std::move(options.locations));
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  Request& request = (*call)->request;
  request.size = options.size;
  request.mtime_ns = options.mtime_ns;
  // Neither moving a file's data nor a change of its mode modifies the file.
  request.keeps_mtime = (request.has_locations || extensions.flags != 0) && !options.size &&
                        !options.attributes.link_target;
  request.if_version = options.if_version;
  extensions.AttachTo(**call);
  AttachGarbageFence(core, **call);
  (*call)->entry_callback = std::move(done);
  StartWrite(core, **call,
             [&core](Call& call, const Reply& reply) { FinishUpdate(core, call, reply); });
}

void StartExtendedUpdate(ClientCore& core, std::string_view path, UpdateOptions options,
                         uint32_t flags, ResultCallback<Entry> done) {
  Result<WriteExtensions> encoded =
      EncodeExtensions(flags, options.attributes, options.kept_locations);
  StartExtendedWrite(core, Operation::kUpdate, path, std::move(encoded), std::move(done),
                     [&core, options = std::move(options)](std::string_view path,
                                                           const WriteExtensions& extensions,
                                                           ResultCallback<Entry> done) mutable {
                       StartUpdate(core, path, options, extensions, std::move(done));
                     });
}

// An update without attributes is first sent as release 0.2.0 would send it. Two of its refusals
// show that it needs an extension.
void FinishUpdate(ClientCore& core, Call& call, const Reply& reply) {
  Request& request = call.request;
  const bool is_plain = !request.extensions.Has(~kGarbageFenceExtension) && !request.size;
  if (is_plain && reply.error == ErrorCode::kIsDirectory && request.mtime_ns &&
      !request.has_locations && !IsRootPath(call.path)) {
    // A file may have replaced the directory, and `call.path` is canonical.
    return StartExtendedUpdate(core, request.requires_directory ? call.path + '/' : call.path,
                               {.mtime_ns = request.mtime_ns, .if_version = request.if_version},
                               kAttributesExtension, std::move(call.entry_callback));
  }
  if (is_plain && reply.error == ErrorCode::kReadOnly && request.has_locations &&
      !request.mtime_ns && !request.requires_directory) {
    UpdateOptions options{.locations = std::move(request.locations),
                          .if_version = request.if_version};
    return StartUpdate(core, call.path, options, {kRelocationExtension},
                       std::move(call.entry_callback));
  }
  call.entry_callback(GetEntryResult(call, reply));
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

struct MkdirParameters {
  bool parents = false;
  bool exist_ok = false;
  std::optional<int64_t> mtime_ns;
  WriteExtensions extensions;
};

// Tries `path` first: its parent usually exists, and then no ancestor's shard is involved.
void StartMkdir(ClientCore& core, std::string_view path, const MkdirParameters& options,
                int round_count, ResultCallback<Entry> done) {
  const Result<Call*> call = core.CreateCall(Operation::kMkdir, path);
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  (*call)->request.mtime_ns = options.mtime_ns;
  options.extensions.AttachTo(**call);
  (*call)->entry_callback = std::move(done);
  StartWrite(core, **call, [&core, options, round_count](Call& call, const Reply& reply) {
    if (reply.error == ErrorCode::kExists && options.exist_ok) {
      Result<Entry> entry = GetReplyEntry(call, reply);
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
  if (options.attributes.empty() && !options.if_version) {
    return StartCreate(*core_, path, options, {}, std::move(done));
  }
  Result<WriteExtensions> encoded =
      options.if_version && !options.replace
          ? MakeArgumentError("if_version requires replace")
          : EncodeExtensions(kAttributesExtension, options.attributes);
  StartExtendedWrite(
      *core_, Operation::kCreate, path, std::move(encoded), std::move(done),
      [this, options = std::move(options)](std::string_view path, const WriteExtensions& extensions,
                                           ResultCallback<Entry> done) mutable {
        StartCreate(*core_, path, options, extensions, std::move(done));
      });
}

void AsyncClient::CreateSymlink(std::string_view path, std::string_view target,
                                ResultCallback<Entry> done) {
  Create(path, {.attributes = {.link_target = std::string(target)}}, std::move(done));
}

void AsyncClient::Mkdir(std::string_view path, const MkdirOptions& options,
                        ResultCallback<Entry> done) {
  MkdirParameters parameters{options.parents, options.exist_ok, options.mtime_ns};
  if (options.attributes.empty()) return StartMkdir(*core_, path, parameters, 0, std::move(done));
  StartExtendedWrite(*core_, Operation::kMkdir, path,
                     EncodeExtensions(kAttributesExtension, options.attributes), std::move(done),
                     [this, parameters](std::string_view path, const WriteExtensions& extensions,
                                        ResultCallback<Entry> done) mutable {
                       parameters.extensions = extensions;
                       StartMkdir(*core_, path, parameters, 0, std::move(done));
                     });
}

void AsyncClient::Update(std::string_view path, UpdateOptions options, ResultCallback<Entry> done) {
  uint32_t flags = options.attributes.empty() ? 0U : kAttributesExtension;
  if (options.removes_absent_attributes) flags = kAttributesExtension | kAttributeRemovalExtension;
  if (flags == 0 && options.kept_locations.empty())
    return StartUpdate(*core_, path, options, {}, std::move(done));
  StartExtendedUpdate(*core_, path, std::move(options), flags, std::move(done));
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
  if (options.kept_locations.empty())
    return StartDelete(*core_, path, options.if_version, {}, std::move(done));
  StartExtendedWrite(
      *core_, Operation::kDelete, path, EncodeExtensions(0, {}, options.kept_locations),
      std::move(done),
      [this, if_version = options.if_version](
          std::string_view path, const WriteExtensions& extensions, ResultCallback<Entry> done) {
        StartDelete(*core_, path, if_version, extensions, std::move(done));
      });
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
  if (!options.sort) return CreateListScan(*core_, path, options);
  return CreateSortedScan(
      *core_, CreateListScan(*core_, path, {.part = options.part, .prefix = options.prefix}),
      options.limit);
}

std::unique_ptr<AsyncScan> AsyncClient::Walk(std::string_view path, const WalkOptions& options) {
  std::unique_ptr<AsyncScan> scan = CreateWalkScan(*core_, path, options);
  return options.sort ? CreateSortedScan(*core_, std::move(scan), /*limit=*/0) : std::move(scan);
}

void AsyncClient::GetDiskUsage(std::string_view path, ResultCallback<DiskUsage> done) {
  CountDiskUsage(*core_, path, std::move(done));
}

const ClientStatistics& AsyncClient::GetStatistics() const { return core_->statistics(); }

}  // namespace ridgeway
