#include "storage/atomic_file.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/coding.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

constexpr std::string_view kMagic = "RWAF";
constexpr size_t kPrefixBytes = kMagic.size() + sizeof(uint32_t) + sizeof(uint64_t);

uint64_t ComputeChecksum(uint32_t format_version, std::string_view contents) {
  return XXH3_64bits_withSeed(contents.data(), contents.size(), format_version);
}

std::string EncodeCopy(uint32_t format_version, std::string_view contents) {
  std::string bytes(kMagic);
  AppendFixed(format_version, bytes);
  AppendFixed(ComputeChecksum(format_version, contents), bytes);
  bytes.append(contents);
  return bytes;
}

Status WriteCopy(FileSystem& file_system, const std::string& name, uint32_t format_version,
                 std::string_view contents) {
  auto file =
      file_system.Open(name + kTemporaryFileSuffix, FileSystem::OpenMode::kCreateOrTruncate);
  if (!file.ok()) return file.status();
  (*file)->DisableCopyOnWrite();  // For OverwriteAtomicFile.
  RIDGEWAY_RETURN_IF_ERROR((*file)->Write(0, EncodeCopy(format_version, contents)));
  return PublishFile(file_system, **file, name);
}

Result<std::string> ReadCopy(FileSystem& file_system, const std::string& name,
                             uint32_t format_version) {
  auto file = file_system.Open(name, FileSystem::OpenMode::kExisting);
  if (!file.ok()) return file.status();
  (*file)->PreferDirectIo();  // The page cache would hide damage on the disk.
  const auto size_bytes = (*file)->GetSize();
  if (!size_bytes.ok()) return size_bytes.status();
  const auto bytes =
      (*file)->Read(0, std::min<uint64_t>(*size_bytes, kPrefixBytes + kMaxAtomicFileBytes));
  if (!bytes.ok()) return bytes.status();

  ByteReader reader(*bytes);
  const std::string_view magic = reader.ReadRaw(kMagic.size());
  const auto stored_version = reader.ReadFixed<uint32_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (!reader.ok() || magic != kMagic ||
      checksum != ComputeChecksum(stored_version, reader.remaining())) {
    return Status(ErrorCode::kCorruption, name + ": checksum mismatch");
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckFormatVersion(name, stored_version, format_version));
  return std::string(reader.remaining());
}

// A failure is no reason to fail the read: a node must start on a full disk.
void RepairCopy(FileSystem& file_system, const std::string& name, uint32_t format_version,
                std::string_view contents, const Status& read_status) {
  const Status status = WriteCopy(file_system, name, format_version, contents);
  const std::string cause = read_status.ok() ? "an interrupted write" : read_status.ToString();
  if (status.ok()) return spdlog::warn("event=file_repaired file={} cause=[{}]", name, cause);
  spdlog::error("event=file_repair_failed file={} cause=[{}] error=[{}]", name, cause,
                status.ToString());
}

// A caller may give up on a file that is missing or corrupt, so any other error takes precedence.
Status CombineReadErrors(const Status& primary, const Status& second) {
  const bool is_primary_lost =
      primary.code() == ErrorCode::kNotFound || primary.code() == ErrorCode::kCorruption;
  return is_primary_lost && second.code() != ErrorCode::kNotFound ? second : primary;
}

}  // namespace

std::array<std::string, 2> GetCopyNames(const std::string& name) {
  return {name + kSecondCopySuffix, name};
}

Status WriteAtomicFile(FileSystem& file_system, const std::string& name, uint32_t format_version,
                       std::string_view contents) {
  if (contents.size() > kMaxAtomicFileBytes) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("{}: {} bytes exceed the limit of {}", name, contents.size(),
                              kMaxAtomicFileBytes));
  }
  RIDGEWAY_RETURN_IF_ERROR(
      WriteCopy(file_system, name + kSecondCopySuffix, format_version, contents));
  return WriteCopy(file_system, name, format_version, contents);
}

Status OverwriteAtomicFile(FileSystem& file_system, const std::string& name,
                           uint32_t format_version,
                           absl::FunctionRef<std::string(size_t max_bytes)> make_contents) {
  std::array names = GetCopyNames(name);
  const Result<std::string> primary = ReadCopy(file_system, name, format_version);
  if (!primary.ok() && primary.code() != ErrorCode::kVersionMismatch) std::swap(names[0], names[1]);
  std::vector<std::unique_ptr<File>> files;
  uint64_t max_bytes = UINT64_MAX;
  for (const std::string& copy_name : names) {
    RIDGEWAY_ASSIGN_OR_RETURN(file, file_system.Open(copy_name, FileSystem::OpenMode::kExisting));
    RIDGEWAY_ASSIGN_OR_RETURN(size_bytes, file->GetSize());
    max_bytes = std::min(max_bytes, size_bytes);
    files.push_back(std::move(file));
  }
  const std::string bytes =
      EncodeCopy(format_version, make_contents(max_bytes - std::min(max_bytes, kPrefixBytes)));
  if (bytes.size() > max_bytes) {
    return Status(ErrorCode::kNoSpace,
                  fmt::format("{}: the disk is full, and {} bytes exceed the present size of {}",
                              name, bytes.size(), max_bytes));
  }
  for (const std::unique_ptr<File>& file : files) {
    RIDGEWAY_RETURN_IF_ERROR(file->Write(0, bytes));
    RIDGEWAY_RETURN_IF_ERROR(file->Truncate(bytes.size()));
    RIDGEWAY_RETURN_IF_ERROR(file->Sync());
  }
  return {};
}

Result<std::string> ReadAtomicFile(FileSystem& file_system, const std::string& name,
                                   uint32_t format_version) {
  Result<std::string> primary = ReadCopy(file_system, name, format_version);
  if (primary.code() == ErrorCode::kVersionMismatch) return primary;
  const std::string second_name = name + kSecondCopySuffix;
  Result<std::string> second = ReadCopy(file_system, second_name, format_version);
  if (primary.ok()) {
    if (!second.ok() || *second != *primary) {
      RepairCopy(file_system, second_name, format_version, *primary, second.status());
    }
    return primary;
  }
  if (!second.ok()) return CombineReadErrors(primary.status(), second.status());
  RepairCopy(file_system, name, format_version, *second, primary.status());
  return second;
}

Result<uint64_t> ReadStoredChecksum(FileSystem& file_system, const std::string& copy_name) {
  RIDGEWAY_ASSIGN_OR_RETURN(file, file_system.Open(copy_name, FileSystem::OpenMode::kExisting));
  RIDGEWAY_ASSIGN_OR_RETURN(bytes, file->Read(kPrefixBytes - sizeof(uint64_t), sizeof(uint64_t)));
  return ByteReader(bytes).ReadFixed<uint64_t>();
}

Status VerifyStoredChecksum(FileSystem& file_system, const std::string& copy_name) {
  // The version is compared last, so a copy with any version has a valid checksum.
  const Status status = ReadCopy(file_system, copy_name, /*format_version=*/0).status();
  return status.code() == ErrorCode::kVersionMismatch ? Status() : status;
}

Status PublishFile(FileSystem& file_system, File& file, const std::string& name) {
  RIDGEWAY_RETURN_IF_ERROR(file.Sync());
  RIDGEWAY_RETURN_IF_ERROR(file_system.Rename(name + kTemporaryFileSuffix, name));
  return file_system.SyncDirectory();
}

Status RemoveTemporaryFiles(FileSystem& file_system,
                            absl::FunctionRef<bool(std::string_view)> is_own_name) {
  const auto names = file_system.ListFiles();
  if (!names.ok()) return names.status();
  for (const std::string& name : *names) {
    std::string_view final_name = name;
    if (!final_name.ends_with(kTemporaryFileSuffix)) continue;
    final_name.remove_suffix(std::string_view(kTemporaryFileSuffix).size());
    if (is_own_name(final_name)) RIDGEWAY_RETURN_IF_ERROR(file_system.Remove(name));
  }
  return {};
}

Status CheckFormatVersion(const std::string& name, uint32_t stored_version,
                          uint32_t expected_version) {
  if (stored_version == expected_version) return {};
  return Status(ErrorCode::kVersionMismatch, fmt::format("{}: format version is {}, expected {}",
                                                         name, stored_version, expected_version));
}

}  // namespace ridgeway
