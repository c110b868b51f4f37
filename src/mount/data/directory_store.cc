#include "mount/data/directory_store.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <mntent.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <mutex>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway::mount {
namespace {

constexpr uint64_t kGroupCount = 4096;
constexpr size_t kMaxDurableDirectoryCount = 65536;

// Callers would take not_found for a missing path of the namespace.
Status ToStoreError(const Status& status) {
  if (status.code() != ErrorCode::kNotFound) return status;
  return Status(ErrorCode::kIoError, status.message());
}

Status MakeStoreError(std::string_view action, std::string_view path) {
  if (errno == EFBIG) return Status(ErrorCode::kNoSpace, MakeSystemError(action, path).message());
  return ToStoreError(MakeSystemError(action, path));
}

std::string FormatPath(const std::string& path_template, const Location& location) {
  return fmt::format(fmt::runtime(path_template), fmt::arg("server", location.server),
                     fmt::arg("object", location.object),
                     fmt::arg("group", location.object % kGroupCount));
}

// Resolves the links and dots of the absolute `path`, as far as it exists.
std::string ResolvePath(const std::string& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(path, error);
  return error ? path : resolved.string();
}

// Fails if /etc/fstab puts `directory` on a file system that is not mounted. It does not resolve
// the table's paths, because a call on an unrelated file system may hang.
Status CheckMounted(const std::string& directory) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(_PATH_MNTTAB, "re"), endmntent);
  mntent entry{};
  std::array<char, 1 << 14> buffer{};
  const std::string resolved_directory = ResolvePath(directory);
  while (table && getmntent_r(table.get(), &entry, buffer.data(), buffer.size()) != nullptr) {
    if (entry.mnt_dir[0] != '/') continue;
    const Result<std::string> mount_point = NormalizePath(entry.mnt_dir);
    if (!mount_point.ok() || IsRootPath(*mount_point) ||
        !(HasPathPrefix(resolved_directory, *mount_point) ||
          HasPathPrefix(directory, *mount_point))) {
      continue;
    }
    struct statx attributes {};
    if (statx(AT_FDCWD, entry.mnt_dir, 0, 0, &attributes) != 0 ||
        (attributes.stx_attributes_mask & ~attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT)) {
      return Status(ErrorCode::kIoError,
                    fmt::format("cannot create {}, because {} of /etc/fstab is not mounted",
                                QuoteText(directory), QuoteText(*mount_point)));
    }
  }
  return {};
}

// False if `directory` is missing, or is empty as an unmounted mount point is. After any other
// error it is true, and the calls that use the directory report their own errors.
bool HasEntries(const std::string& directory) {
  std::error_code error;
  const std::filesystem::directory_iterator entry(directory, error);
  if (error) return error != std::errc::no_such_file_or_directory;
  return entry != std::filesystem::directory_iterator();
}

// Implements the methods of Object in `Interface`.
template <typename Interface>
class LocalFile : public Interface {
 public:
  LocalFile(Descriptor file, std::string path) : file_(std::move(file)), path_(std::move(path)) {}

  Status Read(uint64_t offset, std::span<char> buffer) override {
    while (!buffer.empty()) {
      const ssize_t byte_count = RetryOnInterrupt(
          [&] { return pread(file_.get(), buffer.data(), buffer.size(), offset); });
      if (byte_count < 0) return MakeStoreError("read", path_);
      if (byte_count == 0) {
        return Status(ErrorCode::kIoError,
                      fmt::format("the object {} ends before offset {}", QuoteText(path_), offset));
      }
      buffer = buffer.subspan(byte_count);
      offset += byte_count;
    }
    return {};
  }

  uint64_t SkipHole(uint64_t offset) override {
    off_t data_offset = lseek(file_.get(), offset, SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) data_offset = lseek(file_.get(), 0, SEEK_END);
    return data_offset < 0 ? offset : std::max<uint64_t>(offset, data_offset);
  }

  Result<uint64_t> GetSize() override {
    struct stat attributes {};
    if (fstat(file_.get(), &attributes) != 0) return MakeStoreError("stat", path_);
    return static_cast<uint64_t>(attributes.st_size);
  }

 protected:
  const Descriptor file_;
  const std::string path_;
};

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(std::string path_template, std::string root_directory, std::string base_template,
                 uint32_t server)
      : path_template_(std::move(path_template)),
        root_directory_(std::move(root_directory)),
        base_template_(std::move(base_template)),
        base_directory_(FormatPath(base_template_, {.server = server})),
        server_(server) {}

  Result<std::shared_ptr<Object>> OpenObject(const Location& location) override {
    std::string path = GetPath(location);
    Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.IsOpen()) return MakeStoreError("open", path);
    return {std::make_shared<LocalFile<Object>>(std::move(file), std::move(path))};
  }

  Result<std::shared_ptr<StagedObject>> CreateObject() override;
  Status CheckPresence(std::span<const Location> locations) override;

  Status ConfirmObject(const PendingObject& object) override {
    const std::string path = GetEntryPath(object);
    // After any other error the entry stays, until a collector finds that a file has its object.
    if (unlink(path.c_str()) == 0 || errno != ENOENT) return {};
    return Status(ErrorCode::kIoError,
                  fmt::format("the staging entry {} was removed during the publication, so the "
                              "file may lose its data; write it again",
                              QuoteText(path)));
  }

  Status DeleteObject(const PendingObject& object) override {
    for (const std::string& path : {GetPath(object.location), GetEntryPath(object)}) {
      if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeStoreError("delete", path);
    }
    return {};
  }

  Result<struct statvfs> GetSpace() override {
    struct statvfs space {};
    // The first write creates the directory.
    for (std::string path = base_directory_; statvfs(path.c_str(), &space) != 0;
         path = GetParentPath(path)) {
      if (errno != ENOENT || IsRootPath(path)) return MakeStoreError("stat", path);
    }
    return space;
  }

  // Creates the staging entry, and moves `file` to its location, durably. Unless `has_name`, it has
  // no link at `staging_path`. Sets `has_failed_sync` if the sync of `file` fails.
  Status MoveObject(int file, const std::string& staging_path, bool has_name,
                    const PendingObject& object, std::atomic<bool>& has_failed_sync);

 private:
  std::string GetPath(const Location& location) const {
    return FormatPath(path_template_, location);
  }
  std::string GetEntryPath(const PendingObject& object) const {
    return fmt::format("{}/.staging/{}-{}-{}.pending", base_directory_, object.cluster_id,
                       object.location.server, object.location.object);
  }
  Status CreateDirectory(const std::string& directory);
  Status SyncAncestors(const std::string& directory);

  const std::string path_template_;
  const std::string root_directory_;  // Of all servers.
  const std::string base_template_;   // Of each server's directory.
  const std::string base_directory_;
  const uint32_t server_;
  const bool can_link_descriptors_ = access("/proc/self/fd", F_OK) == 0;
  // Whether these directories are known to have had entries.
  std::atomic<bool> is_root_used_ = HasEntries(root_directory_);
  std::atomic<bool> is_base_used_ = HasEntries(base_directory_);
  std::mutex mutex_;
  // The ancestors of any other directory may be unsynced, if another writer has just created it.
  absl::flat_hash_set<std::string> durable_directories_;
};

class StagedFile final : public LocalFile<StagedObject> {
 public:
  StagedFile(DirectoryStore& store, Descriptor file, std::string path, bool has_name,
             const Location& location)
      : LocalFile(std::move(file), std::move(path)),
        store_(store),
        has_name_(has_name),
        location_(location) {}
  ~StagedFile() override {
    if (has_name_ && !is_committed_) unlink(path_.c_str());
  }

  Status Read(uint64_t offset, std::span<char> buffer) override {
    if (!has_failed_sync_) return LocalFile::Read(offset, buffer);
    return Status(ErrorCode::kIoError, fmt::format("the sync of {} has failed", QuoteText(path_)));
  }

  uint64_t SkipHole(uint64_t offset) override {
    return has_failed_sync_ ? offset : LocalFile::SkipHole(offset);
  }

  Status Write(uint64_t offset, std::string_view data) override {
    RIDGEWAY_CHECK(!is_committed_);
    return WriteFully(file_.get(), offset, data, path_).ok() ? Status()
                                                             : MakeStoreError("write", path_);
  }

  Status Resize(uint64_t size) override {
    RIDGEWAY_CHECK(!is_committed_);
    return ftruncate(file_.get(), size) == 0 ? Status() : MakeStoreError("resize", path_);
  }

  Result<PendingObject> Commit(uint64_t cluster_id) override {
    RIDGEWAY_CHECK(!is_committed_);
    RIDGEWAY_RETURN_IF_ERROR(Read(0, {}));  // A second sync would not report the lost bytes.
    // The slow part of the sync comes first, since a staged object is easier to free.
    constexpr unsigned kFlags =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (sync_file_range(file_.get(), 0, 0, kFlags) != 0 && errno != ENOSYS) {
      has_failed_sync_ = true;
      return MakeStoreError("write", path_);
    }
    const PendingObject object{location_, cluster_id};
    if (Status status = store_.MoveObject(file_.get(), path_, has_name_, object, has_failed_sync_);
        !status.ok()) {
      std::ignore = store_.DeleteObject(object);
      return status;
    }
    is_committed_ = true;
    return object;
  }

 private:
  DirectoryStore& store_;
  const bool has_name_;
  const Location location_;
  bool is_committed_ = false;
  std::atomic<bool> has_failed_sync_ = false;  // The kernel may have dropped written bytes.
};

Status DirectoryStore::CheckPresence(std::span<const Location> locations) {
  const auto make_error = [&](const std::string& directory) {
    return Status(ErrorCode::kIoError,
                  fmt::format("the object store's directory {} is missing or empty, although files "
                              "have objects; mount its file system, or for a new store create {}",
                              QuoteText(directory), QuoteText(base_directory_ + "/.staging")));
  };
  if (!locations.empty()) is_root_used_ = true;
  // Another thread can create the directories, and set the flags, after a check of this one.
  const bool was_root_used = is_root_used_;
  const bool was_base_used = is_base_used_;
  if (access((base_directory_ + "/.staging").c_str(), F_OK) == 0 || HasEntries(base_directory_)) {
    is_root_used_ = is_base_used_ = true;
    return {};
  }
  if (was_base_used) return make_error(base_directory_);
  if (was_root_used && !HasEntries(root_directory_)) return make_error(root_directory_);
  const auto is_server_used = [&](const Location& location) {
    return HasEntries(FormatPath(base_template_, location));
  };
  if (locations.empty() || std::ranges::any_of(locations, is_server_used)) return {};
  return make_error(FormatPath(base_template_, locations.front()));
}

Result<std::shared_ptr<StagedObject>> DirectoryStore::CreateObject() {
  Location location{.server = server_};
  do {  // Among billions of random 63-bit ids, some are equal.
    randombytes_buf(&location.object, sizeof(location.object));
    location.object >>= 1;
  } while (access(GetPath(location).c_str(), F_OK) == 0);
  std::string path = fmt::format("{}/.staging/{}", base_directory_, location.object);
  const std::string directory(GetParentPath(path));
  if (access(directory.c_str(), F_OK) != 0) {
    RIDGEWAY_RETURN_IF_ERROR(CheckMounted(directory));
    RIDGEWAY_RETURN_IF_ERROR(CheckPresence({}));
    RIDGEWAY_RETURN_IF_ERROR(CreateDirectory(directory));
  }
  is_root_used_ = is_base_used_ = true;
  // The kernel frees a file without a name when the process dies. NFS, for one, has no such files.
  Descriptor file(
      can_link_descriptors_ ? open(directory.c_str(), O_RDWR | O_TMPFILE | O_CLOEXEC, 0666) : -1);
  const bool has_name = !file.IsOpen();
  if (has_name) file = Descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.IsOpen()) return MakeStoreError("create", path);
  return {
      std::make_shared<StagedFile>(*this, std::move(file), std::move(path), has_name, location)};
}

Status DirectoryStore::MoveObject(int file, const std::string& staging_path, bool has_name,
                                  const PendingObject& object, std::atomic<bool>& has_failed_sync) {
  // A collector spares a locked object, however long this process is suspended. A file system
  // without locks leaves only the checks of the staging entry.
  std::ignore = flock(file, LOCK_SH | LOCK_NB);
  const std::string entry_path = GetEntryPath(object);
  if (!Descriptor(open(entry_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666)).IsOpen()) {
    return MakeStoreError("create", entry_path);
  }
  const std::string path = GetPath(object.location);
  const std::string directory(GetParentPath(path));
  RIDGEWAY_RETURN_IF_ERROR(CreateDirectory(directory));
  const int result = has_name ? rename(staging_path.c_str(), path.c_str())
                              : linkat(AT_FDCWD, fmt::format("/proc/self/fd/{}", file).c_str(),
                                       AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW);
  if (result != 0) return MakeStoreError("commit the staged object", staging_path);
  if (fsync(file) != 0) {
    has_failed_sync = true;
    return MakeStoreError("sync", path);
  }
  // A collector could not find the lock before the object was at its location.
  if (access(entry_path.c_str(), F_OK) != 0) return MakeStoreError("find", entry_path);
  RIDGEWAY_RETURN_IF_ERROR(ToStoreError(SyncParentDirectory(path)));
  return ToStoreError(SyncAncestors(directory));
}

Status DirectoryStore::CreateDirectory(const std::string& directory) {
  if (IsRootPath(directory) || access(directory.c_str(), F_OK) == 0) return {};
  RIDGEWAY_RETURN_IF_ERROR(CreateDirectory(std::string(GetParentPath(directory))));
  {
    const std::lock_guard lock(mutex_);
    durable_directories_.erase(directory);
  }
  if (mkdir(directory.c_str(), 0777) == 0 || errno == EEXIST) return {};
  return MakeStoreError("create", directory);
}

// Makes the entries durable that lead to `directory` within its file system.
Status DirectoryStore::SyncAncestors(const std::string& directory) {
  if (const std::lock_guard lock(mutex_); durable_directories_.contains(directory)) return {};
  const std::string parent(GetParentPath(directory));
  struct stat own_attributes {};
  struct stat parent_attributes {};
  if (stat(directory.c_str(), &own_attributes) != 0 ||
      stat(parent.c_str(), &parent_attributes) != 0) {
    return MakeStoreError("stat", directory);
  }
  if (!IsRootPath(directory) && parent_attributes.st_dev == own_attributes.st_dev) {
    if (access(parent.c_str(), R_OK) == 0) RIDGEWAY_RETURN_IF_ERROR(SyncParentDirectory(directory));
    RIDGEWAY_RETURN_IF_ERROR(SyncAncestors(parent));
  }
  const std::lock_guard lock(mutex_);
  if (durable_directories_.size() >= kMaxDurableDirectoryCount) durable_directories_.clear();
  durable_directories_.insert(directory);
  return {};
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> OpenDirectoryStore(const std::string& path_template,
                                                        uint32_t server) {
  RIDGEWAY_CHECK(path_template.starts_with('/') && sodium_init() >= 0);
  std::string format = path_template;
  if (format.find("{object") == std::string::npos) {
    format =
        absl::StrReplaceAll(format, {{"{", "{{"}, {"}", "}}"}}) + "/{server}/{group:03x}/{object}";
  }
  try {
    FormatPath(format, {});
    const size_t field_offset = std::min(format.find("{object"), format.find("{group"));
    const std::string base_format(GetParentPath(format.substr(0, field_offset)));
    const std::string root_format(
        GetParentPath(format.substr(0, std::min(field_offset, format.find("{server")))));
    return {
        std::make_unique<DirectoryStore>(format, FormatPath(root_format, {}), base_format, server)};
  } catch (const fmt::format_error& error) {
    return MakeArgumentError(
        "the object store's template {} is invalid: {}; its fields are server, object and group",
        QuoteText(path_template), error.what());
  }
}

}  // namespace ridgeway::mount
