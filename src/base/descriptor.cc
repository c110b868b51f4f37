#include "base/descriptor.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>
#include <system_error>

#include "base/path.h"

namespace ridgeway {

Status MakeSystemError(std::string_view action, std::string_view object) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kNoSpace;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  return Status(
      code, fmt::format("cannot {}{}: {}", action, object.empty() ? "" : " " + QuoteText(object),
                        std::generic_category().message(error_number)));
}

Result<std::string> ReadFully(int descriptor, uint64_t offset, size_t byte_count,
                              std::string_view name) {
  std::string data(byte_count, '\0');
  size_t size = 0;
  while (size < byte_count) {
    const ssize_t result = RetryOnInterrupt(
        [&] { return pread(descriptor, &data[size], byte_count - size, offset + size); });
    if (result < 0) return MakeSystemError("read", name);
    if (result == 0) break;
    size += result;
  }
  data.resize(size);
  return data;
}

Status WriteFully(int descriptor, uint64_t offset, std::string_view data, std::string_view name) {
  while (!data.empty()) {
    const ssize_t result =
        RetryOnInterrupt([&] { return pwrite(descriptor, data.data(), data.size(), offset); });
    if (result < 0) return MakeSystemError("write", name);
    data.remove_prefix(result);
    offset += result;
  }
  return {};
}

Status SyncParentDirectory(const std::string& path) {
  std::string parent = std::filesystem::path(path).parent_path();
  if (parent.empty()) parent = ".";
  const Descriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen() || fsync(directory.get()) != 0) return MakeSystemError("sync", parent);
  return {};
}

Status WriteFileAtomically(const std::string& path, std::string_view contents, mode_t mode) {
  const std::string temporary_path = fmt::format("{}.tmp.{}", path, getpid());
  unlink(temporary_path.c_str());  // A file that exists would keep its mode and its readers.
  const Descriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.IsOpen()) return MakeSystemError("create", path);
  Status status = WriteFully(file.get(), 0, contents, path);
  if (status.ok() &&
      (fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = MakeSystemError("write", path);
  }
  if (status.ok()) return SyncParentDirectory(path);
  unlink(temporary_path.c_str());
  return status;
}

}  // namespace ridgeway
