#include "mount/fuse/operations.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "mount/fuse/file_operations.h"
#include "mount/fuse/requests.h"

namespace ridgeway::mount {
namespace {

constexpr std::string_view kUserPrefix = "user.";
// Beyond the first number, the kernel reads less ahead. Beyond the second it queues requests, also
// the release that ends a `flock`.
constexpr unsigned kCongestionThreshold = 256;
constexpr unsigned kMaxBackgroundRequestCount = UINT16_MAX;
constexpr off_t kDotEntryCount = 2;

bool SendEntry(fuse_req_t request, const NodeInfo& info) {
  const fuse_entry_param entry = ToEntryParameters(info);
  return fuse_reply_entry(request, &entry) == 0;
}

void ForgetEntry(RequestContext& context, const NodeInfo& info) {
  context.file_system.Forget(info.id, 1);
}

void ReplyWithEntry(fuse_req_t request, const NodeInfo& info) {
  RequestContext& context = GetContext(request);
  if (!SendEntry(request, info)) ForgetEntry(context, info);
}

bool ReplyWithAttributes(fuse_req_t request, const NodeInfo& info) {
  return fuse_reply_attr(request, &info.attributes, ToSeconds(info.attribute_ttl)) == 0;
}

// Follows the convention of getxattr, for which a `capacity` of 0 asks for the size.
void ReplyWithSizedValue(fuse_req_t request, std::string_view value, size_t capacity) {
  if (capacity == 0) {
    fuse_reply_xattr(request, value.size());
  } else if (capacity < value.size()) {
    fuse_reply_err(request, ERANGE);
  } else {
    fuse_reply_buf(request, value.data(), value.size());
  }
}

void Initialize(void* user_data, fuse_conn_info* connection) {
  RequestContext& context = *static_cast<RequestContext*>(user_data);
  context.protocol_minor_version = connection->proto_minor;
  // The kernel clears set-user-ID bits. Another version of a file is another inode.
  connection->want &= ~(FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_AUTO_INVAL_DATA);
  // With it, the kernel takes no inode lock for O_TRUNC, and leaves the set-ID bits as they are.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  connection->want |= connection->capable & (FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_CACHE_SYMLINKS);
  // The kernel's heuristic would omit the attributes for find, du and rsync, which list first.
  connection->want &= ~FUSE_CAP_READDIRPLUS_AUTO;
  if (!context.caches_files) connection->want &= ~FUSE_CAP_READDIRPLUS;
  connection->max_background = kMaxBackgroundRequestCount;
  connection->congestion_threshold = kCongestionThreshold;
  context.init_reply_flags = FUSE_PARALLEL_DIROPS;
}

ssize_t WriteToDevice(int descriptor, iovec* parts, int part_count, void* user_data) {
  // No other thread writes before the reply to FUSE_INIT.
  RequestContext& context = *static_cast<RequestContext*>(user_data);
  uint32_t& flags = context.init_reply_flags;
  if (flags != 0 && part_count == 2) {
    static_cast<fuse_init_out*>(parts[1].iov_base)->flags |= std::exchange(flags, 0);
  }
  return context.reply_writer->Write(descriptor, {parts, static_cast<size_t>(part_count)});
}

ssize_t ReadFromDevice(int descriptor, void* buffer, size_t capacity, void*) {
  return read(descriptor, buffer, capacity);
}

// Metadata.

void Lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
  RunKillably(request, parent, GetFileSystem(request).Lookup(parent, name, GetThread(request)),
              SendEntry, ForgetEntry);
}

void Forget(fuse_req_t request, fuse_ino_t id, uint64_t reference_count) {
  GetFileSystem(request).Forget(id, reference_count);
  fuse_reply_none(request);
}

void GetMetadata(fuse_req_t request, fuse_ino_t id, fuse_file_info*) {
  RunKillably(request, id, GetFileSystem(request).GetMetadata(id), ReplyWithAttributes,
              [](RequestContext&, const NodeInfo&) {});
}

// As ext4 does, clamps a time that it cannot store.
int64_t ToNanoseconds(const timespec& time) {
  const __int128_t time_ns = __int128_t{time.tv_sec} * 1'000'000'000 + time.tv_nsec;
  return std::clamp<__int128_t>(time_ns, INT64_MIN, INT64_MAX);
}

void ChangeMetadata(fuse_req_t request, fuse_ino_t id, struct stat* values, int mask,
                    fuse_file_info* file) {
  MetadataChange change{.uses_current_time = (mask & FUSE_SET_ATTR_MTIME_NOW) != 0,
                        .thread = GetThread(request)};
  if (file != nullptr && (mask & FUSE_SET_ATTR_SIZE)) change.handle = file->fh;
  if (mask & FUSE_SET_ATTR_MODE) change.attributes.mode = values->st_mode & kMaxMode;
  if (mask & FUSE_SET_ATTR_UID) change.attributes.uid = values->st_uid;
  if (mask & FUSE_SET_ATTR_GID) change.attributes.gid = values->st_gid;
  if (mask & FUSE_SET_ATTR_SIZE) change.size = values->st_size;
  if (mask & FUSE_SET_ATTR_MTIME) change.mtime_ns = ToNanoseconds(values->st_mtim);
  if (mask & FUSE_SET_ATTR_MTIME_NOW) change.mtime_ns = GetContext(request).loop.GetWallTimeNs();
  if (change.size && !GetContext(request).has_store) return (void)fuse_reply_err(request, EROFS);
  RunAndReply(request, GetFileSystem(request).ChangeMetadata(id, std::move(change)),
              ReplyWithAttributes);
}

void ReadLink(fuse_req_t request, fuse_ino_t id) {
  const std::optional<std::string> target = GetFileSystem(request).GetAttributes(id).link_target;
  target ? fuse_reply_readlink(request, target->c_str()) : fuse_reply_err(request, EINVAL);
}

void GetSpace(fuse_req_t request, fuse_ino_t) {
  RunAndReply(
      request, GetFileSystem(request).GetSpace(),
      [](fuse_req_t pending, const struct statvfs& space) { fuse_reply_statfs(pending, &space); });
}

// Extended attributes.

// Replies to the request unless `name` is that of a user attribute.
std::optional<std::string> ParseAttributeName(fuse_req_t request, std::string_view name) {
  if (name.starts_with(kUserPrefix) && name != kUserPrefix) {
    return std::string(name.substr(kUserPrefix.size()));
  }
  fuse_reply_err(request, name == kUserPrefix ? EINVAL : EOPNOTSUPP);
  return std::nullopt;
}

void GetAttribute(fuse_req_t request, fuse_ino_t id, const char* name, size_t capacity) {
  // Linux asks this at the start of each `write`, to see whether it must drop capabilities.
  if (capacity == 0 && std::string_view(name) == "security.capability") {
    GetFileSystem(request).BeginWriteCall(id, GetThread(request));
  }
  const std::optional<std::string> key = ParseAttributeName(request, name);
  if (!key) return;
  const UserAttributes attributes = GetFileSystem(request).GetUserAttributes(id);
  if (!attributes.contains(*key)) return (void)fuse_reply_err(request, ENODATA);
  ReplyWithSizedValue(request, attributes.at(*key), capacity);
}

void ListAttributes(fuse_req_t request, fuse_ino_t id, size_t capacity) {
  std::string names;
  for (const auto& [name, value] : GetFileSystem(request).GetUserAttributes(id)) {
    // The kernel could not pass a longer name back.
    if (kUserPrefix.size() + name.size() > kMaxNameBytes) continue;
    names.append(kUserPrefix).append(name).push_back('\0');
  }
  ReplyWithSizedValue(request, names, capacity);
}

void ChangeAttribute(fuse_req_t request, fuse_ino_t id, const char* name,
                     std::optional<std::string> value, AttributeCondition condition) {
  const std::optional<std::string> key = ParseAttributeName(request, name);
  if (!key) return;
  Run(GetContext(request),
      GetFileSystem(request).SetUserAttribute(id, *key, std::move(value), condition),
      [request](const Status& status) {
        if (status.code() == ErrorCode::kNotFound) return (void)fuse_reply_err(request, ENODATA);
        ReplyWithStatus(request, status);
      });
}

void SetAttribute(fuse_req_t request, fuse_ino_t id, const char* name, const char* value,
                  size_t size, int flags) {
  AttributeCondition condition = AttributeCondition::kNone;
  if (flags & XATTR_CREATE) condition = AttributeCondition::kMustBeMissing;
  if (flags & XATTR_REPLACE) condition = AttributeCondition::kMustExist;
  ChangeAttribute(request, id, name, std::string(value, size), condition);
}

void RemoveAttribute(fuse_req_t request, fuse_ino_t id, const char* name) {
  ChangeAttribute(request, id, name, std::nullopt, AttributeCondition::kMustExist);
}

// Names.

Async<Result<NodeInfo>> StartCreation(fuse_req_t request, fuse_ino_t parent, const char* name,
                                      mode_t mode, const char* link_target = "") {
  return GetFileSystem(request).Create(parent, name, DescribeNewEntry(request, mode, link_target));
}

void CreateNode(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode, dev_t) {
  if (!S_ISREG(mode)) return (void)fuse_reply_err(request, EPERM);
  RunAndReply(request, StartCreation(request, parent, name, mode), ReplyWithEntry);
}

void CreateDirectory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  RunAndReply(request, StartCreation(request, parent, name, mode | S_IFDIR), ReplyWithEntry);
}

void CreateSymlink(fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
  RunAndReply(request, StartCreation(request, parent, name, S_IFLNK, target), ReplyWithEntry);
}

void RefuseHardLink(fuse_req_t request, fuse_ino_t, fuse_ino_t, const char*) {
  fuse_reply_err(request, EPERM);
}

template <EntryType kType>
void Remove(fuse_req_t request, fuse_ino_t parent, const char* name) {
  RunAndReply(request, GetFileSystem(request).Remove(parent, name, kType));
}

void Rename(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
            const char* new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return (void)fuse_reply_err(request, EINVAL);
  RunAndReply(request,
              GetFileSystem(request).Rename(parent, name, new_parent, new_name, flags == 0));
}

// Directories. The offset of an entry is its index plus kDotEntryCount.

void OpenDirectory(fuse_req_t request, fuse_ino_t id, fuse_file_info*) {
  RequestContext& context = GetContext(request);
  Run(context, context.file_system.OpenDirectory(id, GetThread(request)),
      [&context, request, id](const Status& status) {
        if (!status.ok()) return ReplyWithStatus(request, status);
        fuse_file_info handle{};
        handle.fh = ++context.last_listing_handle;
        context.listings.try_emplace(handle.fh, id);
        if (fuse_reply_open(request, &handle) == 0) return;
        context.listings.erase(handle.fh);
        context.file_system.ReleaseDirectory(id);
      });
}

void ReleaseDirectory(fuse_req_t request, fuse_ino_t id, fuse_file_info* file) {
  GetContext(request).listings.erase(file->fh);
  GetFileSystem(request).ReleaseDirectory(id);
  fuse_reply_err(request, 0);
}

// The reply to one request for directory entries.
class DirectoryReply {
 public:
  DirectoryReply(fuse_req_t request, size_t capacity, bool has_nodes)
      : request_(request), buffer_(capacity, '\0'), has_nodes_(has_nodes) {}

  bool HasSpaceFor(const char* name) { return Encode(name, {}, 0, 0) <= buffer_.size() - size_; }

  void Add(const char* name, const fuse_entry_param& entry, off_t next_offset) {
    size_ += Encode(name, entry, next_offset, buffer_.size() - size_);
    if (entry.ino != 0) node_ids_.push_back(entry.ino);
  }

  void Send() {
    FileSystem& file_system = GetFileSystem(request_);
    if (fuse_reply_buf(request_, buffer_.data(), size_) == 0) return;
    for (const NodeId id : node_ids_) file_system.Forget(id, 1);
  }

 private:
  size_t Encode(const char* name, const fuse_entry_param& entry, off_t next_offset, size_t space) {
    char* const output = buffer_.data() + size_;
    return has_nodes_ ? fuse_add_direntry_plus(request_, output, space, name, &entry, next_offset)
                      : fuse_add_direntry(request_, output, space, name, &entry.attr, next_offset);
  }

  fuse_req_t request_;
  std::string buffer_;
  const bool has_nodes_;
  size_t size_ = 0;
  std::vector<NodeId> node_ids_;
};

fuse_entry_param DescribeName(uint64_t inode_number, mode_t type) {
  fuse_entry_param entry{};
  entry.attr.st_ino = inode_number;
  entry.attr.st_mode = type;
  return entry;
}

mode_t GetFileType(const Entry& entry) {
  if (entry.is_directory()) return S_IFDIR;
  return entry.is_symlink() ? S_IFLNK : S_IFREG;
}

template <bool kHasNodes>
void ReadDirectory(fuse_req_t request, fuse_ino_t id, size_t capacity, off_t offset,
                   fuse_file_info* file) {
  FileSystem& file_system = GetFileSystem(request);
  Listing& listing = GetContext(request).listings.at(file->fh);
  const off_t first_offset = std::max(offset, kDotEntryCount);
  const auto reply = [=, &file_system, &listing](fuse_req_t, std::span<const NamedEntry> items) {
    DirectoryReply output(request, capacity, kHasNodes);
    const auto [own_number, parent_number] = file_system.GetDirectoryNumbers(id);
    if (offset < 1) output.Add(".", DescribeName(own_number, S_IFDIR), 1);
    if (offset < 2) output.Add("..", DescribeName(parent_number, S_IFDIR), 2);
    off_t next_offset = first_offset;
    for (const NamedEntry& item : items) {
      if (!output.HasSpaceFor(item.name.c_str())) break;
      const auto info = kHasNodes ? file_system.RegisterListed(listing, item) : std::nullopt;
      output.Add(
          item.name.c_str(),
          info ? ToEntryParameters(*info) : DescribeName(item.entry.id, GetFileType(item.entry)),
          ++next_offset);
    }
    output.Send();
  };
  if (offset == 0) listing = Listing(id);
  RunAndReply(request, file_system.ReadListing(listing, first_offset - kDotEntryCount), reply);
}

// Each change of a directory is durable when its call returns.
void SyncDirectory(fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
  fuse_reply_err(request, 0);
}

}  // namespace

fuse_custom_io CreateDeviceFunctions() { return {WriteToDevice, ReadFromDevice}; }

fuse_lowlevel_ops CreateOperations() {
  fuse_lowlevel_ops operations = {.init = Initialize,
                                  .lookup = Lookup,
                                  .forget = Forget,
                                  .getattr = GetMetadata,
                                  .setattr = ChangeMetadata,
                                  .readlink = ReadLink,
                                  .mknod = CreateNode,
                                  .mkdir = CreateDirectory,
                                  .unlink = Remove<EntryType::kFile>,
                                  .rmdir = Remove<EntryType::kDirectory>,
                                  .symlink = CreateSymlink,
                                  .rename = Rename,
                                  .link = RefuseHardLink,
                                  .opendir = OpenDirectory,
                                  .readdir = ReadDirectory<false>,
                                  .releasedir = ReleaseDirectory,
                                  .fsyncdir = SyncDirectory,
                                  .statfs = GetSpace,
                                  .setxattr = SetAttribute,
                                  .getxattr = GetAttribute,
                                  .listxattr = ListAttributes,
                                  .removexattr = RemoveAttribute,
                                  .readdirplus = ReadDirectory<true>};
  AddFileOperations(operations);
  return operations;
}

}  // namespace ridgeway::mount
