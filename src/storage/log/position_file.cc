#include "storage/log/position_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <charconv>
#include <optional>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace ridgeway::wal {
namespace {

constexpr std::string_view kPrefix = "position-";
constexpr size_t kDigitCount = 16;

struct NameFields {
  uint64_t position = 0;
  uint64_t identity_hash = 0;
};

std::string FormatName(NameFields fields) {
  return fmt::format("{}{:016x}{:016x}", kPrefix, fields.position, fields.identity_hash);
}

std::optional<NameFields> ParseName(const std::string& name) {
  if (name.size() != kPrefix.size() + 2 * kDigitCount) return std::nullopt;
  NameFields fields;
  const char* digits = name.data() + kPrefix.size();
  std::from_chars(digits, digits + kDigitCount, fields.position, 16);
  std::from_chars(digits + kDigitCount, digits + 2 * kDigitCount, fields.identity_hash, 16);
  return name == FormatName(fields) ? std::optional(fields) : std::nullopt;
}

}  // namespace

Result<PositionFile::Evidence> PositionFile::CheckLog(uint64_t position) {
  RIDGEWAY_ASSIGN_OR_RETURN(names, file_system_.ListFiles());
  bool is_copy = false;
  Evidence evidence = Evidence::kNone;
  for (const std::string& name : names) {
    const std::optional<NameFields> fields = ParseName(name);
    if (!fields) continue;
    previous_names_.push_back(name);
    if (name == FormatName({})) continue;  // A crash has interrupted Create.
    is_copy |= fields->position > position;
    const Result<Identity> identity = ReadIdentity(name, FileSystem::OpenMode::kExisting);
    if (!identity.ok()) continue;
    is_copy |= identity->hash != fields->identity_hash;
    if (!identity->is_restorable) evidence = Evidence::kOriginal;
  }
  if (is_copy) return Evidence::kCopy;
  return previous_names_.size() == 1 ? evidence : Evidence::kNone;
}

void PositionFile::Create(uint64_t position) {
  for (const std::string& name : std::exchange(previous_names_, {})) {
    if (!file_system_.Remove(name).ok()) return;
  }
  const Result<Identity> identity =
      ReadIdentity(FormatName({}), FileSystem::OpenMode::kCreateOrTruncate);
  if (!identity.ok()) return;
  name_ = FormatName({});
  identity_hash_ = identity->hash;
  std::ignore = RecordPosition(position, /*syncs_directory=*/true);
}

Status PositionFile::RecordPosition(uint64_t position, bool syncs_directory) {
  if (!Exists()) return {};
  const std::string old_name = std::exchange(name_, FormatName({position, identity_hash_}));
  if (!file_system_.Rename(old_name, name_).ok()) {
    name_.clear();
    Status status = file_system_.Remove(old_name);
    if (!status.ok() && status.code() != ErrorCode::kNotFound) return status;
  }
  return syncs_directory || !Exists() ? file_system_.SyncDirectory() : Status();
}

Result<PositionFile::Identity> PositionFile::ReadIdentity(const std::string& name,
                                                          FileSystem::OpenMode mode) {
  RIDGEWAY_ASSIGN_OR_RETURN(file, file_system_.Open(name, mode));
  RIDGEWAY_ASSIGN_OR_RETURN(identity, file->GetIdentity());
  RIDGEWAY_ASSIGN_OR_RETURN(times, file->GetTimes());
  if (times.birth_time_ns != 0) {
    return Identity{XXH64(&identity.inode, sizeof(identity.inode), times.birth_time_ns)};
  }
  // A restore that deletes the file may get its inode number again.
  const std::string handle = file->GetPersistentHandle();
  if (!handle.empty()) return Identity{XXH64(handle.data(), handle.size(), identity.inode)};
  // A restore that sets this time back also removes the mark of the segment.
  return Identity{static_cast<uint64_t>(times.modification_time_ns), /*is_restorable=*/true};
}

}  // namespace ridgeway::wal
