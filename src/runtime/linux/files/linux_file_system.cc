#include "runtime/linux/files/linux_file_system.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/path.h"
#include "runtime/linux/files/async_file_writer.h"
#include "runtime/linux/files/device_lease.h"
#include "runtime/linux/files/direct_io.h"
#include "runtime/linux/files/file_closer.h"
#include "runtime/linux/files/original_mark.h"

namespace ridgeway {
namespace {

// A node keeps its state in memory and reads a file once, so cached pages only take memory from it.
// They are released after this many bytes, which makes the system call rare.
constexpr uint64_t kMaxCachedBytes = 8 << 20;

constexpr Duration kLockPollInterval = 5ms;

// Only log segments get asynchronous writes, so that a lock on another file cannot delay a start.
bool IsLogSegment(const std::filesystem::path& path) {
  return path.filename().native().starts_with("log");
}

// The lock lasts until the last reference to the open file description is gone. An asynchronous
// write is one, and can outlive a killed process.
bool TryAcquireSharedLock(const Descriptor& file) {
  struct flock lock {};
  lock.l_type = F_RDLCK;
  return RetryOnInterrupt([&] { return fcntl(file.get(), F_OFD_SETLK, &lock); }) == 0;
}

class LinuxFile final : public File {
 public:
  LinuxFile(Descriptor descriptor, std::string path, std::thread::id loop_thread,
            std::shared_ptr<FileCloser> closer)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        loop_thread_(loop_thread),
        closer_(std::move(closer)) {}

  ~LinuxFile() override {
    if (std::this_thread::get_id() == loop_thread_) {
      closer_->Close(std::move(descriptor_), path_);
    } else {
      std::ignore = CloseFile(std::move(descriptor_), path_);
    }
  }

  bool AllowsAsyncWrites() const { return is_direct_ && is_locked_; }

  int GetDescriptor() const { return descriptor_.get(); }

  Result<std::string> Read(uint64_t offset, size_t byte_count) override {
    if (is_direct_) return ReadDirect(descriptor_.get(), offset, byte_count, path_);
    Result<std::string> data = ReadFully(descriptor_.get(), offset, byte_count, path_);
    if (data.ok()) ReleaseCachedPages(offset, data->size());
    return data;
  }

  Status Write(uint64_t offset, std::string_view data) override {
    if (allocates_before_writes_) RIDGEWAY_RETURN_IF_ERROR(ExtendForWrite(offset, data.size()));
    if (is_direct_) {
      if ((offset | data.size()) % kDirectIoAlignment == 0) {
        return WriteDirect(descriptor_.get(), offset, data, path_);
      }
      is_direct_ = fcntl(descriptor_.get(), F_SETFL, 0) != 0;
    }
    RIDGEWAY_RETURN_IF_ERROR(WriteFully(descriptor_.get(), offset, data, path_));
    ReleaseCachedPages(offset, data.size());
    return {};
  }

  void PreferDirectIo() override {
    DisableCopyOnWrite();
    // The attribute needs Linux 6.1. An alignment of 0 means that the file has no direct I/O.
    struct statx attributes {};
    is_direct_ = statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) == 0 &&
                 attributes.stx_dio_offset_align != 0 &&
                 std::max(attributes.stx_dio_offset_align, attributes.stx_dio_mem_align) <=
                     kDirectIoAlignment &&
                 fcntl(descriptor_.get(), F_SETFL, O_DIRECT) == 0;
    if (!is_direct_) posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
    allocates_before_writes_ = IsLogSegment(path_) && CanFailedWriteRemoveMark(descriptor_.get());
    is_locked_ = is_direct_ && closer_ != nullptr && IsLogSegment(path_) &&
                 TryAcquireSharedLock(descriptor_);
  }

  // The flag takes effect only on an empty file, and file systems other than btrfs refuse it.
  void DisableCopyOnWrite() override {
    const Result<uint64_t> size_bytes = GetSize();
    if (!size_bytes.ok() || *size_bytes != 0) return;
    int flags = 0;
    if (ioctl(descriptor_.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
    flags |= FS_NOCOW_FL;
    ioctl(descriptor_.get(), FS_IOC_SETFLAGS, &flags);
  }

  // The handle contains the inode's generation number, on NFS within the server's handle.
  std::string GetPersistentHandle() override {
    struct statfs file_system {};
    if (fstatfs(descriptor_.get(), &file_system) != 0 || file_system.f_type == FUSE_SUPER_MAGIC) {
      return {};  // A handle of FUSE lasts only while the kernel caches the inode.
    }
    alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
    auto* handle = reinterpret_cast<file_handle*>(buffer.data());
    handle->handle_bytes = MAX_HANDLE_SZ;
    int mount_id = 0;
    if (name_to_handle_at(descriptor_.get(), "", handle, &mount_id, AT_EMPTY_PATH) != 0) return {};
    return {buffer.data() + sizeof(file_handle), handle->handle_bytes};
  }

  void MarkAsOriginal() override { SetOriginalMark(descriptor_.get()); }
  bool IsMarkedByChangeTime() override { return UsesChangeTimeAsMark(descriptor_.get()); }

  // Where the file system lacks fallocate, the C library accesses every block of the given range.
  Status Allocate(uint64_t size_bytes) override {
    RIDGEWAY_ASSIGN_OR_RETURN(old_size_bytes, GetSize());
    if (size_bytes <= old_size_bytes) return {};
    errno = posix_fallocate(descriptor_.get(), old_size_bytes, size_bytes - old_size_bytes);
    return CheckResult(errno, "allocate");
  }

  Status Sync() override {
    return CheckResult(RetryOnInterrupt([&] { return fdatasync(descriptor_.get()); }), "sync");
  }

  Status Truncate(uint64_t size_bytes) override {
    return CheckResult(RetryOnInterrupt([&] { return ftruncate(descriptor_.get(), size_bytes); }),
                       "truncate");
  }

  Result<uint64_t> GetSize() override {
    struct stat attributes {};
    RIDGEWAY_RETURN_IF_ERROR(CheckResult(fstat(descriptor_.get(), &attributes), "stat"));
    return static_cast<uint64_t>(attributes.st_size);
  }

  Result<FileIdentity> GetIdentity() override {
    struct stat attributes {};
    RIDGEWAY_RETURN_IF_ERROR(CheckResult(fstat(descriptor_.get(), &attributes), "stat"));
    RIDGEWAY_ASSIGN_OR_RETURN(times, GetTimes());
    return FileIdentity{attributes.st_ino,
                        times.birth_time_ns + ReadOriginalMark(descriptor_.get())};
  }

  Result<FileTimes> GetTimes() override {
    struct statx attributes {};
    RIDGEWAY_RETURN_IF_ERROR(CheckResult(
        statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_MTIME | STATX_BTIME, &attributes),
        "stat"));
    const auto get_nanoseconds = [](const statx_timestamp& time) -> int64_t {
      return time.tv_sec * 1'000'000'000 + time.tv_nsec;
    };
    const bool has_birth_time = (attributes.stx_mask & STATX_BTIME) != 0;
    return FileTimes{has_birth_time ? get_nanoseconds(attributes.stx_btime) : 0,
                     get_nanoseconds(attributes.stx_mtime)};
  }

 private:
  Status CheckResult(int result, std::string_view action) const {
    return result == 0 ? Status() : MakeSystemError(action, path_);
  }

  // Makes the file at least as long as the write. A file without extents has no fallocate, and so
  // no mark either.
  Status ExtendForWrite(uint64_t offset, size_t byte_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(size_bytes, GetSize());
    if (byte_count == 0 || offset + byte_count <= size_bytes) return {};
    const int result =
        RetryOnInterrupt([&] { return fallocate(descriptor_.get(), 0, offset, byte_count); });
    return result != 0 && errno == EOPNOTSUPP ? Status() : CheckResult(result, "write");
  }

  // Drops the clean pages below `offset`, and starts the writeback of the dirty ones, which the
  // next call drops. It does not wait, and leaves any write error for Sync to report.
  void ReleaseCachedPages(uint64_t offset, size_t transferred_bytes) {
    if ((cached_bytes_ += transferred_bytes) < kMaxCachedBytes || offset == 0) return;
    cached_bytes_ = 0;
    posix_fadvise(descriptor_.get(), 0, offset, POSIX_FADV_DONTNEED);
  }

  Descriptor descriptor_;
  const std::string path_;
  const std::thread::id loop_thread_;
  const std::shared_ptr<FileCloser> closer_;
  std::atomic<bool> is_direct_ = false;
  bool is_locked_ = false;
  bool allocates_before_writes_ = false;
  std::atomic<uint64_t> cached_bytes_ = 0;
};

class LinuxFileSystem final : public FileSystem {
 public:
  LinuxFileSystem(Descriptor directory, std::string path, dev_t device, LinuxEventLoop* loop)
      : directory_(std::move(directory)), path_(std::move(path)), device_lease_(device) {
    if (loop == nullptr) return;
    loop_thread_ = std::this_thread::get_id();
    closer_ = std::make_shared<FileCloser>();
    async_writer_ = AsyncFileWriter::Create(*loop);
    if (async_writer_ == nullptr) {
      spdlog::info("event=io_uring_unavailable action=[a thread writes the log]");
    }
  }

  Result<std::unique_ptr<File>> Open(const std::string& name, OpenMode mode) override {
    std::string path = GetPath(name);
    const int flags = O_RDWR | O_CLOEXEC | (mode == OpenMode::kExisting ? 0 : O_CREAT | O_TRUNC);
    Descriptor file(
        RetryOnInterrupt([&] { return openat(directory_.get(), name.c_str(), flags, 0600); }));
    if (!file.IsOpen()) return MakeSystemError("open", path);
    return std::unique_ptr<File>(
        std::make_unique<LinuxFile>(std::move(file), std::move(path), loop_thread_, closer_));
  }

  Status Rename(const std::string& old_name, const std::string& new_name) override {
    const std::string path = GetPath(old_name);
    Descriptor replaced_file = OpenExisting(new_name);
    if (renameat(directory_.get(), old_name.c_str(), directory_.get(), new_name.c_str()) != 0) {
      return MakeSystemError("rename", path);
    }
    return CloseFile(std::move(replaced_file), path);
  }

  Status Remove(const std::string& name) override {
    const std::string path = GetPath(name);
    Descriptor removed_file = OpenExisting(name);
    if (unlinkat(directory_.get(), name.c_str(), 0) != 0) return MakeSystemError("remove", path);
    return CloseFile(std::move(removed_file), path);
  }

  Result<std::vector<std::string>> ListFiles() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      if (entry->is_regular_file(error)) names.push_back(entry->path().filename());
      // A concurrent Remove is no failure. Any other error must not make a file look missing.
      if (error && error != std::errc::no_such_file_or_directory) break;
    }
    if (error) {
      errno = error.value();
      return MakeSystemError("list", path_);
    }
    std::ranges::sort(names);
    return names;
  }

  Status SyncDirectory() override {
    if (RetryOnInterrupt([&] { return fsync(directory_.get()); }) != 0) {
      return MakeSystemError("sync", path_);
    }
    return {};
  }

  Result<uint64_t> GetFreeBytes() override {
    struct statvfs attributes {};
    if (fstatvfs(directory_.get(), &attributes) != 0) return MakeSystemError("stat", path_);
    return uint64_t{attributes.f_bavail} * attributes.f_frsize;
  }

  uint64_t GetFreeInodeCount() override {
    struct statvfs attributes {};
    const bool has_limit = fstatvfs(directory_.get(), &attributes) == 0 && attributes.f_files != 0;
    return has_limit ? attributes.f_favail : UINT64_MAX;
  }

  bool StartDurableWrite(File& file, uint64_t offset, std::string_view data,
                         WriteCallback done) override {
    auto& linux_file = static_cast<LinuxFile&>(file);
    if (async_writer_ == nullptr || !linux_file.AllowsAsyncWrites() ||
        (offset | data.size()) % kDirectIoAlignment != 0) {
      return false;
    }
    async_data_.Assign(data);
    return async_writer_->StartWrite(
        linux_file.GetDescriptor(), offset, async_data_.GetBytes(),
        [this, done = std::move(done)](int64_t result) mutable { done(CheckAsyncResult(result)); });
  }

  // A late write of the directory's previous owner must not replace one of this process.
  Status WaitForAsyncWrites() {
    RIDGEWAY_ASSIGN_OR_RETURN(names, ListFiles());
    for (const std::string& name : names) {
      if (!IsLogSegment(name)) continue;
      if (!MayHaveAsyncWrite(name)) continue;
      spdlog::warn(
          "event=waiting_for_file_lock path={} message=[a write of the previous process is in "
          "flight, or another program has the file open for writing and holds a shared fcntl lock]",
          QuoteText(GetPath(name)));
      while (MayHaveAsyncWrite(name)) std::this_thread::sleep_for(kLockPollInterval);
    }
    return {};
  }

  bool TryLockDevice() override {
    return device_lease_.TryAcquire(std::chrono::steady_clock::now());
  }

  void UnlockDevice() override { device_lease_.Release(); }

 private:
  // A write in flight holds a shared lock, through a description that is open for writing. The
  // kernel shows only one lock, so that of another program may hide it. But an exclusive lock
  // excludes it, and a read lease is granted only for a file that nothing has open for writing.
  bool MayHaveAsyncWrite(const std::string& name) const {
    const Descriptor file(
        openat(directory_.get(), name.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    struct flock lock {};
    lock.l_type = F_WRLCK;
    if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_RDLCK) return false;
    // The default signal for a broken lease, SIGIO, would end the process.
    return fcntl(file.get(), F_SETSIG, SIGURG) != 0 || fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0;
  }

  Status CheckAsyncResult(int64_t result) {
    if (std::cmp_equal(result, async_data_.GetBytes().size())) return {};
    errno = static_cast<int>(-result);
    // A write is cancelled if io_uring cannot start a worker thread.
    const bool needs_blocking_write = result >= 0 || errno == EAGAIN || errno == ECANCELED ||
                                      errno == EINTR || errno == EOPNOTSUPP || errno == ENOSPC ||
                                      errno == EDQUOT;
    return needs_blocking_write ? Status(ErrorCode::kUnavailable)
                                : MakeSystemError("write and sync a file in", path_);
  }

  Descriptor OpenExisting(const std::string& name) const {
    return Descriptor(openat(directory_.get(), name.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  }

  std::string GetPath(const std::string& name) const { return path_ + "/" + name; }

  const Descriptor directory_;
  const std::string path_;
  DeviceLease device_lease_;
  std::thread::id loop_thread_;
  std::shared_ptr<FileCloser> closer_;            // Null without a loop.
  AlignedBuffer async_data_{std::string_view()};  // Outlives the write in flight.
  std::unique_ptr<AsyncFileWriter> async_writer_;
};

Status CreateDirectoriesDurably(const std::filesystem::path& directory) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : directory) {
    prefix /= component;
    if (mkdir(prefix.c_str(), 0755) == 0) {
      RIDGEWAY_RETURN_IF_ERROR(SyncParentDirectory(prefix));
    } else if (errno != EEXIST) {
      return MakeSystemError("create directory", prefix.native());
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<FileSystem>> OpenLinuxFileSystem(const std::string& directory,
                                                        LinuxEventLoop* loop) {
  RIDGEWAY_RETURN_IF_ERROR(CreateDirectoriesDurably(directory));
  Descriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.IsOpen()) return MakeSystemError("open data directory", directory);
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return MakeSystemError("lock", directory);
    return Status(ErrorCode::kUnavailable,
                  fmt::format("data directory {} is locked by another node", QuoteText(directory)));
  }
  struct stat attributes {};
  if (fstat(descriptor.get(), &attributes) != 0) return MakeSystemError("stat", directory);
  auto file_system =
      std::make_unique<LinuxFileSystem>(std::move(descriptor), directory, attributes.st_dev, loop);
  RIDGEWAY_RETURN_IF_ERROR(file_system->WaitForAsyncWrites());
  return std::unique_ptr<FileSystem>(std::move(file_system));
}

}  // namespace ridgeway
