#include "backup/pending_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <random>

#include "admin/errors.h"

namespace ridgeway {
namespace {

std::string GetDescriptorPath(const Descriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

std::string GenerateTemporaryPath(const std::string& path) {
  return fmt::format("{}.tmp.{:08x}", path, std::random_device()());
}

}  // namespace

// A file without a name disappears if the process is killed. NFS does not support it.
Result<std::unique_ptr<PendingFile>> PendingFile::Create(std::string path) {
  std::unique_ptr<PendingFile> pending(new PendingFile(std::move(path)));
  const std::filesystem::path directory = std::filesystem::absolute(pending->path_).parent_path();
  Descriptor& file = pending->file_;
  file = Descriptor(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!file.IsOpen() || !std::filesystem::exists(GetDescriptorPath(file))) {
    std::string temporary_path = GenerateTemporaryPath(pending->path_);
    file = Descriptor(open(temporary_path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600));
    if (!file.IsOpen()) return MakeFileError("create", pending->path_, errno);
    pending->temporary_path_ = std::move(temporary_path);
  }
  return pending;
}

PendingFile::~PendingFile() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

Status PendingFile::Append(std::string_view bytes) {
  return Overwrite(std::exchange(size_bytes_, size_bytes_ + bytes.size()), bytes);
}

Status PendingFile::Overwrite(uint64_t offset, std::string_view bytes) {
  return WriteFully(file_.get(), offset, bytes, path_);
}

Status PendingFile::Publish() {
  if (fsync(file_.get()) != 0) return MakeFileError("sync", path_, errno);
  if (temporary_path_.empty()) {
    std::string temporary_path = GenerateTemporaryPath(path_);
    if (linkat(AT_FDCWD, GetDescriptorPath(file_).c_str(), AT_FDCWD, temporary_path.c_str(),
               AT_SYMLINK_FOLLOW) != 0) {
      return MakeFileError("create", temporary_path, errno);
    }
    temporary_path_ = std::move(temporary_path);
  }
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return MakeFileError("replace", path_, errno);
  }
  temporary_path_.clear();
  return SyncParentDirectory(path_);
}

}  // namespace ridgeway
